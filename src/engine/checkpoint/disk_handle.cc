#include "engine/checkpoint/disk_handle.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <cstring>

#include "base/task_group.h"

namespace ecvol {
namespace {

// Partition tables, file systems and other arrays keep a signature this close to the start or the end.
constexpr uint64_t kSignatureAreaSize = kMiB;
// The farthest that libblkid looks: LUKS2's second header at 4 MiB, and a Promise RAID's 3087 sectors before the end.
constexpr uint64_t kErasedStartSize = 4 * kMiB + 64 * kKiB;
constexpr uint64_t kErasedEndSize = 2 * kMiB;
// A timeout is a sequence of waits, so a pause of this process uses up one of them however long it lasts.
constexpr int kTimeoutSliceCount = 10;

struct AwaitedRequest final : DiskRequest {
  void complete(Status status) override {
    result = std::move(status);
    completed.notify_all();
  }
  void record_progress() override { elapsed_slice_count = 0; }
  int elapsed_slice_count = 0;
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
  co_return DiskHandle(connector, *std::move(connection), std::move(address), options);
}

Task<Result<DiskHandle>> DiskHandle::open_read_only(DiskConnector& connector, std::string address, Duration timeout) {
  return open(connector, std::move(address), {.timeout = timeout});
}

Task<Result<DiskHandle>> DiskHandle::reserve(DiskConnector& connector, std::string address, Duration timeout) {
  const uint64_t key = Executor::get_current().get_random() | 1;
  return open(connector, std::move(address),
              {.access = DiskAccess::kReserve, .reservation_key = key, .timeout = timeout});
}

bool DiskHandle::is_request_queued(TimePoint start_time) const {
  const TimePoint now = get_time();
  return activity_ != nullptr && activity_->has_answered_since(now - options_.timeout) &&
         (now < start_time + stuck_timeout_ || !activity_->has_answered_request_after(start_time + options_.timeout));
}

Task<Status> DiskHandle::execute_requests(DiskOperation operation, uint64_t offset, uint64_t length, uint8_t* data) {
  const uint64_t max_length = data != nullptr ? kMiB : kMaxDiskZeroSize;
  // A flush is one request without a length.
  for (uint64_t done = 0; done < (operation == DiskOperation::kFlush ? 1 : length); done += max_length) {
    AwaitedRequest request;
    request.operation = operation;
    request.force_unit_access = operation == DiskOperation::kWrite || operation == DiskOperation::kWriteZeroes;
    request.offset = offset + done;
    request.length = std::min(max_length, length - done);
    const iovec buffer{data != nullptr ? data + done : nullptr, request.length};
    if (data != nullptr) request.buffers = {&buffer, 1};
    const TimePoint start_time = get_time();
    connection_->submit(request);
    const auto is_complete = [&] { return request.result.has_value(); };
    while (request.elapsed_slice_count++ < kTimeoutSliceCount && !is_complete()) {
      co_await request.completed.wait_until(is_complete, get_time() + options_.timeout / kTimeoutSliceCount);
    }
    while (!is_complete() && is_request_queued(start_time))
      co_await request.completed.wait_until(is_complete, get_time() + options_.timeout / kTimeoutSliceCount);
    if (!is_complete()) {
      has_timed_out_ = true;
      close();
      co_await request.completed.wait_until(is_complete);
      co_return make_error(ErrorCode::kUnavailable, "disk {}: no answer in {} s", address_,
                           to_seconds(options_.timeout));
    }
    ECVOL_CO_RETURN_IF_ERROR(add_disk_address(*request.result, address_));
    if (activity_ != nullptr) {
      LatencySum latencies;
      latencies.add_sample(request.length, get_time() - start_time);
      activity_->add_latencies(latencies);
      activity_->record_answer(start_time, get_time());
    }
  }
  co_return Status{};
}

Task<Status> DiskHandle::read_bytes(uint64_t offset, MutableBytes buffer) {
  return execute_requests(DiskOperation::kRead, offset, buffer.size(), buffer.data());
}

Task<Status> DiskHandle::write_bytes(uint64_t offset, MutableBytes data) {
  return execute_requests(DiskOperation::kWrite, offset, data.size(), data.data());
}

Task<Status> DiskHandle::flush_writes() {
  return execute_requests(DiskOperation::kFlush, 0, 0, nullptr);
}

Task<Status> DiskHandle::write_zeroes(uint64_t offset, uint64_t length) {
  return execute_requests(DiskOperation::kWriteZeroes, offset, length, nullptr);
}

// No write heals a block behind the slot's content, so a read of it that hangs would keep the disk out for ever.
Task<Result<uint64_t>> DiskHandle::read_slot(uint64_t offset, MutableBytes slot) {
  std::ranges::fill(slot, 0);
  if (offset + slot.size() > get_size()) co_return 0;
  // A longer read starts at the header again, because the slot may have been written meanwhile.
  for (uint64_t length = 0, required_length = kBlockSize; length < required_length;) {
    length = required_length;
    const Status status = co_await read_bytes(offset, slot.first(length));
    if (absl::IsDataLoss(status)) {
      std::ranges::fill(slot, 0);
      co_return 1;
    }
    ECVOL_CO_RETURN_IF_ERROR(status);
    required_length = get_used_slot_size(slot);
  }
  co_return 0;
}

Task<Result<uint64_t>> DiskHandle::read_slots(uint64_t offset, MutableBytes slots) {
  if (!skips_slot_padding_ && offset + slots.size() <= get_size()) {
    const Status status = co_await read_bytes(offset, slots);
    if (status.ok()) co_return 0;
    if (!absl::IsDataLoss(status)) co_return status;
  }
  std::vector<Task<Result<uint64_t>>> reads;
  for (uint64_t start = 0; start < slots.size(); start += kSuperblockSlotSize)
    reads.push_back(read_slot(offset + start, slots.subspan(start, kSuperblockSlotSize)));
  uint64_t unreadable_count = 0;
  for (const Result<uint64_t>& count : co_await run_all(std::move(reads))) {
    ECVOL_CO_RETURN_IF_ERROR(count.status());
    unreadable_count += *count;
  }
  co_return unreadable_count;
}

Task<Result<Superblock>> DiskHandle::read_superblock() {
  const AlignedBuffer slots(2 * kSuperblockPairSize);
  const MutableBytes primary = slots.get_bytes().first(kSuperblockPairSize);
  const MutableBytes backup = slots.get_bytes().last(kSuperblockPairSize);
  std::vector<Task<Result<uint64_t>>> reads;
  reads.push_back(read_slots(0, primary));
  reads.push_back(read_slots(kBackupSuperblockOffset, backup));
  const std::vector<Result<uint64_t>> unreadable_counts = co_await run_all(std::move(reads));
  // The disk has answered for one pair, so a block of the other one may hang.
  if (unreadable_counts[0].ok() != unreadable_counts[1].ok() && has_timed_out_ && !skips_slot_padding_) {
    Result<DiskHandle> reopened = co_await open(*connector_, address_, options_);
    if (!reopened.ok()) co_return reopened.status();
    *this = *std::move(reopened);
    skips_slot_padding_ = true;
    co_return co_await read_superblock();
  }
  for (const Result<uint64_t>& count : unreadable_counts) ECVOL_CO_RETURN_IF_ERROR(count.status());
  Result<Superblock> superblock = decode_superblock_copies(primary, backup);
  if (superblock.ok() && may_be_of_nested_disk(*superblock, primary)) {
    const AlignedBuffer nested_slots(kSuperblockPairSize);
    ECVOL_CO_RETURN_IF_ERROR((co_await read_slots(2 * kBackupSuperblockOffset, nested_slots.get_bytes())).status());
    const Result<Superblock> nested_backup = decode_superblock_slots(nested_slots.get_bytes());
    if (nested_backup.ok() && nested_backup->disk_uuid == superblock->disk_uuid)
      superblock = make_error(ErrorCode::kNotFound, "no valid superblock");
  }
  shifted_superblock_.reset();
  for (const Bytes pair : {primary, backup}) {
    if (superblock.ok()) break;
    if (Result<Superblock> shifted = decode_superblock_slots(pair); shifted.ok())
      shifted_superblock_ = *std::move(shifted);
  }
  if (!superblock.ok() && *unreadable_counts[0] != 0)
    co_return make_error(ErrorCode::kDataLoss, "disk {}: media error in the superblock", address_);
  if (!superblock.ok()) co_return add_disk_address(superblock.status(), address_);
  superblock_errors_ = {*unreadable_counts[0] + (superblock->has_backup ? *unreadable_counts[1] : 0)};
  may_hide_newer_superblock_ = !superblock_errors_.is_empty() && !is_other_slot_valid(*superblock, primary, backup);
  // A read without the reservation may overlap a write.
  if (superblock_errors_.is_empty() && options_.access != DiskAccess::kReadOnly)
    superblock_errors_.checksum_error_count = count_corrupt_slots(*superblock, primary, backup);
  co_return superblock;
}

Task<Result<MetadataErrors>> DiskHandle::verify_superblocks() {
  MetadataErrors errors;
  for (const auto& [offset, expected] : written_slots_) {
    const AlignedBuffer stored(expected->size());
    const Status status = co_await read_bytes(offset, stored.get_bytes());
    if (!status.ok() && !absl::IsDataLoss(status)) co_return status;
    if (!status.ok()) {
      ++errors.media_error_count;
    } else if (std::memcmp(stored.data(), expected->data(), stored.size()) != 0) {
      ++errors.checksum_error_count;
    }
  }
  co_return errors;
}

Task<Status> DiskHandle::store_superblock(const Superblock& superblock) {
  std::vector<Task<Status>> writes;
  std::vector<std::shared_ptr<const AlignedBuffer>> slots;
  for (const uint64_t pair_offset : {uint64_t{0}, kBackupSuperblockOffset}) {
    if (pair_offset != 0 && !superblock.has_backup) continue;
    const auto& slot = slots.emplace_back(std::make_shared<const AlignedBuffer>(
        pair_offset == 0 ? encode_superblock(superblock) : encode_backup_superblock(superblock)));
    written_slots_[pair_offset + superblock.get_slot_offset()] = slot;
    writes.push_back(write_bytes(pair_offset + superblock.get_slot_offset(), slot->get_bytes()));
  }
  co_return co_await run_all_checked(std::move(writes));
}

Task<Status> DiskHandle::write_superblock(Superblock& superblock) {
  ++superblock.write_count;
  return store_superblock(superblock);
}

Task<Status> DiskHandle::write_promise(Superblock& superblock, uint64_t term) {
  // The slot that was read may be volatile, and then the other one is the only durable copy.
  ECVOL_CO_RETURN_IF_ERROR(co_await store_superblock(superblock));
  superblock.promised_term = term;
  superblock.device_path = device_path_.value_or(superblock.device_path);
  superblock.promise_nonce = Executor::get_current().get_random();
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
  if (shifted_superblock_) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "disk {} overlaps a disk of a set, as a drive does with a partition that starts at 1 MiB; "
                         "--force overwrites it",
                         address_);
  }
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

Task<Status> DiskHandle::erase_signatures() {
  return erase_signatures_except({});
}

Task<Status> DiskHandle::erase_signatures_except(std::vector<uint64_t> kept_offsets) {
  const uint64_t size = get_size() / kBlockSize * kBlockSize;
  const uint64_t start_size = std::min(kErasedStartSize, size);
  std::vector<Task<Status>> writes;
  uint64_t offset = 0;
  kept_offsets.push_back(start_size);
  for (const uint64_t kept_offset : kept_offsets) {
    writes.push_back(write_zeroes(offset, kept_offset - offset));
    offset = kept_offset + kBlockSize;
  }
  const uint64_t end_size = std::min(kErasedEndSize, size - start_size);
  writes.push_back(write_zeroes(size - end_size, end_size));
  return run_all_checked(std::move(writes));
}

Task<Result<Superblock>> DiskHandle::claim_disk(Uuid set_uuid, Layout layout) {
  const Result<Superblock> previous = co_await read_superblock();
  if (absl::IsUnavailable(previous.status())) co_return previous.status();
  Superblock superblock{.set_uuid = set_uuid, .disk_uuid = Uuid::generate(), .layout = layout, .has_backup = true};
  superblock.write_count = previous.ok() ? previous->write_count : 0;
  for (int slot = 0; slot < 2; ++slot) ECVOL_CO_RETURN_IF_ERROR(co_await write_superblock(superblock));
  std::vector<uint64_t> slot_offsets;
  slot_offsets.reserve(written_slots_.size());
  for (const auto& [offset, slot] : written_slots_) slot_offsets.push_back(offset);
  ECVOL_CO_RETURN_IF_ERROR(co_await erase_signatures_except(std::move(slot_offsets)));
  // The set writes only a prefix of each state log half, so the rest would keep the data of the disk's previous user.
  const uint64_t end = layout.get_segment_offset(0);
  for (uint64_t offset = kErasedStartSize; offset < end; offset += kErasedStartSize)
    ECVOL_CO_RETURN_IF_ERROR(co_await write_zeroes(offset, std::min(kErasedStartSize, end - offset)));
  ECVOL_CO_RETURN_IF_ERROR(co_await erase_metadata_segments(layout, kErasedStartSize));
  co_return superblock;
}

Task<Status> DiskHandle::erase_metadata_segments(Layout layout, uint64_t min_offset) {
  for (uint32_t segment = 0; segment < layout.segment_count; ++segment) {
    const uint64_t begin = std::max(min_offset, layout.get_segment_offset(segment));
    const uint64_t end = layout.get_segment_offset(segment + 1);
    if (is_metadata_segment(layout, segment) && begin < end)
      ECVOL_CO_RETURN_IF_ERROR(co_await write_zeroes(begin, end - begin));
  }
  co_return Status{};
}

Task<Result<Superblock>> probe_superblock(DiskConnector& connector, std::string address, Duration timeout) {
  Result<DiskHandle> disk = co_await DiskHandle::open_read_only(connector, std::move(address), timeout);
  if (!disk.ok()) co_return disk.status();
  co_return co_await disk->read_superblock();
}

Task<Result<ReservedDisk>> reserve_checked_disk(DiskConnector& connector, std::string address, Duration timeout,
                                                std::function<Status(const Superblock&)> check) {
  Result<DiskHandle> disk = co_await DiskHandle::reserve(connector, std::move(address), timeout);
  if (!disk.ok()) co_return disk.status();
  co_return co_await check_reserved_disk(*std::move(disk), std::move(check));
}

Task<Result<ReservedDisk>> check_reserved_disk(DiskHandle disk, std::function<Status(const Superblock&)> check) {
  Result<Superblock> superblock = co_await disk.read_superblock();
  if (!superblock.ok()) co_return superblock.status();
  ECVOL_CO_RETURN_IF_ERROR(check(*superblock));
  co_return ReservedDisk{std::move(disk), *std::move(superblock)};
}

}  // namespace ecvol
