// Finds the emulated drive behind a descriptor of a loop device.
#pragma once

#include <optional>

#include "tools/nvme_emulator/drive_media.h"

namespace ecvol {

// One attachment of a loop device. It is never destroyed.
struct EmulatedDrive {
  std::optional<DriveMedia> media;
  std::shared_ptr<EmulatedDriveState> state;
  uint64_t unplug_count = 0;  // The value in `state` while this attachment lasts.
};

// Thread-safe. Null if the device is not emulated, or was unplugged: the kernel then executes or fails the request.
const EmulatedDrive* find_emulated_drive(int descriptor);
// Must precede the closing of any descriptor.
void forget_descriptor(int descriptor);
// Aborts with errno's description unless `has_succeeded`.
void check_system_call(bool has_succeeded, const char* name);

}  // namespace ecvol
