#include "tools/disk_server/reservation.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>

#include "tools/disk_server/backing_file.h"

namespace ecvol {

Result<std::unique_ptr<Reservation>> Reservation::open_file(const std::string& path, bool is_new_disk) {
  std::unique_ptr<Reservation> reservation(new Reservation);
  reservation->path_ = path;
  reservation->file_ =
      FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | (is_new_disk ? O_TRUNC : 0), S_IRUSR | S_IWUSR));
  std::string text(64, '\0');
  const ssize_t length = reservation->file_ ? pread(reservation->file_.get(), text.data(), text.size(), 0) : -1;
  if (length < 0) return make_system_error(ErrorCode::kInvalidArgument, errno, fmt::format("cannot read '{}'", path));
  if (length == 0) {
    // Allocates the record, so that reserving works on a full file system.
    ECVOL_RETURN_IF_ERROR(reservation->store_key(0));
    ECVOL_RETURN_IF_ERROR(sync_parent_directory(path));
  } else if (!absl::SimpleAtoi(text.substr(0, length), &reservation->key_)) {
    return make_error(ErrorCode::kDataLoss, "'{}' does not hold a reservation key; deleting it clears the reservation",
                      path);
  }
  return reservation;
}

// The record has a fixed length and lies in one sector, so overwriting it is atomic.
Status Reservation::store_key(uint64_t key) {
  const std::string record = fmt::format("{:020}\n", key);
  if (pwrite(file_.get(), record.data(), record.size(), 0) != std::ssize(record) || fdatasync(file_.get()) != 0) {
    return make_system_error(ErrorCode::kDataLoss, errno, fmt::format("cannot write '{}'", path_));
  }
  key_ = key;
  return {};
}

Result<uint64_t> Reservation::reserve(uint64_t key) {
  const std::lock_guard key_lock(key_mutex_);
  const uint64_t generation = generation_.fetch_add(1) + 1;
  const std::lock_guard write_lock(write_mutex_);
  ECVOL_RETURN_IF_ERROR(store_key(key));
  return generation;
}

Result<uint64_t> Reservation::join(uint64_t key) const {
  const std::lock_guard lock(key_mutex_);
  if (key == key_) return generation_.load();
  return make_error(ErrorCode::kPermissionDenied, "key {} does not hold the reservation", key);
}

uint64_t Reservation::get_key() const {
  const std::lock_guard lock(key_mutex_);
  return key_;
}

Status Reservation::check_access(uint64_t generation) const {
  if (generation == generation_.load()) return {};
  return {ErrorCode::kPermissionDenied, "the reservation was preempted"};
}

}  // namespace ecvol
