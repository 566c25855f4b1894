// Decides every state of a row, and compares the decision with the row's true content.
#include "engine/checksum/row_decision.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "engine/format/marker_block.h"
#include "unit/format/example_set.h"

namespace ecvol {
namespace {

// What a window has got of one member's block.
enum class BlockState : uint8_t {
  kRight,
  kWrong,        // Valid, and silently corrupt.
  kReturned,     // Right, after a media error.
  kDoubtful,     // Right, after it was taken for wrong.
  kMarkedWrong,  // Wrong, and known to be.
  kUnreadable,
  kUnreachable,
  kMissing,  // Its member has missed the write.
};
constexpr uint32_t kBlockStateCount = 8;

// kSomeEntries has none for position 0.
enum class Checks : uint8_t { kEntries, kSomeEntries, kParity, kNone, kLoading, kUnreachable };
// The last two mark position 0, or every data block, as lost. With kPlaceholder, the codeword has zeros for it.
enum class Marks : uint8_t { kNone, kPoison, kPlaceholder, kFirstLost, kAllLost };

struct DecisionCase {
  uint32_t data_count;
  uint32_t parity_count;
  Checks checks;
};

class RowDecisionTest : public testing::TestWithParam<DecisionCase> {
 protected:
  static constexpr uint64_t kRow = 5;

  static bool are_equal(const uint8_t* first, const Block& second) {
    return std::memcmp(first, second.data(), kBlockSize) == 0;
  }

  Block make_random_block() {
    Block block = Block::allocate();
    std::generate_n(block.data(), kBlockSize, [this] { return static_cast<uint8_t>(generator_()); });
    return block;
  }

  void make_codeword(Marks marks) {
    CodewordBuffers buffers;
    for (const uint32_t position : layout_.get_all_members()) {
      codeword_[position] = make_random_block();
      wrong_blocks_[position] = make_random_block();
    }
    if (marks == Marks::kPoison)
      codeword_[0] = encode_marker_block(hash_, layout_.get_address({kRow, 0}), MarkerKind::kPoison);
    true_blocks_ = codeword_;
    if (marks == Marks::kPlaceholder) codeword_[0] = Block::get_zero_block();
    for (const uint32_t position : layout_.get_all_members()) buffers[position] = codeword_[position].data();
    code_.compute_positions(kBlockSize, data_, buffers, layout_.get_parity_positions(), buffers);
  }

  std::optional<RowChecksums> make_checksums() const {
    const Checks checks = GetParam().checks;
    if (checks == Checks::kUnreachable) return std::nullopt;
    if (checks == Checks::kNone) return RowChecksums{.check = RowCheck::kNone};
    if (checks == Checks::kParity || checks == Checks::kLoading)
      return RowChecksums{.check = RowCheck::kParity, .is_loading = checks == Checks::kLoading};
    RowChecksums checksums{.check = RowCheck::kEntries, .layout = &layout_, .hash = &hash_};
    for (const uint32_t position : data_) {
      checksums.entries[position] =
          compute_entry(hash_, layout_.get_address({kRow, position}), true_blocks_[position].data());
    }
    if (checks == Checks::kSomeEntries) checksums.entries[0] = kLostEntry;
    return checksums;
  }

  // Each digit of `index` is the BlockState of one position.
  void set_blocks(uint32_t index, RowState& state) {
    RowEvidence& evidence = state.evidence;
    wrong_ = {};
    for (const uint32_t position : layout_.get_all_members()) {
      const auto block_state = static_cast<BlockState>(index % kBlockStateCount);
      index /= kBlockStateCount;
      if (block_state == BlockState::kWrong || block_state == BlockState::kMarkedWrong) wrong_.insert(position);
      if (block_state <= BlockState::kMarkedWrong) evidence.available.insert(position);
      if (block_state >= BlockState::kReturned && block_state <= BlockState::kUnreadable)
        evidence.suspect.insert(position);
      if (block_state == BlockState::kDoubtful || block_state == BlockState::kMarkedWrong)
        evidence.doubtful.insert(position);
      if (block_state == BlockState::kUnreadable) state.unreadable.insert(position);
      if (block_state == BlockState::kUnreachable) state.unread.insert(position);
      if (evidence.available.contains(position))
        evidence.blocks[position] = (wrong_.contains(position) ? wrong_blocks_ : codeword_)[position].data();
    }
  }

  void check_verdict(const RowState& state, Marks marks, const RowVerdict& verdict) const {
    const Checks checks = GetParam().checks;
    const RowEvidence& evidence = state.evidence;
    // Any k blocks are a codeword, so nothing reveals a silently wrong one among blocks that are believed.
    const bool is_believed = checks == Checks::kNone || (state.is_data_loss_accepted && checks != Checks::kEntries);
    for (const uint32_t position :
         is_believed && !(wrong_ - evidence.doubtful).is_empty() ? BitMask{} : verdict.known) {
      // A placeholder's own block is never marked as merely unreadable.
      if (marks == Marks::kPlaceholder && (evidence.suspect - evidence.doubtful).contains(position)) continue;
      ASSERT_TRUE(are_equal(verdict.codeword[position], true_blocks_[position])) << "position=" << position;
    }
    if (marks == Marks::kPlaceholder) return;
    const BitMask right = evidence.available - wrong_;
    if (checks == Checks::kEntries) {
      ASSERT_TRUE(verdict.known.contains_all(right & data_));
      if (right.get_count() >= layout_.data_count) ASSERT_EQ(verdict.known, data_);
    }
    const bool has_checksums = checks != Checks::kLoading && checks != Checks::kUnreachable;
    if (has_checksums && wrong_.is_empty() && (right - evidence.suspect).get_count() > layout_.data_count)
      ASSERT_EQ(verdict.known, data_);
  }

  void check_decision(const RowState& state, Marks marks, const RowVerdict& verdict,
                      const RowDecision& decision) const {
    const BitMask unknown = data_ - verdict.known;
    ASSERT_EQ(decision.outcome == RowOutcome::kComplete, unknown.is_empty());
    ASSERT_TRUE(unknown.contains_all(decision.lost | decision.unproven | decision.contradicted));
    ASSERT_TRUE(verdict.known.contains_all(decision.restored | decision.poisoned));
    ASSERT_TRUE((decision.returned & (decision.outdated | verdict.differing)).is_empty());
    ASSERT_TRUE(state.evidence.available.contains_all(decision.copyable));
    if (marks != Marks::kPoison) ASSERT_TRUE(decision.poisoned.is_empty());
    // Only the operator gives a block up, and never while an unreachable member may have it (A5, A7).
    if (decision.outcome == RowOutcome::kDiscarded) ASSERT_TRUE(state.is_data_loss_accepted);
    if (!state.unread.is_empty()) {
      ASSERT_NE(decision.outcome, RowOutcome::kDiscarded);
      ASSERT_TRUE(decision.lost.is_empty());
    }
    if (decision.outcome == RowOutcome::kBad) ASSERT_TRUE((state.evidence.lost | decision.lost).contains_all(unknown));
    // While the parity may prove a block, no target gets a guess.
    if (!(unknown - state.unproven - decision.unproven - decision.contradicted).is_empty())
      ASSERT_TRUE(verdict.known.contains_all(decision.writable));
    if (!verdict.placeholders.is_empty()) ASSERT_TRUE(verdict.known.contains_all(decision.writable));
  }

  const Layout layout_ = make_layout(GetParam().data_count, GetParam().parity_count, kGiB);
  const BitMask data_ = layout_.get_data_positions();
  const ErasureCode code_{layout_.data_count, layout_.parity_count};
  std::mt19937_64 generator_{1};
  const KeyedHash hash_{make_random_block().get_bytes().first(kHashSecretSize)};
  const RowCoding coding_{layout_, code_, hash_};
  std::array<Block, kMaxMemberCount> true_blocks_;
  std::array<Block, kMaxMemberCount> codeword_;
  std::array<Block, kMaxMemberCount> wrong_blocks_;
  BitMask wrong_;
};

std::vector<DecisionCase> enumerate_decision_cases() {
  std::vector<DecisionCase> cases;
  for (const uint32_t parity_count : {1, 2}) {
    for (const Checks checks : {Checks::kEntries, Checks::kSomeEntries, Checks::kParity, Checks::kNone,
                                Checks::kLoading, Checks::kUnreachable})
      cases.push_back({parity_count + 1, parity_count, checks});
  }
  return cases;
}

INSTANTIATE_TEST_SUITE_P(Geometries, RowDecisionTest, testing::ValuesIn(enumerate_decision_cases()),
                         [](const testing::TestParamInfo<DecisionCase>& info) {
                           return fmt::format("k{}_p{}_checks{}", info.param.data_count, info.param.parity_count,
                                              static_cast<int>(info.param.checks));
                         });

TEST_P(RowDecisionTest, EveryStateGivesOnlyTrueBlocksAndNoWriteOfAGuess) {
  uint32_t state_count = 1;
  for (uint32_t position = 0; position < layout_.get_member_count(); ++position) state_count *= kBlockStateCount;
  for (const Marks marks : {Marks::kNone, Marks::kPoison, Marks::kPlaceholder, Marks::kFirstLost, Marks::kAllLost}) {
    make_codeword(marks);
    const BitMask first = BitMask::make_single(0);
    for (uint32_t index = 0; index < 2 * state_count; ++index) {
      RowState state{.checksums = make_checksums(),
                     .evidence = {.row = kRow},
                     .unproven = marks == Marks::kPlaceholder ? first : BitMask{},
                     .is_lost_mark_due = true,
                     .is_data_loss_accepted = index >= state_count};
      if (marks >= Marks::kPlaceholder) state.evidence.lost = marks == Marks::kAllLost ? data_ : first;
      set_blocks(index % state_count, state);
      const RowVerdict verdict = prove_row(coding_, state);
      check_verdict(state, marks, verdict);
      check_decision(state, marks, verdict, decide_row(coding_, state, verdict));
      ASSERT_FALSE(HasFailure()) << "marks=" << static_cast<int>(marks) << " states=" << std::oct << index;
    }
  }
}

TEST_P(RowDecisionTest, ImpossibleStateAborts) {
  make_codeword(Marks::kNone);
  RowState state{.checksums = make_checksums(), .evidence = {.row = kRow}};
  set_blocks(0, state);
  const RowVerdict verdict = prove_row(coding_, state);
  state.unproven.insert(0);
  EXPECT_DEATH(decide_row(coding_, state, verdict), "unproven");
}

}  // namespace
}  // namespace ecvol
