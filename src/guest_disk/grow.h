// Grows the disk of a running libvirt guest to the size of its volume.
#pragma once

#include <optional>
#include <string>

#include "base/status.h"

namespace ecvol::agent {

// NAME+same opens the volume that the process has open as NAME, also after a rename.
inline constexpr char kSameVolumeLabel[] = "same";

struct GrowOptions {
  std::string domain;
  std::string target;            // Such as "vda".
  std::string libvirt_uri;       // Empty for virsh's default.
  std::optional<uint64_t> size;  // The virtual size of a qcow2 image.
};

// Runs virsh, and returns the size that the guest sees. It can be repeated after an interruption.
Result<uint64_t> grow_disk(const GrowOptions& options);

// The largest virtual size, in whole MiB, of a qcow2 image that fits `volume_size` when all its clusters are written.
uint64_t compute_qcow2_capacity(uint64_t volume_size, uint64_t cluster_size, bool is_encrypted);

}  // namespace ecvol::agent
