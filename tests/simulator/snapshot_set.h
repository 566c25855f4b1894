// A set for the directed tests of snapshots. The tenant fails the run at any wrong content.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/volume/undo_format.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {

class SnapshotSet : public TestSet {
 public:
  using PendingStatus = std::shared_ptr<std::optional<Status>>;
  static constexpr uint64_t kExtentSize = 64 * kKiB;
  static constexpr uint64_t kExtentBlockCount = kExtentSize / kBlockSize;
  static constexpr uint64_t kVolumeSize = 6 * kExtentSize;

  static ClusterOptions make_options(uint64_t seed = 1) {
    ClusterOptions options = make_cluster_options(4, 2, seed);
    options.stripe_area_size = 2 * kMiB;
    options.has_four_foreground_threads = true;
    options.format.segment_count = 160;
    return options;
  }
  // `volume` is written and destaged.
  explicit SnapshotSet(const ClusterOptions& options = make_options()) : TestSet(options) {
    fill_volume(volume);
    wait_until_destaged();
  }

  Status send_request(VolumeModel& target, Request request) {
    return get_scheduler().run_task(get_tenant().send_request(get_node(), target, request));
  }
  PendingStatus start_write(VolumeModel& target, uint64_t first_block, uint64_t block_count = 1) {
    return start_request(target, {RequestType::kWrite, first_block * kBlockSize, block_count * kBlockSize});
  }
  PendingStatus start_operation(Task<Status> operation) {
    auto result = std::make_shared<std::optional<Status>>();
    operations_.spawn_on(get_scheduler().get_main_executor(),
                         store_status(get_cluster().call_node(get_node(), std::move(operation)), result));
    return result;
  }
  Status wait_for_status(const PendingStatus& result) {
    get_scheduler().run_until([&] { return result->has_value(); }, 2s);
    return result->value();
  }
  VolumeInfo get_info(const VolumeModel& target) { return call(get_controller().get_volume_info(target.name)).value(); }
  void wait_until_freed() {
    wait_until([](const SetStatus& status) { return status.freeing_bytes == 0; });
  }
  bool is_checkpoint_write(const OperationInfo& operation) {
    return operation.is_write() && operation.first_block * kBlockSize < get_cluster().get_layout().journal_offset;
  }
  void delay_checkpoints(Duration delay) {
    set_delay_function([=, this](const OperationInfo& info) { return is_checkpoint_write(info) ? delay : Duration(); });
  }
  // The stored key blocks, in the order of their logs and extents.
  std::vector<Home> find_key_blocks() {
    std::map<std::vector<uint8_t>, Home> homes;
    const Layout layout = read_superblock(get_disk(0))->layout;
    for (uint32_t extent = layout.get_first_volume_extent(); extent < layout.extent_count; ++extent) {
      const auto [row, position] = layout.locate_block(get_key_block_address(layout, extent, 0));
      const Home home{layout.get_member(row, position), layout.get_row_offset(row) / kBlockSize};
      const uint8_t* const bytes = get_content(get_disk(home.member_index).get_media().get_block(home.disk_block));
      if (std::equal(bytes, bytes + 8, "EVOLUNDO")) homes[{bytes + 8, bytes + 16}] = home;
    }
    std::vector<Home> result;
    result.reserve(homes.size());
    for (const auto& [id, home] : homes) result.push_back(home);
    return result;
  }
  // Makes the block and two others of its row unreadable.
  void damage_row(Home home) {
    for (uint32_t index = 0; index < 3; ++index)
      get_disk((home.member_index + index) % 6).add_read_fault(home.disk_block, 1, {});
  }
  void clear_read_faults() {
    for (SimulatedDisk& disk : get_cluster().get_disks()) disk.clear_read_faults();
  }
  size_t count_events(const std::string& type) {
    return std::ranges::count(get_cluster().get_events(), type, &Event::type);
  }

  const uint64_t initial_free_bytes = get_status().free_bytes;
  VolumeModel& volume = create_volume("volume", kVolumeSize);

 private:
  static Task<> store_status(Task<Status> task, PendingStatus result) { *result = co_await task; }

  TaskGroup operations_;
};

inline void expect_error(const Status& status, ErrorCode code, const std::string& text) {
  EXPECT_EQ(status.code(), code) << status;
  EXPECT_THAT(get_message(status), testing::HasSubstr(text));
}

}  // namespace ecvol::simulator
