// What the catalog has committed about a volume's undo logs.
#pragma once

#include <cstdint>
#include <vector>

namespace ecvol {

// No log has this id. In a query of changes, it stands for the volume's present content.
inline constexpr uint32_t kPresentLogId = UINT32_MAX;

// The lists ascend.
struct UndoLogIds {
  std::vector<uint32_t> listed;
  std::vector<uint32_t> readable;  // Those whose snapshot is available.
  std::vector<uint32_t> hidden;    // Those whose snapshot is deleted.
  // No snapshot reads the logs before it, so their keys need no content (N15).
  uint32_t first_content_id = UINT32_MAX;
};

}  // namespace ecvol
