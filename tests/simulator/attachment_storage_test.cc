// Attachments in the catalog: crashes around their commits, commits that time out, and the table's space.
#include <gmock/gmock.h>

#include "simulator/attachment_set.h"

namespace ecvol::simulator {
namespace {

enum class ListChange : uint8_t { kAttach, kMigrate, kFirstWrite, kEvict, kDetach };

std::string format_attachments(const AttachmentList& attachments) {
  std::string text;
  for (const Attachment& attachment : attachments) text += attachment.is_active() ? "A" : "R";
  return text;
}

void set_members_powered(TestSet& set, bool is_powered) {
  for (const uint32_t index : {0, 1, 2}) is_powered ? set.get_disk(index).power_on() : set.get_disk(index).power_off();
}

class AttachmentCrashTest : public testing::TestWithParam<ListChange> {
 protected:
  // Returns the list before the change and after it.
  static std::pair<std::string, std::string> prepare_change(AttachmentSet& set) {
    if (GetParam() == ListChange::kAttach) return {"", "A"};
    set.require_ok(set.run_change(make_attach_event(1, "guest")).status());
    if (GetParam() == ListChange::kMigrate) return {"A", "AA"};
    set.require_ok(set.run_change(make_attach_event(2, "guest", /*is_incoming=*/true)).status());
    return {"AA", GetParam() == ListChange::kFirstWrite ? "RA" : GetParam() == ListChange::kEvict ? "RR" : "A"};
  }

  // The result tells whether the change was acknowledged.
  static std::function<bool()> start_change(AttachmentSet& set, ServedConnection* destination) {
    const auto make_predicate = [](auto result) { return [result] { return *result && (*result)->ok(); }; };
    switch (GetParam()) {
      case ListChange::kAttach:
        return make_predicate(set.start_change(make_attach_event(1, "guest")));
      case ListChange::kMigrate:
        return make_predicate(set.start_change(make_attach_event(2, "guest", /*is_incoming=*/true)));
      case ListChange::kFirstWrite:
        return make_predicate(set.start_write(*destination, 1));
      case ListChange::kEvict:
        return make_predicate(set.start_change(EvictEvent()));
      default:
        return make_predicate(set.start_change(DetachEvent{{"process1"}}));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(EveryChange, AttachmentCrashTest,
                         testing::Values(ListChange::kAttach, ListChange::kMigrate, ListChange::kFirstWrite,
                                         ListChange::kEvict, ListChange::kDetach));

// The controller crashes and the disks lose power after each event in turn, and last after the reply.
TEST_P(AttachmentCrashTest, ListIsOldOrNewAndNewOnceItHasHadAnEffect) {
  std::set<std::string> outcomes;
  bool is_acknowledged = false;
  for (uint64_t event_count = 0; !is_acknowledged; ++event_count) {
    uint64_t observed_count = 0;
    AttachmentSet set;
    const auto [old_list, new_list] = prepare_change(set);
    ServedConnection* const source = set.open_connection("process1").value_or(nullptr);
    ServedConnection* const destination = set.open_connection("process2").value_or(nullptr);
    const std::function<bool()> has_succeeded = start_change(set, destination);
    ASSERT_TRUE(set.get_scheduler().run_until([&] { return observed_count++ >= event_count || has_succeeded(); }, 5s));
    is_acknowledged = has_succeeded();
    const bool has_closed_source = source != nullptr && source->is_closed();
    set.crash_controller();
    set_members_powered(set, false);
    set_members_powered(set, true);
    set.fail_over();
    const std::string list = format_attachments(set.get_stored_attachments());
    const bool may_be_old = !is_acknowledged && !has_closed_source && set.read_stored_value() == 0;
    EXPECT_THAT(list, testing::AnyOf(new_list, may_be_old ? old_list : new_list)) << event_count;
    outcomes.insert(list);
    // The client repeats its request.
    const std::function<bool()> has_repeated = start_change(set, set.open_connection("process2").value_or(nullptr));
    ASSERT_TRUE(set.get_scheduler().run_until(has_repeated, 5s));
    EXPECT_EQ(format_attachments(set.get_stored_attachments()), new_list);
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

// The change has timed out when this returns, and its record commits afterwards.
void commit_after_timeout(AttachmentSet& set, AccessEvent event) {
  const PendingResult<Result<AccessEffects>> change = set.start_change(std::move(event));
  set_members_powered(set, false);
  ASSERT_THAT(get_message(set.wait_for_result(change).status()), testing::HasSubstr("may still take effect"));
  set_members_powered(set, true);
  set.wait_for_state(SetState::kHealthy);
  set.run_for(100ms);
}

TEST(AttachmentTimeoutTest, EvictionThatCommitsLateClosesTheConnectionBeforeASuccessorAttaches) {
  AttachmentSet set;
  ServedConnection& guest = *set.open_connection(set.attach_process(make_attach_event(1, "guest")).value()).value();
  ASSERT_TRUE(set.write_value(guest, 1).ok());
  ASSERT_NO_FATAL_FAILURE(commit_after_timeout(set, EvictEvent()));
  ASSERT_EQ(format_attachments(set.get_stored_attachments()), "R");
  ASSERT_TRUE(set.attach_process(make_attach_event(2, "guest")).ok());
  EXPECT_TRUE(absl::IsAborted(set.write_value(guest, 2)));
}

TEST(AttachmentTimeoutTest, AttachThatCommitsLateClosesADirectWriterBeforeItsHandshake) {
  AttachmentSet set;
  ServedConnection& direct = *set.open_connection().value();
  ASSERT_NO_FATAL_FAILURE(commit_after_timeout(set, make_attach_event(1, "guest")));
  ASSERT_TRUE(set.write_value(direct, 1).ok());
  ServedConnection& guest = *set.open_connection("process1").value();
  EXPECT_TRUE(absl::IsAborted(set.write_value(direct, 2)));
  EXPECT_EQ(set.read_value(guest), Result<uint64_t>(1));
}

TEST(AttachmentStorageTest, VolumeWithAnActiveAttachmentIsNotDeleted) {
  TestSet set(2, 1);
  const auto store_attachment = [&](AttachmentState state) {
    set.require_ok(set.call(set.get_controller().update_volume_attributes("db", [=](VolumeInfo& info) {
      info.attachments = {make_attach_event(1, "guest").attachment};
      info.attachments[0].state = state;
      return Status();
    })));
    set.restart_controller();
  };
  set.require_ok(set.call(set.get_controller().create_volume("db", kBlockSize)));
  store_attachment(AttachmentState::kActive);
  const Status status = set.call(set.get_controller().delete_volume("db"));
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(get_message(status), testing::HasSubstr("process 1 on host host1"));
  store_attachment(AttachmentState::kRevoked);
  EXPECT_EQ(set.call(set.get_controller().delete_volume("db")), Status());
}

TEST(AttachmentStorageTest, FullTableRefusesAnAttachAndAdmitsHandshakesAndEvictions) {
  AttachmentSet set;
  const std::string attachment_id = set.attach_process(make_attach_event(1, "guest")).value();
  size_t volume_count = 0;
  for (size_t size = 2048; size > 0;) {
    const VolumeAttributes attributes = {{"filler", std::string(size, 'x')}};
    if (!set.call(set.get_controller().create_volume(std::to_string(++volume_count), kBlockSize, attributes)).ok())
      size /= 2;
  }
  EXPECT_TRUE(absl::IsResourceExhausted(set.attach_process(make_attach_event(2, "guest", true)).status()));
  set.fail_over();
  EXPECT_EQ(set.attach_process(make_attach_event(1, "guest")), Result<std::string>(attachment_id));
  EXPECT_TRUE(set.write_value(*set.open_connection(attachment_id).value(), 1).ok());
  EXPECT_TRUE(set.run_change(EvictEvent()).ok());
  EXPECT_EQ(format_attachments(set.get_stored_attachments()), "R");
}

// The names of the volume and of the host have 90 characters together, as docs/limits.md says.
TEST(AttachmentStorageTest, DefaultTableHoldsAnAttachmentForEachVolumeAndMigratesEachInTurn) {
  constexpr char kUuid[] = "6f9619ff-8b86-d011-b42d-00c04fc964ff";
  ClusterOptions options = make_cluster_options(2, 1);
  options.format.max_volume_count = FormatOptions().max_volume_count;
  options.stripe_area_size = 80 * kMiB;
  TestSet set(options);
  Attachment attachment{.id = "0123456789abcdef",
                        .process = {std::string(46, 'h'), std::string(32, 'a'), kUuid, 4'000'000, uint64_t{1} << 34},
                        .guest = kUuid,
                        .is_name_holder = true};
  const auto store_attachments = [&](uint32_t index, size_t attachment_count) {
    return set.call(set.get_controller().update_volume_attributes(fmt::format("{:044}", index), [&](VolumeInfo& info) {
      info.attachments.assign(attachment_count, attachment);
      return Status();
    }));
  };
  for (uint32_t index = 0; index < options.format.max_volume_count; ++index) {
    set.require_ok(
        set.call(set.get_controller().create_volume(fmt::format("{:044}", index), kBlockSize, {{"exclusive", ""}})));
    ASSERT_EQ(store_attachments(index, 1), Status()) << index;
  }
  for (uint32_t index = 0; index < options.format.max_volume_count; index += 61) {
    ASSERT_EQ(store_attachments(index, 2), Status()) << index;
    ASSERT_EQ(store_attachments(index, 1), Status()) << index;
  }
  set.restart_controller();
  const std::vector<VolumeInfo> volumes = set.call(set.get_controller().list_volumes()).value();
  EXPECT_EQ(std::ranges::count(volumes, AttachmentList{attachment}, &VolumeInfo::attachments), 4096);
}

}  // namespace
}  // namespace ecvol::simulator
