#include "engine/controller/stored_marks.h"

namespace ecvol {

Task<bool> try_load_marks(DiskHandle& disk, const Superblock& superblock, const Checkpoint& checkpoint,
                          Validity& validity) {
  const AlignedBuffer buffer(round_up(checkpoint.state_log_length + 1, kBlockSize));
  const MutableBytes blocks = buffer.get_bytes().first(round_up(checkpoint.state_log_length, kBlockSize));
  const Bytes log = blocks.first(checkpoint.state_log_length);
  const Status status = co_await disk.read_bytes(superblock.get_state_log_offset(), blocks);
  co_return status.ok() && compute_crc32c(log) == checkpoint.state_log_crc&& validity.decode_state(checkpoint, log);
}

}  // namespace ecvol
