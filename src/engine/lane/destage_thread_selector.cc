#include "engine/lane/destage_thread_selector.h"

namespace ecvol {

uint32_t get_batch_penalty(bool is_helper, bool are_members_local, bool are_home_writers_behind) {
  constexpr uint32_t kBatchPenalty = 3;
  const bool comes_last = are_home_writers_behind ? !is_helper : is_helper && !are_members_local;
  return comes_last ? kBatchPenalty : 0;
}

DestageThreadSelector::DestageThreadSelector(const std::vector<Channels*>& destage_channels,
                                             const std::vector<Channels*>& helper_channels) {
  for (Channels* channels : destage_channels) threads_.emplace_back(*channels, /*is_helper=*/false);
  for (Channels* channels : helper_channels) threads_.emplace_back(*channels, /*is_helper=*/true);
}

DestageThreadSelector::Thread& DestageThreadSelector::acquire_thread(const Channels& own_channels,
                                                                     bool are_home_writers_behind) {
  Thread* best = &threads_.front();
  uint32_t best_cost = UINT32_MAX;
  const bool are_members_local = own_channels.are_members_local();
  // Equal threads take turns.
  const size_t first_index = first_index_++;
  for (size_t offset = 0; offset < threads_.size(); ++offset) {
    Thread& thread = threads_[(first_index + offset) % threads_.size()];
    const uint32_t penalty = get_batch_penalty(thread.is_helper, are_members_local, are_home_writers_behind);
    // The lane's own thread wins a tie, because it commits the intent.
    const uint32_t cost = 2 * (thread.batch_count + penalty) + (&thread.channels == &own_channels ? 0 : 1);
    if (cost < best_cost) std::tie(best, best_cost) = std::pair(&thread, cost);
  }
  ++best->batch_count;
  return *best;
}

}  // namespace ecvol
