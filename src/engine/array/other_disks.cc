#include "engine/array/other_disks.h"

#include <algorithm>

#include "engine/metadata/current_block.h"

namespace ecvol {

Task<Block> read_slot_block(Channels& channels, uint32_t slot, SessionId session_id, uint64_t offset) {
  const Block block = Block::allocate();
  MemberIo io{.offset = offset};
  io.add_block(block);
  const Status status = co_await channels.execute(slot, session_id, std::move(io));
  co_return status.ok() ? block : Block();
}

Task<std::vector<Block>> read_other_disk_blocks(Array& array, Channels& channels, const AlternateReader& read_alternate,
                                                uint32_t member, uint32_t slot, std::vector<uint64_t> rows) {
  const Layout& layout = array.context.layout;
  const Validity& validity = array.validity;
  const auto is_current = [&](uint64_t row) { return has_current_block(validity, slot, row); };
  const bool is_incoming = slot == layout.get_incoming_slot();
  // The session is read before the validity, as in WindowReader.
  const SessionId session_id = is_incoming ? array.sessions.get_session_id(slot) : kNoSession;
  const uint64_t generation = validity.get_generation(slot);
  std::vector<Block> blocks(rows.size());
  if (rows.empty() || !std::ranges::all_of(rows, is_current)) co_return blocks;
  if (!is_incoming) {
    blocks = co_await read_alternate(member, slot, rows);
  } else if (session_id != kNoSession && array.sessions.incoming_copy.load().member == member) {
    std::vector<Task<Block>> reads;
    reads.reserve(rows.size());
    for (const uint64_t row : rows)
      reads.push_back(read_slot_block(channels, slot, session_id, layout.get_row_offset(row)));
    blocks = co_await run_all(std::move(reads));
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    if (!is_current(rows[index]) || validity.get_generation(slot) != generation) blocks[index] = Block();
  }
  co_return blocks;
}

}  // namespace ecvol
