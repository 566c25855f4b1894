// Checks that no rebuild checkpoint moves back (P5).
#pragma once

#include <map>
#include <set>

#include "tools/checker/report.h"

namespace ecvol::history {

class CheckpointChecker {
 public:
  explicit CheckpointChecker(HistoryReport& report) : report_(report) {}

  void add_status(Timestamp time, const StatusEvent& event);
  void add_disk_reset(const DiskResetEvent& event) { reset_members_.insert(event.member_index); }

 private:
  struct Progress {
    RebuildSample sample;
    uint64_t term = 0;
  };

  void check_sample(Timestamp time, uint64_t term, const RebuildSample& sample, const Progress& previous);

  HistoryReport& report_;
  uint64_t highest_term_ = 0;
  std::map<uint32_t, Progress> rebuilds_;
  std::set<uint32_t> reset_members_;  // Their next rebuild has not been sampled yet.
};

}  // namespace ecvol::history
