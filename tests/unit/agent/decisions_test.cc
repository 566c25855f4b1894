// The agent's decisions that need no socket.
#include <gtest/gtest.h>

#include "agent/attachment_table.h"
#include "agent/name_lookup.h"
#include "guest_disk/grow.h"

namespace ecvol::agent {
namespace {

TEST(AttachmentUseTest, EntryStaysWhileARunningProcessMayReopenALostConnection) {
  enum class Activity : uint8_t { kNone, kRead, kWrite };
  for (uint32_t bits = 0; bits < 16; ++bits) {
    const bool is_new_entry = (bits & 1) != 0;
    for (const Activity activity : {Activity::kNone, Activity::kRead, Activity::kWrite}) {
      const ConnectionUse connection{.is_guest = (bits & 2) != 0,
                                     .is_read_only = (bits & 4) != 0,
                                     .has_sent_request = activity != Activity::kNone,
                                     .has_written = activity == Activity::kWrite,
                                     .is_closed = true,
                                     .has_disconnect_command = (bits & 8) != 0};
      AttachmentUse use(is_new_entry);
      use.add_handle();
      use.record_close(connection, use.has_lost_connection());
      EXPECT_TRUE(use.is_needed(/*has_process_ended=*/true));
      use.remove_handle();
      const bool is_replaced = activity >= (connection.is_read_only ? Activity::kRead : Activity::kWrite);
      EXPECT_EQ(use.is_needed(/*has_process_ended=*/false),
                (!is_new_entry && !is_replaced) || (connection.is_guest && !connection.has_disconnect_command));
      EXPECT_FALSE(use.is_needed(/*has_process_ended=*/true));
    }
  }
}

TEST(AttachmentUseTest, FailedHandshakeKeepsOnlyAnEarlierEntry) {
  for (const bool is_new_entry : {false, true}) {
    AttachmentUse use(is_new_entry);
    use.add_handle();
    use.remove_handle();
    EXPECT_EQ(use.is_needed(/*has_process_ended=*/false), !is_new_entry);
  }
}

TEST(AttachmentUseTest, OlderConnectionDoesNotReplaceALostOne) {
  AttachmentUse use(/*is_new_entry=*/true);
  use.record_close({.is_guest = true, .is_closed = true}, /*follows_loss=*/false);
  use.record_close({.is_guest = true, .has_written = true, .is_closed = true, .has_disconnect_command = true},
                   /*follows_loss=*/false);
  EXPECT_TRUE(use.is_needed(/*has_process_ended=*/false));
}

TEST(NameLookupTest, NameNeedsEverySetAndOneMatchUnlessItIsInherited) {
  enum class Kind : uint8_t { kAbsent, kMatch, kInherited, kSilent, kRefusal };
  constexpr std::array kKinds = {Kind::kAbsent, Kind::kMatch, Kind::kInherited, Kind::kSilent, Kind::kRefusal};
  const auto make_answer = [](const std::string& set_name, Kind kind) -> SetAnswer {
    if (kind == Kind::kSilent) return {set_name, absl::DeadlineExceededError("")};
    if (kind == Kind::kRefusal) return {set_name, absl::PermissionDeniedError("")};
    const nbd::AttachmentEntry entry{.volume = "db@" + set_name + ":1", .is_inherited = kind == Kind::kInherited};
    return {set_name, std::vector(kind == Kind::kAbsent ? 0 : 1, entry)};
  };
  for (const Kind own : kKinds) {
    for (const Kind other : kKinds) {
      if (own == Kind::kInherited && other == own) continue;
      const bool is_expected = own == Kind::kInherited || (own == Kind::kMatch && other == Kind::kAbsent);
      std::vector answers = {make_answer("a", own), make_answer("b", other)};
      for (int order = 0; order < 2; ++order, std::swap(answers[0], answers[1])) {
        EXPECT_EQ(choose_volume("db", answers).value_or(nbd::AttachmentEntry()).volume == "db@a:1", is_expected)
            << static_cast<int>(own) << " " << static_cast<int>(other);
      }
    }
  }
}

TEST(ControllerSearchTest, OnlyTheActiveControllerOfTheSetRefuses) {
  const ExpectedController expected{.set_uuid = "own", .excluded_term = 1};
  for (const std::string set_uuid : {"", "own", "other"}) {
    for (const uint64_t term : {0, 1, 2}) {
      const nbd::ControllerIdentity identity{set_uuid, term};
      const Status check = check_controller(expected, identity);
      EXPECT_EQ(check.ok(), set_uuid == "own" && term != 1);
      for (const Status& reply : {absl::NotFoundError(""), absl::PermissionDeniedError("")})
        EXPECT_EQ(is_final_answer(check.ok() ? reply : check, identity), set_uuid == "own" && term == 2);
    }
  }
}

TEST(GuestArgumentsTest, FindsTheOptionsOfQemu) {
  const std::string uuid = "0123abcd-0000-0000-0000-00000000ffff";
  const auto parse_arguments = [](const std::vector<std::string>& words) {
    const GuestArguments guest = parse_guest_arguments(words);
    return std::pair(guest.uuid, guest.has_incoming_option);
  };
  const std::pair<std::string, bool> no_guest;
  EXPECT_EQ(parse_arguments({"qemu", "-uuid", uuid}), std::pair(uuid, false));
  EXPECT_EQ(parse_arguments({"qemu", "--incoming", "defer", "--uuid", "0123ABCD-0000-0000-0000-00000000FFFF"}),
            std::pair(uuid, true));
  EXPECT_EQ(parse_arguments({}), no_guest);
  EXPECT_EQ(parse_arguments({"qemu", "-uuid"}), no_guest);
  EXPECT_EQ(parse_arguments({"qemu", "-uuid", "../" + uuid.substr(3)}), no_guest);
}

TEST(ClientProcessTest, KeyOfAnotherStartTimeIsAnEndedProcess) {
  nbd::ProcessIdentity identity = get_process_identity(Process::open_process(getpid()).value());
  EXPECT_TRUE(open_client_process(format_process_key(identity)).ok());
  ++identity.start_time;
  EXPECT_EQ(open_client_process(format_process_key(identity)).status().code(), ErrorCode::kNotFound);
  EXPECT_EQ(open_client_process("x").status().code(), ErrorCode::kInvalidArgument);
}

TEST(GrowTest, Qcow2CapacityLeavesSpaceForMetadata) {
  EXPECT_EQ(compute_qcow2_capacity(kMiB, 64 * kKiB, false), 0U);
  EXPECT_EQ(compute_qcow2_capacity(128 * kMiB, 64 * kKiB, false), 125 * kMiB);
  EXPECT_EQ(compute_qcow2_capacity(128 * kMiB, 64 * kKiB, true), 121 * kMiB);
  EXPECT_EQ(compute_qcow2_capacity(1024 * kGiB, 64 * kKiB, false), 1024 * kGiB - 514 * kMiB);
}

}  // namespace
}  // namespace ecvol::agent
