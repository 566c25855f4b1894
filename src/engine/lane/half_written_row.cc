#include "engine/lane/half_written_row.h"

#include <cstring>

#include "engine/array/row_reader.h"
#include "engine/checksum/row_solver.h"
#include "engine/lane/parity_witness.h"

namespace ecvol {
namespace {

// Two torn parities have four candidates in each of eight sectors.
constexpr uint64_t kMaxMixtureCount = 65536;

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

// For each sector, the codewords that may be right in it.
using SectorCandidates = std::array<std::vector<RowBlocks>, kBlockSectorCount>;

// Compares the positions that `blocks` has.
bool is_sector_equal(const RowBlocks& blocks, const RowBlocks& codeword, size_t sector) {
  const size_t offset = sector * kWitnessedSectorSize;
  return std::ranges::equal(blocks, codeword, [offset](const Block& block, const Block& expected) {
    return !block || std::memcmp(block.data() + offset, expected.data() + offset, kWitnessedSectorSize) == 0;
  });
}

// Decodes k of `sources`, and adds the codeword to each sector in which the remaining ones agree with it.
void add_sector_candidates(const Context& context, const RowBlocks& sources, SectorCandidates& candidates) {
  const Layout& layout = context.layout;
  RowBlocks codeword;
  BitMask chosen;
  for (const uint32_t position : layout.get_all_members()) {
    if (sources[position] && chosen.get_count() < layout.data_count) chosen.insert(position);
    codeword[position] = chosen.contains(position) ? sources[position] : Block::allocate();
  }
  if (chosen.get_count() < layout.data_count) return;
  const CodewordBuffers buffers = get_buffers(codeword);
  context.code.compute_positions(kBlockSize, chosen, buffers, layout.get_all_members() - chosen, buffers);
  for (size_t sector = 0; sector < kBlockSectorCount; ++sector) {
    const auto is_equal = [&](const RowBlocks& blocks) { return is_sector_equal(blocks, codeword, sector); };
    if (is_equal(sources) && std::ranges::none_of(candidates[sector], is_equal)) candidates[sector].push_back(codeword);
  }
}

// Each digit of `mixture_index` selects the candidate of one sector.
void copy_mixture(const SectorCandidates& candidates, uint32_t mixture_index, uint32_t position, uint8_t* output) {
  for (size_t sector = 0; sector < kBlockSectorCount; ++sector) {
    const size_t offset = sector * kWitnessedSectorSize;
    const uint32_t count = candidates[sector].size();
    std::memcpy(output + offset, candidates[sector][mixture_index % count][position].data() + offset,
                kWitnessedSectorSize);
    mixture_index /= count;
  }
}

// Each sector of a torn parity is old or new, and sectors decode independently. A spare parity decides between the
// candidates of a sector. Without one, the entries of the decoded blocks decide between their mixtures.
std::optional<RowBlocks> decode_torn_parities(const Context& context, const StoredRow& stored, const RowUpdate& state) {
  const Layout& layout = context.layout;
  SectorCandidates candidates;
  for (uint64_t bits = 0; bits <= BitMask::make_prefix(layout.parity_count).bits; ++bits)
    add_sector_candidates(context, make_sources(context, stored, state, BitMask{bits << layout.data_count}),
                          candidates);
  uint64_t mixture_count = 1;
  for (const std::vector<RowBlocks>& codewords : candidates) mixture_count *= codewords.size();
  BitMask checked = layout.get_data_positions() - stored.uncertain_positions;
  for (const uint32_t position : layout.get_data_positions()) {
    if (stored.blocks[position]) checked.erase(position);
  }
  // Each further attempt would pass a single entry as often as one corrupt block does.
  if (checked.is_empty() || mixture_count > (checked.get_count() == 1 ? 1 : kMaxMixtureCount)) return std::nullopt;

  RowBlocks codeword;
  for (const uint32_t position : layout.get_all_members()) codeword[position] = Block::allocate();
  for (uint32_t mixture_index = 0; mixture_index < mixture_count; ++mixture_index) {
    BitMask verified;
    for (const uint32_t position : checked) {
      copy_mixture(candidates, mixture_index, position, codeword[position].data());
      if (!stored.checksums.verify_block({stored.row, position}, codeword[position].data())) break;
      verified.insert(position);
    }
    if (verified != checked) continue;
    for (const uint32_t position : layout.get_all_members() - checked)
      copy_mixture(candidates, mixture_index, position, codeword[position].data());
    return codeword;
  }
  return std::nullopt;
}

Task<> write_parity(Array& array, Channels& channels, BlockLocation location, SessionId session_id, Block block) {
  const Layout& layout = array.context.layout;
  const uint32_t member = layout.get_member(location.row, location.position);
  array.validity.invalidate_mirrors(member, location.row);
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
    if (codeword) break;
    codeword = decode_torn_parities(array.context, stored, state);
    co_await yield_execution();
  }
  if (!codeword) co_return;
  TaskGroup writes;
  for (const uint32_t position : layout.get_parity_positions())
    writes.spawn(write_parity(array, channels, {row, position}, session_ids[position], (*codeword)[position]));
  co_await writes.join();
}

}  // namespace ecvol
