#include "tools/checker/history_checker.h"

#include <array>
#include <cstring>
#include <deque>
#include <fstream>

#include "tools/checker/checkpoint_checker.h"
#include "tools/checker/volume_checker.h"

namespace ecvol::history {
namespace {

constexpr uint64_t kMaxRequestLength = kGiB;

// Validates the events and routes them to the checkers.
class HistoryChecker {
 public:
  explicit HistoryChecker(const CheckOptions& options)
      : has_proxy_(options.has_proxy || options.limits.has_agent),
        availability_(options.limits, report_),
        checkpoints_(report_) {}

  Status add_line(std::string_view line) {
    const Result<HistoryEvent> event = parse_event(line);
    if (!event.ok()) return event.status();
    if (event->time < time_) {
      return make_error(ErrorCode::kInvalidArgument, "time {} precedes the previous event's",
                        format_timestamp(event->time));
    }
    time_ = event->time;
    return std::visit([this](const auto& body) { return this->add_event(body); }, event->body);
  }

  HistoryReport finish_history() {
    for (const auto& [id, outstanding] : outstanding_requests_) {
      availability_.add_reply(outstanding.submit_time, time_, outstanding.request, Outcome::kAbandoned);
    }
    availability_.finish_history(time_);
    report_.statistics["seconds"] = time_ / 1s;
    return std::move(report_);
  }

 private:
  struct OutstandingRequest {
    Timestamp submit_time{};
    RequestEvent request;
  };

  Status add_event(const VolumeEvent& event) {
    if (event.volume_index != volumes_.size()) {
      return make_error(ErrorCode::kInvalidArgument, "volume_index={}, expected {}", event.volume_index,
                        volumes_.size());
    }
    volumes_.emplace_back(event, report_);
    ++report_.statistics["volumes"];
    return Status{};
  }

  Status check_volume_index(uint32_t volume_index) const {
    if (volume_index < volumes_.size()) return Status{};
    return make_error(ErrorCode::kInvalidArgument, "volume_index={} is not declared", volume_index);
  }

  Status add_event(const SnapshotStartEvent& event) {
    ECVOL_RETURN_IF_ERROR(check_volume_index(event.volume_index));
    volumes_[event.volume_index].start_snapshot(time_);
    return Status{};
  }

  Status add_event(const CopyEvent& event) {
    ECVOL_RETURN_IF_ERROR(check_volume_index(std::max(event.volume_index, event.source_index)));
    VolumeChecker& volume = volumes_[event.volume_index];
    VolumeChecker& source = volumes_[event.source_index];
    if (&volume == &source || volume.get_size() != source.get_size() || volume.has_outstanding_requests()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "volume_index={} is the source, has another size than source_index={}, or has requests",
                        event.volume_index, event.source_index);
    }
    volume.copy_content(time_, source);
    ++report_.statistics["snapshots_clones_and_rollbacks"];
    return Status{};
  }

  Status add_event(const ConnectEvent& event) {
    ECVOL_RETURN_IF_ERROR(check_volume_index(event.volume_index));
    volumes_[event.volume_index].add_connection(event.connection_id);
    return Status{};
  }

  Status add_event(const RequestEvent& event) {
    const uint64_t size = event.volume_index < volumes_.size() ? volumes_[event.volume_index].get_size() : 0;
    if (event.length == 0 || event.length > kMaxRequestLength || event.offset > size ||
        event.length > size - event.offset || (event.offset | event.length) % kHistorySectorSize != 0) {
      return make_error(ErrorCode::kInvalidArgument, "offset={} length={} is not a sector range of volume_index={}",
                        event.offset, event.length, event.volume_index);
    }
    if (event.request_id <= last_request_id_) {
      return make_error(ErrorCode::kInvalidArgument, "request ID {} does not increase", event.request_id);
    }
    last_request_id_ = event.request_id;
    outstanding_requests_[event.request_id] = {time_, event};
    volumes_[event.volume_index].add_request(time_, event);
    return Status{};
  }

  Status add_event(const ReplyEvent& event) {
    const auto node = outstanding_requests_.extract(event.request_id);
    if (!node) return make_error(ErrorCode::kInvalidArgument, "request {} is not outstanding", event.request_id);
    const auto& [submit_time, request] = node.mapped();
    const bool has_data = request.type == RequestType::kRead && event.outcome == Outcome::kSuccess;
    uint64_t length = 0;
    for (const SectorRun& run : event.runs) length += run.sector_count * kHistorySectorSize;
    if (length != (has_data ? request.length : 0)) {
      return make_error(ErrorCode::kInvalidArgument, "the reply to request {} has {} bytes", event.request_id, length);
    }
    count_request(request, event.outcome);
    if (event.outcome == Outcome::kError || event.outcome == Outcome::kDisconnected) last_fault_time_ = time_;
    availability_.add_reply(submit_time, time_, request, event.outcome);
    VolumeChecker& volume = volumes_[request.volume_index];
    if (has_proxy_ && event.outcome == Outcome::kDisconnected) {
      volume.add_reply(time_, request, {event.request_id, Outcome::kAbandoned}, last_fault_time_);
    } else {
      volume.add_reply(time_, request, event, last_fault_time_);
    }
    return Status{};
  }

  Status add_event(const ReadBackEvent& event) {
    ++report_.statistics["volume_read_backs"];
    if (event.unreadable_bytes > 0) {
      report_.add_violation({ViolationKind::kUnreadableData, time_,
                             fmt::format("the read-back of volume_index={} missed {} bytes", event.volume_index,
                                         event.unreadable_bytes)});
    }
    return Status{};
  }

  Status add_event(const LoadEvent& event) {
    availability_.add_load(time_, event);
    return Status{};
  }

  Status add_event(const ConditionEvent& event) {
    if (event.is_present && event.condition != Condition::kPathFault) last_fault_time_ = time_;
    availability_.add_condition(time_, event);
    return Status{};
  }

  Status add_event(const PauseEvent& event) {
    if (event.is_paused) last_fault_time_ = time_;
    availability_.add_pause(time_, event);
    return Status{};
  }

  Status add_event(const DiskResetEvent& event) {
    last_fault_time_ = time_;
    checkpoints_.add_disk_reset(event);
    return Status{};
  }

  Status add_event(const StatusEvent& event) {
    availability_.add_status(time_, event);
    checkpoints_.add_status(time_, event);
    return Status{};
  }

  static Status add_event(const NoteEvent& /*event*/) { return Status{}; }

  void count_request(const RequestEvent& request, Outcome outcome) {
    static const std::array<std::string, 4> kCountNames = {"reads", "writes", "write_zeroes", "trims"};
    static const std::array<std::string, 4> kByteNames = {"read_bytes", "written_bytes", "zeroed_bytes",
                                                          "trimmed_bytes"};
    static const std::array<std::string, 4> kFailureNames = {"", "requests_with_error", "requests_disconnected",
                                                             "requests_abandoned"};
    if (outcome == Outcome::kSuccess) {
      ++report_.statistics[kCountNames[static_cast<size_t>(request.type)]];
      report_.statistics[kByteNames[static_cast<size_t>(request.type)]] += request.length;
      return;
    }
    ++report_.statistics[kFailureNames[static_cast<size_t>(outcome)]];
    if (request.type == RequestType::kWrite && request.length >= kMiB) ++report_.statistics["failed_writes_over_1_mib"];
  }

  const bool has_proxy_;
  HistoryReport report_;
  AvailabilityChecker availability_;
  CheckpointChecker checkpoints_;
  std::deque<VolumeChecker> volumes_;
  absl::flat_hash_map<int64_t, OutstandingRequest> outstanding_requests_;
  int64_t last_request_id_ = 0;
  Timestamp time_{};
  Timestamp last_fault_time_ = Timestamp::min();
};

}  // namespace

Result<HistoryReport> check_history(std::istream& input, const CheckOptions& options) {
  HistoryChecker checker(options);
  uint64_t line_number = 0;
  // A last line without a line feed is incomplete: the recorder was killed or is still running.
  for (std::string line; std::getline(input, line) && !input.eof();) {
    ++line_number;
    if (line.ends_with('\r')) line.pop_back();
    if (line.empty()) continue;
    if (const Status status = checker.add_line(line); !status.ok()) {
      return make_error(status.code(), "line {}: {}", line_number, get_message(status));
    }
  }
  if (input.bad()) return make_error(ErrorCode::kUnavailable, "cannot read line {}", line_number + 1);
  HistoryReport report = checker.finish_history();
  if (!report.statistics.contains("volumes")) {
    return make_error(ErrorCode::kInvalidArgument, "the history declares no volume");
  }
  return report;
}

Result<HistoryReport> check_history_file(const std::filesystem::path& path, const CheckOptions& options) {
  std::ifstream input(path);
  if (!input) return make_error(ErrorCode::kNotFound, "cannot open {}: {}", path.string(), std::strerror(errno));
  Result<HistoryReport> report = check_history(input, options);
  if (!report.ok()) return make_error(report.status().code(), "{}: {}", path.string(), get_message(report.status()));
  return report;
}

}  // namespace ecvol::history
