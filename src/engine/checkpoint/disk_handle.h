// Sequential access to one disk, with a timeout on every request, for superblocks and offline operations.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "engine/disk/disk.h"
#include "engine/format/superblock.h"
#include "engine/session/disk_activity.h"

namespace ecvol {

// Damage that was found in a disk's superblocks or state log.
struct MetadataErrors {
  bool is_empty() const { return media_error_count == 0 && checksum_error_count == 0; }
  MetadataErrors& operator+=(const MetadataErrors& other) {
    media_error_count += other.media_error_count;
    checksum_error_count += other.checksum_error_count;
    return *this;
  }

  uint64_t media_error_count = 0;
  uint64_t checksum_error_count = 0;
};

// Belongs to the executor that opened it. A timeout closes the connection.
class DiskHandle {
 public:
  static Task<Result<DiskHandle>> open(DiskConnector& connector, std::string address, DiskConnectOptions options);
  static Task<Result<DiskHandle>> open_read_only(DiskConnector& connector, std::string address, Duration timeout);
  // Takes the reservation under a new key.
  static Task<Result<DiskHandle>> reserve(DiskConnector& connector, std::string address, Duration timeout);

  const std::string& get_address() const { return address_; }
  uint64_t get_size() const { return connection_->get_size(); }
  uint64_t get_reservation_key() const { return options_.reservation_key; }
  void set_timeout(Duration timeout) { options_.timeout = timeout; }
  // read_superblock() then makes more requests, and transfers only the used blocks of each slot.
  void skip_slot_padding() { skips_slot_padding_ = true; }
  bool is_local() const { return connection_->is_local(); }
  DriveIdentity get_drive_identity() const { return connection_->get_drive_identity(); }
  // Makes the handle one of a session's connections. A request then times out only when the disk is silent on all of
  // them, or when the disk has answered later requests and `stuck_timeout` has passed.
  void share_activity(DiskActivity& activity, Duration stuck_timeout) {
    activity_ = &activity;
    stuck_timeout_ = stuck_timeout;
  }
  void close() { connection_->close(); }

  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer);
  // Both are durable on success.
  Task<Status> write_bytes(uint64_t offset, MutableBytes data);
  Task<Status> write_zeroes(uint64_t offset, uint64_t length);

  // Makes the writes of earlier reservations durable.
  Task<Status> flush_writes();

  // Fails with kNotFound if the disk has no superblock.
  Task<Result<Superblock>> read_superblock();
  // What the last read_superblock() found besides a valid superblock. A promise repairs it.
  MetadataErrors get_superblock_errors() const { return superblock_errors_; }
  // Whether media errors may have hidden a newer superblock from it. A write would destroy that one.
  bool may_hide_newer_superblock() const { return may_hide_newer_superblock_; }
  // If it found none: that of an overlapping disk, such as a partition at 1 MiB of this one.
  const std::optional<Superblock>& get_shifted_superblock() const { return shifted_superblock_; }
  // Reads the slots that this handle has written, and compares them with what it wrote.
  Task<Result<MetadataErrors>> verify_superblocks();
  // Increments write_count, which selects the disk's older slot (M1).
  Task<Status> write_superblock(Superblock& superblock);
  // Durably raises the promised term of `superblock`, which was just read from this disk, and keeps its checkpoint
  // (M5).
  Task<Status> write_promise(Superblock& superblock, uint64_t term);
  // The next promise stores `path` as the superblock's device_path.
  void set_device_path(std::string path) { device_path_ = std::move(path); }
  // Fails with kFailedPrecondition unless the disk may be overwritten without an explicit request (M6). A disk that was
  // claimed for `set_uuid` and holds no checkpoint counts as blank.
  Task<Status> check_blank(Uuid set_uuid);
  // Zeroes the areas in which superblocks and the signatures of other software lie.
  Task<Status> erase_signatures();
  // Zeroes the metadata segments of `layout` from `min_offset` on, because the journal's erasure omits them (J10).
  Task<Status> erase_metadata_segments(Layout layout, uint64_t min_offset);
  // Gives the disk an identity and no checkpoint, and erases other signatures. A crash leaves it either claimed or as
  // it was.
  Task<Result<Superblock>> claim_disk(Uuid set_uuid, Layout layout);

 private:
  DiskHandle(DiskConnector& connector, std::unique_ptr<DiskConnection> connection, std::string address,
             DiskConnectOptions options)
      : connector_(&connector), connection_(std::move(connection)), address_(std::move(address)), options_(options) {}
  Task<Status> execute_requests(DiskOperation operation, uint64_t offset, uint64_t length, uint8_t* data);
  // Both return the number of unreadable slots, which are zeros in the buffer.
  Task<Result<uint64_t>> read_slot(uint64_t offset, MutableBytes slot);
  Task<Result<uint64_t>> read_slots(uint64_t offset, MutableBytes slots);
  bool is_request_queued(TimePoint start_time) const;
  Task<Status> store_superblock(const Superblock& superblock);
  // The same as erase_signatures(), except for the blocks at the ascending `kept_offsets`.
  Task<Status> erase_signatures_except(std::vector<uint64_t> kept_offsets);

  DiskConnector* connector_;
  std::unique_ptr<DiskConnection> connection_;
  // A local drive that holds a read cannot be opened again. Otherwise one request for a pair of slots is cheaper.
  bool skips_slot_padding_ = connection_->is_local();
  bool has_timed_out_ = false;
  std::string address_;
  std::optional<std::string> device_path_;
  DiskConnectOptions options_;
  MetadataErrors superblock_errors_;
  bool may_hide_newer_superblock_ = false;
  std::optional<Superblock> shifted_superblock_;
  std::map<uint64_t, std::shared_ptr<const AlignedBuffer>> written_slots_;  // By offset.
  DiskActivity* activity_ = nullptr;
  Duration stuck_timeout_{};
};

// Reads a superblock without disturbing the disk's owner.
Task<Result<Superblock>> probe_superblock(DiskConnector& connector, std::string address, Duration timeout);

struct ReservedDisk {
  DiskHandle disk;
  Superblock superblock;
};
// Reserves a disk whose probed superblock passed `check`, and repeats the check, because the disk may have changed.
Task<Result<ReservedDisk>> reserve_checked_disk(DiskConnector& connector, std::string address, Duration timeout,
                                                std::function<Status(const Superblock&)> check);
// The part of that which follows the reservation.
Task<Result<ReservedDisk>> check_reserved_disk(DiskHandle disk, std::function<Status(const Superblock&)> check);

// Prefixes the message with the disk's address.
Status add_disk_address(const Status& status, const std::string& address);

}  // namespace ecvol
