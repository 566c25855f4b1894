#pragma once

#include "engine/metadata/state_log.h"

namespace ecvol {

// Discards the pending changes, and encodes the marks.
inline StateLog make_snapshot(const Layout& layout, Validity& validity, uint64_t max_length = UINT64_MAX,
                              bool has_checksums = false) {
  Checkpoint checkpoint;
  validity.take_changes(checkpoint);
  SnapshotBuilder builder(layout, validity, max_length, has_checksums, [](uint32_t, RowMark) {});
  while (true) {
    if (std::optional<StateLog> log = builder.encode_next_part()) return *std::move(log);
  }
}

}  // namespace ecvol
