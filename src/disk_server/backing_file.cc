#include "disk_server/backing_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>
#include <limits>
#include <vector>

namespace ecvol {

Result<std::unique_ptr<BackingFile>> BackingFile::open_file(const std::string& path, std::optional<uint64_t> size) {
  if (size && (*size == 0 || *size % kBlockSize != 0 || *size > std::numeric_limits<off_t>::max())) {
    return make_error(ErrorCode::kInvalidArgument, "size {} must be a positive multiple of {} bytes", *size,
                      kBlockSize);
  }
  std::unique_ptr<BackingFile> file(new BackingFile);
  file->path_ = path;
  const bool existed = access(path.c_str(), F_OK) == 0;
  file->descriptor_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC | (size ? O_CREAT : 0), S_IRUSR | S_IWUSR));
  if (!file->descriptor_) {
    return make_system_error(
        ErrorCode::kInvalidArgument, errno,
        fmt::format("cannot open '{}'{}", path, size || existed ? "" : " (creating it needs a size)"));
  }
  if (flock(file->get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error(ErrorCode::kUnavailable, errno, "cannot lock " + path);
    return make_error(ErrorCode::kFailedPrecondition, "'{}' is in use by another ecvol-disk process", path);
  }
  if (Status status = file->initialize_size(size); !status.ok()) {
    if (!existed) unlink(path.c_str());
    return status;
  }
  fcntl(file->get_descriptor(), F_SETFL, O_NOATIME);  // An optimization, which only the file's owner may use.
  struct statfs file_system{};
  file->is_on_tmpfs_ = fstatfs(file->get_descriptor(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
  return file;
}

Status BackingFile::initialize_size(std::optional<uint64_t> size) {
  struct stat file_status{};
  if (fstat(get_descriptor(), &file_status) != 0 || !S_ISREG(file_status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a regular file", path_);
  }
  size_ = size.value_or(file_status.st_size);
  is_new_ = file_status.st_size == 0;
  if (size_ == 0) return make_error(ErrorCode::kInvalidArgument, "'{}' is empty, and no size is given", path_);
  if (!is_new_) {
    if (size_ == static_cast<uint64_t>(file_status.st_size)) return {};
    return make_error(ErrorCode::kInvalidArgument, "'{}' has {} bytes, not the requested size {}", path_,
                      file_status.st_size, size_);
  }
  if (ftruncate(get_descriptor(), size_) != 0 || fsync(get_descriptor()) != 0) {
    return make_system_error(ErrorCode::kInvalidArgument, errno, fmt::format("cannot give '{}' size {}", path_, size_));
  }
  return sync_parent_directory(path_);
}

Status BackingFile::make_io_error(std::string_view operation, uint64_t offset) const {
  const int error_number = errno;
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT || error_number == EFBIG;
  return make_system_error(is_full ? ErrorCode::kResourceExhausted : ErrorCode::kDataLoss, error_number,
                           fmt::format("cannot {} '{}' at offset {}", operation, path_, offset));
}

Status BackingFile::read_bytes(uint64_t offset, MutableBytes buffer) const {
  while (!buffer.empty()) {
    const ssize_t length = TEMP_FAILURE_RETRY(pread(get_descriptor(), buffer.data(), buffer.size(), offset));
    if (length < 0) return make_io_error("read", offset);
    if (length == 0) return make_error(ErrorCode::kDataLoss, "'{}' was truncated before offset {}", path_, offset);
    buffer = buffer.subspan(length);
    offset += length;
  }
  return {};
}

Status BackingFile::write_bytes(uint64_t offset, Bytes data) const {
  while (!data.empty()) {
    const ssize_t length = TEMP_FAILURE_RETRY(pwrite(get_descriptor(), data.data(), data.size(), offset));
    if (length <= 0) return make_io_error("write", offset);
    data = data.subspan(length);
    offset += length;
  }
  return {};
}

Status BackingFile::sync_data() const {
  return TEMP_FAILURE_RETRY(fdatasync(get_descriptor())) == 0 ? Status() : make_io_error("sync", 0);
}

uint64_t BackingFile::find_data(uint64_t offset) const {
  const off_t position = lseek(get_descriptor(), offset, SEEK_DATA);
  if (position >= 0) return position;
  return errno == ENXIO ? size_ : offset;
}

Status BackingFile::preallocate() const {
  if (fallocate(get_descriptor(), 0, 0, size_) != 0) return make_io_error("preallocate", 0);
  if (!is_on_tmpfs_) return {};
  // tmpfs does not touch a page, and reports it as a hole, until it is first written. In a virtual machine the first
  // access can cost ten times as much as the write.
  const std::vector<uint8_t> zeros(kMiB);
  for (uint64_t offset = 0; offset < size_;) {
    const uint64_t hole_end = find_data(offset);
    while (offset < hole_end) {
      const Bytes part = Bytes(zeros).first(std::min<uint64_t>(zeros.size(), hole_end - offset));
      ECVOL_RETURN_IF_ERROR(write_bytes(offset, part));
      offset += part.size();
    }
    const off_t hole_start = lseek(get_descriptor(), offset, SEEK_HOLE);
    offset = hole_start < 0 ? size_ : hole_start;
  }
  return {};
}

Status sync_parent_directory(const std::string& path) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (descriptor && fsync(descriptor.get()) == 0) return {};
  return make_system_error(ErrorCode::kDataLoss, errno, "cannot sync directory " + directory.string());
}

}  // namespace ecvol
