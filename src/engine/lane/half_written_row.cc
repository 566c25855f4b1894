#include "engine/lane/half_written_row.h"

#include "engine/array/other_disks.h"
#include "engine/array/row_reader.h"
#include "engine/checksum/row_solver.h"
#include "engine/lane/parity_witness.h"

namespace ecvol {
namespace {

// By position. A missing block is null.
using RowBlocks = std::array<Block, kMaxMemberCount>;

struct StoredRow {
  uint64_t row = 0;
  BitMask uncertain_positions;
  RowChecksums checksums;
  RowBlocks blocks;
};

CodewordBuffers get_buffers(const RowBlocks& blocks) {
  CodewordBuffers buffers{};
  for (size_t position = 0; position < blocks.size(); ++position) {
    if (blocks[position]) buffers[position] = blocks[position].data();
  }
  return buffers;
}

// Decodes the missing data from `sources`. Returns the codeword of that data and the stored data.
std::optional<RowBlocks> decode_codeword(const Context& context, const StoredRow& stored, const RowBlocks& sources) {
  const Layout& layout = context.layout;
  RowEvidence evidence{.row = stored.row, .blocks = get_buffers(sources), .lost = stored.uncertain_positions};
  RowBlocks codeword;
  for (const uint32_t position : layout.get_all_members()) {
    codeword[position] = Block::allocate();
    if (sources[position]) evidence.available.insert(position);
  }
  const std::optional<BitMask> chosen =
      solve_row(layout, context.code, stored.checksums, evidence, get_buffers(codeword));
  if (!chosen) return std::nullopt;
  for (const uint32_t position : layout.get_data_positions()) {
    if (chosen->contains(position) || stored.blocks[position]) codeword[position] = sources[position];
  }
  const CodewordBuffers buffers = get_buffers(codeword);
  context.code.compute_positions(kBlockSize, layout.get_data_positions(), buffers, layout.get_parity_positions(),
                                 buffers);
  return codeword;
}

// The stored blocks, completed by the data of `state`. The `new_parities` are assumed to encode that data, and are
// converted to encode the stored data instead.
RowBlocks make_sources(const Context& context, const StoredRow& stored, const RowUpdate& state, BitMask new_parities) {
  RowBlocks journaled;
  for (const auto& [position, block] : state.blocks) journaled[position] = block;
  RowBlocks sources = stored.blocks;
  BitMask converted;
  for (const uint32_t position : new_parities) {
    const Block& parity = journaled[position] ? journaled[position] : stored.blocks[position];
    if (!parity) continue;
    sources[position] = Block::copy_from(parity.data());
    converted.insert(position);
  }
  for (const uint32_t position : context.layout.get_data_positions()) {
    if (!sources[position]) sources[position] = journaled[position];
    if (!journaled[position] || converted.is_empty()) continue;
    for (const Block& version : {sources[position], journaled[position]})
      context.code.add_to_parity(position, version.data(), converted, get_buffers(sources));
  }
  return sources;
}

std::optional<RowBlocks> decode_with_journal(const Context& context, const StoredRow& stored,
                                             std::span<const RowUpdate> states) {
  for (const RowUpdate& state : states) {
    for (uint64_t bits = BitMask::make_prefix(context.layout.parity_count).bits; bits != 0; --bits) {
      const RowBlocks sources = make_sources(context, stored, state, BitMask{bits << context.layout.data_count});
      if (std::optional<RowBlocks> codeword = decode_codeword(context, stored, sources)) return codeword;
    }
  }
  return std::nullopt;
}

// Tries each mixture of old and new sectors in one of two parities, beside an old or a new other one.
std::optional<RowBlocks> decode_torn_parity(const Context& context, const StoredRow& stored, const RowUpdate& state) {
  const BitMask parities = context.layout.get_parity_positions();
  for (const uint32_t torn_position : parities) {
    const BitMask torn = BitMask::make_single(torn_position);
    const Block& old_parity = stored.blocks[torn_position];
    const Block new_parity = make_sources(context, stored, state, torn)[torn_position];
    if (!old_parity || std::equal(old_parity.data(), old_parity.data() + kBlockSize, new_parity.data())) continue;
    for (const BitMask new_parities : {parities - torn, BitMask{}}) {
      RowBlocks sources = make_sources(context, stored, state, new_parities);
      sources[torn_position] = Block::allocate();
      for (BitMask new_sectors{1}; new_sectors != BitMask::make_prefix(kBlockSectorCount); ++new_sectors.bits) {
        for (uint32_t sector = 0; sector < kBlockSectorCount; ++sector) {
          const size_t offset = sector * kWitnessedSectorSize;
          std::copy_n((new_sectors.contains(sector) ? new_parity : old_parity).data() + offset, kWitnessedSectorSize,
                      sources[torn_position].data() + offset);
        }
        if (std::optional<RowBlocks> codeword = decode_codeword(context, stored, sources)) return codeword;
      }
    }
  }
  return std::nullopt;
}

// A thousand attempts would pass a single entry a thousand times as often as one corrupt block does.
bool can_verify_torn_parity(const Layout& layout, const StoredRow& stored) {
  BitMask checked = layout.get_data_positions() - stored.uncertain_positions;
  for (const uint32_t position : layout.get_data_positions()) {
    if (stored.blocks[position]) checked.erase(position);
  }
  return layout.parity_count == 2 && checked.get_count() == 2;
}

Task<> write_parity(Array& array, Channels& channels, BlockLocation location, SessionId session_id, Block block) {
  const Layout& layout = array.context.layout;
  const uint32_t member = layout.get_member(location.row, location.position);
  array.invalidate_other_disks(location.row, member);
  if (session_id != kNoSession) {
    MemberIo io{
        .operation = DiskOperation::kWrite, .force_unit_access = true, .offset = layout.get_row_offset(location.row)};
    io.add_block(std::move(block));
    const Status status = co_await channels.execute(member, session_id, std::move(io));
    if (status.ok()) co_return;
  }
  array.validity.add_mark(member, RowMark::kRepairable, location.row);
}

}  // namespace

Task<> repair_half_written_row(Array& array, Channels& channels, uint64_t row, BitMask uncertain_positions,
                               std::span<const RowUpdate> journaled_states) {
  const Layout& layout = array.context.layout;
  std::vector<SessionId> session_ids(layout.get_member_count(), kNoSession);  // By position, for the valid blocks.
  BitMask readable;
  for (const uint32_t position : layout.get_all_members()) {
    const uint32_t member = layout.get_member(row, position);
    // The session is read before the validity: a disk that is replaced is invalid before its session starts.
    const SessionId session_id = array.sessions.get_session_id(member);
    if (session_id == kNoSession || !array.validity.is_block_valid(member, row)) continue;
    session_ids[position] = session_id;
    readable.insert(position);
  }
  const BitMask unchanged = layout.get_data_positions() - uncertain_positions;
  if (readable.contains_all(unchanged) || readable.get_count() < layout.data_count) co_return;

  const std::vector<std::optional<RowChecksums>> results = co_await read_checksums(array, channels, std::span(&row, 1));
  const std::optional<RowChecksums>& checksums = results.front();
  if (!checksums || !checksums->can_verify() || checksums->is_unconverted) co_return;
  std::vector<Task<Block>> reads;
  for (const uint32_t position : readable) {
    reads.push_back(
        read_slot_block(channels, layout.get_member(row, position), session_ids[position], layout.get_row_offset(row)));
  }
  const std::vector<Block> blocks = co_await run_all(std::move(reads));
  StoredRow stored{row, uncertain_positions, *checksums, {}};
  auto next_block = blocks.begin();
  for (const uint32_t position : readable) {
    const Block& block = *next_block++;
    if (block && (!unchanged.contains(position) || stored.checksums.verify_block({row, position}, block.data())))
      stored.blocks[position] = block;
  }
  // Such parities may also decode the old content of an uncertain block.
  if (decode_codeword(array.context, stored, stored.blocks)) co_return;
  std::optional<RowBlocks> codeword = decode_with_journal(array.context, stored, journaled_states);
  for (const RowUpdate& state : journaled_states) {
    if (codeword || !can_verify_torn_parity(layout, stored)) break;
    codeword = decode_torn_parity(array.context, stored, state);
    co_await yield_execution();
  }
  if (!codeword) co_return;
  TaskGroup writes;
  for (const uint32_t position : layout.get_parity_positions())
    writes.spawn(write_parity(array, channels, {row, position}, session_ids[position], (*codeword)[position]));
  co_await writes.join();
}

}  // namespace ecvol
