// Enumerates the states of a volume's snapshots, and checks the rules of their space in each (N13).
#include "engine/catalog/snapshot_space.h"

#include <gtest/gtest.h>

#include <functional>

#include "engine/volume/received_volume.h"
#include "engine/volume/undo_format.h"

namespace ecvol {
namespace {

constexpr uint32_t kJobCreator = 7;
constexpr uint32_t kVolumeExtentCount = 4;

Layout make_layout(uint32_t extent_stripe_count) {
  return {.data_count = 2, .parity_count = 1, .strip_block_count = 4, .extent_stripe_count = extent_stripe_count};
}

const Layout kLayout = make_layout(2);

struct State {
  void add_extent(uint32_t log_id) { usage.extents_by_log.at(log_id).push_back(1); }
  uint64_t count_reserved() const { return count_reserved_extents(kLayout, volume, usage); }
  bool has_pending_entry() const { return volume.snapshots.count_entries(SnapshotState::kPending) != 0; }

  VolumeEntry volume{.size = kVolumeExtentCount * kLayout.get_extent_size()};
  UndoLogUsage usage;
};

void append_lists(const State& state, std::vector<State>& states) {
  const std::vector<SnapshotEntry> kinds = {{.state = SnapshotState::kAvailable, .creator = kOperatorCreator},
                                            {.state = SnapshotState::kAvailable, .creator = kJobCreator},
                                            {.state = SnapshotState::kAvailable, .origin = 1, .creator = kJobCreator},
                                            {.state = SnapshotState::kPending, .creator = kOperatorCreator},
                                            {.state = SnapshotState::kBookmark},
                                            {.state = SnapshotState::kHidden}};
  for (SnapshotEntry entry : kinds) {
    for (const size_t extent_count : {1, 3}) {
      State next = state;
      entry.id = 1 + state.volume.snapshots.entries.size();
      next.volume.snapshots.entries.push_back(entry);
      if (!next.volume.snapshots.is_valid()) continue;
      const bool is_cut = entry.state != SnapshotState::kPending || extent_count != 1;
      next.usage.extents_by_log[entry.id].resize(is_cut ? extent_count : 0, 1);
      if (is_cut) next.usage.open_log_id = entry.id;
      states.push_back(next);
      if (entry.id < 3) append_lists(next, states);
    }
  }
}

void visit_states(const std::function<void(const State&)>& visitor) {
  using Count = std::optional<uint32_t>;
  std::vector<State> lists;
  append_lists({}, lists);
  ASSERT_GT(lists.size(), 900);
  for (State state : lists) {
    for (const char* attribute : {"other", kReceivedAttribute, kTemplateAttribute}) {
      for (const Count reserve : {Count(), Count(0), Count(5)}) {
        for (const Count data_count : {Count(), Count(0), Count(2), Count(kVolumeExtentCount)}) {
          for (const uint32_t send_count : {0, 6}) {
            state.volume.attributes = {{attribute, ""}};
            state.volume.snapshot_reserve_extent_count = reserve;
            state.volume.data_extent_count = data_count;
            state.volume.send_reserve_extent_count = send_count;
            visitor(state);
            if (testing::Test::HasFailure()) return;
          }
        }
      }
    }
  }
}

TEST(SnapshotSpaceRuleTest, NothingExpiresWithoutConsent) {
  visit_states([](const State& state) {
    const VolumeEntry& volume = state.volume;
    const SnapshotEntry& first = volume.snapshots.entries.front();
    for (const bool is_requester : {false, true}) {
      if (!get_expiry_rank(kLayout, volume, state.usage, is_requester)) continue;
      ASSERT_EQ(first.origin, 0);
      if (const std::optional<uint32_t> reserve = volume.snapshot_reserve_extent_count) {
        ASSERT_GT(state.usage.count_extents() + is_requester, *reserve);
      } else if (first.has_content() && first.creator != kJobCreator) {
        ASSERT_TRUE(is_requester && lacks_growth_reservation(volume, state.usage) && !volume.data_extent_count);
      }
    }
  });
}

TEST(SnapshotSpaceRuleTest, WasteWithoutSpaceReservesNothingAndExpiresNoOperatorsSnapshot) {
  visit_states([](const State& state) {
    const VolumeEntry& volume = state.volume;
    const SnapshotEntry& first = volume.snapshots.entries.front();
    if (volume.snapshot_reserve_extent_count.value_or(0) == 0 || is_protected(volume, first)) return;
    State reserved = state;
    State unreserved = state;
    reserved.usage.wasted_weight = unreserved.usage.unreserved_weight = 2 * get_extent_weight(kLayout);
    ASSERT_EQ(unreserved.count_reserved(), state.count_reserved());
    ASSERT_TRUE(lacks_reservation(volume, unreserved.usage));
    const State& expected = first.has_content() && first.creator != kJobCreator ? reserved : state;
    for (const bool is_requester : {false, true}) {
      ASSERT_EQ(get_expiry_rank(kLayout, volume, unreserved.usage, is_requester),
                get_expiry_rank(kLayout, volume, expected.usage, is_requester));
    }
  });
}

TEST(SnapshotSpaceRuleTest, DeletionsBookmarksAndExpiriesNeedNoSpace) {
  visit_states([](const State& state) {
    for (const SnapshotEntry& entry : state.volume.snapshots.entries) {
      State deleted = state;
      deleted.volume.snapshots.delete_snapshot(entry.id);
      ASSERT_LE(deleted.count_reserved(), state.count_reserved());
      if (entry.state != SnapshotState::kAvailable) continue;
      State bookmarked = state;
      bookmarked.volume.snapshots.entries.at(entry.id - 1).state = SnapshotState::kBookmark;
      ASSERT_LE(bookmarked.count_reserved(), state.count_reserved());
    }
    State expired = state;
    expired.volume.snapshots.expire_first_log();
    ASSERT_LE(expired.count_reserved(), state.count_reserved());
  });
}

TEST(SnapshotSpaceRuleTest, AllocationTakesFreeSpaceOnlyIfItsSourceSaysSo) {
  visit_states([](const State& state) {
    if (state.usage.open_log_id == 0) return;
    for (const LogAllocation allocation : {LogAllocation::kWrite, LogAllocation::kPrefetch}) {
      const ExtentSource source = choose_extent_source(kLayout, state.volume, state.usage, allocation);
      ASSERT_TRUE(source != ExtentSource::kNone || allocation == LogAllocation::kPrefetch);
      State next = state;
      next.add_extent(state.usage.open_log_id);
      ASSERT_LE(next.count_reserved(), state.count_reserved() + (source != ExtentSource::kReservation ? 1 : 0));
      if (allocation == LogAllocation::kPrefetch && source != ExtentSource::kNone && !state.has_pending_entry() &&
          !get_expiry_rank(kLayout, state.volume, state.usage, false) && state.volume.send_reserve_extent_count == 0) {
        ASSERT_FALSE(get_expiry_rank(kLayout, next.volume, next.usage, false));
      }
    }
  });
}

TEST(SnapshotSpaceRuleTest, WriteOfATenantHasItsSpaceOrAVictim) {
  visit_states([](State state) {
    const VolumeEntry& volume = state.volume;
    const bool has_copy = std::ranges::any_of(volume.snapshots.entries, &SnapshotEntry::origin);
    if (!volume.attributes.contains("other") || state.has_pending_entry() || (has_copy && !volume.data_extent_count))
      return;
    const uint64_t copy_count =
        volume.data_extent_count.value_or(kVolumeExtentCount) * kLayout.get_extent_block_count();
    const uint64_t extent_count = count_undo_extents(kLayout, copy_count);
    for (const uint32_t log_id = state.usage.open_log_id; state.usage.count_extents(log_id) < extent_count;
         state.add_extent(log_id)) {
      if (choose_extent_source(kLayout, volume, state.usage, LogAllocation::kWrite) == ExtentSource::kReservation)
        continue;
      ASSERT_TRUE(get_expiry_rank(kLayout, volume, state.usage, /*is_requester=*/true));
    }
  });
}

TEST(SnapshotSpaceRuleTest, ExtentsOfACompactionNeitherUseTheReserveNorCauseAnExpiry) {
  visit_states([](const State& state) {
    const std::vector<SnapshotEntry>& entries = state.volume.snapshots.entries;
    if (entries.size() != 3 || entries[1].state != SnapshotState::kHidden) return;
    State merging = state;
    merging.volume.snapshots.entries[1].merge_start_extent_count = state.usage.count_extents(1);
    merging.add_extent(1);
    ASSERT_EQ(merging.count_reserved(), state.count_reserved() + 1);
    for (const bool is_requester : {false, true}) {
      ASSERT_EQ(get_expiry_rank(kLayout, merging.volume, merging.usage, is_requester),
                get_expiry_rank(kLayout, state.volume, state.usage, is_requester));
    }
  });
}

TEST(SnapshotSpaceRuleTest, WeightBoundsTheExtentsOfEveryMixOfKeys) {
  for (const uint32_t stripe_count : {1, 2, 64, 100}) {
    const Layout layout = make_layout(stripe_count);
    for (const uint64_t period : {1, 2, 3, 63, 127, 508, 509, 510, 100000}) {
      UndoPosition head;
      uint64_t copy_count = 0;
      for (uint64_t key_count = 1; key_count < 20000; ++key_count) {
        const UndoKind kind = key_count % period == 0 ? UndoKind::kCopy : UndoKind::kZero;
        const uint64_t max_extent_count = count_extents_after(layout, head, 1, kind == UndoKind::kCopy);
        head = append_undo_key(layout, head, kind);
        ASSERT_LT(head.extent_index, max_extent_count);
        copy_count += kind == UndoKind::kCopy ? 1 : 0;
        ASSERT_LT(head.extent_index, count_extents_for_weight(layout, get_undo_weight(key_count, copy_count)));
      }
    }
  }
}

}  // namespace
}  // namespace ecvol
