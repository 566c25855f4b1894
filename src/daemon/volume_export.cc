#include "daemon/volume_export.h"

namespace ecvol {

std::shared_ptr<RequestOrder> VolumeExport::handle_open(PeerTransport& transport) {
  if (grant_->properties.is_handshake_only) return nullptr;
  grant_->transport = &transport;
  exported_volume_->open_grant(grant_);
  return request_path_.order;
}

void VolumeExport::handle_close(NbdCloseCause cause) {
  const uint64_t cookie = grant_->transport == nullptr ? 0 : grant_->transport->get_last_cookie();
  grant_->node_id = compute_node_id(cookie);
  grant_->has_no_cookie = cookie == 0;
  grant_->transport = nullptr;
  if (!grant_->properties.is_handshake_only) close_cause_ = cause;
}

OrderedClient VolumeExport::describe_client() const {
  return {.name = grant_->client_name,
          .label = get_client_label(grant_->client_name),
          .has_one_connection = grant_->has_one_connection,
          .is_proxied = grant_->client.is_proxied};
}

bool VolumeExport::try_admit_request(RequestDemand demand) {
  return (demand.is_write() ? has_write_access() : read_scheduler_.can_start_read()) &&
         request_path_.admission->try_admit(demand);
}

Task<Status> VolumeExport::wait_for_admission(RequestDemand demand) {
  ECVOL_CO_RETURN_IF_ERROR(check_grant());
  if (demand.is_write() && !has_write_access()) ECVOL_CO_RETURN_IF_ERROR(co_await acquire_write_access());
  if (!demand.is_write()) co_await read_scheduler_.wait_for_turn();
  if (!grant_->is_admission_cancelled) co_await request_path_.admission->wait_for_admission(demand, this);
  co_return Status();
}

Task<Status> VolumeExport::acquire_write_access() {
  ECVOL_CO_RETURN_IF_ERROR(check_grant());
  co_return co_await exported_volume_->acquire_write_access(grant_);
}

void VolumeExport::cancel_admission() {
  grant_->is_admission_cancelled = true;
  request_path_.admission->cancel_wait(this);
}

Status VolumeExport::check_grant() const {
  return grant_->is_revoked ? make_error(ErrorCode::kAborted, "the connection's access was revoked") : Status();
}

template <typename T>
Task<T> VolumeExport::run_request(RequestDemand demand, Task<T> request) {
  // The rights may have changed while the request waited.
  ECVOL_CO_RETURN_IF_ERROR(check_grant());
  const TimePoint start_time = get_time();
  request_path_.admission->start_request(demand);
  if (demand.is_write()) {
    read_scheduler_.record_write();
  } else {
    read_scheduler_.record_read(demand.kind == RequestKind::kRead ? demand.length : 0);
  }
  T result = co_await request;
  request_path_.admission->finish_request(demand, get_time() - start_time, result.ok());
  co_return result;
}

Task<Status> VolumeExport::run_write(RequestDemand demand, Task<Status> write) {
  grant_->has_written.store(true, std::memory_order_relaxed);
  return run_request(demand, grant_->needs_record ? run_first_write(std::move(write)) : std::move(write));
}

Task<Status> VolumeExport::run_first_write(Task<Status> write) {
  ECVOL_CO_RETURN_IF_ERROR(co_await write);
  co_return co_await exported_volume_->record_writer(grant_);
}

Task<Status> VolumeExport::read_bytes(uint64_t offset, MutableBytes buffer) {
  if (offset == 0) grant_->has_read_header = true;
  return run_request({RequestKind::kRead, buffer.size()}, volume_->read_bytes(offset, buffer, queue_duration_));
}

Task<Status> VolumeExport::write_bytes(uint64_t offset, Bytes data, bool /*force_unit_access*/) {
  return run_write({RequestKind::kWrite, data.size()}, volume_->write_bytes(offset, data, queue_duration_));
}

Task<Status> VolumeExport::write_zeroes(uint64_t offset, uint64_t length, bool /*force_unit_access*/) {
  return run_write({RequestKind::kZero, length}, volume_->write_zeroes(offset, length, queue_duration_));
}

Task<Status> VolumeExport::flush_writes() {
  co_return check_grant();
}

Task<Result<std::vector<NbdExtent>>> VolumeExport::get_allocation(uint64_t offset, uint64_t length) {
  const Result<std::vector<AllocationRun>> runs =
      co_await run_request({RequestKind::kBlockStatus, length}, volume_->get_allocation(offset, length));
  ECVOL_CO_RETURN_IF_ERROR(runs.status());
  std::vector<NbdExtent> extents;
  for (const AllocationRun& run : *runs) extents.push_back({.length = run.length, .is_allocated = run.is_allocated});
  co_return extents;
}

}  // namespace ecvol
