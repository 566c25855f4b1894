#include "daemon/volume_export.h"

namespace ecvol {
namespace {

Status make_revocation_error() {
  return absl::AbortedError("the connection's access was revoked");
}

static_assert(OverwriteTracker::kConfirmationTimeout >= nbd::kMinOverwriteDelay);
// The agent asks again for the rest of a range.
constexpr size_t kMaxListedOverwriteCount = 512;

Task<> confirm_writes(std::shared_ptr<ExportedVolume> volume, std::shared_ptr<ConfirmationChannel> channel) {
  co_await volume->get_access().get_overwrite_guard().confirm_writes(*channel);
  channel->is_confirming = false;
}

}  // namespace

std::shared_ptr<RequestOrder> VolumeExport::handle_open(PeerTransport& transport) {
  channel_->attachment_id = grant_->access->describe_connection().value_or(AccessConnection()).attachment_id;
  if (!channel_->attachment_id.empty()) channel_->transport = &transport;
  start_confirmation();
  return request_path_.order;
}

void VolumeExport::handle_close(NbdCloseCause cause) {
  close_cause_ = cause;
  channel_->transport = nullptr;
}

void VolumeExport::start_confirmation() {
  if (channel_->transport != nullptr && overwrite_guard_.is_tracking() && !std::exchange(channel_->is_confirming, true))
    exported_volume_->get_tasks().spawn(confirm_writes(exported_volume_, channel_));
}

bool VolumeExport::try_admit_request(RequestDemand demand) {
  demand.is_background = is_background();
  if (reads_snapshot() && request_path_.admission->limits_snapshots()) return false;
  return (demand.is_write() ? may_write_ : read_scheduler_.can_start_read()) &&
         request_path_.admission->try_admit(demand);
}

Task<Status> VolumeExport::wait_for_admission(RequestDemand demand) {
  demand.is_background = is_background();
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

TimePoint VolumeExport::start_request(RequestDemand demand) {
  if (!reads_snapshot()) request_path_.admission->record_volume_use();
  request_path_.admission->start_request(demand);
  return get_time();
}

template <typename T>
Task<T> VolumeExport::run_request(RequestDemand demand, Task<T> request) {
  demand.is_background = is_background();
  // The rights may have changed while the request waited.
  ECVOL_CO_RETURN_IF_ERROR(check_grant());
  const TimePoint start_time = start_request(demand);
  read_scheduler_.record_read(demand.kind == RequestKind::kRead ? demand.length : 0);
  T result = co_await request;
  request_path_.admission->finish_request(demand, get_time() - start_time, result.ok());
  // A read may have seen the writes of the client's successor.
  ECVOL_CO_RETURN_IF_ERROR(check_grant());
  co_return result;
}

Task<Status> VolumeExport::run_write(RequestDemand demand, uint64_t offset, Task<Status> write) {
  demand.is_background = is_background();
  // The rights may have changed while the request waited.
  if (!grant_->access->try_start_write()) co_return make_revocation_error();
  const TimePoint start_time = start_request(demand);
  if (!demand.is_background) read_scheduler_.record_write(start_time);
  Status status;
  if (overwrite_guard_.is_tracking()) {
    status = co_await run_tracked_write(offset, demand.length, std::move(write));
  } else {
    ++channel_->untracked_write_count;
    status = co_await write;
    --channel_->untracked_write_count;
    start_confirmation();
  }
  grant_->access->finish_write();
  request_path_.admission->finish_request(demand, get_time() - start_time, status.ok());
  co_return status;
}

Task<Status> VolumeExport::run_tracked_write(uint64_t offset, uint64_t length, Task<Status> write) {
  TrackedWrite tracked_write{channel_->attachment_id, offset, offset + length};
  ECVOL_CO_RETURN_IF_ERROR(co_await grant_->access->start_tracked_write(tracked_write));
  const Status status = co_await write;
  overwrite_guard_.finish_write(tracked_write, status.ok());
  start_confirmation();
  co_return status;
}

Task<Status> VolumeExport::read_bytes(uint64_t offset, MutableBytes buffer) {
  return run_request({RequestKind::kRead, buffer.size()}, volume_->read_bytes(offset, buffer, queue_duration_));
}

Task<Status> VolumeExport::write_bytes(uint64_t offset, Bytes data, bool /*force_unit_access*/) {
  return run_write({RequestKind::kWrite, data.size()}, offset, volume_->write_bytes(offset, data, queue_duration_));
}

Task<Status> VolumeExport::write_block(uint64_t offset, const Block& block, bool /*force_unit_access*/) {
  return run_write({RequestKind::kWrite, kBlockSize}, offset, volume_->write_block(offset, block, queue_duration_));
}

Task<Status> VolumeExport::write_zeroes(uint64_t offset, uint64_t length, bool /*force_unit_access*/) {
  return run_write({RequestKind::kZero, length}, offset, volume_->write_zeroes(offset, length, queue_duration_));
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

Result<std::vector<NbdOverwriteExtent>> VolumeExport::list_overwrites(uint64_t offset, uint64_t length) {
  const std::optional<std::vector<Overwrite>> overwrites =
      overwrite_guard_.list_overwrites(channel_->attachment_id, offset, offset + length, kMaxListedOverwriteCount);
  // The end of a term empties the list, after it has closed the connection.
  ECVOL_RETURN_IF_ERROR(check_grant());
  if (!overwrites) return absl::InvalidArgumentError("the attachment has been the volume's only writer");
  const uint64_t end = overwrites->size() == kMaxListedOverwriteCount ? overwrites->back().end : offset + length;
  std::vector<NbdOverwriteExtent> extents;
  for (const Overwrite& overwrite : *overwrites) {
    extents.push_back({overwrite.begin - std::exchange(offset, overwrite.end)});
    extents.push_back(
        {overwrite.end - overwrite.begin, nbd::OverwriteAge{get_time() - overwrite.cutoff_time, overwrite.is_certain}});
  }
  extents.push_back({end - offset});
  return extents;
}

}  // namespace ecvol
