#include "tools/nvme_emulator/emulated_drive.h"

#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>

namespace ecvol {
namespace {

// Its size is the default of fs.nr_open. Null is a descriptor that has not been examined.
std::array<const EmulatedDrive*, size_t{1} << 20> drives_by_descriptor;

const EmulatedDrive* examine_descriptor(int descriptor) {
  struct stat attributes{};
  uint64_t disk_sequence = 0;
  if (fstat(descriptor, &attributes) != 0 || !S_ISBLK(attributes.st_mode)) return nullptr;
  check_system_call(ioctl(descriptor, BLKGETDISKSEQ, &disk_sequence) == 0, "BLKGETDISKSEQ");
  static std::mutex mutex;
  static auto& drives_by_sequence = *new std::map<uint64_t, EmulatedDrive>;
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = drives_by_sequence.try_emplace(disk_sequence);
  EmulatedDrive& drive = entry->second;
  if (!is_new) return &drive;
  std::ifstream attribute("/sys/dev/block/" + std::to_string(major(attributes.st_rdev)) + ":" +
                          std::to_string(minor(attributes.st_rdev)) + "/loop/backing_file");
  std::string image_path;
  if (std::getline(attribute, image_path)) drive.state = map_drive_state(image_path, /*creates_file=*/false);
  if (drive.state == nullptr) return &drive;
  // The count is read before the capacity, so that an unplugging shows in at least one of them.
  drive.unplug_count = drive.state->unplug_count;
  uint64_t size = 0;
  if (ioctl(descriptor, BLKGETSIZE64, &size) == 0 && size != 0) drive.media.emplace(image_path, size, *drive.state);
  return &drive;
}

}  // namespace

const EmulatedDrive* find_emulated_drive(int descriptor) {
  if (static_cast<size_t>(descriptor) >= drives_by_descriptor.size()) return nullptr;
  const std::atomic_ref cached_drive(drives_by_descriptor[descriptor]);
  const EmulatedDrive* drive = cached_drive;
  if (drive == nullptr) cached_drive = drive = examine_descriptor(descriptor);
  const bool is_emulated = drive != nullptr && drive->media && drive->unplug_count == drive->state->unplug_count;
  return is_emulated ? drive : nullptr;
}

void forget_descriptor(int descriptor) {
  if (static_cast<size_t>(descriptor) < drives_by_descriptor.size())
    std::atomic_ref(drives_by_descriptor[descriptor]).store(nullptr);
}

void check_system_call(bool has_succeeded, const char* name) {
  if (has_succeeded) return;
  std::fprintf(stderr, "%s: check failed: %s: %s\n", kEmulatorThreadName, name, std::strerror(errno));
  std::abort();
}

}  // namespace ecvol
