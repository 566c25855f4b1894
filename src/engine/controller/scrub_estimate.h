// Measures a running scrub's rate, and estimates when it ends. A scrub reads the rows first and then the journals.
#pragma once

#include <atomic>

#include "engine/controller/set_status.h"
#include "engine/journal/journal_space.h"
#include "engine/rebuild/rebuild_estimate.h"

namespace ecvol {

// Belongs to the control thread, except for add_to_status().
class ScrubEstimate {
 public:
  ScrubEstimate(const Array& array, const JournalSpace& space) : array_(array), space_(space) {}

  // Samples `record` until the scope stops.
  Task<> sample_progress(const ScrubRecord& record);
  void add_to_status(ScrubStatus& status) const;

 private:
  uint64_t count_remaining_journal_bytes(const ScrubRecord& record) const;

  const Array& array_;
  const JournalSpace& space_;
  std::atomic<uint64_t> bytes_per_second_ = 0;
  std::atomic<uint64_t> eta_seconds_ = 0;
  std::atomic<uint64_t> remaining_journal_bytes_ = 0;
};

}  // namespace ecvol
