// The bytes of an emulated drive.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tools/disk_server/compact_store.h"
#include "tools/nvme_emulator/drive_state.h"

namespace ecvol {

// It is the loop device's backing file, so that programs without the emulator see the same bytes, or else a compact
// store beside that file. Thread-safe, also across processes. Its copies are those of copy_like_dma().
class DriveMedia {
 public:
  DriveMedia(const std::string& image_path, uint64_t size, EmulatedDriveState& state);

  bool contains_range(uint64_t offset, uint64_t length) const { return offset <= size_ && length <= size_ - offset; }
  bool is_compact() const { return store_ != nullptr; }
  void prefetch_bytes(uint64_t offset) const;
  void read_bytes(uint64_t offset, MutableBytes buffer) const;
  void write_bytes(uint64_t offset, Bytes data) const;
  // `offset` and `length` are multiples of kBlockSize.
  void zero_bytes(uint64_t offset, uint64_t length) const;

 private:
  std::vector<uint64_t> list_nonzero_blocks(uint64_t offset, uint64_t length) const;
  void read_compact_bytes(uint64_t offset, MutableBytes buffer) const;

  const uint64_t size_;
  EmulatedDriveState& state_;
  MutableBytes mapped_file_;
  std::unique_ptr<CompactStore> store_;
};

}  // namespace ecvol
