// A takeover finds the journal fragments that a member has left on its replacement (J7, M13).
#include <gtest/gtest.h>

#include "simulator/test_set.h"
#include "unit/base/known_bug.h"

namespace ecvol::simulator {
namespace {

class OtherDiskJournalTest : public testing::Test {
 protected:
  void set_rebuild_paused(bool is_paused) {
    set.require_ok(set.call(set.get_controller().set_rebuild_paused(is_paused)));
  }

  // Members 1 and 2 die before the destage of acknowledged writes, and the former disk of member 0 returns.
  void SetUp() override {
    SimulatedDisk& original = set.get_disk(0);
    set.remove_member(0);
    replacement = &set.replace_member(0);
    set.wait_until([](const SetStatus& status) {
      const auto& rebuild = status.members[0].rebuild;
      return rebuild && rebuild->checkpoint_bytes > rebuild->total_bytes * 3 / 4;
    });
    set_rebuild_paused(true);
    if (has_other_copy) set.replace_member(5);
    set.require_ok(set.write_blocks(volume, 0, 8));
    set.wait_until_destaged();
    for (uint64_t block = 8; block < 16; ++block) set.require_ok(set.write_blocks(volume, block));
    for (const uint32_t member : {1, 2}) set.get_disk(member).power_off();
    original.power_on();
    run_until_crash();
    set.crash_controller();
  }
  virtual void run_until_crash() {
    set.wait_until([](const SetStatus& status) { return !status.members[0].incoming_address.empty(); });
    set.run_for(200ms);
  }
  void expect_waiting_takeover() {
    set.start_controller();
    set.run_for(1s);
    EXPECT_TRUE(set.get_status().reason.find("may have a committed record") != std::string::npos)
        << describe_status(set.get_status());
  }
  void verify_takeover() {
    set.wait_until([](const SetStatus& status) { return status.is_active; });
    set_rebuild_paused(false);
    set.wait_until(is_serving);
    set.verify_volumes();
    for (const uint32_t member : {1, 2}) set.get_disk(member).power_on();
    set.wait_until([](const SetStatus& status) { return status.members[0].incoming_address.empty(); });
    set.verify_set();
  }

  TestSet set{limit_rebuild_rate(make_cluster_options(4, 2), 4s)};
  VolumeModel& volume = set.create_full_volume();
  SimulatedDisk* replacement = nullptr;
  bool has_other_copy = false;  // It occupies the incoming slot, so the replacement stays an alternate.
};

TEST_F(OtherDiskJournalTest, ReplacementSuppliesTheFragments) {
  set.start_controller();
  verify_takeover();
}

TEST_F(OtherDiskJournalTest, ReplacementSuppliesThemToASecondTakeover) {
  set.start_controller();
  set.run_for(1s);
  set.crash_controller();
  set.start_controller();
  verify_takeover();
}

TEST_F(OtherDiskJournalTest, TakeoverWaitsForAnAbsentReplacement) {
  replacement->power_off();
  expect_waiting_takeover();
  replacement->power_on();
  verify_takeover();
}

TEST_F(OtherDiskJournalTest, BlankReplacementProvesNothing) {
  replacement->get_media().restore_image({});
  expect_waiting_takeover();
}

// The controller crashes while the replacement is still an alternate.
class UnscannedDiskJournalTest : public OtherDiskJournalTest, public testing::WithParamInterface<bool> {
 protected:
  UnscannedDiskJournalTest() { has_other_copy = GetParam(); }

  void run_until_crash() override {
    const auto is_exchange_stored = [this](uint32_t member) {
      return std::ranges::any_of(read_superblock(set.get_disk(member))->checkpoint.alternates,
                                 &AlternateRecord::is_replacement);
    };
    for (int step = 0; !std::ranges::all_of(std::array{3U, 4U, 5U}, is_exchange_stored); ++step) {
      ASSERT_LT(step, 20'000);
      set.run_for(100us);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(HasOtherCopy, UnscannedDiskJournalTest, testing::Bool());

// journal/bugs/recovery-ignored-the-replacement.md
TEST_P(UnscannedDiskJournalTest, TakeoverNeedsNoConsent) {
  set.start_controller();
  set.run_for(1s);
  expect_known_bug("may have a committed record", [this] {
    EXPECT_EQ(set.get_status().reason.find("ecvol recover"), std::string::npos) << set.get_status().reason;
  });
}

}  // namespace
}  // namespace ecvol::simulator
