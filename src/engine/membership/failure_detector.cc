#include "engine/membership/failure_detector.h"

namespace ecvol {
namespace {

constexpr uint64_t kFailingErrorCount = 100;
constexpr size_t kFailingDisconnectCount = 5;
// Multiples of the absence timeout.
constexpr int kDisconnectWindowFactor = 600;
constexpr int kRecentSymptomFactor = 60;
constexpr int kInitialPeriodFactor = 60;

}  // namespace

void FailureDetector::add_sample(const Sample& sample, const EngineOptions& options, TimePoint now) {
  const uint64_t error_count = sample.media_error_count + sample.checksum_error_count;
  if (sample.disk_uuid != disk_uuid_) {
    *this = {};
    disk_uuid_ = sample.disk_uuid;
    error_count_ = error_count;
  }
  const auto record_symptom = [&](std::string symptom, bool is_new, bool is_slowness = false) {
    diagnosis_ = FailureDiagnosis{.symptom = std::move(symptom),
                                  .is_only_slow = is_slowness && (!diagnosis_ || diagnosis_->is_only_slow)};
    if (is_new) symptom_time_ = now;
  };

  if (sample.is_in_sync && !first_sync_time_) first_sync_time_ = now;
  slow_start_time_ = sample.is_slow ? std::optional(slow_start_time_.value_or(now)) : std::nullopt;
  if (slow_start_time_ && now - *slow_start_time_ >= options.spare_timeout)
    record_symptom(fmt::format("has been far slower than the others for {} s", to_seconds(options.spare_timeout)), true,
                   /*is_slowness=*/true);

  // The absence timer judges a disk that disconnects again before it is in sync (S2).
  if (sample.has_disconnected && std::exchange(was_in_sync_, false)) {
    const Duration window = kDisconnectWindowFactor * options.absence_timeout;
    std::erase_if(disconnect_times_, [&](TimePoint time) { return time < now - window; });
    disconnect_times_.push_back(now);
    if (disconnect_times_.size() >= kFailingDisconnectCount) {
      record_symptom(fmt::format("has disconnected {} times in {} s", disconnect_times_.size(), to_seconds(window)),
                     true);
    }
  }
  was_in_sync_ |= sample.is_in_sync;

  const bool has_new_error = std::exchange(error_count_, error_count) < error_count;
  if (error_count >= kFailingErrorCount) {
    record_symptom(fmt::format("has had {} media errors and {} checksum errors", sample.media_error_count,
                               sample.checksum_error_count),
                   has_new_error);
  }
  if (!diagnosis_) return;
  diagnosis_->is_recent = symptom_time_ > now - kRecentSymptomFactor * options.absence_timeout;
  diagnosis_->was_slow_from_start =
      slow_start_time_ &&
      *slow_start_time_ < first_sync_time_.value_or(now) + kInitialPeriodFactor * options.absence_timeout;
}

}  // namespace ecvol
