// The packed encoding of a volume's snapshots, in which each entry refers to the one before it. docs/format.md
// specifies the bytes. Like the tagged encoding, it gets no longer by a deletion or a change of a state.
#pragma once

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "engine/catalog/snapshot_list.h"

namespace ecvol {

std::vector<uint8_t> pack_snapshots(const std::vector<SnapshotEntry>& entries);
// Nothing if `bytes` are malformed. The caller checks the ids and the states.
std::optional<std::vector<SnapshotEntry>> unpack_snapshots(Bytes bytes);

// In the encoding that `list` uses.
size_t get_encoded_size(const SnapshotList& list);

}  // namespace ecvol
