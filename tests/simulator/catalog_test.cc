// The volume table: identities, attributes, renaming and protection from deletion.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

constexpr uint64_t kVolumeSize = 4 * kBlockSize;

VolumeInfo get_info(TestSet& set, const std::string& name) {
  const Result<VolumeInfo> info = set.call(set.get_controller().get_volume_info(name));
  set.require_ok(info.status());
  return *info;
}

Status set_attributes(TestSet& set, const std::string& name, const VolumeAttributes& attributes) {
  return set.call(set.get_controller().update_volume_attributes(name, [&](VolumeInfo& info) {
    info.attributes = attributes;
    return Status{};
  }));
}

TEST(CatalogTest, IdentityIsNeverReused) {
  TestSet set(3, 2);
  set.require_ok(set.call(set.get_controller().create_volume("db", kVolumeSize)));
  const std::string identity = get_info(set, "db").identity;
  EXPECT_EQ((*set.call(set.get_controller().open_volume(identity)))->get_identity(), identity);
  set.require_ok(set.call(set.get_controller().delete_volume(identity)));
  set.restart_controller();
  set.create_volume("db", kVolumeSize);
  EXPECT_NE(get_info(set, "db").identity, identity);
  EXPECT_EQ(set.call(set.get_controller().open_volume(identity)).status().code(), ErrorCode::kNotFound);
}

TEST(CatalogTest, RestoredCopyOfTheSetReusesNoIdentity) {
  TestSet set(3, 2);
  set.require_ok(set.get_scheduler().run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)));
  std::vector<DiskImage> images;
  for (SimulatedDisk& disk : set.get_cluster().get_disks()) images.push_back(disk.get_media().copy_image());
  set.restart_controller();
  set.require_ok(set.call(set.get_controller().create_volume("alice", kVolumeSize)));
  const std::string identity = get_info(set, "alice").identity;
  set.restart_controller();
  EXPECT_EQ(get_info(set, "alice").identity, identity);
  set.crash_controller();
  for (uint32_t index = 0; index < images.size(); ++index) set.get_disk(index).restore_image(images[index]);
  set.restart_controller();
  set.create_volume("bob", kVolumeSize);
  EXPECT_EQ(set.call(set.get_controller().open_volume(identity)).status().code(), ErrorCode::kNotFound);
}

TEST(CatalogTest, RenameKeepsIdentityAttributesAndData) {
  TestSet set(3, 2);
  VolumeModel& volume = set.create_volume("old", kVolumeSize);
  set.create_volume("other", kVolumeSize);
  set.fill_volume(volume);
  set.require_ok(set_attributes(set, "old", {{"key", "value"}}));
  const VolumeInfo before = get_info(set, "old");
  EXPECT_EQ(set.call(set.get_controller().rename_volume("old", "other")).code(), ErrorCode::kAlreadyExists);
  EXPECT_EQ(set.call(set.get_controller().rename_volume("old", "a/b")).code(), ErrorCode::kInvalidArgument);
  set.require_ok(set.call(set.get_controller().rename_volume("old", "new")));
  EXPECT_EQ(set.call(set.get_controller().get_volume_info("old")).status().code(), ErrorCode::kNotFound);
  volume.name = "new";
  set.restart_controller();
  EXPECT_EQ(get_info(set, "new").identity, before.identity);
  EXPECT_EQ(get_info(set, "new").attributes, (VolumeAttributes{{"key", "value"}}));
  set.verify_set();
}

TEST(CatalogTest, ProtectedVolumeIsNotDeleted) {
  TestSet set(3, 2);
  set.require_ok(set.call(set.get_controller().create_volume("db", kVolumeSize, {{kProtectedAttribute, ""}})));
  set.restart_controller();
  EXPECT_EQ(set.call(set.get_controller().delete_volume("db")).code(), ErrorCode::kFailedPrecondition);
  set.require_ok(set_attributes(set, "db", {}));
  EXPECT_TRUE(set.call(set.get_controller().delete_volume("db")).ok());
}

TEST(CatalogTest, GrowingEntryMovesToAnotherBlockUntilTheTableIsFull) {
  ClusterOptions options = make_cluster_options(3, 2);
  options.format.max_volume_count = 32;  // Two blocks.
  TestSet set(options);
  for (const char* name : {"a", "b", "c"}) set.create_volume(name, kVolumeSize);
  const VolumeAttributes large{{"key", std::string(3000, 'x')}};
  EXPECT_EQ(set_attributes(set, "a", {{"key", std::string(3100, 'x')}}).code(), ErrorCode::kInvalidArgument);
  set.require_ok(set_attributes(set, "a", large));
  set.require_ok(set_attributes(set, "c", large));
  EXPECT_EQ(set_attributes(set, "b", large).code(), ErrorCode::kResourceExhausted);
  set.crash_and_discard_caches();
  set.restart_controller();
  EXPECT_EQ(set.get_status().volume_count, 3);
  EXPECT_EQ(get_info(set, "a").attributes, large);
  EXPECT_EQ(get_info(set, "b").attributes, VolumeAttributes{});
  EXPECT_EQ(get_info(set, "c").attributes, large);
}

}  // namespace
}  // namespace ecvol::simulator
