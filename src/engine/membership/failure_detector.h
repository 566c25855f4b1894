// Decides that a disk which still answers is failing (S5). journal/failing-drives.md explains the thresholds.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "engine/format/options.h"
#include "engine/format/superblock.h"

namespace ecvol {

struct FailureDiagnosis {
  std::string symptom;     // Continues "member 3 ...", such as "has failed 120 reads".
  bool is_recent = false;  // The disk showed a symptom so recently that it does not count toward the redundancy.
  bool is_only_slow = false;
  bool was_slow_from_start = false;  // It has been slow since its first samples in sync, as a slower model does.
};

// A value without I/O. A diagnosis lasts until the detector is reset or gets a sample of another disk.
class FailureDetector {
 public:
  struct Sample {
    Uuid disk_uuid;
    uint64_t media_error_count = 0;  // Both since the disk joined the set.
    uint64_t checksum_error_count = 0;
    bool has_disconnected = false;  // Since the previous sample.
    bool is_in_sync = false;
    bool is_slow = false;
  };

  void add_sample(const Sample& sample, const EngineOptions& options, TimePoint now);
  std::optional<FailureDiagnosis> get_diagnosis(const Uuid& disk_uuid) const {
    return disk_uuid == disk_uuid_ ? diagnosis_ : std::nullopt;
  }

 private:
  Uuid disk_uuid_;
  uint64_t error_count_ = 0;
  std::vector<TimePoint> disconnect_times_;
  bool was_in_sync_ = false;  // Since the last of disconnect_times_.
  std::optional<TimePoint> first_sync_time_;
  std::optional<TimePoint> slow_start_time_;
  TimePoint symptom_time_ = TimePoint::min();
  std::optional<FailureDiagnosis> diagnosis_;
};

}  // namespace ecvol
