#include "tools/campaign/long_rebuild.h"

#include <algorithm>
#include <thread>

#include "tools/campaign/recovery.h"
#include "tools/cluster/memory_usage.h"
#include "tools/test_data/random.h"

namespace ecvol::campaign {
namespace {

using history::Timestamp;

constexpr uint64_t kMemorySlack = 32 * kMiB;

class LongRebuild {
 public:
  LongRebuild(Testbed& testbed, const CampaignOptions& options)
      : testbed_(testbed),
        duration_(options.rebuild_duration),
        random_(options.seed),
        member_index_(options.seed % testbed.get_members().size()) {}

  Status run_rebuild(Json& measurements) {
    ECVOL_RETURN_IF_ERROR(start_rebuild());
    const Duration sample_interval = std::min<Duration>(duration_ / 100, 1s);
    Duration fault_time{};
    while (get_elapsed_time() < duration_) {
      ECVOL_RETURN_IF_ERROR(sample_controller());
      if (get_elapsed_time() > fault_time + std::min<Duration>(duration_ / 10, 20s)) {
        ECVOL_RETURN_IF_ERROR(crash_node());
        fault_time = get_elapsed_time();
      }
      std::this_thread::sleep_for(sample_interval);
    }
    measurements["capped_rebuild_seconds"] = to_seconds(get_elapsed_time());
    measurements["capped_rebuild_checkpoint_bytes"] = rebuild_.checkpoint_bytes;
    measurements["rebuild_total_bytes"] = rebuild_.total_bytes;
    if (rebuild_.checkpoint_bytes == 0) return make_error(ErrorCode::kInternal, "the rebuild made no progress");
    ECVOL_RETURN_IF_ERROR(remove_rate_cap());
    ECVOL_RETURN_IF_ERROR(wait_for_healthy_set(testbed_).status());
    return check_memory(measurements);
  }

 private:
  Duration get_elapsed_time() const { return testbed_.get_writer().get_time() - start_time_; }
  bool is_in_middle_half() const {
    return get_elapsed_time() > duration_ / 4 && get_elapsed_time() < duration_ * 3 / 4;
  }

  Status start_rebuild() {
    const Result<ActiveController> controller = testbed_.wait_for_active_controller(kActivationTimeout);
    if (!controller.ok()) return controller.status();
    testbed_.log_fault("replace_dead_disk", testbed_.get_disk(member_index_).name);
    testbed_.mark_member_faulty(member_index_);
    ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(testbed_.get_disk(member_index_), NodeFault::kKilled));
    std::this_thread::sleep_for(1s);
    ECVOL_RETURN_IF_ERROR(replace_member(testbed_, *controller, member_index_));
    start_time_ = testbed_.get_writer().get_time();
    return Status{};
  }

  Status sample_controller() {
    const Result<ActiveController> controller = testbed_.wait_for_active_controller(kActivationTimeout);
    if (!controller.ok()) return controller.status();
    const MemberStatus& member = controller->status.members[member_index_];
    if (member.state == MemberState::kInSync) {
      return make_error(ErrorCode::kInternal, "the rebuild ended after {:.0f} s, faster than its rate cap allows",
                        to_seconds(get_elapsed_time()));
    }
    rebuild_ = member.rebuild.value_or(rebuild_);
    const uint64_t resident_bytes =
        get_resident_bytes(testbed_.get_cluster().get_node_status(controller->node).process_id);
    testbed_.get_writer().append_event(history::NoteEvent{fmt::format("resident_bytes {}", resident_bytes)});
    if (is_in_middle_half()) resident_samples_.push_back(resident_bytes);
    return Status{};
  }

  Status crash_node() {
    const Result<ActiveController> controller = testbed_.wait_for_active_controller(kActivationTimeout);
    if (!controller.ok()) return controller.status();
    const bool is_controller = !is_in_middle_half() && random_.draw_below(3) != 0;
    const ClusterNode& node =
        is_controller ? controller->node : testbed_.get_disk(testbed_.get_members()[member_index_].disk_indexes.back());
    testbed_.log_fault(is_controller ? "active_controller_kill" : "disk_kill",
                       fmt::format("{} at checkpoint_bytes={}", node.name, rebuild_.checkpoint_bytes));
    ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(node, NodeFault::kKilled));
    std::this_thread::sleep_for(random_.draw_below(1500) * 1ms);
    return testbed_.set_node_fault(node, NodeFault::kNone);
  }

  Status remove_rate_cap() {
    const Result<ActiveController> controller = testbed_.wait_for_active_controller(kActivationTimeout);
    if (!controller.ok()) return controller.status();
    const Json rates = {{"min_bytes_per_second", PacerOptions{}.min_bytes_per_second}, {"max_bytes_per_second", 0}};
    return controller->client.send_request("rebuild/set", rates).status();
  }

  // Compares the peaks of the two halves of the samples: the first half includes the process's warm-up.
  Status check_memory(Json& measurements) const {
    if (resident_samples_.size() < 2) return make_error(ErrorCode::kInternal, "the run is too short to sample memory");
    const auto middle = resident_samples_.begin() + resident_samples_.size() / 2;
    const uint64_t first_peak = *std::max_element(resident_samples_.begin(), middle);
    const uint64_t second_peak = *std::max_element(middle, resident_samples_.end());
    measurements["peak_resident_bytes_second_quarter"] = first_peak;
    measurements["peak_resident_bytes_third_quarter"] = second_peak;
    if (second_peak <= first_peak + first_peak / 4 + kMemorySlack) return Status{};
    return make_error(ErrorCode::kResourceExhausted, "the controller's resident memory grew from {} to {} bytes",
                      first_peak, second_peak);
  }

  Testbed& testbed_;
  const Duration duration_;
  Random random_;
  const size_t member_index_;
  Timestamp start_time_{};
  RebuildStatus rebuild_;
  std::vector<uint64_t> resident_samples_;
};

}  // namespace

Status run_long_rebuild(Testbed& testbed, const CampaignOptions& options, Json& measurements) {
  return LongRebuild(testbed, options).run_rebuild(measurements);
}

}  // namespace ecvol::campaign
