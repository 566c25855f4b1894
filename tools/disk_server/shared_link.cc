#include "tools/disk_server/shared_link.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "io/file_descriptor.h"
#include "tools/disk_server/device_timeline.h"

namespace ecvol {
namespace {

static_assert(std::atomic<TimePoint>::is_always_lock_free);
constexpr off_t kFileSize = 2 * sizeof(std::atomic<TimePoint>);

}  // namespace

Result<std::unique_ptr<SharedLink>> SharedLink::open_file(const std::string& path, uint64_t bytes_per_second) {
  if (bytes_per_second == 0) return make_error(ErrorCode::kInvalidArgument, "the link's rate is 0");
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  struct stat file_status{};
  if (!file || fstat(file.get(), &file_status) != 0) return make_system_error(ErrorCode::kUnavailable, errno, path);
  if (file_status.st_size != 0 && file_status.st_size != kFileSize) {
    return make_error(ErrorCode::kFailedPrecondition, "{} has {} bytes and is not a link file", path,
                      file_status.st_size);
  }
  if (ftruncate(file.get(), kFileSize) != 0) return make_system_error(ErrorCode::kUnavailable, errno, path);
  void* const memory = mmap(nullptr, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return make_system_error(ErrorCode::kUnavailable, errno, path);
  return std::unique_ptr<SharedLink>(new SharedLink(static_cast<std::atomic<TimePoint>*>(memory), bytes_per_second));
}

SharedLink::~SharedLink() {
  munmap(busy_until_, kFileSize);
}

TimePoint SharedLink::add_transfer(Direction direction, uint64_t length, TimePoint send_time) {
  return occupy_timeline(busy_until_[static_cast<size_t>(direction)], send_time,
                         Duration(length * 1'000'000'000 / bytes_per_second_));
}

}  // namespace ecvol
