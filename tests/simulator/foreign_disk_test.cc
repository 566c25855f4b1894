// A disk of another set is overwritten only on request, and never while that set runs.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

using testing::HasSubstr;

class ForeignDiskTest : public testing::Test {
 protected:
  ForeignDiskTest() {
    while (foreign_addresses_.size() < cluster_.get_member_count()) foreign_addresses_.push_back(cluster_.add_disk());
    set_.require_ok(
        set_.get_scheduler()
            .run_task(format_set(cluster_.get_connector(), foreign_addresses_, cluster_.get_options().format, nullptr))
            .status());
    start_foreign_controller();
  }

  void start_foreign_controller() {
    foreign_node_ = &cluster_.start_controller(foreign_addresses_);
    set_.wait_until([&](const SetStatus&) { return is_serving(get_foreign_status()); });
  }
  void stop_foreign_controller() {
    set_.require_ok(set_.get_scheduler().run_task(cluster_.stop_controller(*foreign_node_, StopMode::kDrain)));
  }
  Status call_foreign_controller(Task<Status> task) {
    return set_.get_scheduler().run_task(cluster_.call_node(*foreign_node_, std::move(task)));
  }
  SetStatus get_foreign_status() { return foreign_node_->controller->get_status(); }
  Status replace_with_force(const std::string& address) {
    return set_.call(set_.get_controller().replace_disk(0, address, {.force = true}));
  }
  void expect_refusal(const std::string& address) {
    const Uuid disk_uuid = read_superblock(cluster_.get_disk(address))->disk_uuid;
    EXPECT_THAT(get_message(replace_with_force(address)), HasSubstr(address + " is in use by a running controller"));
    EXPECT_EQ(read_superblock(cluster_.get_disk(address))->disk_uuid, disk_uuid);
  }

  TestSet set_{3, 2};
  Cluster& cluster_ = set_.get_cluster();
  std::vector<std::string> foreign_addresses_;
  Node* foreign_node_ = nullptr;
};

TEST_F(ForeignDiskTest, MemberOfARunningSetIsRefusedAndKeepsItsSession) {
  expect_refusal(foreign_addresses_[1]);
  EXPECT_EQ(get_foreign_status().state, SetState::kHealthy);
  EXPECT_EQ(get_foreign_status().counters.at("disconnects"), 0);
}

TEST_F(ForeignDiskTest, SpareOfARunningSetIsRefused) {
  const std::string address = cluster_.add_disk();
  ASSERT_EQ(call_foreign_controller(foreign_node_->controller->add_spare(address)), Status());
  expect_refusal(address);
  for (const bool force : {false, true}) {
    EXPECT_EQ(set_.call(set_.get_controller().add_spare(address, force)).code(), ErrorCode::kFailedPrecondition);
  }
  EXPECT_TRUE(cluster_.get_disk(address).is_reserved_by(foreign_node_->host));
}

TEST_F(ForeignDiskTest, OfflineMemberOfARunningSetIsRefused) {
  ASSERT_EQ(call_foreign_controller(foreign_node_->controller->set_disk_offline(1)), Status());
  expect_refusal(foreign_addresses_[1]);
}

TEST_F(ForeignDiskTest, MemberThatMissedTheStartOfItsSetIsRefused) {
  stop_foreign_controller();
  SimulatedDisk& disk = cluster_.get_disk(foreign_addresses_[1]);
  disk.ban_host(foreign_node_->host + 1);
  start_foreign_controller();
  expect_refusal(foreign_addresses_[1]);
}

TEST_F(ForeignDiskTest, DiskThatARunningSetHasReplacedIsOverwrittenOnRequest) {
  ASSERT_EQ(call_foreign_controller(foreign_node_->controller->replace_disk(1, cluster_.add_disk(), {})), Status());
  set_.wait_until([&](const SetStatus&) { return get_foreign_status().members[1].address != foreign_addresses_[1]; });
  set_.run_for(50ms);
  EXPECT_EQ(replace_with_force(foreign_addresses_[1]), Status());
}

TEST_F(ForeignDiskTest, MemberOfASetWithoutAControllerIsOverwrittenOnlyOnRequest) {
  cluster_.crash_controller(*foreign_node_);
  set_.run_for(10ms);
  EXPECT_EQ(set_.call(set_.get_controller().replace_disk(0, foreign_addresses_[1], {})).code(),
            ErrorCode::kFailedPrecondition);
  EXPECT_EQ(replace_with_force(foreign_addresses_[1]), Status());
}

Task<> replace_and_store_result(TestSet& set, std::string address, std::optional<Status>& result) {
  Task<Status> task = set.get_controller().replace_disk(0, std::move(address), {.force = true});
  result = co_await set.get_cluster().call_node(set.get_node(), std::move(task));
}

TEST(ForcedReplacementTest, WatchOfAForeignDiskDelaysNoOtherChange) {
  ClusterOptions options = make_cluster_options(3, 2);
  options.engine.lease_duration = 2 * options.engine.io_timeout;
  TestSet set(options);
  Cluster& cluster = set.get_cluster();
  Scheduler& scheduler = set.get_scheduler();
  std::vector<std::string> addresses;
  while (addresses.size() < cluster.get_member_count()) addresses.push_back(cluster.add_disk());
  set.require_ok(scheduler.run_task(format_set(cluster.get_connector(), addresses, options.format, nullptr)).status());
  Node& foreign_node = cluster.start_controller(addresses);
  set.wait_until([&](const SetStatus&) { return is_serving(foreign_node.controller->get_status()); });
  cluster.crash_controller(foreign_node);
  for (const std::string& address : std::span(addresses).subspan(1)) cluster.get_disk(address).power_off();
  set.run_for(10ms);

  std::optional<Status> result;
  TaskGroup tasks;
  tasks.spawn_on(scheduler.get_main_executor(), replace_and_store_result(set, addresses[0], result));
  set.run_for(50ms);
  EXPECT_EQ(set.call(set.get_controller().add_spare(cluster.add_disk())), Status());
  EXPECT_EQ(result, std::nullopt);
  scheduler.run_task(tasks.join());
  EXPECT_EQ(result, Status());
}

}  // namespace
}  // namespace ecvol::simulator
