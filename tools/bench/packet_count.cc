#include "tools/bench/packet_count.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "io/file_descriptor.h"

namespace ecvol {
namespace {

constexpr uint32_t kEstablishedStateMask = 1U << 1;

uint64_t get_packet_count(const nlmsghdr* header, const inet_diag_msg* message) {
  auto length = static_cast<int>(header->nlmsg_len - NLMSG_LENGTH(sizeof(*message)));
  for (const auto* attribute = reinterpret_cast<const rtattr*>(message + 1); RTA_OK(attribute, length);
       attribute = RTA_NEXT(attribute, length)) {
    if (attribute->rta_type != INET_DIAG_INFO) continue;
    tcp_info info{};
    std::memcpy(&info, RTA_DATA(attribute), std::min<size_t>(sizeof(info), RTA_PAYLOAD(attribute)));
    return uint64_t{info.tcpi_segs_in} + info.tcpi_segs_out;
  }
  return 0;
}

}  // namespace

Result<PacketCounts> read_packet_counts(const std::string& host) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{.header = {.nlmsg_len = sizeof(request),
                       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                       .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
            .body = {.sdiag_family = AF_INET,
                     .sdiag_protocol = IPPROTO_TCP,
                     .idiag_ext = 1U << (INET_DIAG_INFO - 1),
                     .idiag_states = kEstablishedStateMask}};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (!netlink || send(netlink.get(), &request, sizeof(request), 0) < 0) {
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot query sock_diag");
  }
  const in_addr_t address = inet_addr(host.c_str());
  PacketCounts counts;
  std::vector<uint64_t> buffer(8192);
  while (true) {
    ssize_t length = TEMP_FAILURE_RETRY(recv(netlink.get(), buffer.data(), buffer.size() * sizeof(uint64_t), 0));
    if (length < 0) return make_system_error(ErrorCode::kUnavailable, errno, "cannot read from sock_diag");
    for (auto* header = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(header, length);
         header = NLMSG_NEXT(header, length)) {
      if (header->nlmsg_type == NLMSG_DONE) return counts;
      if (header->nlmsg_type == NLMSG_ERROR) {
        return make_system_error(ErrorCode::kUnavailable, -static_cast<nlmsgerr*>(NLMSG_DATA(header))->error,
                                 "sock_diag refused the query");
      }
      const auto* message = static_cast<const inet_diag_msg*>(NLMSG_DATA(header));
      if (message->id.idiag_src[0] != address) continue;
      counts[uint64_t{message->id.idiag_cookie[1]} << 32 | message->id.idiag_cookie[0]] =
          get_packet_count(header, message);
    }
  }
}

uint64_t count_new_packets(const PacketCounts& first, const PacketCounts& last) {
  uint64_t packet_count = 0;
  for (const auto& [cookie, count] : last) {
    const auto earlier = first.find(cookie);
    packet_count += count - (earlier == first.end() ? 0 : earlier->second);
  }
  return packet_count;
}

}  // namespace ecvol
