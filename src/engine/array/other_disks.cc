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

Task<std::vector<Block>> read_unchecked_blocks(Array& array, Channels& channels, const AlternateReader& read_alternate,
                                               uint32_t member, uint32_t slot, std::vector<uint64_t> rows) {
  const Layout& layout = array.context.layout;
  const bool is_incoming = slot == layout.get_incoming_slot();
  const SessionId session_id = is_incoming ? array.sessions.get_session_id(slot) : kNoSession;
  if (is_incoming && !is_being_copied(array.sessions, member)) co_return std::vector<Block>(rows.size());
  // A copy's target has no session while the copy resumes, although it may have the only current block.
  if (session_id == kNoSession) co_return co_await read_alternate(member, slot, std::move(rows));
  std::vector<Task<Block>> reads;
  reads.reserve(rows.size());
  for (const uint64_t row : rows)
    reads.push_back(read_slot_block(channels, slot, session_id, layout.get_row_offset(row)));
  co_return co_await run_all(std::move(reads));
}

Task<std::vector<Block>> read_other_disk_blocks(Array& array, Channels& channels, const AlternateReader& read_alternate,
                                                uint32_t member, uint32_t slot, std::vector<uint64_t> rows) {
  const Validity& validity = array.validity;
  const auto is_current = [&](uint64_t row) { return has_current_block(validity, slot, row); };
  // A slot that gets another disk changes its generation before that disk has a session.
  const uint64_t generation = validity.get_generation(slot);
  if (rows.empty() || !std::ranges::all_of(rows, is_current)) co_return std::vector<Block>(rows.size());
  std::vector<Block> blocks = co_await read_unchecked_blocks(array, channels, read_alternate, member, slot, rows);
  for (size_t index = 0; index < rows.size(); ++index) {
    if (!is_current(rows[index]) || validity.get_generation(slot) != generation) blocks[index] = Block();
  }
  co_return blocks;
}

}  // namespace ecvol
