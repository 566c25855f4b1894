// Journals the blocks of undestageable rows again, so that the tail can pass the records that held them (P7).
#pragma once

#include <functional>
#include <vector>

#include "engine/lane/write_queue.h"

namespace ecvol {

using RowPredicate = std::function<bool(uint64_t row)>;

inline Duration get_rejournal_interval(const EngineOptions& options) {
  return options.absence_timeout / 8;
}

// Belongs to the lane's executor. A pass moves the oldest blocks first, one record at a time, so each record frees
// about as much journal space as it takes.
class Rejournaler {
 public:
  Rejournaler(Context& context, BlockCache& cache, WriteQueue& write_queue)
      : context_(context), cache_(cache), write_queue_(write_queue) {}

  // Runs passes until the cache has no undestageable row. Does nothing if they are running.
  void start_passes();
  // Whether `predicate` holds for a row that is undestageable, or that has a block in the record in flight.
  bool has_row(const RowPredicate& predicate) const;

 private:
  Task<> run_passes();
  // Returns false if the journal has refused a record.
  Task<bool> run_pass();
  bool is_pass_due() const;

  Context& context_;
  BlockCache& cache_;
  WriteQueue& write_queue_;
  bool is_running_ = false;
  TimePoint pass_time_ = TimePoint::min();  // The end of the last complete pass.
};

}  // namespace ecvol
