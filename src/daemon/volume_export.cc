#include "daemon/volume_export.h"

namespace ecvol {

template <typename StartRequest>
Task<Status> VolumeExport::admit_request(uint64_t byte_count, StartRequest start_request) {
  if (!limiter_->is_active() && !grant_->is_revoked.load(std::memory_order_relaxed)) return start_request();
  return run_restricted_request(byte_count, start_request);
}

template <typename StartRequest>
Task<Status> VolumeExport::run_restricted_request(uint64_t byte_count, StartRequest start_request) {
  co_await limiter_->acquire_tokens(byte_count);
  ECVOL_CO_RETURN_IF_ERROR(check_grant());
  co_return co_await start_request();
}

Status VolumeExport::check_grant() const {
  return grant_->is_revoked ? make_error(ErrorCode::kAborted, "the connection's access was revoked") : Status();
}

Task<Status> VolumeExport::read_bytes(uint64_t offset, MutableBytes buffer) {
  return admit_request(buffer.size(), [=, this] { return volume_->read_bytes(offset, buffer); });
}

Task<Status> VolumeExport::write_bytes(uint64_t offset, Bytes data, bool /*force_unit_access*/) {
  return admit_request(data.size(), [=, this] { return volume_->write_bytes(offset, data); });
}

Task<Status> VolumeExport::write_zeroes(uint64_t offset, uint64_t length, bool /*force_unit_access*/) {
  return admit_request(0, [=, this] { return volume_->write_zeroes(offset, length); });
}

Task<Status> VolumeExport::flush_writes() {
  co_return check_grant();
}

Task<Result<std::vector<NbdExtent>>> VolumeExport::get_allocation(uint64_t offset, uint64_t length) {
  co_await limiter_->acquire_tokens(0);
  ECVOL_CO_RETURN_IF_ERROR(check_grant());
  const Result<std::vector<AllocationRun>> runs = co_await volume_->get_allocation(offset, length);
  ECVOL_CO_RETURN_IF_ERROR(runs.status());
  std::vector<NbdExtent> extents;
  for (const AllocationRun& run : *runs) extents.push_back({.length = run.length, .is_allocated = run.is_allocated});
  co_return extents;
}

}  // namespace ecvol
