#include "tools/cluster/loop_disk.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/loop.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include "base/buffer.h"
#include "tools/disk_server/backing_file.h"

namespace ecvol {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLoopControlPath = "/dev/loop-control";
constexpr uint64_t kMaxFileCount = 4;  // An erased file stays until its device is closed.
constexpr uint64_t kFileSystemOverhead = 32 * kMiB;
constexpr Duration kCleanupTimeout = 60s;

Status check_result(long result, std::string_view action, const fs::path& path) {
  if (result >= 0) return {};
  return make_system_error(ErrorCode::kUnavailable, errno, fmt::format("cannot {} {}", action, path.string()));
}

Result<FileDescriptor> create_file(const fs::path& path, uint64_t size) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  ECVOL_RETURN_IF_ERROR(check_result(file ? ftruncate(file.get(), size) : -1, "create", path));
  return file;
}

}  // namespace

LoopDisk::LoopDisk(LoopDiskOptions options) : options_(std::move(options)), file_path_(options_.image_path) {}

bool LoopDisk::is_supported() {
  // fsopen() mounts nothing, but needs the same privilege.
  return access(kLoopControlPath, W_OK) == 0 && FileDescriptor(syscall(SYS_fsopen, "ext4", 0));
}

Result<std::unique_ptr<LoopDisk>> LoopDisk::create(LoopDiskOptions options) {
  std::unique_ptr<LoopDisk> disk(new LoopDisk(std::move(options)));
  if (disk->options_.has_file_system) ECVOL_RETURN_IF_ERROR(disk->mount_file_system());
  ECVOL_RETURN_IF_ERROR(disk->erase_content());
  if (!disk->options_.is_emulated) return disk;
  disk->emulated_state_ = map_drive_state(disk->file_path_, /*creates_file=*/true);
  ECVOL_RETURN_IF_ERROR(check_result(disk->emulated_state_ ? 0 : -1, "map the emulator's state for", disk->file_path_));
  if (disk->options_.store_size != 0) {
    ECVOL_RETURN_IF_ERROR(disk->open_store());
    return disk;
  }
  const Result<std::unique_ptr<BackingFile>> file = BackingFile::open_file(disk->file_path_, std::nullopt);
  if (!file.ok()) return file.status();
  ECVOL_RETURN_IF_ERROR((*file)->preallocate());
  return disk;
}

// It initializes a blank store, which would stall the controller that first accesses the drive.
Status LoopDisk::open_store() {
  Result<std::unique_ptr<BackingFile>> file = BackingFile::open_file(get_file_path(), options_.store_size);
  if (!file.ok()) return file.status();
  ECVOL_RETURN_IF_ERROR((*file)->open_compact_store(options_.size));
  store_file_ = *std::move(file);
  return {};
}

fs::path LoopDisk::get_file_path() const {
  return file_path_.string() + (options_.store_size != 0 ? kStoreFileSuffix : "");
}

uint64_t LoopDisk::get_used_store_bytes() const {
  const std::lock_guard lock(mutex_);
  return store_file_ ? store_file_->get_compact_store()->get_used_bytes() : 0;
}

// The mount point is not beside the image, where the removal of a test's directory would block on it.
Status LoopDisk::mount_file_system() {
  const std::string image = options_.image_path;
  Result<FileDescriptor> file = create_file(image, kMaxFileCount * options_.size + kFileSystemOverhead);
  if (!file.ok()) return file.status();
  ECVOL_RETURN_IF_ERROR(
      run_command({"/sbin/mkfs.ext4", "-q", "-b4096", "-m0", "-N64", "-O^has_journal", image}).status());
  image_lock_ = *std::move(file);
  ECVOL_RETURN_IF_ERROR(check_result(flock(image_lock_.get(), LOCK_EX), "lock", image));
  std::string mount_point = fs::temp_directory_path() / "ecvol-loop-XXXXXX";
  ECVOL_RETURN_IF_ERROR(check_result(mkdtemp(mount_point.data()) != nullptr ? 0 : -1, "create", mount_point));
  Result<Process> process = Process::spawn_process(
      {.command =
           {"/usr/bin/flock", image, "/bin/sh", "-c",
            R"(/bin/mountpoint -q "$0" && { /sbin/fsfreeze --unfreeze "$0"; /bin/umount --lazy "$0"; }; rmdir "$0")",
            mount_point},
       .log_path = "/dev/null"});
  if (!process.ok()) return process.status();
  cleanup_process_ = *std::move(process);
  file_path_ = fs::path(mount_point) / "disk";
  return run_command({"/bin/mount", "-o", "loop,noatime,discard", image, mount_point}).status();
}

LoopDisk::~LoopDisk() {
  unplug_device().IgnoreError();
  image_lock_ = {};
  if (cleanup_process_) cleanup_process_->wait_for_exit(kCleanupTimeout);
}

bool LoopDisk::is_plugged() const {
  const std::lock_guard lock(mutex_);
  return static_cast<bool>(device_);
}

bool LoopDisk::is_hung() const {
  const std::lock_guard lock(mutex_);
  return is_hung_;
}

Status LoopDisk::plug_device() {
  const std::lock_guard lock(mutex_);
  if (options_.store_size != 0 && !store_file_) ECVOL_RETURN_IF_ERROR(open_store());
  const FileDescriptor control(open(kLoopControlPath, O_RDWR | O_CLOEXEC));
  loop_config config{.fd = static_cast<uint32_t>(file_.get()), .block_size = options_.sector_size};
  config.info.lo_flags = LO_FLAGS_AUTOCLEAR;
  while (!device_) {
    const int number = control ? ioctl(control.get(), LOOP_CTL_GET_FREE) : -1;
    ECVOL_RETURN_IF_ERROR(check_result(number, "get a device from", kLoopControlPath));
    const std::string path = fmt::format("/dev/loop{}", number);
    FileDescriptor device(open(path.c_str(), O_RDWR | O_CLOEXEC));
    const int result = device ? ioctl(device.get(), LOOP_CONFIGURE, &config) : -1;
    if (result != 0 && (errno == EBUSY || errno == ENXIO)) continue;  // Another process took the free device first.
    ECVOL_RETURN_IF_ERROR(check_result(result, "configure", path));
    ECVOL_RETURN_IF_ERROR(
        check_result(symlink(path.c_str(), options_.link_path.c_str()), "create", options_.link_path));
    device_ = std::move(device);
  }
  return {};
}

Status LoopDisk::unplug_device() {
  const std::lock_guard lock(mutex_);
  store_file_.reset();
  if (!device_) return {};
  ECVOL_RETURN_IF_ERROR(set_hung(false));
  ECVOL_RETURN_IF_ERROR(set_failing(false));
  unlink(options_.link_path.c_str());
  // A limit below one sector makes the capacity zero, as the removal of a drive does.
  const loop_info64 settings{.lo_sizelimit = 1, .lo_flags = LO_FLAGS_AUTOCLEAR};
  const FileDescriptor device = std::move(device_);
  ECVOL_RETURN_IF_ERROR(check_result(ioctl(device.get(), LOOP_SET_STATUS64, &settings), "shrink", options_.link_path));
  if (emulated_state_) ++emulated_state_->unplug_count;
  return {};
}

Status LoopDisk::set_hung(bool is_hung) {
  const std::lock_guard lock(mutex_);
  if (is_hung == is_hung_) return {};
  if (emulated_state_) {
    emulated_state_->throttle.set_rate(is_hung ? 1 : 0);
  } else {
    // Otherwise it would freeze a file system that others use.
    ECVOL_CHECK(options_.has_file_system);
    ECVOL_RETURN_IF_ERROR(
        check_result(ioctl(file_.get(), is_hung ? FIFREEZE : FITHAW, 0), "freeze or thaw", file_path_));
  }
  is_hung_ = is_hung;
  return {};
}

Status LoopDisk::set_failing(bool is_failing) {
  const std::lock_guard lock(mutex_);
  if (is_failing == is_failing_) return {};
  ECVOL_CHECK(options_.has_file_system && !is_hung_);
  int flags = 0;
  ECVOL_RETURN_IF_ERROR(check_result(ioctl(file_.get(), FS_IOC_GETFLAGS, &flags), "read the flags of", file_path_));
  flags ^= FS_IMMUTABLE_FL;
  ECVOL_RETURN_IF_ERROR(check_result(ioctl(file_.get(), FS_IOC_SETFLAGS, &flags), "set the flags of", file_path_));
  is_failing_ = is_failing;
  return {};
}

Status LoopDisk::erase_content() {
  const std::lock_guard lock(mutex_);
  ECVOL_CHECK(!device_);
  if (options_.store_size != 0) unlink(get_file_path().c_str());
  // A request that passed the capacity check before the unplugging may still reach the old file.
  if (file_) ECVOL_RETURN_IF_ERROR(check_result(unlink(file_path_.c_str()), "remove", file_path_));
  Result<FileDescriptor> file = create_file(file_path_, options_.size);
  if (!file.ok()) return file.status();
  file_ = *std::move(file);
  return {};
}

}  // namespace ecvol
