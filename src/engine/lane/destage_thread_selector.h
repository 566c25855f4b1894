// Chooses the thread that reads the rows of a destage batch and computes their parity.
//
// Lanes are not spread evenly over the destage threads, and neither is the load over the lanes. So a batch goes to the
// thread with the fewest batches. With disks on a network the rebuild threads come last, because they may share their
// CPUs with disks, whose replies a batch would delay (journal/real-size-rebuild.md). With local drives all threads are
// equal, because a batch that waits in a queue keeps a window from its rows (journal/rebuild-data-path.md). The rebuild
// threads come first while the home writers are behind, which run only on the destage threads
// (journal/sustained-writes.md).
#pragma once

#include <atomic>
#include <deque>

#include "engine/session/channels.h"

namespace ecvol {

// The number of batches that a thread counts as having, beyond its own.
uint32_t get_batch_penalty(bool is_helper, bool are_members_local, bool are_home_writers_behind);

// Thread-safe, and shared by all lanes.
class DestageThreadSelector {
 public:
  struct alignas(64) Thread {
    Channels& channels;
    const bool is_helper;
    std::atomic<uint32_t> batch_count = 0;
  };

  // `helper_channels` are those of the rebuild threads.
  DestageThreadSelector(const std::vector<Channels*>& destage_channels, const std::vector<Channels*>& helper_channels);
  // Counts a batch on the result, until the caller decrements its batch_count. `own_channels` are those of the lane's
  // intent journal.
  Thread& acquire_thread(const Channels& own_channels, bool are_home_writers_behind);

 private:
  std::deque<Thread> threads_;
  std::atomic<size_t> first_index_ = 0;
};

}  // namespace ecvol
