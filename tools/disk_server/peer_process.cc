#include "tools/disk_server/peer_process.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include <filesystem>

namespace ecvol {
namespace {

// Asks sock_diag(7) for the socket from `source` to `destination`. Returns zero if there is none.
uint32_t find_socket_inode(const sockaddr_in& source, const sockaddr_in& destination) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{.header = {.nlmsg_len = sizeof(request), .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
            .body = {.sdiag_family = AF_INET,
                     .sdiag_protocol = IPPROTO_TCP,
                     .id = {.idiag_sport = source.sin_port,
                            .idiag_dport = destination.sin_port,
                            .idiag_src = {source.sin_addr.s_addr},
                            .idiag_dst = {destination.sin_addr.s_addr},
                            .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const bool is_found = send(netlink.get(), &request, sizeof(request), 0) > 0 &&
                        recv(netlink.get(), &reply, sizeof(reply), 0) == sizeof(reply) &&
                        reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  return is_found ? reply.body.idiag_inode : 0;
}

}  // namespace

bool is_peer_in_processes(const SocketAddress& local, const SocketAddress& peer, const std::vector<int>& process_ids) {
  if (process_ids.empty() || peer.storage.ss_family != AF_INET) return false;
  const std::string link_target =
      fmt::format("socket:[{}]", find_socket_inode(reinterpret_cast<const sockaddr_in&>(peer.storage),
                                                   reinterpret_cast<const sockaddr_in&>(local.storage)));
  for (const int process_id : process_ids) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error), end; entry != end;
         entry.increment(error)) {
      if (std::filesystem::read_symlink(*entry, error) == link_target) return true;
    }
  }
  return false;
}

}  // namespace ecvol
