// A loop device that exists for the duration of a test.
#pragma once

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>

#include <optional>
#include <string>

#include "io/file_descriptor.h"

namespace ecvol {

// The kernel detaches the device when its last descriptor is closed, also if the test crashes.
struct LoopDevice {
  // Returns nothing where the process may not create loop devices.
  static std::optional<LoopDevice> attach_file(FileDescriptor backing_file, uint32_t sector_size) {
    const FileDescriptor control(open("/dev/loop-control", O_RDWR | O_CLOEXEC));
    loop_config config{.fd = static_cast<uint32_t>(backing_file.get()), .block_size = sector_size};
    config.info.lo_flags = LO_FLAGS_AUTOCLEAR;
    while (control) {
      std::string path = fmt::format("/dev/loop{}", ioctl(control.get(), LOOP_CTL_GET_FREE));
      FileDescriptor device(open(path.c_str(), O_RDWR | O_CLOEXEC));
      if (device && ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) {
        return LoopDevice{std::move(path), std::move(backing_file), std::move(device)};
      }
      if (errno != EBUSY) break;  // EBUSY: another process took the free device first.
    }
    return std::nullopt;
  }

  std::string path;
  FileDescriptor backing_file;
  FileDescriptor device;
};

}  // namespace ecvol
