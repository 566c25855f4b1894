#include "engine/array/row_locks.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ecvol {
namespace {

// Applies random operations to RowLocks, and to a model that compares sets of rows.
class RowLocksTest : public testing::Test {
 protected:
  struct ModelFence {
    std::set<uint64_t> rows;
    std::unique_ptr<RowLocks::Fence> fence;
    bool has_listed_rows = false;
    bool admits_destages = false;
    bool has_delayed_destage = false;
    std::set<uint64_t> blocking_batches;
  };
  struct ModelBatch {
    uint64_t id = 0;
    std::set<uint64_t> rows;
    std::unique_ptr<RowLocks::BatchLock> lock;
  };
  static constexpr uint64_t kRowCount = 200;

  static bool have_common_row(const std::set<uint64_t>& first, const std::set<uint64_t>& second) {
    return std::ranges::any_of(first, [&](uint64_t row) { return second.contains(row); });
  }

  std::vector<uint64_t> draw_rows(RowRange range, uint64_t divisor) {
    std::vector<uint64_t> rows;
    for (uint64_t row = range.begin; row < range.end; ++row) {
      if (random() % divisor == 0) rows.push_back(row);
    }
    return rows;
  }

  void add_fence() {
    const uint64_t begin = random() % kRowCount;
    const RowRange range{begin, begin + 1 + random() % (uint64_t{1} << random() % 7)};
    const std::vector<uint64_t> listed_rows = random() % 2 == 0 ? draw_rows(range, 3) : std::vector<uint64_t>();
    const std::vector<uint64_t> rows = listed_rows.empty() ? draw_rows(range, 1) : listed_rows;
    ModelFence& model = fences.emplace_back();
    model.rows = {rows.begin(), rows.end()};
    model.has_listed_rows = !listed_rows.empty();
    model.fence = std::make_unique<RowLocks::Fence>(locks, range, listed_rows);
    for (const ModelBatch& batch : batches) {
      if (have_common_row(batch.rows, model.rows)) model.blocking_batches.insert(batch.id);
    }
  }

  void add_batch() {
    std::vector<uint64_t> rows = draw_rows({0, kRowCount + 64}, 30);
    std::set<uint64_t> expected_rows(rows.begin(), rows.end());
    std::set<uint64_t> expected_unfenced_rows = expected_rows;
    std::erase_if(expected_unfenced_rows, [this](uint64_t row) { return delayed_rows.contains(row); });
    for (ModelFence& model : fences) {
      for (const uint64_t row : rows) {
        if (!model.rows.contains(row)) continue;
        expected_unfenced_rows.erase(row);
        if (model.admits_destages) continue;
        expected_rows.erase(row);
        model.has_delayed_destage = true;
        if (model.has_listed_rows) delayed_rows.insert(row);
      }
    }
    for (const uint64_t row : expected_rows) delayed_rows.erase(row);
    std::vector<uint64_t> unfenced_rows = rows;
    locks.erase_fenced_rows(unfenced_rows, TimePoint());
    EXPECT_TRUE(std::ranges::equal(unfenced_rows, expected_unfenced_rows));
    batches.push_back({++last_batch_id, expected_rows, std::make_unique<RowLocks::BatchLock>(locks, rows)});
    EXPECT_TRUE(std::ranges::equal(rows, expected_rows));
  }

  void remove_batch() {
    const auto batch = batches.begin() + static_cast<ptrdiff_t>(random() % batches.size());
    for (ModelFence& model : fences) model.blocking_batches.erase(batch->id);
    batches.erase(batch);
  }

  void check_fences() {
    for (size_t index = 0; index < fences.size(); ++index) {
      const ModelFence& model = fences[index];
      bool is_behind_fence = false;
      bool is_blocked = !model.blocking_batches.empty();
      for (const ModelFence& earlier : std::span(fences).first(index)) {
        if (!have_common_row(earlier.rows, model.rows)) continue;
        is_behind_fence = true;
        is_blocked |= !earlier.admits_destages;
      }
      ASSERT_EQ(model.fence->is_behind_fence(), is_behind_fence);
      ASSERT_EQ(model.fence->try_run_admitted([] {}), !is_blocked);
      ASSERT_EQ(model.fence->has_delayed_destage(), model.has_delayed_destage);
    }
  }

  std::mt19937_64 random{1};
  RowLocks locks;
  std::vector<ModelFence> fences;  // In the order of their creation.
  std::vector<ModelBatch> batches;
  std::set<uint64_t> delayed_rows;
  uint64_t last_batch_id = 0;
};

TEST_F(RowLocksTest, OverlappingFencesAndBatchesAgreeWithTheModel) {
  for (int step = 0; step < 3000 && !HasFailure(); ++step) {
    if (random() % 24 >= fences.size()) {
      add_fence();
    } else {
      fences.erase(fences.begin() + static_cast<ptrdiff_t>(random() % fences.size()));
    }
    random() % 4 >= batches.size() ? add_batch() : remove_batch();
    if (!fences.empty() && random() % 8 == 0) {
      ModelFence& model = fences[random() % fences.size()];
      model.fence->admit_destages();
      model.admits_destages = true;
    }
    check_fences();
  }
}

TEST_F(RowLocksTest, TurnOfADestageThatDoesNotReturnEnds) {
  {
    const RowLocks::Fence fence(locks, {0, 2}, {1});
    std::vector<uint64_t> rows = {1};
    const RowLocks::BatchLock lock(locks, rows);
  }
  const auto list_unfenced_rows = [this](Duration delay) {
    std::vector<uint64_t> rows = {0, 1};
    locks.erase_fenced_rows(rows, TimePoint(1s) + delay);
    return rows;
  };
  EXPECT_EQ(list_unfenced_rows({}), std::vector<uint64_t>({0}));
  EXPECT_EQ(list_unfenced_rows(RowLocks::kDestageTurnDuration - 1ns), std::vector<uint64_t>({0}));
  EXPECT_EQ(list_unfenced_rows(RowLocks::kDestageTurnDuration), std::vector<uint64_t>({0, 1}));
}

}  // namespace
}  // namespace ecvol
