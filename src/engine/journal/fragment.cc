#include "engine/journal/fragment.h"

#include <algorithm>
#include <cstring>

#include "base/archive.h"
#include "engine/format/erasure_code.h"

namespace ecvol {
namespace {

constexpr uint64_t kVersion1Magic = 0x4c4e524a4c4f5645;  // "EVOLJRNL"
constexpr uint64_t kVersion2Magic = 0x324e524a4c4f5645;  // "EVOLJRN2"
constexpr uint64_t kMagic = 0x334e524a4c4f5645;          // "EVOLJRN3"

struct [[gnu::packed]] HeaderPrefix {
  uint64_t magic;
  uint64_t checksum;
  uint32_t body_length;
};

// Of format versions 1 and 2.
struct CrcHeaderPrefix {
  uint64_t magic;
  uint32_t checksum;
  uint32_t body_length;
};

uint64_t compute_header_checksum(const KeyedHash& hash, Bytes body, const Uuid& disk_uuid, uint64_t offset) {
  return hash.hash_integers(std::array{hash.hash_bytes(body), disk_uuid.high, disk_uuid.low, offset});
}

uint32_t compute_header_crc(Bytes body, const Uuid& disk_uuid, uint64_t offset) {
  const std::array<uint64_t, 3> location = {disk_uuid.high, disk_uuid.low, offset};
  return compute_crc32c(body, compute_crc32c({reinterpret_cast<const uint8_t*>(location.data()), sizeof(location)}));
}

// Returns the bytes that follow the prefix of `block`, if they have its checksum.
template <typename Prefix>
std::optional<Bytes> find_valid_body(const Block& block, const auto& compute_checksum) {
  Prefix prefix;
  std::memcpy(&prefix, block.data(), sizeof(prefix));
  if (prefix.body_length > kBlockSize - sizeof(prefix)) return std::nullopt;
  const Bytes body = block.get_bytes().subspan(sizeof(prefix), prefix.body_length);
  return prefix.checksum == compute_checksum(body) ? std::optional(body) : std::nullopt;
}

// `blocks` holds the fragments one after the other. Allocates and computes those in `targets`.
void compute_fragments(std::vector<Block>& blocks, uint32_t width, uint32_t parity_count, BitMask sources,
                       BitMask targets) {
  const size_t column_count = blocks.size() / (width + parity_count);
  const ErasureCode code(width, parity_count);
  for (size_t column = 0; column < column_count; ++column) {
    CodewordBuffers buffers;
    for (const uint32_t index : targets) blocks[index * column_count + column] = Block::allocate();
    for (const uint32_t index : sources | targets) buffers[index] = blocks[index * column_count + column].data();
    code.compute_positions(kBlockSize, sources, buffers, targets, buffers);
  }
}

void compute_slices(std::vector<uint8_t>& slices, uint32_t width, uint32_t parity_count, BitMask sources,
                    BitMask targets) {
  const size_t size = slices.size() / (width + parity_count);
  CodewordBuffers buffers;
  for (const uint32_t index : sources | targets) buffers[index] = slices.data() + index * size;
  ErasureCode(width, parity_count).compute_positions(size, sources, buffers, targets, buffers);
}

bool decode_version_1_body(Bytes body, FragmentHeader& header) {
  ChainPosition& position = header.position;
  RecordHeader& record = header.records.emplace_back();
  Decoder decoder(body);
  decoder(position.segment_nonce, position.segment_serial, record.journal, header.term, record.sequence,
          record.previous_term, record.complete_sequence, header.width, header.index, record.block_count,
          header.payload_checksum, record.descriptor);
  position.earlier_ends.raise_end(record.journal, position.segment_serial);
  header.stream = record.journal;
  header.group = record.sequence;
  return decoder.is_ok();
}

bool is_in_range(const FragmentHeader& header, const Layout& layout) {
  return header.width != 0 && header.width <= layout.get_max_record_width() &&
         header.index < header.width + layout.parity_count + (header.has_crcs ? 0 : 1) && !header.records.empty() &&
         (header.slice.empty() ||
          header.slice.size() == get_slice_size(header.get_group_block_count(), header.width)) &&
         header.get_group_block_count() <= layout.get_max_record_block_count() &&
         std::ranges::all_of(
             header.records, [](const RecordHeader& record) { return record.descriptor.size() <= kMaxDescriptorSize; });
}

}  // namespace

uint64_t JournalEnds::get_end(uint32_t journal) const {
  const auto* const entry = std::ranges::find(entries, journal, &Entry::journal);
  return entry != entries.end() ? entry->end_sequence : 0;
}

void JournalEnds::raise_end(uint32_t journal, uint64_t end_sequence) {
  auto* const entry = std::ranges::find(entries, journal, &Entry::journal);
  if (entry == entries.end()) {
    entries.push_back({journal, end_sequence});
  } else {
    entry->end_sequence = std::max(entry->end_sequence, end_sequence);
  }
}

bool JournalEnds::is_trimmed(std::span<const JournalState> states) const {
  return std::ranges::all_of(entries, [&](const Entry& entry) {
    return entry.journal < states.size() && entry.end_sequence <= states[entry.journal].tail;
  });
}

uint64_t FragmentHeader::get_group_block_count() const {
  uint64_t block_count = 0;
  for (const RecordHeader& record : records) block_count += record.block_count;
  return block_count;
}

Block encode_fragment_header(const KeyedHash& hash, const FragmentHeader& header, const Uuid& disk_uuid,
                             uint64_t offset) {
  // The block is in another core's cache or in none, and getting it takes longer than all else here.
  Block block = Block::allocate();
  for (size_t line = 0; line < kBlockSize; line += 64) __builtin_prefetch(block.data() + line, 1);
  Encoder encoder;
  FragmentHeader::visit_fields_before_slice(header, encoder);
  encoder(header.slice.size());
  const std::vector<uint8_t>& fields = encoder.get_bytes();
  const size_t body_length = fields.size() + header.slice.size();
  ECVOL_CHECK(sizeof(HeaderPrefix) + body_length <= kBlockSize, body_length);
  uint8_t* const body = block.data() + sizeof(HeaderPrefix);
  uint8_t* const body_end = std::ranges::copy(header.slice, std::ranges::copy(fields, body).out).out;
  std::fill(body_end, block.data() + kBlockSize, 0);
  const HeaderPrefix prefix{kMagic, compute_header_checksum(hash, {body, body_end}, disk_uuid, offset),
                            static_cast<uint32_t>(body_length)};
  std::memcpy(block.data(), &prefix, sizeof(prefix));
  return block;
}

std::optional<FragmentHeader> decode_fragment_header(const KeyedHash& hash, const Block& block, const Uuid& disk_uuid,
                                                     uint64_t offset, const Layout& layout) {
  uint64_t magic = 0;
  std::memcpy(&magic, block.data(), sizeof(magic));
  FragmentHeader header{.has_crcs = magic == kVersion1Magic || magic == kVersion2Magic};
  std::optional<Bytes> body;
  if (magic == kMagic) {
    body = find_valid_body<HeaderPrefix>(
        block, [&](Bytes bytes) { return compute_header_checksum(hash, bytes, disk_uuid, offset); });
  } else if (header.has_crcs) {
    body = find_valid_body<CrcHeaderPrefix>(block,
                                            [&](Bytes bytes) { return compute_header_crc(bytes, disk_uuid, offset); });
  }
  if (!body) return std::nullopt;
  const bool is_decoded = magic == kVersion1Magic ? decode_version_1_body(*body, header) : decode_value(*body, header);
  if (!is_decoded || !is_in_range(header, layout)) return std::nullopt;
  return header;
}

uint64_t compute_payload_checksum(const KeyedHash& hash, std::span<const Block> blocks) {
  absl::InlinedVector<uint64_t, 64> block_hashes;
  block_hashes.reserve(blocks.size());
  for (const Block& block : blocks) block_hashes.push_back(hash.hash_and_cache_block(block));
  return hash.hash_integers(block_hashes);
}

bool verify_payload(const KeyedHash& hash, const FragmentHeader& header, std::span<const Block> blocks) {
  if (!header.has_crcs) return compute_payload_checksum(hash, blocks) == header.payload_checksum;
  uint32_t crc = 0;
  for (const Block& block : blocks) crc = compute_crc32c(block.get_bytes(), crc);
  return crc == header.payload_checksum;
}

std::vector<Block> encode_fragments(std::vector<Block> payload, uint32_t width, uint32_t parity_count) {
  if (width == 1) return payload;
  const size_t column_count = divide_rounding_up(payload.size(), width);
  payload.resize(column_count * width, Block::get_zero_block());
  payload.resize(column_count * (width + parity_count));
  const BitMask data = BitMask::make_prefix(width);
  compute_fragments(payload, width, parity_count, data, BitMask::make_prefix(width + parity_count) - data);
  return payload;
}

std::vector<Block> decode_fragments(const FragmentHeader& header,
                                    const std::map<uint32_t, std::vector<Block>>& fragments, uint32_t parity_count) {
  if (header.width == 1) return fragments.begin()->second;
  const size_t column_count = header.get_payload_block_count();
  std::vector<Block> blocks(column_count * (header.width + parity_count));
  BitMask sources;
  for (const auto& [index, fragment] : fragments) {
    sources.insert(index);
    std::ranges::copy(fragment, blocks.begin() + index * column_count);
  }
  compute_fragments(blocks, header.width, parity_count, sources, BitMask::make_prefix(header.width) - sources);
  blocks.resize(std::min(header.get_group_block_count(), column_count * header.width));
  return blocks;
}

std::vector<uint8_t> encode_slices(std::span<const Block> remainder, uint32_t width, uint32_t parity_count,
                                   std::vector<uint8_t> buffer) {
  const size_t slice_size = get_slice_size(remainder.size(), width);
  buffer.resize((width + parity_count) * slice_size);
  for (size_t index = 0; index < remainder.size(); ++index)
    std::memcpy(buffer.data() + index * kBlockSize, remainder[index].data(), kBlockSize);
  std::fill(buffer.data() + remainder.size() * kBlockSize, buffer.data() + width * slice_size, 0);
  const BitMask data = BitMask::make_prefix(width);
  compute_slices(buffer, width, parity_count, data, BitMask::make_prefix(width + parity_count) - data);
  return buffer;
}

std::vector<Block> decode_slices(const FragmentHeader& header, const std::map<uint32_t, std::vector<uint8_t>>& slices,
                                 uint32_t parity_count) {
  std::vector<uint8_t> bytes((header.width + parity_count) * header.slice.size());
  BitMask sources;
  for (const auto& [index, slice] : slices) {
    sources.insert(index);
    std::ranges::copy(slice, bytes.begin() + index * slice.size());
  }
  compute_slices(bytes, header.width, parity_count, sources, BitMask::make_prefix(header.width) - sources);
  std::vector<Block> blocks(header.get_group_block_count() % header.width);
  for (size_t index = 0; index < blocks.size(); ++index)
    blocks[index] = Block::copy_from(bytes.data() + index * kBlockSize);
  return blocks;
}

bool contradicts_fragments(const FragmentHeader& header, std::span<const Block> payload,
                           const std::map<uint32_t, std::vector<Block>>& fragments,
                           const std::map<uint32_t, std::vector<uint8_t>>& slices, uint32_t parity_count) {
  const auto copy = header.width == 1 ? fragments.begin() : fragments.find(header.index);
  if (copy == fragments.end() && fragments.size() < header.width) return false;
  const ErasureCode code(header.width, parity_count);
  const Block decoded = Block::allocate();
  // `get_source` returns the bytes of the fragment with an index that correspond to `actual`.
  const auto is_different = [&](Bytes actual, const auto& get_source) {
    if (copy != fragments.end()) return std::memcmp(actual.data(), get_source(copy->first), actual.size()) != 0;
    BitMask sources;
    CodewordBuffers buffers;
    for (const auto& [index, blocks] : fragments) {
      sources.insert(index);
      buffers[index] = const_cast<uint8_t*>(get_source(index));
    }
    buffers[header.index] = decoded.data();
    code.compute_positions(actual.size(), sources, buffers, BitMask::make_single(header.index), buffers);
    return std::memcmp(actual.data(), decoded.data(), actual.size()) != 0;
  };
  for (size_t column = 0; column < payload.size(); ++column) {
    if (is_different(payload[column].get_bytes(), [&](uint32_t index) { return fragments.at(index)[column].data(); }))
      return true;
  }
  return !header.slice.empty() && is_different(header.slice, [&](uint32_t index) { return slices.at(index).data(); });
}

}  // namespace ecvol
