#include "tools/checker/history_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

namespace ecvol::history {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Builds the history of one 1 MiB volume. Positions and lengths are in sectors, and each event takes 1 ms.
class HistoryCheckerTest : public testing::Test {
 protected:
  HistoryCheckerTest() { add_event(VolumeEvent{0, kMiB, "a"}); }

  void add_event(const EventBody& body) {
    time_ += 1ms;
    text_ += fmt::format("{} {}\n", time_.count(), format_event_body(body));
  }
  void advance_time(Duration duration) { time_ += duration; }

  int64_t send_request(RequestType type, uint64_t first_sector, uint64_t sector_count) {
    add_event(RequestEvent{++last_id_, type, volume_index_, first_sector * kHistorySectorSize,
                           sector_count * kHistorySectorSize, address_index_, connection_id_});
    return last_id_;
  }
  int64_t send_write(uint64_t first_sector, uint64_t sector_count) {
    return send_request(RequestType::kWrite, first_sector, sector_count);
  }
  int64_t add_reply(int64_t id, Outcome outcome = Outcome::kSuccess) {
    add_event(ReplyEvent{id, outcome});
    return id;
  }
  int64_t add_write(uint64_t first_sector, uint64_t sector_count, Outcome outcome = Outcome::kSuccess) {
    return add_reply(send_write(first_sector, sector_count), outcome);
  }
  void add_read(uint64_t first_sector, const std::vector<SectorRun>& runs) {
    uint64_t sector_count = 0;
    for (const SectorRun& run : runs) sector_count += run.sector_count;
    add_event(ReplyEvent{send_request(RequestType::kRead, first_sector, sector_count), Outcome::kSuccess, runs});
  }
  void add_checkpoint(uint64_t term, uint64_t checkpoint_bytes, const std::string& disk_id = "x") {
    add_event(StatusEvent{.term = term, .rebuilds = {{3, disk_id, checkpoint_bytes}}});
  }

  Result<HistoryReport> check_text(const CheckOptions& options = {}) const {
    std::istringstream input(text_);
    return check_history(input, options);
  }
  std::vector<ViolationKind> get_violations(const CheckOptions& options = {}) const {
    const HistoryReport report = check_text(options).value();
    std::vector<ViolationKind> kinds;
    kinds.reserve(report.examples.size());
    for (const Violation& violation : report.examples) kinds.push_back(violation.kind);
    return kinds;
  }

  void open_connection() { add_event(ConnectEvent{0, ++connection_id_}); }

  std::string text_;
  // Of the next request.
  uint32_t volume_index_ = 0;
  uint32_t address_index_ = 0;
  uint64_t connection_id_ = 0;

 private:
  Timestamp time_{};
  int64_t last_id_ = 0;
};

TEST_F(HistoryCheckerTest, AcceptsSequentialWritesAndInitialZeros) {
  const int64_t first = add_write(0, 16);
  const int64_t second = add_write(3, 2);
  add_reply(send_request(RequestType::kWriteZeroes, 8, 4));
  add_read(0, {{3, first}, {2, second}, {3, first}, {4, kZeroSector}, {4, first}, {8, kZeroSector}});
  EXPECT_THAT(get_violations(), IsEmpty());
}

TEST_F(HistoryCheckerTest, TrimmedRangeMustReadAsZeros) {
  const int64_t write = add_write(0, 16);
  add_reply(send_request(RequestType::kTrim, 3, 9));
  add_read(0, {{3, write}, {9, kZeroSector}, {4, write}});
  EXPECT_THAT(get_violations(), IsEmpty());
  add_read(8, {{1, write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kStaleRead));
}

TEST_F(HistoryCheckerTest, CatchesTrimBeyondItsRange) {
  const int64_t write = add_write(0, 16);
  add_reply(send_request(RequestType::kTrim, 8, 7));
  add_read(0, {{8, write}, {8, kZeroSector}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kUnexpectedZeros));
}

TEST_F(HistoryCheckerTest, CatchesWriteLostInCrash) {
  const int64_t old_write = add_write(0, 8);
  add_write(0, 8);
  add_write(64, 8, Outcome::kDisconnected);
  add_read(0, {{8, old_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kLostWrite));
}

TEST_F(HistoryCheckerTest, CatchesStaleRead) {
  const int64_t old_write = add_write(0, 8);
  add_write(0, 8);
  add_read(0, {{8, old_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kStaleRead));
}

TEST_F(HistoryCheckerTest, CatchesPartialWriteLostInMerge) {
  const int64_t base = add_write(0, 8);
  const int64_t left = send_write(0, 1);
  const int64_t right = send_write(7, 1);
  add_reply(left);
  add_reply(right);
  add_read(0, {{7, base}, {1, right}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kStaleRead));
}

TEST_F(HistoryCheckerTest, AcceptsOldValueInReadThatBeganBeforeAcknowledgement) {
  const int64_t old_write = add_write(0, 8);
  const int64_t read = send_request(RequestType::kRead, 0, 8);
  add_write(0, 8);
  add_write(0, 8);
  add_event(ReplyEvent{read, Outcome::kSuccess, {{8, old_write}}});
  EXPECT_THAT(get_violations(), IsEmpty());
}

TEST_F(HistoryCheckerTest, CatchesOldValueAfterInFlightWriteWasRead) {
  const int64_t old_write = add_write(0, 8);
  add_read(0, {{8, send_write(0, 8)}});
  add_read(0, {{8, old_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kStaleRead));
}

TEST_F(HistoryCheckerTest, AcceptsFailedWriteAsOldOrNew) {
  const int64_t old_write = add_write(0, 32);
  const int64_t new_write = add_write(0, 16, Outcome::kDisconnected);
  add_write(16, 16, Outcome::kError);
  for (int count = 0; count < 2; ++count) add_read(0, {{16, new_write}, {16, old_write}});
  EXPECT_THAT(get_violations(), IsEmpty());
}

TEST_F(HistoryCheckerTest, CatchesTornWriteWithNewPrefix) {
  const int64_t old_write = add_write(0, 16);
  add_read(0, {{8, add_write(0, 16, Outcome::kDisconnected)}, {8, old_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kTornWrite));
}

TEST_F(HistoryCheckerTest, CatchesTornWriteWithNewSuffix) {
  const int64_t old_write = add_write(0, 16);
  add_read(0, {{8, old_write}, {8, add_write(0, 16, Outcome::kError)}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kTornWrite));
}

TEST_F(HistoryCheckerTest, CatchesTornWriteAcrossReads) {
  const int64_t old_write = add_write(0, 2048);
  add_read(0, {{8, add_write(0, 2048, Outcome::kDisconnected)}});
  add_read(2040, {{8, old_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kTornWrite));
}

TEST_F(HistoryCheckerTest, CatchesTornWriteZeroes) {
  const int64_t old_write = add_write(0, 16);
  add_reply(send_request(RequestType::kWriteZeroes, 0, 16), Outcome::kDisconnected);
  add_read(0, {{8, kZeroSector}, {8, old_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kTornWrite));
}

TEST_F(HistoryCheckerTest, CatchesHalfWrittenBlockDuringWrite) {
  const int64_t old_write = add_write(0, 8);
  add_read(0, {{4, send_write(0, 8)}, {4, old_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kTornWrite));
}

TEST_F(HistoryCheckerTest, CatchesFailedWriteThatAppearsAfterFirstRead) {
  const int64_t old_write = add_write(0, 8);
  const int64_t failed_write = add_write(0, 8, Outcome::kError);
  add_read(0, {{8, old_write}});
  add_read(0, {{8, failed_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kChangedOutcome));
}

TEST_F(HistoryCheckerTest, CatchesFailedWriteThatOverwritesLaterWrite) {
  const int64_t failed_write = add_write(0, 8, Outcome::kError);
  add_write(0, 8);
  add_read(0, {{8, failed_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kStaleRead));
}

TEST_F(HistoryCheckerTest, CatchesAbandonedWriteThatOverwritesWriteOfLaterConnection) {
  for (const Outcome outcome : {Outcome::kAbandoned, Outcome::kDisconnected}) {
    const int64_t late_write = add_write(0, 8, outcome);
    open_connection();
    add_write(0, 8);
    add_read(0, {{8, late_write}});
  }
  EXPECT_THAT(get_violations({.has_proxy = true}), ElementsAre(ViolationKind::kLateWrite, ViolationKind::kLateWrite));
}

TEST_F(HistoryCheckerTest, CatchesAbandonedWriteThatAppearsAfterReadOfLaterConnection) {
  const int64_t old_write = add_write(0, 16);
  const int64_t late_write = add_write(0, 16, Outcome::kAbandoned);
  open_connection();
  add_read(0, {{8, old_write}});
  add_read(8, {{8, late_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kLateWrite));
}

TEST_F(HistoryCheckerTest, AcceptsAbandonedWriteBeforeTheFirstOverlappingRequestOfLaterConnection) {
  const int64_t old_write = add_write(0, 16);
  const int64_t abandoned_write = add_write(0, 12, Outcome::kAbandoned);
  add_read(0, {{16, old_write}});
  open_connection();
  add_read(12, {{4, old_write}});
  const int64_t new_write = add_write(0, 8);
  add_read(0, {{8, new_write}, {4, abandoned_write}, {4, old_write}});
  EXPECT_THAT(get_violations(), IsEmpty());
}

TEST_F(HistoryCheckerTest, AcceptsWriteOfLostConnectionAfterWriteOfOlderConnectionOnlyBehindProxy) {
  const int64_t late_write = add_write(0, 8, Outcome::kDisconnected);
  add_read(0, {{8, add_write(0, 8)}});
  add_read(0, {{8, late_write}});
  EXPECT_THAT(get_violations({.has_proxy = true}), IsEmpty());
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kStaleRead));
}

TEST_F(HistoryCheckerTest, CatchesConcurrentWritesThatInterleave) {
  const int64_t first = send_write(0, 16);
  const int64_t second = send_write(0, 16);
  add_reply(first);
  add_reply(second);
  add_read(0, {{8, first}});
  EXPECT_THAT(get_violations(), IsEmpty());
  add_read(8, {{8, second}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kMixedWrites));
}

TEST_F(HistoryCheckerTest, CatchesZerosForeignAndCorruptData) {
  add_write(0, 24);
  add_read(0, {{8, kZeroSector}});
  add_read(8, {{8, kForeignSector}});
  add_read(16, {{8, kCorruptSector}});
  EXPECT_THAT(get_violations(),
              ElementsAre(ViolationKind::kUnexpectedZeros, ViolationKind::kForeignData, ViolationKind::kCorruptData));
}

TEST_F(HistoryCheckerTest, CatchesIncompleteReadBack) {
  add_event(ReadBackEvent{0, 0});
  add_event(ReadBackEvent{0, 4096});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kUnreadableData));
}

TEST_F(HistoryCheckerTest, CatchesLateReplyUnlessItsControllerIsPaused) {
  add_event(PauseEvent{0, true});
  for (const uint32_t address_index : {0, 1}) {
    address_index_ = address_index;
    const int64_t write = send_write(0, 8);
    advance_time(6s);
    add_reply(write);
  }
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kLateReply));
}

TEST_F(HistoryCheckerTest, PauseExcusesOnlyItsOwnDurationAndNoError) {
  add_event(ConditionEvent{Condition::kExcessLoss, false});
  for (const auto& [running_duration, outcome] :
       {std::pair(4s, Outcome::kSuccess), {6s, Outcome::kSuccess}, {1s, Outcome::kError}}) {
    const int64_t write = send_write(0, 8);
    add_event(PauseEvent{0, true});
    advance_time(3s);
    add_event(PauseEvent{0, false});
    advance_time(running_duration);
    add_reply(write, outcome);
  }
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kLateReply, ViolationKind::kUnexpectedError));
}

TEST_F(HistoryCheckerTest, AgentMayHoldARequestUntilTheServiceMustResume) {
  for (const Duration running_duration : {9s, 11s}) {
    add_event(ConditionEvent{Condition::kControllerDown, true});
    const int64_t write = send_write(0, 8);
    advance_time(60s);
    add_event(ConditionEvent{Condition::kControllerDown, false});
    advance_time(running_duration);
    add_reply(write);
  }
  EXPECT_THAT(get_violations({.limits = {.has_agent = true}}), ElementsAre(ViolationKind::kLateReply));
}

TEST_F(HistoryCheckerTest, AgentHoldsNoRequestInAnOutageWithoutAFailover) {
  add_event(ConditionEvent{Condition::kExcessLoss, true});
  for (const bool has_path_fault : {false, true}) {
    add_event(ConditionEvent{Condition::kPathFault, has_path_fault});
    const int64_t write = send_write(0, 8);
    advance_time(6s);
    add_reply(write, Outcome::kError);
  }
  EXPECT_THAT(get_violations({.limits = {.has_agent = true}}), ElementsAre(ViolationKind::kLateReply));
}

TEST_F(HistoryCheckerTest, CatchesRequestWithoutReply) {
  add_event(ConditionEvent{Condition::kExcessLoss, true});
  send_write(0, 8);
  advance_time(6s);
  add_event(NoteEvent{"end"});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kLateReply));
}

TEST_F(HistoryCheckerTest, CatchesErrorsOutsideExcessLoss) {
  add_write(0, 8, Outcome::kError);
  add_event(ConditionEvent{Condition::kExcessLoss, true});
  add_write(0, 8, Outcome::kError);
  add_event(ConditionEvent{Condition::kExcessLoss, false});
  advance_time(11s);
  add_write(0, 8, Outcome::kError);
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kUnexpectedError, ViolationKind::kUnexpectedError));
}

TEST_F(HistoryCheckerTest, JudgesErrorsByStatusWithoutConditions) {
  add_event(StatusEvent{.term = 1});
  add_write(0, 8, Outcome::kError);
  advance_time(2s);
  add_event(StatusEvent{.term = 1, .has_excess_loss = true});
  add_write(0, 8, Outcome::kError);
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kUnexpectedError));
  EXPECT_THAT(get_violations({.limits = {.is_within_parity = true}}),
              ElementsAre(ViolationKind::kUnexpectedError, ViolationKind::kUnexpectedError));
}

TEST_F(HistoryCheckerTest, CountsEachRiseOfTheTermAsOneFailover) {
  for (const uint64_t term : {3, 3, 5, 3, 5, 6}) add_event(StatusEvent{.term = term});
  EXPECT_EQ(check_text()->statistics.at("failovers"), 2);
}

TEST_F(HistoryCheckerTest, CatchesWriteAcceptedWithoutQuorum) {
  add_event(ConditionEvent{Condition::kExcessUnreachable, true});
  add_write(0, 8);
  advance_time(3s);
  add_write(0, 8);
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kWriteWithoutQuorum));
}

TEST_F(HistoryCheckerTest, CountsTheAgeOfUnreachableMembersTowardTheRefusalDelay) {
  advance_time(10s);
  add_event(ConditionEvent{Condition::kExcessUnreachable, true, 1500ms});
  add_write(0, 8);
  EXPECT_THAT(get_violations(), IsEmpty());
  advance_time(600ms);
  add_write(0, 8);
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kWriteWithoutQuorum));
}

TEST_F(HistoryCheckerTest, CatchesServiceThatDoesNotResume) {
  add_event(LoadEvent{0, true});
  for (const Duration resume_time : {9s, 11s}) {
    add_event(ConditionEvent{Condition::kExcessLoss, true});
    advance_time(60s);
    add_event(ConditionEvent{Condition::kExcessLoss, false});
    advance_time(resume_time);
    add_write(0, 8);
  }
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kServiceNotResumed));
}

TEST_F(HistoryCheckerTest, CatchesCheckpointThatMovesBack) {
  add_checkpoint(1, 100);
  add_checkpoint(2, 99);
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kCheckpointRegression));
}

TEST_F(HistoryCheckerTest, AcceptsCheckpointOfDeposedControllerNewDiskAndResetDisk) {
  add_checkpoint(2, 100);
  add_checkpoint(1, 50);
  add_checkpoint(2, 10, "y");
  add_event(DiskResetEvent{3});
  add_checkpoint(2, 20, "y");
  add_checkpoint(2, 5, "y");
  add_event(StatusEvent{.term = 2, .in_sync_mask = 1 << 3});
  add_checkpoint(2, 1, "y");
  EXPECT_THAT(get_violations(), IsEmpty());
  add_checkpoint(2, 0, "y");
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kCheckpointRegression));
}

TEST_F(HistoryCheckerTest, CatchesCopyThatRestartsUnderNewUuidWithoutReset) {
  const auto add_copy_checkpoint = [&](const char* disk_id, uint64_t checkpoint_bytes, uint64_t address_hash) {
    add_event(StatusEvent{.term = 1, .rebuilds = {{3, disk_id, checkpoint_bytes, address_hash}}});
  };
  add_copy_checkpoint("x", 100, 1);
  add_event(DiskResetEvent{3});
  add_copy_checkpoint("x", 100, 2);
  add_copy_checkpoint("y", 50, 2);
  EXPECT_THAT(get_violations(), IsEmpty());
  add_copy_checkpoint("z", 0, 2);
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kCheckpointRegression));
}

TEST_F(HistoryCheckerTest, SnapshotHasEachConcurrentWriteWholeOrNotAtAll) {
  const int64_t old_write = add_write(0, 32);
  add_event(SnapshotStartEvent{0});
  add_write(0, 8);
  const int64_t included_write = add_write(8, 8);
  const int64_t torn_write = send_write(16, 16);
  add_event(VolumeEvent{1, kMiB, "a/snapshot"});
  add_event(CopyEvent{1, 0});
  add_reply(torn_write);
  volume_index_ = 1;
  add_read(0, {{8, old_write}, {8, included_write}, {8, torn_write}});
  EXPECT_THAT(get_violations(), IsEmpty());
  add_read(24, {{8, old_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kTornWrite));
}

TEST_F(HistoryCheckerTest, SnapshotHasTheEarlierWritesAndNoLaterOne) {
  add_write(0, 8);
  add_event(SnapshotStartEvent{0});
  add_event(VolumeEvent{1, kMiB, "a/snapshot"});
  add_event(CopyEvent{1, 0});
  const int64_t later_write = add_write(0, 8);
  volume_index_ = 1;
  add_read(0, {{8, kZeroSector}});
  add_read(0, {{8, later_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kUnexpectedZeros, ViolationKind::kStaleRead));
}

TEST_F(HistoryCheckerTest, CloneIsIndependentAndRollbackUndoesWrites) {
  const int64_t shared_write = add_write(0, 16);
  add_event(VolumeEvent{1, kMiB, "clone"});
  add_event(CopyEvent{1, 0});
  const int64_t undone_write = add_write(0, 8);
  volume_index_ = 1;
  add_read(0, {{16, shared_write}});
  add_event(CopyEvent{0, 1});
  const int64_t clone_write = add_write(8, 8);
  volume_index_ = 0;
  add_read(0, {{16, shared_write}});
  EXPECT_THAT(get_violations(), IsEmpty());
  add_read(0, {{8, undone_write}});
  add_read(8, {{8, clone_write}});
  EXPECT_THAT(get_violations(), ElementsAre(ViolationKind::kStaleRead, ViolationKind::kStaleRead));
}

TEST_F(HistoryCheckerTest, RejectsMalformedLines) {
  const std::string prefix = text_;
  for (const char* line : {"x", "0 note early", "9000000 ok 7", "9000000 write 1 0 1048576 512 0 0",
                           "9000000 write 1 5 0 512 0 0", "9000000 read 1 0 0 100 0 0", "9000000 load 0 1 2",
                           "9000000 copy 0 0", "9000000 copy 0 1", "9000000 snapshot_start 1"}) {
    text_ = prefix + line + "\n";
    EXPECT_THAT(get_message(check_text().status()), HasSubstr("line 2")) << line;
  }
  text_.clear();
  EXPECT_THAT(get_message(check_text().status()), HasSubstr("no volume"));
}

}  // namespace
}  // namespace ecvol::history
