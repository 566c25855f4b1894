#include "drivers/block_device/helper_launcher.h"

#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "drivers/block_device/drive_helper.h"
#include "drivers/block_device/helper_protocol.h"
#include "process/child_process.h"

namespace ecvol {
namespace {

constexpr char kProcessName[] = "ecvol-drive";
constexpr int kLauncherSocket = kPassedDescriptor;
constexpr int kHelperExitTimeoutMs = 100;

// The launcher and the helpers hold the other end of `socket` until they exit.
void wait_for_peer_exit(int socket) {
  pollfd entry{socket, 0, 0};
  poll(&entry, 1, kHelperExitTimeoutMs);
}

[[noreturn]] void run_launcher() {
  prctl(PR_SET_NAME, kProcessName);
  std::signal(SIGCHLD, SIG_IGN);
  // The thread that started this process may be pinned to one CPU, or have a low priority.
  cpu_set_t cpus;
  if (sched_getaffinity(getppid(), sizeof(cpus), &cpus) == 0) sched_setaffinity(0, sizeof(cpus), &cpus);
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_OTHER, &parameters);
  // Each helper inherits `exit_sockets->remote`.
  Result<SocketPair> exit_sockets = create_socket_pair();
  while (exit_sockets.ok()) {
    char request = 0;
    std::vector<FileDescriptor> descriptors;
    if (receive_message(kLauncherSocket, request, 0, &descriptors) != 0) {
      exit_sockets->remote = {};
      wait_for_peer_exit(exit_sockets->local.get());
      break;
    }
    if (fork() != 0) continue;
    close(kLauncherSocket);
    run_drive_helper(std::move(descriptors[0]));
  }
  _exit(EXIT_SUCCESS);
}

// glibc passes the arguments of main() to constructors, so every program that links this file can be its own launcher.
// The launcher and the helpers must not use globals of this executable that are initialized at run time.
__attribute__((constructor)) void run_launcher_if_requested(int argument_count, char** arguments) {
  if (argument_count == 1 && std::string_view(arguments[0]) == kProcessName) run_launcher();
}

}  // namespace

Result<FileDescriptor> HelperLauncher::start_helper() {
  Result<SocketPair> sockets = create_socket_pair();
  if (!sockets.ok()) return sockets.status();
  const std::array descriptors{sockets->remote.get()};
  const std::lock_guard lock(mutex_);
  int error_number = socket_ ? send_message(socket_.get(), char{}, MSG_DONTWAIT, descriptors) : EPIPE;
  if (error_number == EPIPE || error_number == ECONNRESET) {
    stop_launcher();
    ECVOL_RETURN_IF_ERROR(start_launcher());
    error_number = send_message(socket_.get(), char{}, MSG_DONTWAIT, descriptors);
  }
  if (error_number == 0) return std::move(sockets->local);
  return make_system_error(ErrorCode::kUnavailable, error_number, "cannot request a drive helper");
}

Status HelperLauncher::start_launcher() {
  Result<SocketPair> sockets = create_socket_pair();
  if (!sockets.ok()) return sockets.status();
  // A hung helper must hold none of this process's sockets and pipes. The helpers end when their sockets close, and
  // block signals so that one to the process group does not take them from a controller that drains.
  const Result<pid_t> process_id = start_child_process({.path = "/proc/self/exe",
                                                        .name = kProcessName,
                                                        .passed_descriptor = sockets->remote.get(),
                                                        .discards_output = true,
                                                        .blocks_signals = true});
  ECVOL_RETURN_IF_ERROR(process_id.status());
  process_id_ = *process_id;
  socket_ = std::move(sockets->local);
  return {};
}

void HelperLauncher::stop_launcher() {
  if (!socket_) return;
  socket_ = {};
  // The launcher never accesses a drive.
  TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
}

}  // namespace ecvol
