#include "engine/membership/disk_handle.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/notifier.h"

namespace ecvol {
namespace {

// Partition tables, file systems and other arrays keep a signature this close to the start or the end.
constexpr uint64_t kSignatureAreaSize = kMiB;
// A timeout is a sequence of waits, so a pause of this process uses up one of them however long it lasts.
constexpr int kTimeoutSliceCount = 10;

struct AwaitedRequest final : DiskRequest {
  void complete(Status status) override {
    result = std::move(status);
    completed.notify_all();
  }
  std::optional<Status> result;
  Notifier completed;
};

}  // namespace

Status add_disk_address(const Status& status, const std::string& address) {
  if (status.ok() || absl::StrContains(status.message(), address)) return status;
  return make_error(status.code(), "disk {}: {}", address, get_message(status));
}

Task<Result<DiskHandle>> DiskHandle::open(DiskConnector& connector, std::string address, DiskConnectOptions options) {
  if (address.size() > kMaxAddressLength) {
    co_return make_error(ErrorCode::kInvalidArgument, "disk address '{}' is longer than {} bytes", address,
                         kMaxAddressLength);
  }
  Result<std::unique_ptr<DiskConnection>> connection = co_await connector.connect_disk(address, options);
  if (!connection.ok()) co_return add_disk_address(connection.status(), address);
  co_return DiskHandle(*std::move(connection), std::move(address), options);
}

Task<Result<DiskHandle>> DiskHandle::open_read_only(DiskConnector& connector, std::string address, Duration timeout) {
  return open(connector, std::move(address), {.timeout = timeout});
}

Task<Result<DiskHandle>> DiskHandle::reserve(DiskConnector& connector, std::string address, Duration timeout) {
  const uint64_t key = Executor::get_current().get_random() | 1;
  return open(connector, std::move(address),
              {.access = DiskAccess::kReserve, .reservation_key = key, .timeout = timeout});
}

Task<Status> DiskHandle::execute_requests(DiskOperation operation, uint64_t offset, uint64_t length, uint8_t* data) {
  const uint64_t max_length = data != nullptr ? kMiB : kMaxDiskZeroSize;
  for (uint64_t done = 0; done < length; done += max_length) {
    AwaitedRequest request;
    request.operation = operation;
    request.force_unit_access = operation != DiskOperation::kRead;
    request.offset = offset + done;
    request.length = std::min(max_length, length - done);
    const iovec buffer{data != nullptr ? data + done : nullptr, request.length};
    if (data != nullptr) request.buffers = {&buffer, 1};
    connection_->submit(request);
    const auto is_complete = [&] { return request.result.has_value(); };
    for (int index = 0; index < kTimeoutSliceCount && !is_complete(); ++index) {
      co_await request.completed.wait_until(is_complete, get_time() + options_.timeout / kTimeoutSliceCount);
    }
    if (!is_complete()) {
      close();
      co_await request.completed.wait_until(is_complete);
      co_return make_error(ErrorCode::kUnavailable, "disk {}: no answer in {} s", address_,
                           to_seconds(options_.timeout));
    }
    ECVOL_CO_RETURN_IF_ERROR(add_disk_address(*request.result, address_));
  }
  co_return Status{};
}

Task<Status> DiskHandle::read_bytes(uint64_t offset, MutableBytes buffer) {
  return execute_requests(DiskOperation::kRead, offset, buffer.size(), buffer.data());
}

Task<Status> DiskHandle::write_bytes(uint64_t offset, MutableBytes data) {
  return execute_requests(DiskOperation::kWrite, offset, data.size(), data.data());
}

Task<Status> DiskHandle::write_zeroes(uint64_t offset, uint64_t length) {
  return execute_requests(DiskOperation::kWriteZeroes, offset, length, nullptr);
}

Task<Result<Superblock>> DiskHandle::read_superblock() {
  const AlignedBuffer slots(2 * kSuperblockSlotSize);
  if (get_size() < slots.size()) co_return make_error(ErrorCode::kNotFound, "disk {}: no valid superblock", address_);
  Status status = co_await read_bytes(0, slots.get_bytes());
  if (absl::IsDataLoss(status)) {
    // An unreadable block invalidates at most its own slot. The other slot then proves what it holds, and no more.
    for (uint64_t offset = 0; offset < slots.size(); offset += kBlockSize) {
      const MutableBytes block = slots.get_bytes().subspan(offset, kBlockSize);
      const Status block_status = co_await read_bytes(offset, block);
      if (!block_status.ok() && !absl::IsDataLoss(block_status)) co_return block_status;
      if (!block_status.ok()) std::ranges::fill(block, 0);
    }
  } else if (!status.ok()) {
    co_return status;
  }
  Result<Superblock> superblock = decode_superblock_slots(slots.get_bytes());
  if (!superblock.ok()) co_return add_disk_address(status.ok() ? superblock.status() : status, address_);
  co_return superblock;
}

Task<Status> DiskHandle::store_superblock(const Superblock& superblock) {
  const AlignedBuffer slot = encode_superblock(superblock);
  co_return co_await write_bytes(superblock.get_slot_offset(), slot.get_bytes());
}

Task<Status> DiskHandle::write_superblock(Superblock& superblock) {
  ++superblock.write_count;
  return store_superblock(superblock);
}

Task<Status> DiskHandle::write_promise(Superblock& superblock, uint64_t term) {
  // The slot that was read may be volatile, and then the other one is the only durable copy.
  ECVOL_CO_RETURN_IF_ERROR(co_await store_superblock(superblock));
  superblock.promised_term = term;
  co_return co_await write_superblock(superblock);
}

Task<Status> DiskHandle::check_blank(Uuid set_uuid) {
  const Result<Superblock> superblock = co_await read_superblock();
  if (superblock.ok()) {
    if (superblock->set_uuid == set_uuid && !superblock->has_checkpoint()) co_return Status{};
    co_return make_error(ErrorCode::kFailedPrecondition, "disk {} holds a superblock of set {}; --force overwrites it",
                         address_, superblock->set_uuid.to_string());
  }
  if (absl::IsUnimplemented(superblock.status()))
    co_return make_error(ErrorCode::kFailedPrecondition, "{}; --force overwrites it", get_message(superblock.status()));
  if (!absl::IsNotFound(superblock.status())) co_return superblock.status();
  const uint64_t size = get_size() / kBlockSize * kBlockSize;
  const AlignedBuffer area(std::min(kSignatureAreaSize, size));
  for (const uint64_t offset : {uint64_t{0}, size - area.size()}) {
    ECVOL_CO_RETURN_IF_ERROR(co_await read_bytes(offset, area.get_bytes()));
    if (!is_all_zero(area.get_bytes())) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "disk {} is not blank and may hold a file system: it has data in the {} MiB; --force overwrites it", address_,
          offset == 0 ? "first" : "last");
    }
  }
  co_return Status{};
}

Task<Result<Superblock>> DiskHandle::claim_disk(Uuid set_uuid, Layout layout) {
  const Result<Superblock> previous = co_await read_superblock();
  if (absl::IsUnavailable(previous.status())) co_return previous.status();
  Superblock superblock{.set_uuid = set_uuid, .disk_uuid = Uuid::generate(), .layout = layout};
  superblock.write_count = previous.ok() ? previous->write_count : 0;
  for (int slot = 0; slot < 2; ++slot) ECVOL_CO_RETURN_IF_ERROR(co_await write_superblock(superblock));
  co_return superblock;
}

}  // namespace ecvol
