// What the catalog has committed about a volume's undo logs.
#pragma once

#include <cstdint>
#include <vector>

namespace ecvol {

// Both ascend.
struct UndoLogIds {
  std::vector<uint32_t> listed;
  std::vector<uint32_t> readable;  // Those whose snapshot is available.
};

}  // namespace ecvol
