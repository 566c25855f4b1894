#include "tools/campaign/hung_drive.h"

#include <thread>

#include "tools/campaign/recovery.h"

namespace ecvol::campaign {
namespace {

constexpr Duration kWarmUpDuration = 1s;
// The load goes on for this long after the drive has executed the writes that it held.
constexpr Duration kFinalDuration = 2s;

class HungDrive {
 public:
  HungDrive(Testbed& testbed, const CampaignOptions& options, Json& measurements)
      : testbed_(testbed),
        measurements_(measurements),
        duration_(options.hang_duration),
        member_index_(options.seed % testbed.get_members().size()) {}

  Status run_steps() {
    std::this_thread::sleep_for(kWarmUpDuration);
    const ClusterNode& disk = testbed_.get_disk(member_index_);
    testbed_.log_fault("disk_hang", fmt::format("{} (member {})", disk.name, member_index_));
    testbed_.mark_member_faulty(member_index_);
    ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(disk, NodeFault::kPaused));
    start_time_ = testbed_.get_writer().get_time();

    sleep_until_percent(30);
    ECVOL_RETURN_IF_ERROR(check_member_is_absent());
    ECVOL_RETURN_IF_ERROR(restart_controllers("before_replacement"));
    sleep_until_percent(45);
    ECVOL_RETURN_IF_ERROR(kill_active_controller());
    sleep_until_percent(60);
    ECVOL_RETURN_IF_ERROR(replace_drive());
    sleep_until_percent(75);
    ECVOL_RETURN_IF_ERROR(restart_controllers("after_replacement"));
    ECVOL_RETURN_IF_ERROR(wait_for_healthy_set(testbed_).status());
    sleep_until_percent(100);

    measurements_["hang_seconds"] = to_seconds(testbed_.get_writer().get_time() - start_time_);
    testbed_.log_message("restore " + disk.name);
    ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(disk, NodeFault::kNone));
    std::this_thread::sleep_for(kFinalDuration);
    return Status{};
  }

 private:
  void sleep_until_percent(int percent) const {
    std::this_thread::sleep_for(start_time_ + duration_ * percent / 100 - testbed_.get_writer().get_time());
  }

  Status check_member_is_absent() const {
    const Result<ActiveController> controller = testbed_.wait_for_active_controller(kActivationTimeout);
    if (!controller.ok()) return controller.status();
    if (!controller->status.members[member_index_].is_reachable) return Status{};
    return make_error(ErrorCode::kInternal, "member {} hangs but counts as reachable: {}", member_index_,
                      format_json(controller->status));
  }

  Status restart_controllers(const std::string& phase_name) {
    testbed_.log_fault("controller_restart", phase_name);
    const history::Timestamp stop_time = testbed_.get_writer().get_time();
    ECVOL_RETURN_IF_ERROR(testbed_.stop_controllers());
    const history::Timestamp exit_time = testbed_.get_writer().get_time();
    ECVOL_RETURN_IF_ERROR(start_controllers(testbed_));
    measurements_["stop_seconds_" + phase_name] = to_seconds(exit_time - stop_time);
    measurements_["start_seconds_" + phase_name] = to_seconds(testbed_.get_writer().get_time() - exit_time);
    return Status{};
  }

  Status kill_active_controller() {
    const Result<ActiveController> controller = testbed_.wait_for_active_controller(kActivationTimeout);
    if (!controller.ok()) return controller.status();
    testbed_.log_fault("active_controller_kill", controller->node.name);
    const history::Timestamp kill_time = testbed_.get_writer().get_time();
    ECVOL_RETURN_IF_ERROR(testbed_.set_node_fault(controller->node, NodeFault::kKilled));
    ECVOL_RETURN_IF_ERROR(testbed_.wait_for_active_controller(kActivationTimeout).status());
    measurements_["failover_seconds"] = to_seconds(testbed_.get_writer().get_time() - kill_time);
    return testbed_.set_node_fault(controller->node, NodeFault::kNone);
  }

  Status replace_drive() {
    const Result<ActiveController> controller = testbed_.wait_for_active_controller(kActivationTimeout);
    if (!controller.ok()) return controller.status();
    testbed_.log_fault("replace_hung_disk", testbed_.get_disk(member_index_).name);
    return replace_member(testbed_, *controller, member_index_);
  }

  Testbed& testbed_;
  Json& measurements_;
  const Duration duration_;
  const size_t member_index_;
  history::Timestamp start_time_{};
};

}  // namespace

Status run_hung_drive(Testbed& testbed, const CampaignOptions& options, Json& measurements) {
  return HungDrive(testbed, options, measurements).run_steps();
}

}  // namespace ecvol::campaign
