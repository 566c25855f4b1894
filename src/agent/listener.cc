#include "agent/listener.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <systemd/sd-daemon.h>

#include <csignal>

#include "agent/boot_history.h"
#include "agent/client_process.h"
#include "agent/set_memory.h"
#include "agent/sweep.h"
#include "agent/worker.h"
#include "io/acceptor.h"
#include "io/socket_message.h"
#include "process/child_process.h"

namespace ecvol::agent {
namespace {

constexpr Duration kSweepInterval = nbd::kAnnouncementInterval;
// A handover socket queues as few as 10 connections (net.unix.max_dgram_qlen).
constexpr Duration kHandoverTimeout = 10s;
constexpr Duration kHandoverRetryDelay = 5ms;

Result<Listener> open_listener(const ListenerOptions& options) {
  const std::string& path = options.source.socket_path;
  const Result<SocketAddress> address = make_unix_address(path);
  if (!address.ok()) return address.status();
  if (sd_listen_fds(/*unset_environment=*/1) == 1) {
    if (sd_is_socket_unix(SD_LISTEN_FDS_START, SOCK_STREAM, 1, path.c_str(), 0) <= 0)
      return make_error(ErrorCode::kInvalidArgument, "the socket from systemd does not listen on {}", path);
    fcntl(SD_LISTEN_FDS_START, F_SETFL, O_NONBLOCK);
    return Listener{FileDescriptor(SD_LISTEN_FDS_START), *address};
  }
  Result<Listener> listener = listen_on(*address);
  if (listener.ok() && options.socket_mode && chmod(path.c_str(), *options.socket_mode) != 0)
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot set the mode of " + path);
  return listener;
}

Result<Process> open_peer_process(int socket) {
  ucred credentials{};
  socklen_t length = sizeof(credentials);
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length) != 0 || credentials.pid == 0)
    return Status(ErrorCode::kPermissionDenied, "the client is outside the agent's PID namespace");
  return Process::open_process(credentials.pid);
}

Result<FileDescriptor> open_private_directory(const std::string& path) {
  mkdir(path.c_str(), S_IRWXU);
  FileDescriptor directory(open(path.c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat directory_status{};
  if (!directory || fstat(directory.get(), &directory_status) != 0)
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot create the directory " + path);
  if (directory_status.st_uid != geteuid())
    return make_error(ErrorCode::kPermissionDenied, "{} belongs to another user", path);
  return directory;
}

// The directory of the workers' handover sockets. A worker exists exactly while its socket accepts messages.
class WorkerDirectory {
 public:
  WorkerDirectory(FileDescriptor directory, std::vector<std::string> command_line)
      : directory_(std::move(directory)), command_line_(std::move(command_line)) {}

  DetachedTask pass_connection(FileDescriptor connection) const {
    const Result<Process> process = open_peer_process(connection.get());
    Status status = process.status();
    if (process.ok()) {
      const std::string key = format_process_key(get_process_identity(*process));
      const TimePoint deadline = get_time() + kHandoverTimeout;
      while (absl::IsResourceExhausted(status = send_connection(key, connection.get())) && get_time() < deadline)
        co_await sleep_for(kHandoverRetryDelay);
    }
    if (!status.ok() && !absl::IsNotFound(status)) spdlog::warn("closing a connection: {}", get_message(status));
  }

  // A killed worker leaves its socket and its record behind.
  void remove_stale_files() const {
    std::error_code error;
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(get_path(""), error)) {
      const std::string name = path.filename();
      if (absl::IsNotFound(open_client_process(name.substr(0, name.find('.'))).status())) unlink(path.c_str());
    }
  }

 private:
  // It fits a socket address, however long the directory's own path is.
  std::string get_path(const std::string& key) const {
    return fmt::format("/proc/self/fd/{}/{}", directory_.get(), key);
  }

  // Returns a socket that `operation` has bound or connected, or none with errno set.
  FileDescriptor open_socket(const std::string& key, decltype(connect)* operation) const {
    const SocketAddress address = *make_unix_address(get_path(key));
    FileDescriptor result(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (result && operation(result.get(), reinterpret_cast<const sockaddr*>(&address.storage), address.length) != 0)
      return {};
    return result;
  }

  Status send_connection(const std::string& key, int connection) const {
    FileDescriptor sender = open_socket(key, connect);
    if (!sender && (errno == ENOENT || errno == ECONNREFUSED)) {
      ECVOL_RETURN_IF_ERROR(start_worker(key));
      sender = open_socket(key, connect);
    }
    const int error_number = sender ? send_message(sender.get(), char{}, 0, std::span(&connection, 1)) : errno;
    if (error_number == 0) return {};
    return make_system_error(error_number == EAGAIN ? ErrorCode::kResourceExhausted : ErrorCode::kUnavailable,
                             error_number, "cannot reach the worker of process " + key);
  }

  Status start_worker(const std::string& key) const {
    unlink(get_path(key).c_str());
    const FileDescriptor receiver = open_socket(key, bind);
    if (!receiver) return make_system_error(ErrorCode::kUnavailable, errno, "cannot create a worker's socket");
    std::vector<std::string> arguments(command_line_.begin() + 1, command_line_.end());
    arguments.insert(arguments.end(), {std::string(kWorkerOption), key});
    return start_child_process({.path = "/proc/self/exe",
                                .name = command_line_[0],
                                .arguments = std::move(arguments),
                                .passed_descriptor = receiver.get(),
                                .leads_process_group = true})
        .status();
  }

  const FileDescriptor directory_;
  const std::vector<std::string> command_line_;
};

}  // namespace

Task<Status> run_listener(ListenerOptions options, Configuration configuration) {
  Result<Listener> listener = open_listener(options);
  if (!listener.ok()) co_return listener.status();
  Result<FileDescriptor> directory = open_private_directory(get_worker_directory(options.source.socket_path));
  ECVOL_CO_RETURN_IF_ERROR(directory.status());
  ECVOL_CO_RETURN_IF_ERROR(open_private_directory(get_set_directory(options.source.socket_path)).status());
  if (const Status status = record_boot(options.source.socket_path, read_boot_id()); !status.ok())
    spdlog::warn("after a crash of this host, its attachments will need `ecvol volume detach`: {}",
                 get_message(status));
  std::signal(SIGCHLD, SIG_IGN);  // The kernel reaps the workers.
  const WorkerDirectory workers(*std::move(directory), std::move(options.command_line));
  Acceptor acceptor(*std::move(listener),
                    [&workers](FileDescriptor connection) { workers.pass_connection(std::move(connection)); });
  spdlog::info("listening on {} as host {}", options.source.socket_path, configuration.host.name);

  Controllers controllers(std::move(options.source), std::move(configuration));
  for (Status last_status;;) {
    const TimePoint next_sweep_time = get_time() + kSweepInterval;
    workers.remove_stale_files();
    controllers.announce_host();
    const Status status = co_await sweep_all_sets(controllers, next_sweep_time);
    if (std::exchange(last_status, status).code() != status.code() && !status.ok())
      spdlog::warn("cannot check this host's attachments: {}", get_message(status));
    co_await sleep_until(next_sweep_time);
  }
}

}  // namespace ecvol::agent
