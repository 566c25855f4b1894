// What the operator allows a replacement to do.
#pragma once

namespace ecvol {

struct ReplaceOptions {
  bool force = false;               // Overwrites a disk that is not blank. A disk of a running set is always refused.
  bool accept_data_loss = false;    // Gives up an unreachable member although some blocks cannot be decoded without it.
  bool needs_confirmation = false;  // Refuses to copy a working member while another one is unreachable.
};

}  // namespace ecvol
