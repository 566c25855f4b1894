// A loop device that can hang, fail and disappear like a local drive. It needs root.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "io/file_descriptor.h"
#include "process/process.h"
#include "tools/nvme_emulator/drive_state.h"

namespace ecvol {

class BackingFile;

struct LoopDiskOptions {
  std::filesystem::path link_path;   // Becomes a symbolic link to the device, like the names in /dev/disk.
  std::filesystem::path image_path;  // A sparse file that is created to hold the content.
  uint64_t size = 0;
  uint32_t sector_size = 512;
  // The image is an ext4 file system that holds the device's file. set_hung() and set_failing() need it.
  bool has_file_system = true;
  // In a process with the NVMe emulator, the device is an emulated drive. set_hung() then needs no file system.
  bool is_emulated = false;
  // Unless zero, an emulated drive keeps its content in a compact store of this size, which only the emulator reads.
  uint64_t store_size = 0;
};

// The device and the file system are released when the disk is destroyed or this process ends, even while the disk
// hangs. Thread-safe.
class LoopDisk {
 public:
  // Whether this process may create loop devices and mount file systems.
  static bool is_supported();
  // The disk starts blank and unplugged.
  static Result<std::unique_ptr<LoopDisk>> create(LoopDiskOptions options);
  ~LoopDisk();

  // The file that holds the content.
  std::filesystem::path get_file_path() const;
  // The allocated bytes of the compact store of a plugged disk, and otherwise zero.
  uint64_t get_used_store_bytes() const;
  bool is_plugged() const;
  bool is_hung() const;
  // Null unless the disk is emulated.
  EmulatedDriveState* get_emulated_state() const { return emulated_state_.get(); }

  // The device may get another number each time.
  Status plug_device();
  // Ends a hang or failure. Descriptors of the device stay open, and all their requests fail.
  Status unplug_device();
  // Freezes the file system. The device then holds the next write and every request behind it.
  Status set_hung(bool is_hung);
  // Writes fail with EIO, and reads succeed.
  Status set_failing(bool is_failing);
  // The disk must be unplugged.
  Status erase_content();

 private:
  explicit LoopDisk(LoopDiskOptions options);
  Status open_store();
  Status mount_file_system();

  const LoopDiskOptions options_;
  std::filesystem::path file_path_;
  FileDescriptor image_lock_;  // When it is released, `cleanup_process_` thaws and unmounts the file system.
  std::optional<Process> cleanup_process_;
  FileDescriptor file_;
  std::shared_ptr<EmulatedDriveState> emulated_state_;
  std::unique_ptr<BackingFile> store_file_;  // While the disk is plugged.
  mutable std::recursive_mutex mutex_;
  FileDescriptor device_;
  bool is_hung_ = false;
  bool is_failing_ = false;
};

}  // namespace ecvol
