// Sequential access to one disk, with a timeout on every request, for superblocks and offline operations.
#pragma once

#include <memory>
#include <string>

#include "engine/disk/disk.h"
#include "engine/format/superblock.h"

namespace ecvol {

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
  DriveIdentity get_drive_identity() const { return connection_->get_drive_identity(); }
  void close() { connection_->close(); }

  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer);
  // Both are durable on success.
  Task<Status> write_bytes(uint64_t offset, MutableBytes data);
  Task<Status> write_zeroes(uint64_t offset, uint64_t length);

  // Fails with kNotFound if the disk has no superblock.
  Task<Result<Superblock>> read_superblock();
  // Increments write_count, which selects the disk's older slot (M1).
  Task<Status> write_superblock(Superblock& superblock);
  // Durably raises the promised term of `superblock`, which was just read from this disk, and keeps its checkpoint
  // (M5).
  Task<Status> write_promise(Superblock& superblock, uint64_t term);
  // Fails with kFailedPrecondition unless the disk may be overwritten without an explicit request (M6). A disk that was
  // claimed for `set_uuid` and holds no checkpoint counts as blank.
  Task<Status> check_blank(Uuid set_uuid);
  // Gives the disk an identity and no checkpoint. A crash leaves it either claimed or as it was.
  Task<Result<Superblock>> claim_disk(Uuid set_uuid, Layout layout);

 private:
  DiskHandle(std::unique_ptr<DiskConnection> connection, std::string address, DiskConnectOptions options)
      : connection_(std::move(connection)), address_(std::move(address)), options_(options) {}
  Task<Status> execute_requests(DiskOperation operation, uint64_t offset, uint64_t length, uint8_t* data);
  Task<Status> store_superblock(const Superblock& superblock);

  std::unique_ptr<DiskConnection> connection_;
  std::string address_;
  DiskConnectOptions options_;
};

// Prefixes the message with the disk's address.
Status add_disk_address(const Status& status, const std::string& address);

}  // namespace ecvol
