// The faults that FaultInjector applies to the host agent.
#include <csignal>

#include "tools/campaign/fault_injector.h"

namespace ecvol::campaign {

Status FaultInjector::restart_listener() {
  testbed_.log_fault("listener_kill", "of the agent");
  ECVOL_RETURN_IF_ERROR(agent_->kill_listener());
  sleep_randomly(1s);
  return agent_->start_listener();
}

Status FaultInjector::kill_worker() {
  const std::optional<Process> worker = agent_->find_worker();
  if (!worker) return Status{};
  if (random_.draw_chance(40)) {
    recorder_.request_large_write(random_.draw_bits());
    sleep_randomly(200ms);
  }
  testbed_.log_fault("worker_kill", "of the agent");
  return worker->send_signal(SIGKILL);
}

// Meanwhile clients close connections whose writes the worker holds.
Status FaultInjector::pause_worker() {
  const std::optional<Process> worker = agent_->find_worker();
  if (!worker) return Status{};
  testbed_.log_fault("worker_pause", "of the agent");
  testbed_.record_path_fault();
  ECVOL_RETURN_IF_ERROR(worker->send_signal(SIGSTOP));
  sleep_randomly(2s);
  return worker->send_signal(SIGCONT);
}

}  // namespace ecvol::campaign
