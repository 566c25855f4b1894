#include "tools/disk_server/control_server.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <poll.h>

#include <map>

#include "base/units.h"
#include "tools/disk_server/control_client.h"
#include "tools/disk_server/peer_process.h"

namespace ecvol {
namespace {

constexpr Duration kMaxExtraLatency = 60s;

const std::map<std::string, ReadFailure::Kind> kReadFailureCommands = {{"media-error", ReadFailure::Kind::kMediaError},
                                                                       {"io-error", ReadFailure::Kind::kIoError},
                                                                       {"read-timeout", ReadFailure::Kind::kTimeout}};

Result<Duration> parse_latency(const std::string& text) {
  Result<Duration> latency = parse_duration(text);
  if (!latency.ok() || *latency <= kMaxExtraLatency) return latency;
  return make_error(ErrorCode::kOutOfRange, "latency {} must be from 0 to {} s", text, to_seconds(kMaxExtraLatency));
}

Result<ReadFailure> parse_read_failure(ReadFailure::Kind kind, std::span<const std::string> options) {
  ReadFailure failure{.kind = kind};
  for (const std::string& option : options) {
    const std::string value = option.substr(option.find('=') + 1);
    if (option == "persistent") {
      failure.is_cleared_by_write = false;
    } else if (option.starts_with("duration=")) {
      const Result<Duration> duration = parse_duration(value);
      if (!duration.ok()) return duration.status();
      failure.end_time = std::chrono::steady_clock::now() + *duration;
    } else if (option.starts_with("delay=") && kind != ReadFailure::Kind::kTimeout) {
      const Result<Duration> delay = parse_latency(value);
      if (!delay.ok()) return delay.status();
      failure.delay = *delay;
    } else {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid option '{}': expected duration=DURATION, persistent or, for an error, delay=DURATION",
                        absl::CHexEscape(option));
    }
  }
  return failure;
}

}  // namespace

Result<std::unique_ptr<DiskControlServer>> DiskControlServer::start(const std::string& socket_path, DiskDevice& device,
                                                                    NbdServer& nbd_server) {
  const Result<SocketAddress> address = make_unix_address(socket_path);
  if (!address.ok()) return address.status();
  Result<Listener> listener = listen_on(*address);
  if (!listener.ok()) return listener.status();
  return std::unique_ptr<DiskControlServer>(new DiskControlServer(std::move(*listener), device, nbd_server));
}

DiskControlServer::DiskControlServer(Listener listener, DiskDevice& device, NbdServer& nbd_server)
    : listener_(std::move(listener)),
      device_(device),
      nbd_server_(nbd_server),
      thread_([this] { serve_connections(); }) {}

DiskControlServer::~DiskControlServer() {
  unlink(format_address(listener_.address).c_str());
  shutdown(listener_.socket.get(), SHUT_RDWR);
  thread_.join();
  device_.faults.unreadable_ranges.remove_ranges();
}

void DiskControlServer::serve_connections() {
  pthread_setname_np(pthread_self(), "disk-control");
  pollfd entry{.fd = listener_.socket.get(), .events = POLLIN};
  while (TEMP_FAILURE_RETRY(poll(&entry, 1, -1)) > 0 && (entry.revents & POLLHUP) == 0) {
    const FileDescriptor connection(accept4(entry.fd, nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection) {
      std::this_thread::sleep_for(10ms);  // Descriptors are exhausted, and the socket stays readable.
      continue;
    }
    const Result<std::string> line = receive_control_line(connection.get(), 1s);
    const Result<std::string> result =
        line.ok() ? execute_command(absl::StrSplit(*line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty())) : line;
    const std::string reply = !result.ok()      ? "error " + get_message(result.status())
                              : result->empty() ? "ok"
                                                : "ok " + *result;
    send_control_line(connection.get(), reply).IgnoreError();
  }
}

Result<std::string> DiskControlServer::execute_command(const std::vector<std::string>& words) {
  const auto is_command = [&words](std::string_view name, size_t argument_count) {
    return words.size() == argument_count + 1 && words[0] == name;
  };
  if (is_command("status", 0)) return format_status();
  if (is_command("store-usage", 0)) {
    const CompactStore* const store = device_.file->get_compact_store();
    if (store == nullptr) return make_error(ErrorCode::kInvalidArgument, "store-usage needs a disk with --store-size");
    return std::to_string(store->get_used_bytes());
  }
  if (is_command("cut", 0) || is_command("heal", 0)) {
    set_cut(words[0] == "cut");
  } else if (!words.empty() && words[0] == "cut-processes") {
    ECVOL_RETURN_IF_ERROR(set_cut_processes(std::span(words).subspan(1)));
  } else if (is_command("throttle", 1)) {
    const Result<uint64_t> rate = parse_rate(words[1]);
    if (!rate.ok()) return rate.status();
    device_.faults.throttle.set_rate(*rate);
  } else if (is_command("latency", 1)) {
    ECVOL_RETURN_IF_ERROR(set_latency(words[1]));
  } else if ((words.size() >= 3 && kReadFailureCommands.contains(words[0])) || is_command("garbage", 2) ||
             is_command("flip-bits", 2) || is_command("lose-writes", 3) || is_command("misdirect-writes", 3)) {
    ECVOL_RETURN_IF_ERROR(add_range_fault(words));
  } else if (is_command("no-space", 1) && (words[1] == "on" || words[1] == "off")) {
    device_.faults.is_full.store(words[1] == "on");
  } else if (is_command("clear", 0)) {
    device_.faults.extra_latency.store(0ns);
    device_.faults.throttle.set_rate(0);
    device_.faults.is_full.store(false);
    device_.faults.unreadable_ranges.remove_ranges();
    device_.faults.write_faults.remove_faults();
    cut_process_ids_.clear();
    set_cut(false);
  } else {
    return make_error(ErrorCode::kInvalidArgument, "invalid command '{}': expected {}",
                      absl::CHexEscape(absl::StrJoin(words, " ")), kDiskControlSyntax);
  }
  return "";
}

void DiskControlServer::set_cut(bool is_cut) {
  is_cut_ = is_cut;
  nbd_server_.set_traffic_suspended(is_cut, [process_ids = cut_process_ids_](const auto& local, const auto& peer) {
    return is_peer_in_processes(local, peer, process_ids);
  });
}

Status DiskControlServer::set_cut_processes(std::span<const std::string> words) {
  std::vector<int> process_ids;
  for (const std::string& word : words) {
    if (!absl::SimpleAtoi(word, &process_ids.emplace_back())) {
      return make_error(ErrorCode::kInvalidArgument, "invalid process id '{}'", absl::CHexEscape(word));
    }
  }
  cut_process_ids_ = std::move(process_ids);
  set_cut(is_cut_);
  return {};
}

Status DiskControlServer::set_latency(const std::string& text) {
  const Result<Duration> latency = parse_latency(text);
  if (!latency.ok()) return latency.status();
  device_.faults.extra_latency.store(*latency);
  return {};
}

Status DiskControlServer::add_range_fault(const std::vector<std::string>& words) {
  const Result<DiskRange> range = parse_range(words[1], words[2]);
  if (!range.ok()) return range.status();
  if (const auto command = kReadFailureCommands.find(words[0]); command != kReadFailureCommands.end()) {
    const Result<ReadFailure> failure = parse_read_failure(command->second, std::span(words).subspan(3));
    if (!failure.ok()) return failure.status();
    device_.faults.unreadable_ranges.add_range(*range, *failure);
    return {};
  }
  if (words[0] == "garbage" || words[0] == "flip-bits") {
    if (device_.volatile_cache != nullptr) {
      ECVOL_RETURN_IF_ERROR(device_.volatile_cache->write_back_range(range->offset, range->length));
    }
    return (words[0] == "garbage" ? write_garbage : flip_bits)(*device_.file, *range);
  }
  uint64_t write_count = 0;
  if (!absl::SimpleAtoi(words[3], &write_count) || write_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "invalid write count '{}': expected a positive integer",
                      absl::CHexEscape(words[3]));
  }
  device_.faults.write_faults.add_fault(words[0] == "lose-writes" ? WriteFault::kLost : WriteFault::kMisdirected,
                                        *range, write_count);
  return {};
}

Result<DiskRange> DiskControlServer::parse_range(const std::string& offset_text, const std::string& length_text) const {
  const Result<uint64_t> offset = parse_size(offset_text);
  if (!offset.ok()) return offset.status();
  const Result<uint64_t> length = parse_size(length_text);
  if (!length.ok()) return length.status();
  const uint64_t size = device_.file->get_size();
  if (*length == 0 || *offset > size || *length > size - *offset) {
    return make_error(ErrorCode::kOutOfRange, "offset={} length={} is empty or exceeds the disk's size {}", *offset,
                      *length, size);
  }
  return DiskRange{*offset, *length};
}

std::string DiskControlServer::format_status() const {
  UnreadableRanges& ranges = device_.faults.unreadable_ranges;
  return fmt::format(
      "size={} reservation_key={} connections={} cut={} latency_us={} no_space={} media_error_bytes={} "
      "io_error_bytes={} read_timeout_bytes={} lost_writes={} misdirected_writes={} throttle_bytes_per_second={}",
      device_.file->get_size(), device_.reservation->get_key(), nbd_server_.list_connections().size(), is_cut_,
      device_.faults.extra_latency.load() / 1us, device_.faults.is_full.load(),
      ranges.count_bytes(ReadFailure::Kind::kMediaError), ranges.count_bytes(ReadFailure::Kind::kIoError),
      ranges.count_bytes(ReadFailure::Kind::kTimeout), device_.faults.write_faults.count_writes(WriteFault::kLost),
      device_.faults.write_faults.count_writes(WriteFault::kMisdirected), device_.faults.throttle.get_rate());
}

}  // namespace ecvol
