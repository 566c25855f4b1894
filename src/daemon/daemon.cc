#include "daemon/daemon.h"

#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <filesystem>

#include "admin/health.h"
#include "base/task_group.h"
#include "daemon/admin_api.h"
#include "daemon/drive_borrower.h"
#include "daemon/hand_over.h"
#include "daemon/health_monitor.h"
#include "daemon/http_server.h"
#include "daemon/known_set_file.h"
#include "daemon/metrics.h"
#include "daemon/rate_average.h"
#include "daemon/service_notifier.h"
#include "drivers/system/system_connector.h"
#include "io/connection_log.h"

namespace ecvol {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr Duration kVolumeLoadInterval = 1s;
constexpr Duration kWriteRatePeriod = 60s;
// An idle connection gets a keepalive every second.
constexpr Duration kMaxPeerSilence = 1500ms;

sigset_t get_handled_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, signal_number);
  return signals;
}

// Returns -1 after `timeout`, which is below one second.
int wait_for_signal(Duration timeout) {
  const sigset_t signals = get_handled_signals();
  const timespec time = {.tv_sec = 0, .tv_nsec = timeout.count()};
  return sigtimedwait(&signals, nullptr, &time);
}

Status add_error_context(const Status& status, std::string_view context) {
  return make_error(status.code(), "{}: {}", context, get_message(status));
}

Result<Listener> listen_for_clients(const Configuration& configuration) {
  const Result<SocketAddress> address = resolve_listen_address(configuration);
  ECVOL_RETURN_IF_ERROR(address.status());
  Result<Listener> listener = listen_on(*address);
  if (listener.ok()) return listener;
  return make_error(listener.status().code(),
                    "{}; another controller on this machine, a standby too, needs its own listen and http_listen",
                    get_message(listener.status()));
}

Result<Listener> listen_for_operators(const std::string& socket_path) {
  std::error_code ignored_error;  // A missing directory makes listen_on() fail.
  std::filesystem::create_directories(std::filesystem::path(socket_path).parent_path(), ignored_error);
  const Result<SocketAddress> address = make_unix_address(socket_path);
  Result<Listener> listener = address.ok() ? listen_on(*address) : address.status();
  if (!listener.ok()) return add_error_context(listener.status(), "admin socket");
  return listener;
}

std::filesystem::path get_state_path(const Configuration& configuration, const char* extension) {
  std::filesystem::path path = std::filesystem::path(configuration.socket_path).replace_extension(extension);
  if (configuration.state_directory.empty()) return path;
  return configuration.state_directory / path.filename();
}

class Daemon {
 public:
  Daemon(ConfigurationSource source, Configuration configuration)
      : source_(std::move(source)), configuration_(std::move(configuration)) {}
  ~Daemon();

  // Nothing touches a disk unless every socket and file is usable.
  Status start_services();
  // Returns the signal's number.
  int serve_until_signal();
  Status stop_services(int signal_number);

 private:
  Status create_nbd_server();
  void add_monitoring_routes(HttpServer& server);
  std::unique_ptr<HttpServer> create_admin_server();
  Status authorize_remote_request(const httplib::Request& request, const AdminCaller& caller) const;
  void start_admin_server(Listener listener, const SocketAddress& nbd_address);
  void handle_event(const Event& event);
  SetStatus get_status() const;
  void check_health();
  void report_known_set_error(const Status& status);
  void limit_connection_count(const SetStatus& status);
  void start_pool_reserver();
  Task<> check_peers();
  void load_volumes_if_due(const SetStatus& status);
  NbdTlsOptions get_tls_options();
  Result<std::string> reload_configuration();
  Result<std::string> apply_configuration(const Configuration& loaded);
  Task<Status> drain_and_stop();

  const ConfigurationSource source_;
  const Configuration configuration_;  // As at the start.
  const uint64_t start_unix_seconds_ = std::time(nullptr);
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_configuration_loaded_ = true;
  std::atomic<bool> is_checking_peers_ = false;
  std::mutex reload_mutex_;
  Configuration loaded_configuration_ = configuration_;  // As last loaded.
  size_t connection_limit_ = 0;
  TimePoint volume_load_time_;
  RateAverage write_rate_{kWriteRatePeriod};

  EventLog event_log_{get_state_path(configuration_, ".events.jsonl")};
  HookRunner hook_runner_{configuration_.hook, event_log_};
  HealthMonitor health_monitor_{event_log_, hook_runner_, std::filesystem::absolute(configuration_.socket_path)};
  KnownSetFile known_set_file_{get_state_path(configuration_, ".members.json"), configuration_.disks};
  PoolReserve checksum_cache_reserve_;
  DaemonThreads threads_;
  SystemDiskConnector connector_;
  TaskGroup background_tasks_;
  std::optional<Controller> controller_;
  std::optional<ExportProvider> export_provider_;
  std::unique_ptr<NbdServer> nbd_server_;
  std::optional<HandOverCoordinator> hand_over_coordinator_;
  std::optional<DriveBorrower> drive_borrower_;
  std::optional<AdminApi> admin_api_;
  std::optional<ServiceNotifier> notifier_;
  std::unique_ptr<HttpServer> admin_server_;
  std::unique_ptr<HttpServer> remote_admin_server_;
  std::unique_ptr<HttpServer> monitoring_server_;
  std::jthread pool_reserver_;
};

Daemon::~Daemon() {
  // Requests to the HTTP servers need the event loops, and callbacks on the event loops need the other members.
  if (admin_server_) unlink(configuration_.socket_path.c_str());
  admin_server_.reset();
  remote_admin_server_.reset();
  monitoring_server_.reset();
  hand_over_coordinator_.reset();
  drive_borrower_.reset();
  threads_.stop_threads();
}

Status Daemon::start_services() {
  ECVOL_RETURN_IF_ERROR(connector_.load_key(configuration_.disk_psk_file));
  connector_.set_decoding_allowed(configuration_.uses_remote_decoding);
  Result<Listener> nbd_listener = listen_for_clients(configuration_);
  ECVOL_RETURN_IF_ERROR(nbd_listener.status());
  Result<Listener> monitoring_listener = Listener();
  if (!configuration_.http_address.empty()) {
    monitoring_listener = listen_on(configuration_.http_address, /*allow_remote=*/true);
    if (!monitoring_listener.ok()) return add_error_context(monitoring_listener.status(), "http_listen");
  }
  Result<Listener> remote_admin_listener = Listener();
  if (!configuration_.admin_address.empty()) {
    remote_admin_listener = listen_on(configuration_.admin_address, /*allow_remote=*/true);
    if (!remote_admin_listener.ok()) return add_error_context(remote_admin_listener.status(), "admin_listen");
    remote_admin_server_ = create_admin_server();
    remote_admin_server_->set_authorizer(std::bind_front(&Daemon::authorize_remote_request, this));
    ECVOL_RETURN_IF_ERROR(remote_admin_server_->set_tls_options(configuration_.nbd.tls));
  }
  ECVOL_RETURN_IF_ERROR(threads_.start_threads(configuration_.resources));
  const ControllerExecutors& executors = threads_.get_executors();
  EngineOptions engine_options = configuration_.engine;
  engine_options.checksum_cache_reserve = &checksum_cache_reserve_;
  controller_.emplace(engine_options, executors, connector_, configuration_.disks,
                      [this](const Event& event) { handle_event(event); });
  const auto record_event = [this](const Event& event) { event_log_.record_event(event); };
  const auto close_revoked_connections = [this] {
    background_tasks_.spawn_on(threads_.get_service_loop(), nbd_server_->close_revoked_connections());
  };
  export_provider_.emplace(
      ExportServices{{*controller_, *executors.control, record_event, close_revoked_connections}, background_tasks_},
      configuration_.access);
  ECVOL_RETURN_IF_ERROR(create_nbd_server());
  Result<Listener> admin_listener = listen_for_operators(configuration_.socket_path);
  ECVOL_RETURN_IF_ERROR(admin_listener.status());
  Result<KnownSet> known_set = known_set_file_.load_set();
  if (!known_set.ok()) {
    unlink(configuration_.socket_path.c_str());
    return known_set.status();
  }
  if (known_set->set_uuid.empty() && configuration_.engine.shares_drives) known_set = query_served_set(configuration_);

  const SocketAddress nbd_address = nbd_listener->address;
  event_log_.record_event(
      {EventSeverity::kInfo, "daemon_started",
       fmt::format("ecvold {}: NBD on {}, admin socket {}, {}{} foreground, {} destage and {} rebuild threads",
                   ECVOL_VERSION, format_address(nbd_address), configuration_.socket_path,
                   monitoring_listener->socket ? "HTTP on " + format_address(monitoring_listener->address) + ", " : "",
                   executors.foreground.size(), executors.destage.size(), executors.rebuild.size())});
  if (!configuration_.engine.is_light_standby) start_pool_reserver();
  controller_->start(*std::move(known_set));
  limit_connection_count(controller_->get_status());
  nbd_server_->add_listener(*std::move(nbd_listener));
  if (monitoring_listener->socket) {
    monitoring_server_ = std::make_unique<HttpServer>();
    add_monitoring_routes(*monitoring_server_);
    monitoring_server_->start_serving(*std::move(monitoring_listener));
  }
  hand_over_coordinator_.emplace(configuration_, *export_provider_, threads_.get_service_loop(), event_log_);
  const auto get_pod_options = [this] {
    const std::lock_guard lock(reload_mutex_);
    return loaded_configuration_.pod;
  };
  drive_borrower_.emplace(
      BorrowerDependencies{*controller_, connector_, event_log_, threads_.get_service_loop(), get_pod_options},
      configuration_.engine);
  start_admin_server(*std::move(admin_listener), nbd_address);
  if (remote_admin_server_) remote_admin_server_->start_serving(*std::move(remote_admin_listener));

  std::vector<Executor*> watched_executors = executors.foreground;
  watched_executors.push_back(executors.control);
  notifier_.emplace(std::move(watched_executors), 4 * configuration_.engine.lease_duration);
  return {};
}

Status Daemon::create_nbd_server() {
  Result<std::unique_ptr<NbdServer>> server =
      NbdServer::create(threads_.get_service_loop(), *export_provider_, configuration_.nbd);
  ECVOL_RETURN_IF_ERROR(server.status());
  nbd_server_ = *std::move(server);
  return {};
}

// These routes change nothing, and answer from memory.
void Daemon::add_monitoring_routes(HttpServer& server) {
  server.Get("/v1/status", [this](const httplib::Request&, httplib::Response& response) {
    set_json_response(response, encode_status(get_status()));
  });
  // The owner answers 200 even if the set is unavailable.
  server.Get("/(active|health)", [this](const httplib::Request&, httplib::Response& response) {
    const SetStatus status = controller_->get_status();
    response.status = is_owner(status) && !is_stopping_ ? 200 : 503;
    response.set_content((is_stopping_ ? "stopping" : get_name(status.state)) + "\n", "text/plain");
  });
  server.Get("/metrics", [this](const httplib::Request&, httplib::Response& response) {
    const DaemonStatistics statistics = {.start_unix_seconds = start_unix_seconds_,
                                         .connection_count = nbd_server_->list_connections().size(),
                                         .refusal_count = export_provider_->get_refusal_count(),
                                         .is_configuration_loaded = is_configuration_loaded_,
                                         .volumes = export_provider_->list_volumes()};
    response.set_content(format_metrics(get_status(), controller_->get_latencies(), statistics),
                         "text/plain; version=0.0.4; charset=utf-8");
  });
}

std::unique_ptr<HttpServer> Daemon::create_admin_server() {
  auto server = std::make_unique<HttpServer>(HttpServer::kMaxConnectionCount);
  add_monitoring_routes(*server);
  server->Post("/v1/(.{1,64})", [this](const httplib::Request& request, httplib::Response& response) {
    set_json_response(response, admin_api_->run_operation(request.matches[1], request.body, HttpServer::get_caller()));
  });
  return server;
}

// Only POST changes anything.
Status Daemon::authorize_remote_request(const httplib::Request& request, const AdminCaller& caller) const {
  const std::string operation(request.method == "POST" ? absl::StripPrefix(request.path, "/v1/").substr(0, 64)
                                                       : "status");
  Status status = export_provider_->get_policy()->check_revocation(caller.name);
  if (status.ok()) status = authorize_caller(caller, operation);
  if (!status.ok()) {
    get_connection_log()->warn("refused the admin client at {}: {}", caller.origin,
                               escape_control_characters(get_message(status)));
  }
  return status;
}

void Daemon::start_admin_server(Listener listener, const SocketAddress& nbd_address) {
  admin_api_.emplace(AdminDependencies{
      .controller = *controller_,
      .connector = connector_,
      .export_provider = *export_provider_,
      .event_log = event_log_,
      .executor = threads_.get_service_loop(),
      .nbd_address = nbd_address,
      .get_tls_options = [this] { return get_tls_options(); },
      .reload_configuration = [this] { return reload_configuration(); },
      .hand_over = [this](std::optional<uint32_t> rank) { return hand_over_coordinator_->hand_over(rank); }});
  admin_server_ = create_admin_server();
  admin_server_->start_serving(std::move(listener));
}

void Daemon::handle_event(const Event& event) {
  event_log_.record_event(event);
  if (event.effect == EventEffect::kStateChange) {
    export_provider_->record_state_change();
    check_health();
  }
  if (event.effect == EventEffect::kDeposition) {
    for (const std::shared_ptr<ExportedVolume>& volume : export_provider_->list_volumes())
      volume->get_access().close_connections();
    background_tasks_.spawn_on(threads_.get_service_loop(), nbd_server_->close_connections());
  }
}

SetStatus Daemon::get_status() const {
  SetStatus status = controller_->get_status();
  status.members_file_error = get_message(known_set_file_.get_write_status());
  status.recent_writes_per_second = write_rate_.get_rate();
  status.recent_host_count = export_provider_->count_recent_hosts();
  return status;
}

void Daemon::check_health() {
  if (!is_stopping_) health_monitor_.check_health([this] { return get_status(); });
}

void Daemon::report_known_set_error(const Status& status) {
  if (status.ok()) return;
  event_log_.record_event(
      {EventSeverity::kWarning, "member_addresses_not_stored",
       get_message(status) + "; the write is repeated. Until it succeeds, keep only current members in `disks`"});
}

NbdTlsOptions Daemon::get_tls_options() {
  const std::lock_guard lock(reload_mutex_);
  return loaded_configuration_.nbd.tls;
}

Result<std::string> Daemon::reload_configuration() {
  const std::lock_guard lock(reload_mutex_);
  if (is_stopping_) return make_error(ErrorCode::kAborted, "the controller is stopping");
  const Result<Configuration> loaded = load_configuration(source_);
  Result<std::string> message = loaded.ok() ? apply_configuration(*loaded) : loaded.status();
  is_configuration_loaded_ = message.ok();
  if (message.ok()) {
    event_log_.record_event({EventSeverity::kInfo, "configuration_reloaded", *message});
    return message;
  }
  Status error = add_error_context(message.status(), "the previous configuration stays in effect");
  event_log_.record_event({EventSeverity::kWarning, "reload_failed", get_message(error)});
  return error;
}

Result<std::string> Daemon::apply_configuration(const Configuration& loaded) {
  // A truncated file would otherwise disconnect every tenant and admit anonymous clients.
  if (has_client_credentials(loaded.nbd.tls) != has_client_credentials(configuration_.nbd.tls)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "switching authentication (tls.psk_file, tls.ca_file) on or off needs a restart");
  }
  if (remote_admin_server_ && loaded.nbd.tls.ca_file.empty())
    return make_error(ErrorCode::kFailedPrecondition, "removing admin_listen and tls.ca_file needs a restart");
  ECVOL_RETURN_IF_ERROR(nbd_server_->set_tls_options(loaded.nbd.tls));
  if (remote_admin_server_) ECVOL_RETURN_IF_ERROR(remote_admin_server_->set_tls_options(loaded.nbd.tls));
  // What `ecvol rebuild set` chose is kept unless the file's pacer settings have changed.
  if (Json(loaded.engine.pacer) != Json(loaded_configuration_.engine.pacer)) {
    ECVOL_RETURN_IF_ERROR(controller_->set_pacer_options(loaded.engine.pacer));
  }
  loaded_configuration_ = loaded;
  spdlog::set_level(loaded.log_level);
  hook_runner_.set_options(loaded.hook);
  export_provider_->set_policy(loaded.access);
  const std::vector<std::string> keys = list_keys_needing_restart(configuration_, loaded);
  if (keys.empty()) return "reloaded the configuration";
  return "reloaded the configuration; these changes need a restart: " + absl::StrJoin(keys, ", ");
}

// Clients get the descriptors that the disks and the HTTP servers cannot need. A few are admitted in any case.
void Daemon::limit_connection_count(const SetStatus& status) {
  constexpr size_t kOtherDescriptorCount = 64;
  constexpr size_t kDescriptorsPerThread = 4;
  constexpr size_t kDescriptorsPerLaneLoop = kDescriptorsPerThread + 1;
  constexpr size_t kMinConnectionCount = 8;
  const ControllerExecutors& executors = threads_.get_executors();
  const size_t thread_count = executors.foreground.size() + executors.destage.size() + executors.rebuild.size() + 2;
  // One for each thread and class of traffic, the reservation and a probe.
  const size_t descriptors_per_disk = 2 * thread_count + executors.rebuild.size();
  // The members, their mirrors, and the target of the next copy.
  size_t disk_count = std::max(status.members.size(), configuration_.disks.size()) + 1;
  for (const MemberStatus& member : status.members)
    disk_count += (member.incoming_address.empty() ? 0 : 1) + (member.former_address.empty() ? 0 : 1);
  const size_t reserved_count = kOtherDescriptorCount + kDescriptorsPerThread * thread_count +
                                kDescriptorsPerLaneLoop * executors.lane.size() + descriptors_per_disk * disk_count +
                                status.spare_addresses.size();
  const auto descriptor_limit = static_cast<size_t>(sysconf(_SC_OPEN_MAX));
  const size_t limit =
      std::min(configuration_.nbd.max_connection_count,
               std::max(descriptor_limit - std::min(reserved_count, descriptor_limit), kMinConnectionCount));
  if (std::exchange(connection_limit_, limit) == limit) return;
  nbd_server_->set_max_connection_count(limit);
  if (limit == configuration_.nbd.max_connection_count || status.members.empty()) return;
  event_log_.record_event(
      {EventSeverity::kWarning, "connections_limited",
       fmt::format("the limit of {} open files allows {} client connections; nbd.max_connection_count={} needs {}",
                   descriptor_limit, limit, configuration_.nbd.max_connection_count,
                   configuration_.nbd.max_connection_count + reserved_count)});
}

void Daemon::start_pool_reserver() {
  if (pool_reserver_.joinable()) return;
  pool_reserver_ = std::jthread(maintain_block_pool, configuration_.resources.reserved_pool_bytes,
                                std::ref(checksum_cache_reserve_));
}

// Requests would not show that a client is idle, or that a rate limit delays it.
Task<> Daemon::check_peers() {
  if (co_await nbd_server_->has_responsive_peer(kMaxPeerSilence)) controller_->record_client_contact();
  is_checking_peers_ = false;
}

// Follows renamed and deleted volumes, changes that committed after their request had timed out, and the write rate.
void Daemon::load_volumes_if_due(const SetStatus& status) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (!is_serving(status) || now < volume_load_time_) return;
  volume_load_time_ = now + kVolumeLoadInterval;
  write_rate_.record_total(controller_->get_latencies().writes.get_count(), now);
  background_tasks_.spawn_on(threads_.get_service_loop(), [](ExportProvider* provider) -> Task<> {
    (co_await provider->load_volumes()).IgnoreError();
  }(&*export_provider_));
}

int Daemon::serve_until_signal() {
  while (true) {
    check_health();
    const SetStatus status = get_status();
    notifier_->report_status(status);
    limit_connection_count(status);
    load_volumes_if_due(status);
    if (status.is_active) start_pool_reserver();
    if (status.is_active && !is_checking_peers_.exchange(true))
      background_tasks_.spawn_on(threads_.get_service_loop(), check_peers());
    const int signal_number = wait_for_signal(kTickInterval);
    report_known_set_error(known_set_file_.update(controller_->get_known_set()));
    if (signal_number == SIGTERM || signal_number == SIGINT) return signal_number;
    if (signal_number == SIGHUP) reload_configuration().IgnoreError();  // The outcome is in the event log.
  }
}

Task<Status> Daemon::drain_and_stop() {
  for (const std::shared_ptr<ExportedVolume>& volume : export_provider_->list_volumes())
    volume->get_access().get_overwrite_guard().stop_waiting();
  co_await nbd_server_->drain();
  Status status = co_await controller_->stop(StopMode::kDrain);
  co_await background_tasks_.join();
  co_return status;
}

Status Daemon::stop_services(int signal_number) {
  {
    const std::lock_guard lock(reload_mutex_);
    is_stopping_ = true;
    export_provider_->remove_limits();
  }
  event_log_.record_event(
      {EventSeverity::kInfo, "daemon_stopping", fmt::format("draining after SIG{}", sigabbrev_np(signal_number))});
  std::future<Status> result = start_with_future(threads_.get_service_loop(), drain_and_stop());
  do {
    notifier_->report_stopping(controller_->get_status());
    if (wait_for_signal(Duration::zero()) == SIGINT) {
      spdlog::warn("stopping at once after SIGINT; the next start replays the journal");
      std::_Exit(EXIT_FAILURE);
    }
  } while (result.wait_for(kTickInterval) != std::future_status::ready);
  const Status status = result.get();
  report_known_set_error(known_set_file_.store_set(controller_->get_known_set()));
  if (!status.ok()) return add_error_context(status, "no clean stop was recorded; the next start replays the journal");
  event_log_.record_event({EventSeverity::kInfo, "daemon_stopped", "stopped cleanly"});
  return {};
}

}  // namespace

Status run_daemon(ConfigurationSource source, Configuration configuration) {
  // Every thread inherits the mask, so only wait_for_signal() receives these signals.
  const sigset_t signals = get_handled_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  raise_descriptor_limit();
  set_congestion_control(configuration.congestion_control);
  spdlog::set_level(configuration.log_level);
  Daemon daemon(std::move(source), std::move(configuration));
  ECVOL_RETURN_IF_ERROR(daemon.start_services());
  return daemon.stop_services(daemon.serve_until_signal());
}

}  // namespace ecvol
