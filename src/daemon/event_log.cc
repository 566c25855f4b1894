#include "daemon/event_log.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

namespace ecvol {
namespace {

spdlog::level::level_enum get_log_level(EventSeverity severity) {
  if (severity == EventSeverity::kInfo) return spdlog::level::info;
  return severity == EventSeverity::kWarning ? spdlog::level::warn : spdlog::level::critical;
}

}  // namespace

EventLog::EventLog(const std::filesystem::path& path) {
  if (!path.empty()) records_ = file_.emplace(path, kCapacity).load_records();
  // list_events() needs consecutive sequences, and the file may lack some.
  if (!records_.empty()) last_sequence_ = std::max(records_.back().sequence, records_.size()) - records_.size();
  for (EventRecord& record : records_) record.sequence = ++last_sequence_;
  writer_ = std::thread([this, sequence = last_sequence_] { write_lines(sequence); });
}

EventLog::~EventLog() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  writer_.join();
}

void EventLog::record_event(const Event& event) {
  const std::lock_guard lock(mutex_);
  records_.push_back({.sequence = ++last_sequence_,
                      .time = absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone()),
                      .severity = event.severity,
                      .type = event.type,
                      .message = event.message});
  if (records_.size() > kCapacity) records_.pop_front();
  changed_.notify_one();
}

std::vector<EventRecord> EventLog::list_events(uint64_t after_sequence, size_t max_count) const {
  const std::lock_guard lock(mutex_);
  const uint64_t newer_count = last_sequence_ - std::min(after_sequence, last_sequence_);
  const auto count = static_cast<std::ptrdiff_t>(std::min({newer_count, max_count, records_.size()}));
  return {records_.end() - count, records_.end()};
}

void EventLog::write_lines(uint64_t written_sequence) {
  bool is_file_writable = true;
  while (true) {
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [&] { return is_stopping_ || last_sequence_ > written_sequence; });
      if (last_sequence_ == written_sequence) return;
    }
    for (const EventRecord& record : list_events(written_sequence, kCapacity)) {
      if (record.sequence > written_sequence + 1) {
        spdlog::warn("{} events were not logged", record.sequence - written_sequence - 1);
      }
      spdlog::log(get_log_level(record.severity), "{}: {}", record.type, escape_control_characters(record.message));
      written_sequence = record.sequence;
      const Status status = file_ ? file_->append_record(record) : Status();
      if (std::exchange(is_file_writable, status.ok()) && !status.ok())
        spdlog::warn("{}; a restart will lose the events", get_message(status));
    }
  }
}

}  // namespace ecvol
