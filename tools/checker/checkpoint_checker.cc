#include "tools/checker/checkpoint_checker.h"

namespace ecvol::history {
namespace {

// A copy's target keeps its UUID when it moves. A new UUID at the same address is a restart, which needs a reset.
bool has_same_target(const RebuildSample& previous, const RebuildSample& sample) {
  return previous.disk_id == sample.disk_id ||
         (sample.copy_address_hash != 0 && previous.copy_address_hash == sample.copy_address_hash);
}

}  // namespace

void CheckpointChecker::add_status(Timestamp time, const StatusEvent& event) {
  // A deposed controller reports its last state until it notices the takeover.
  if (event.term < highest_term_) return;
  report_.statistics["failovers"] += highest_term_ != 0 && event.term > highest_term_ ? 1 : 0;
  highest_term_ = event.term;
  std::erase_if(rebuilds_,
                [&](const auto& entry) { return entry.first < 32 && (event.in_sync_mask >> entry.first) & 1; });
  for (const RebuildSample& sample : event.rebuilds) {
    ++report_.statistics["checkpoint_samples"];
    const auto position = rebuilds_.find(sample.member_index);
    if (position != rebuilds_.end() && has_same_target(position->second.sample, sample)) {
      check_sample(time, event.term, sample, position->second);
    } else {
      reset_members_.erase(sample.member_index);
    }
    rebuilds_[sample.member_index] = {sample, event.term};
  }
}

void CheckpointChecker::check_sample(Timestamp time, uint64_t term, const RebuildSample& sample,
                                     const Progress& previous) {
  if (sample.checkpoint_bytes >= previous.sample.checkpoint_bytes) {
    if (term != previous.term && previous.sample.checkpoint_bytes > 0) {
      ++report_.statistics["rebuilds_resumed_in_new_term"];
    }
  } else if (reset_members_.erase(sample.member_index) == 0) {
    report_.add_violation(
        {ViolationKind::kCheckpointRegression, time,
         fmt::format("member {} had checkpoint_bytes={} in term {} and has {} in term {}", sample.member_index,
                     previous.sample.checkpoint_bytes, previous.term, sample.checkpoint_bytes, term)});
  }
}

}  // namespace ecvol::history
