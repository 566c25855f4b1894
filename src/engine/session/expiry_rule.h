// The only rule by which a waiting request fails (P4, P7, S4).
#pragma once

#include "base/executor.h"

namespace ecvol {

// Whether more than p losses, of members or of one row's blocks, hold a request up.
enum class Blockage : uint8_t {
  kNone,
  kPast,  // They have done so, and now it only waits for working disks.
  kPresent,
};

struct ExpiryInputs {
  Duration age{};  // Without the controller's pauses before an outage.
  Blockage blockage = Blockage::kNone;
  // The controller's own pause, or its switch of a member's disk, may have caused the losses, which then end soon.
  bool is_controller_at_fault = false;
};

// The last quarter of `io_timeout` is for the transfer of payloads and a short wait in the server, which the client's
// bound includes. A request that is no longer blocked may use it to finish.
constexpr Duration get_min_expiry_age(Duration io_timeout) {
  return io_timeout - io_timeout / 4;
}

constexpr bool is_request_expired(const ExpiryInputs& inputs, Duration io_timeout) {
  if (inputs.blockage == Blockage::kNone || inputs.is_controller_at_fault) return false;
  return inputs.age >= (inputs.blockage == Blockage::kPresent ? get_min_expiry_age(io_timeout) : io_timeout);
}

}  // namespace ecvol
