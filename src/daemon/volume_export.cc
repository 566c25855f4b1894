#include "daemon/volume_export.h"

namespace ecvol {
namespace {

Status make_revocation_error() {
  return absl::AbortedError("the connection's access was revoked");
}

}  // namespace

bool VolumeExport::try_admit_request(RequestDemand demand) {
  if (reads_snapshot() && request_path_.admission->limits_snapshots()) return false;
  return (demand.is_write() ? may_write_ : read_scheduler_.can_start_read()) &&
         request_path_.admission->try_admit(demand);
}

Task<Status> VolumeExport::wait_for_admission(RequestDemand demand) {
  ECVOL_CO_RETURN_IF_ERROR(check_grant());
  if (reads_snapshot())
    co_await request_path_.admission->wait_for_snapshot_share(demand, [this] { return is_revoked(); });
  if (demand.is_write() && !may_write_) {
    if (!grant_->access->has_write_access()) ECVOL_CO_RETURN_IF_ERROR(co_await grant_->access->acquire_write_access());
    if (grant_->content == GrantedContent::kVolume)
      ECVOL_CO_RETURN_IF_ERROR(co_await exported_volume_->admit_first_write());
    may_write_ = true;
  }
  if (!demand.is_write()) co_await read_scheduler_.wait_for_turn();
  ECVOL_CO_RETURN_IF_ERROR(check_grant());
  co_await request_path_.admission->wait_for_admission(demand, this);
  co_return Status();
}

void VolumeExport::cancel_admission() {
  grant_->access->close();
  request_path_.admission->cancel_wait(this);
}

Status VolumeExport::check_grant() const {
  return is_revoked() ? make_revocation_error() : Status();
}

template <typename T>
Task<T> VolumeExport::run_request(RequestDemand demand, Task<T> request) {
  // The rights may have changed while the request waited.
  if (demand.is_write() ? !grant_->access->try_start_write() : is_revoked()) co_return make_revocation_error();
  const TimePoint start_time = get_time();
  if (!reads_snapshot()) request_path_.admission->record_volume_use();
  request_path_.admission->start_request(demand);
  if (demand.is_write()) {
    read_scheduler_.record_write();
  } else {
    read_scheduler_.record_read(demand.kind == RequestKind::kRead ? demand.length : 0);
  }
  T result = co_await request;
  if (demand.is_write()) grant_->access->finish_write();
  request_path_.admission->finish_request(demand, get_time() - start_time, result.ok());
  // A read may have seen the writes of the client's successor.
  if (!demand.is_write()) ECVOL_CO_RETURN_IF_ERROR(check_grant());
  co_return result;
}

Task<Status> VolumeExport::read_bytes(uint64_t offset, MutableBytes buffer) {
  return run_request({RequestKind::kRead, buffer.size()}, volume_->read_bytes(offset, buffer, queue_duration_));
}

Task<Status> VolumeExport::write_bytes(uint64_t offset, Bytes data, bool /*force_unit_access*/) {
  return run_request({RequestKind::kWrite, data.size()}, volume_->write_bytes(offset, data, queue_duration_));
}

Task<Status> VolumeExport::write_block(uint64_t offset, const Block& block, bool /*force_unit_access*/) {
  return run_request({RequestKind::kWrite, kBlockSize}, volume_->write_block(offset, block, queue_duration_));
}

Task<Status> VolumeExport::write_zeroes(uint64_t offset, uint64_t length, bool /*force_unit_access*/) {
  return run_request({RequestKind::kZero, length}, volume_->write_zeroes(offset, length, queue_duration_));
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

Task<Result<std::vector<NbdBitmapExtent>>> VolumeExport::read_bitmap(std::string name, uint64_t offset,
                                                                     uint64_t length) {
  exported_volume_->record_bitmap_use(*grant_, name);
  const Result<std::vector<ChangeRun>> runs =
      co_await run_request({RequestKind::kBlockStatus, length}, volume_->get_changes(std::move(name), offset, length));
  ECVOL_CO_RETURN_IF_ERROR(runs.status());
  std::vector<NbdBitmapExtent> extents;
  for (const ChangeRun& run : *runs) extents.push_back({.length = run.length, .is_dirty = run.is_changed});
  co_return extents;
}

}  // namespace ecvol
