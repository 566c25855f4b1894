#include "agent/sweep.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/boot_history.h"
#include "agent/client_process.h"
#include "base/task_group.h"

namespace ecvol::agent {

Task<Status> sweep_attachments(Controllers& controllers, SearchOptions search) {
  const Result<std::vector<nbd::AttachmentEntry>> entries =
      co_await controllers.run_operation(search, {.operation = nbd::AttachmentOperation::kList});
  if (!entries.ok()) co_return entries.status();
  const std::string boot_id = read_boot_id();
  if (boot_id.empty()) co_return Status(ErrorCode::kUnavailable, "cannot read the boot id");
  std::optional<std::vector<WorkerProcess>> workers;
  Status status;
  for (const nbd::AttachmentEntry& entry : *entries) {
    const std::string key = format_process_key(entry.process);
    if (entry.process.boot_id == boot_id) {
      if (!absl::IsNotFound(open_client_process(key).status())) continue;
      // A connection can outlive its process, as that of the kernel's NBD client does.
      if (!workers) workers = list_workers();
      if (std::ranges::count(*workers, key, &WorkerProcess::client_key) > 0) continue;
    } else if (!is_recorded_boot(controllers.get_socket_path(), entry.process.boot_id)) {
      status =
          make_error(ErrorCode::kFailedPrecondition,
                     "attachment {} of {} has this host's name and machine id, but is from none of its boots; give "
                     "each machine its own name, or if that process has ended, use `ecvol volume detach`",
                     entry.id, entry.volume);
      continue;
    }
    const nbd::AttachmentRequest request{
        .operation = nbd::AttachmentOperation::kDetach, .volume = entry.volume, .id = entry.id};
    ECVOL_CO_RETURN_IF_ERROR((co_await controllers.run_operation(search, request)).status());
    spdlog::info("{}: detached {}, because process {} has ended", entry.volume, entry.id, entry.process.pid);
  }
  co_return status;
}

Task<Status> sweep_all_sets(Controllers& controllers, TimePoint deadline) {
  std::vector<Task<Status>> sweeps;
  for (const std::string& name : controllers.list_set_names())
    sweeps.push_back(sweep_attachments(controllers, {.set_name = name, .deadline = deadline}));
  return run_all_checked(std::move(sweeps));
}

}  // namespace ecvol::agent
