// Keeps the load generator's focus on the volume data that the rebuild is about to reach.
#pragma once

#include <thread>

#include "tools/bench/benchmark_set.h"

namespace ecvol {

class CursorFollower {
 public:
  // The set must be prefilled and idle.
  static Result<std::unique_ptr<CursorFollower>> start(const BenchmarkSet& set);

 private:
  explicit CursorFollower(const BenchmarkSet& set) : set_(set) {}
  Status build_focus_table();
  void follow_cursor(const std::stop_token& stop_token) const;

  const BenchmarkSet& set_;
  // For each step of a member's stripe area, the offset of its data in the concatenated volumes.
  std::vector<uint64_t> focus_table_;
  std::jthread thread_;
};

}  // namespace ecvol
