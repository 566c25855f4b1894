#include "simulator/attachment_set.h"

#include <cstring>

namespace ecvol::simulator {

AttachEvent make_attach_event(uint32_t pid, std::string guest, bool is_incoming) {
  const AttachedProcess process{fmt::format("host{}", pid), fmt::format("{:032x}", pid), "boot", pid, 1};
  return {.attachment = {.id = fmt::format("process{}", pid), .process = process, .guest = std::move(guest)},
          .is_incoming = is_incoming};
}

AttachmentSet::AttachmentSet(ClusterOptions options) : TestSet(options) {
  require_ok(call(get_controller().create_volume("db", kBlockSize)));
  start_server();
}

template <typename T>
PendingResult<T> AttachmentSet::start_task(Executor& executor, Task<T> task) {
  auto result = std::make_shared<std::optional<T>>();
  tasks_.spawn_on(executor, [](Node* node, Task<T> body, PendingResult<T> target) -> Task<> {
    T value = co_await body;
    target->emplace(node->is_crashed ? absl::AbortedError("the controller has crashed") : std::move(value));
  }(&get_node(), std::move(task), result));
  return result;
}

void AttachmentSet::start_server() {
  Result<std::shared_ptr<Volume>> volume = call(get_controller().open_volume("db"));
  require_ok(volume.status());
  volume_ = *std::move(volume);
  ++get_node().call_count;
  const auto record_event = [this](const Event& event) { event_types_.push_back(event.type); };
  services_.emplace(AccessServices{get_controller(), *get_node().executors.front(), record_event, [] {}});
  access_ = std::make_shared<VolumeAccess>(*services_, volume_->get_identity());
  order_ = std::make_shared<RequestOrder>();
}

void AttachmentSet::end_server() {
  crash_controller();
  access_->close_connections();
  if (!get_scheduler().run_until([this] { return tasks_.get_task_count() == 0; }, 5s))
    get_scheduler().fail("{} calls outlive their controller", tasks_.get_task_count());
  for (ServedConnection& connection : connections_) {
    connection.access.reset();
    connection.order.reset();
  }
  access_.reset();
  volume_.reset();
  --get_node().call_count;
}

void AttachmentSet::fail_over() {
  end_server();
  restart_controller();
  start_server();
}

AttachmentList AttachmentSet::get_stored_attachments() {
  const Result<VolumeInfo> info = call(get_controller().get_volume_info(volume_->get_identity()));
  require_ok(info.status());
  return info->attachments;
}

PendingResult<Result<AccessEffects>> AttachmentSet::start_change(AccessEvent event) {
  return start_task(get_scheduler().get_main_executor(), access_->change_attachments(std::move(event)));
}

Result<std::string> AttachmentSet::attach_process(AttachEvent event) {
  event.attachment.id = fmt::format("{:016x}", ++last_attachment_number_);
  const Result<AccessEffects> effects = run_change(std::move(event));
  ECVOL_RETURN_IF_ERROR(effects.status());
  return effects->selected_attachments.front().id;
}

Task<Result<ServedConnection*>> AttachmentSet::run_handshake(AccessConnection connection) {
  const Result<VolumeInfo> info = co_await get_controller().get_volume_info(volume_->get_identity());
  ECVOL_CO_RETURN_IF_ERROR(info.status());
  access_->load_attachments(*info);
  Result<std::unique_ptr<AccessHandle>> access = co_await access_->open_connection(std::move(connection));
  ECVOL_CO_RETURN_IF_ERROR(access.status());
  ServedConnection& served = connections_.emplace_back();
  served.access = *std::move(access);
  served.order.emplace(order_);
  co_return &served;
}

Result<ServedConnection*> AttachmentSet::open_connection(const std::string& attachment_id) {
  return wait_for_result(start_task(services_->control_executor, run_handshake({attachment_id, kPeerHost})));
}

Task<Status> AttachmentSet::run_write(ServedConnection& connection, uint64_t value, std::function<void()> on_start) {
  constexpr RequestRange kRange{0, kBlockSize, /*is_write=*/true};
  while (connection.is_acquiring) co_await sleep_for(100us);
  if (connection.is_closed()) co_return absl::AbortedError("the connection is closed");
  if (!connection.access->has_write_access()) {
    connection.is_acquiring = true;
    const Status status = co_await connection.access->acquire_write_access();
    connection.is_acquiring = false;
    ECVOL_CO_RETURN_IF_ERROR(status);
  }
  if (!co_await connection.order->wait_until_startable(kRange) || !connection.access->try_start_write())
    co_return absl::AbortedError("the connection is closed");
  if (on_start) on_start();
  std::vector<uint8_t> data(kBlockSize);
  std::memcpy(data.data(), &value, sizeof(value));
  const Status status = co_await connection.order->run_request(kRange, volume_->write_bytes(0, data));
  connection.access->finish_write();
  co_return status;
}

PendingResult<Status> AttachmentSet::start_write(ServedConnection& connection, uint64_t value,
                                                 std::function<void()> on_start) {
  return start_task(volume_->get_executor(), run_write(connection, value, std::move(on_start)));
}

Task<Result<uint64_t>> AttachmentSet::run_read(ServedConnection& connection) {
  constexpr RequestRange kRange{0, kBlockSize, /*is_write=*/false};
  if (connection.is_closed() || !co_await connection.order->wait_until_startable(kRange))
    co_return absl::AbortedError("the connection is closed");
  uint64_t value = 0;
  const MutableBytes buffer(reinterpret_cast<uint8_t*>(&value), sizeof(value));
  ECVOL_CO_RETURN_IF_ERROR(co_await connection.order->run_request(kRange, volume_->read_bytes(0, buffer)));
  if (connection.is_closed()) co_return absl::AbortedError("the connection is closed");
  co_return value;
}

Result<uint64_t> AttachmentSet::read_value(ServedConnection& connection) {
  return wait_for_result(start_task(volume_->get_executor(), run_read(connection)));
}

uint64_t AttachmentSet::read_stored_value() {
  const Result<ServedConnection*> reader =
      wait_for_result(start_task(services_->control_executor, run_handshake({"", kPeerHost, /*is_read_only=*/true})));
  require_ok(reader.status());
  const Result<uint64_t> value = read_value(**reader);
  require_ok(value.status());
  (*reader)->access->close();
  return *value;
}

void AttachmentSet::delay_commits(Duration delay) {
  set_delay_function(
      [this, delay](const OperationInfo& operation) { return is_data_record_write(operation) ? delay : 0ms; });
}

}  // namespace ecvol::simulator
