// How much memory this process may use.
#pragma once

#include <cstdint>

namespace ecvol {

// The least of the machine's memory and the limits of the process's control group and its ancestors, in bytes.
uint64_t read_memory_limit();

}  // namespace ecvol
