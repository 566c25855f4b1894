// Divides one thread's time between the decoding of its windows and its other work.
//
// Windows are decoded one after another, and a strip at a time, so that a deep queue of them does not delay the
// destage. Decoding still gets a third of the time of a thread whose other work takes long (R5).
#pragma once

#include "base/notifier.h"

namespace ecvol {

// Belongs to one executor.
class DecodeQueue {
 public:
  // Waits until each earlier window has called finish_window().
  Task<> start_window();
  // Between two strips.
  Task<> yield_if_due();
  void finish_window();

 private:
  void start_slice();

  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  TimePoint pause_time_;  // Since when decoding has waited for the other work.
  TimePoint slice_end_time_;
  Notifier finished_;
};

}  // namespace ecvol
