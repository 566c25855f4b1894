// For each part of the access rule, the shortest schedule that corrupts a guest or refuses it without that part.
// journal/attachments.md lists them.
#include <gtest/gtest.h>

#include "attachment/name_rule.h"
#include "simulator/attachment_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

class AttachmentTraceTest : public testing::Test {
 protected:
  Result<std::string> start_guest(uint32_t pid) { return set.attach_process(make_attach_event(pid, "guest")); }
  Result<std::string> start_destination(uint32_t pid, std::string guest = "guest") {
    return set.attach_process(make_attach_event(pid, std::move(guest), /*is_incoming=*/true));
  }
  ServedConnection& connect(const Result<std::string>& attachment_id) {
    set.require_ok(attachment_id.status());
    const Result<ServedConnection*> connection = set.open_connection(*attachment_id);
    set.require_ok(connection.status());
    return **connection;
  }
  ServedConnection& connect_directly() { return connect(std::string()); }
  void evict_all() { set.require_ok(set.run_change(EvictEvent()).status()); }
  // The write has entered the volume, and takes 50 ms more.
  PendingResult<Status> start_slow_write(ServedConnection& connection, uint64_t value) {
    set.require_ok(set.write_value(connection, 0));
    set.delay_commits(50ms);
    PendingResult<Status> write = set.start_write(connection, value);
    set.run_for(10ms);
    set.delay_commits(0ms);
    EXPECT_FALSE(write->has_value());
    return write;
  }
  static bool is_refused(const auto& result) { return absl::IsFailedPrecondition(result.status()); }

  AttachmentSet set;
};

TEST_F(AttachmentTraceTest, SecondStartIsRefused) {
  const Result<std::string> first = start_guest(1);
  EXPECT_TRUE(is_refused(start_guest(2)));
  EXPECT_TRUE(set.write_value(connect(first), 1).ok());
}

TEST_F(AttachmentTraceTest, DestinationOfAnotherGuestIsRefused) {
  const Result<std::string> first = start_guest(1);
  EXPECT_TRUE(is_refused(start_destination(2, "other guest")));
  EXPECT_TRUE(set.write_value(connect(first), 1).ok());
}

TEST_F(AttachmentTraceTest, EvictedGuestCannotMigrateBesideItsSuccessor) {
  ASSERT_TRUE(start_guest(1).ok());
  evict_all();
  EXPECT_TRUE(is_refused(start_destination(3)));
  const Result<std::string> successor = start_guest(2);
  EXPECT_TRUE(is_refused(start_destination(3)));
  EXPECT_TRUE(set.write_value(connect(successor), 1).ok());
}

TEST_F(AttachmentTraceTest, RevokedEntryStaysUntilItsProcessIsDetached) {
  const Result<std::string> evicted = start_guest(1);
  evict_all();
  ASSERT_TRUE(set.write_value(connect(start_guest(2)), 1).ok());
  set.fail_over();
  EXPECT_EQ(start_guest(1), evicted);
  EXPECT_TRUE(is_refused(set.open_connection(*evicted)));
  EXPECT_TRUE(is_refused(start_destination(3)));
  ASSERT_TRUE(set.run_change(DetachEvent{{*evicted}}).ok());
  EXPECT_TRUE(start_destination(3).ok());
}

TEST_F(AttachmentTraceTest, RevokedEntryStaysWhenItsRunningProcessClosesTheVolume) {
  const Result<std::string> closed = start_guest(1);
  ASSERT_TRUE(set.run_change(DetachEvent{{*closed}, /*keeps_revoked=*/true}).ok());
  const Result<std::string> evicted = start_guest(2);
  evict_all();
  ASSERT_TRUE(set.run_change(DetachEvent{{*evicted}, /*keeps_revoked=*/true}).ok());
  set.fail_over();
  EXPECT_EQ(start_guest(2), evicted);
  EXPECT_TRUE(is_refused(set.open_connection(*evicted)));
}

TEST_F(AttachmentTraceTest, EachDestinationInheritsTheNameThatItsVolumeHasLost) {
  const auto attach_by_name = [this](uint32_t pid, bool is_incoming) {
    AttachEvent event = make_attach_event(pid, "guest", is_incoming);
    event.plain_name = "vm";
    event.is_name_inherited = is_incoming;
    return set.attach_process(event);
  };
  set.require_ok(set.call(set.get_controller().rename_volume("db", "vm")));
  Result<std::string> source = attach_by_name(1, /*is_incoming=*/false);
  set.require_ok(set.call(set.get_controller().rename_volume("vm", "db")));
  set.require_ok(set.call(set.get_controller().create_volume("vm", kBlockSize)));
  for (const uint32_t pid : {2, 3}) {
    const Result<std::vector<VolumeInfo>> volumes = set.call(set.get_controller().list_volumes());
    const VolumeInfo* const volume = find_inherited_volume(*volumes, "vm", "guest");
    ASSERT_TRUE(volume != nullptr && volume->name == "db");
    EXPECT_EQ(find_inherited_volume(*volumes, "vm", "other guest"), nullptr);
    const Result<std::string> destination = attach_by_name(pid, /*is_incoming=*/true);
    ASSERT_TRUE(set.write_value(connect(destination), pid).ok());
    ASSERT_TRUE(set.run_change(DetachEvent{{*source}}).ok());
    source = destination;
    set.fail_over();
  }
}

TEST_F(AttachmentTraceTest, SecondDestinationIsRefused) {
  ASSERT_TRUE(start_guest(1).ok() && start_destination(2).ok());
  EXPECT_TRUE(is_refused(start_destination(3)));
}

TEST_F(AttachmentTraceTest, ProcessThatLostItsWorkerGetsItsEntryAgain) {
  const Result<std::string> first = start_guest(1);
  EXPECT_EQ(start_guest(1), first);
  EXPECT_EQ(set.get_stored_attachments().size(), 1U);
}

TEST_F(AttachmentTraceTest, FirstWriteOfTheDestinationRevokesTheSource) {
  const Result<std::string> source_id = start_guest(1);
  ServedConnection& source = connect(source_id);
  ASSERT_TRUE(set.write_value(source, 1).ok());
  ASSERT_TRUE(set.write_value(connect(start_destination(2)), 2).ok());
  EXPECT_TRUE(absl::IsAborted(set.read_value(source).status()));
  EXPECT_TRUE(absl::IsAborted(set.write_value(source, 3)));
  EXPECT_TRUE(is_refused(set.open_connection(*source_id)));
  EXPECT_EQ(set.read_stored_value(), 2U);
}

TEST_F(AttachmentTraceTest, DestinationRevokesNothingBeforeItWrites) {
  const Result<std::string> source_id = start_guest(1);
  ASSERT_TRUE(set.read_value(connect(start_destination(2))).ok());
  EXPECT_TRUE(set.write_value(connect(source_id), 1).ok());
}

TEST_F(AttachmentTraceTest, EvictionClosesTheConnection) {
  ServedConnection& guest = connect(start_guest(1));
  evict_all();
  ASSERT_TRUE(set.write_value(connect_directly(), 1).ok());
  EXPECT_TRUE(absl::IsAborted(set.read_value(guest).status()));
}

TEST_F(AttachmentTraceTest, EvictionOfAHostClosesOnlyItsDirectConnections) {
  ServedConnection& direct = connect_directly();
  const std::vector<std::string> no_ids;
  ASSERT_TRUE(set.run_change(EvictEvent{no_ids, {"192.0.2.9"}}).ok());
  EXPECT_TRUE(set.write_value(direct, 1).ok());
  ASSERT_TRUE(set.run_change(EvictEvent{no_ids, {AttachmentSet::kPeerHost}}).ok());
  EXPECT_TRUE(absl::IsAborted(set.write_value(direct, 2)));
}

TEST_F(AttachmentTraceTest, HandshakeClosesTheAbandonedConnection) {
  const Result<std::string> attachment_id = start_guest(1);
  ServedConnection& abandoned = connect(attachment_id);
  ASSERT_TRUE(set.write_value(abandoned, 1).ok());
  ServedConnection& replacement = connect(attachment_id);
  EXPECT_TRUE(abandoned.is_closed());
  ASSERT_TRUE(set.write_value(replacement, 2).ok());
  EXPECT_TRUE(absl::IsAborted(set.write_value(abandoned, 1)));
  EXPECT_EQ(set.read_stored_value(), 2U);
}

TEST_F(AttachmentTraceTest, EvictionWaitsForTheRunningWrite) {
  // The eviction of a direct writer stores nothing, so no commit orders it after the write.
  const PendingResult<Status> write = start_slow_write(connect_directly(), 1);
  evict_all();
  EXPECT_TRUE(write->has_value());
  EXPECT_EQ(set.read_value(connect(start_guest(2))), Result<uint64_t>(1));
}

TEST_F(AttachmentTraceTest, HandshakeWaitsForTheRunningWriteOfTheAbandonedConnection) {
  const Result<std::string> attachment_id = start_guest(1);
  const PendingResult<Status> write = start_slow_write(connect(attachment_id), 1);
  ServedConnection& replacement = connect(attachment_id);
  EXPECT_TRUE(write->has_value());
  EXPECT_TRUE(set.write_value(replacement, 2).ok());
}

TEST_F(AttachmentTraceTest, AttachmentSurvivesAFailover) {
  const Result<std::string> attachment_id = start_guest(1);
  set.fail_over();
  EXPECT_TRUE(is_refused(start_guest(2)));
  EXPECT_TRUE(set.write_value(connect(attachment_id), 1).ok());
}

TEST_F(AttachmentTraceTest, AttachmentWithoutAConnectionNeverExpires) {
  const Result<std::string> attachment_id = start_guest(1);
  set.run_for(2 * (VolumeAccess::kChangeTimeout + VolumeAccess::kHolderTimeout));
  EXPECT_TRUE(is_refused(start_guest(2)));
  EXPECT_TRUE(set.write_value(connect(attachment_id), 1).ok());
}

TEST_F(AttachmentTraceTest, OneDirectConnectionWritesAtATime) {
  ServedConnection& first = connect_directly();
  ASSERT_TRUE(set.write_value(first, 1).ok());
  ServedConnection& second = connect_directly();
  EXPECT_TRUE(absl::IsPermissionDenied(set.write_value(second, 2)));
  EXPECT_EQ(set.get_event_types(), std::vector<std::string>{"write_refused"});
  first.access->close();
  EXPECT_TRUE(set.write_value(second, 2).ok());
}

TEST_F(AttachmentTraceTest, DirectWriteWaitsForTheWriterToClose) {
  ServedConnection& first = connect_directly();
  ASSERT_TRUE(set.write_value(first, 1).ok());
  const PendingResult<Status> write = set.start_write(connect_directly(), 2);
  set.run_for(1s);
  first.access->close();
  EXPECT_TRUE(set.wait_for_result(write).ok());
}

TEST_F(AttachmentTraceTest, DirectWriteIsRefusedBesideAnAttachment) {
  ASSERT_TRUE(start_guest(1).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(set.write_value(connect_directly(), 1)));
  EXPECT_EQ(set.read_stored_value(), 0U);
}

TEST_F(AttachmentTraceTest, AttachIsRefusedBesideADirectWriter) {
  ServedConnection& writer = connect_directly();
  ASSERT_TRUE(set.write_value(writer, 1).ok());
  EXPECT_TRUE(is_refused(start_guest(1)));
  EXPECT_TRUE(set.write_value(writer, 2).ok());
}

TEST_F(AttachmentTraceTest, WriteAfterAnotherClientsWriteClosesItsConnection) {
  const Result<std::string> attachment_id = start_guest(1);
  ServedConnection& direct = connect_directly();
  ASSERT_TRUE(set.write_value(connect(attachment_id), 1).ok());
  ASSERT_TRUE(set.run_change(DetachEvent{{*attachment_id}}).ok());
  EXPECT_TRUE(absl::IsAborted(set.write_value(direct, 2)));
  EXPECT_TRUE(direct.is_closed());
  EXPECT_EQ(set.read_stored_value(), 1U);
}

TEST_F(AttachmentTraceTest, LateWriteOfAKilledDestinationRevokesNoSourceThatHasWrittenSince) {
  ServedConnection& source = connect(start_guest(1));
  ServedConnection& destination = connect(start_destination(2));
  ASSERT_TRUE(set.write_value(source, 1).ok());
  EXPECT_TRUE(absl::IsAborted(set.write_value(destination, 2)));
  EXPECT_TRUE(set.write_value(source, 3).ok());
}

TEST_F(AttachmentTraceTest, WriteOfTheSourceDuringItsRevocationClosesTheDestination) {
  ServedConnection& source = connect(start_guest(1));
  ASSERT_TRUE(set.write_value(source, 1).ok());
  ServedConnection& destination = connect(start_destination(2));
  set.delay_commits(50ms);
  const PendingResult<Status> destination_write = set.start_write(destination, 2);
  set.run_for(10ms);
  const PendingResult<Status> source_write = set.start_write(source, 3);
  EXPECT_TRUE(absl::IsAborted(set.wait_for_result(destination_write)));
  EXPECT_TRUE(set.wait_for_result(source_write).ok());
}

// The rule's assumption: the controller cannot see the switch-over. journal/bugs/resumed-source-of-a-migration.md
TEST_F(AttachmentTraceTest, ResumedSourceChangesNoBlockOfADestinationThatHasOnlyRead) {
  ServedConnection& source = connect(start_guest(1));
  ServedConnection& destination = connect(start_destination(2));
  ASSERT_EQ(set.read_value(destination), Result<uint64_t>(0));
  std::ignore = set.write_value(source, 1);
  const Result<uint64_t> value = set.read_value(destination);
  expect_known_bug("the block has changed", [&] { EXPECT_NE(value, Result<uint64_t>(1)) << "the block has changed"; });
}

}  // namespace
}  // namespace ecvol::simulator
