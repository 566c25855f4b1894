#include "drivers/block_device/helper_launcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>

#include "drivers/block_device/drive_helper.h"
#include "drivers/block_device/helper_protocol.h"

namespace ecvol {
namespace {

constexpr char kProcessName[] = "ecvol-drive";
constexpr int kLauncherSocket = STDERR_FILENO + 1;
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
  // A hung helper must hold none of this process's sockets and pipes.
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, sockets->remote.get(), kLauncherSocket);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_RDWR, 0);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, kLauncherSocket + 1);
  // The helpers end when their sockets close. A signal to the process group must leave them to a controller that
  // drains.
  sigset_t blocked_signals;
  sigfillset(&blocked_signals);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  char* const arguments[] = {const_cast<char*>(kProcessName), nullptr};
  const int error_number = posix_spawn(&process_id_, "/proc/self/exe", &actions, &attributes, arguments, environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(ErrorCode::kUnavailable, error_number, "cannot run /proc/self/exe");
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
