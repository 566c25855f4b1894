#include "engine/lane/records.h"

#include <algorithm>
#include <cstring>

#include "base/archive.h"

namespace ecvol {
namespace {

struct DataDescriptor {
  struct Run {
    uint64_t address = 0;
    uint32_t block_count = 0;
    bool is_zero = false;
    static void visit_fields(auto& self, auto& archive) { archive(self.address, self.block_count, self.is_zero); }
  };
  RecordKind kind = RecordKind::kWhole;
  std::vector<Run> runs;
  static void visit_fields(auto& self, auto& archive) { archive(self.kind, self.runs); }
};

std::optional<DataDescriptor> decode_data_descriptor(Bytes bytes, const Layout& layout) {
  DataDescriptor descriptor;
  if (!decode_value(bytes, descriptor) || descriptor.kind > RecordKind::kLastPart ||
      descriptor.runs.size() > kMaxRecordRunCount) {
    return std::nullopt;
  }
  uint64_t block_count = 0;
  for (const DataDescriptor::Run& run : descriptor.runs) {
    if (run.address > layout.get_block_count() || run.block_count > layout.get_block_count() - run.address)
      return std::nullopt;
    block_count += run.block_count;
  }
  return block_count <= get_max_record_write_count(layout) ? std::optional(std::move(descriptor)) : std::nullopt;
}

// In a row's parities: the payload has their witnesses, and not their blocks.
constexpr uint32_t kWitnessBit = kMaxParityCount;
// Also in a row's parities: the payload has its data blocks.
constexpr uint32_t kDataBit = kWitnessBit + 1;
// With kWitnessBit: the witnesses hold hashes, and not CRCs.
constexpr uint32_t kHashBit = kDataBit + 1;
// With kDataBit: the row is rewritten whole, and this intent has some or all of its data blocks.
constexpr uint32_t kRewriteBit = kHashBit + 1;
constexpr BitMask kFlagBits{1U << kWitnessBit | 1U << kDataBit | 1U << kHashBit | 1U << kRewriteBit};

struct IntentDescriptor {
  struct Row {
    uint64_t row_increment = 0;
    BitMask data_positions;
    BitMask parities;  // In the payload; bit 0 is position k. The others were omitted, unless the row is full.
    static void visit_fields(auto& self, auto& archive) {
      archive(self.row_increment, self.data_positions, self.parities);
    }
  };
  uint64_t data_sequence = 0;
  std::vector<Row> rows;
  static void visit_fields(auto& self, auto& archive) { archive(self.data_sequence, self.rows); }
};

bool continues_run(const BlockWrite& previous, const BlockWrite& next) {
  return next.address == previous.address + 1 && next.block.is_zero_block() == previous.block.is_zero_block();
}

Status make_malformed_error(const char* subject) {
  return make_error(ErrorCode::kDataLoss, "{} has a valid checksum and a malformed descriptor", subject);
}

RecordContent encode_rows(uint64_t data_sequence, std::span<const RowUpdate> rows, const Layout& layout,
                          std::span<const ParityWitness> witnesses, std::span<const WitnessedRow> undetermined_rows) {
  IntentDescriptor descriptor{.data_sequence = data_sequence};
  descriptor.rows.reserve(rows.size());
  RecordContent content;
  uint64_t previous_row = 0;
  size_t witness_index = 0;
  for (const RowUpdate& update : rows) {
    IntentDescriptor::Row& row = descriptor.rows.emplace_back(update.row - std::exchange(previous_row, update.row));
    for (const auto& [position, block] : update.blocks) {
      if (position < layout.data_count) {
        row.data_positions.insert(position);
        if (update.is_rejournaled) content.payload.push_back(block);
      } else if (update.witnessed_parities.contains(position)) {
        row.parities.insert(position - layout.data_count);
        row.parities.insert(kWitnessBit);
        if (!witnesses[witness_index++].has_crc) row.parities.insert(kHashBit);
      } else if (block && !is_full_row(update, layout)) {
        row.parities.insert(position - layout.data_count);
        content.payload.push_back(block);
      }
    }
    if (update.is_rejournaled) row.parities.insert(kDataBit);
    if (update.is_rejournaled || undetermined_rows.empty() || undetermined_rows.front().update.row != update.row)
      continue;
    undetermined_rows = undetermined_rows.subspan(1);
    row.parities.insert(kDataBit);
    for (const uint32_t position : row.data_positions)
      content.payload.push_back(std::ranges::find(update.blocks, position, &PositionBlock::position)->block);
  }
  for (size_t first = 0; first < witnesses.size(); first += kBlockWitnessCount) {
    const size_t count = std::min(witnesses.size() - first, kBlockWitnessCount);
    uint8_t* const block = content.payload.emplace_back(Block::allocate()).data();
    for (size_t index = 0; index < count; ++index)
      std::memcpy(block + index * kEncodedWitnessSize, &witnesses[first + index], kEncodedWitnessSize);
    std::fill(block + count * kEncodedWitnessSize, block + kBlockSize, 0);
  }
  content.descriptor = encode_value(descriptor);
  return content;
}

}  // namespace

size_t measure_writes(std::span<const BlockWrite> writes, RecordSize limit, RecordSize& size) {
  size = {};
  for (size_t index = 0; index < writes.size(); ++index) {
    const RecordSize next{size.payload_block_count + (writes[index].block.is_zero_block() ? 0 : 1),
                          size.run_count + (index > 0 && continues_run(writes[index - 1], writes[index]) ? 0 : 1)};
    if (next.payload_block_count > limit.payload_block_count || next.run_count > limit.run_count) return index;
    size = next;
  }
  return writes.size();
}

RecordContent encode_data_record(const DataRecord& record) {
  DataDescriptor descriptor{.kind = record.kind};
  RecordContent content;
  content.payload.reserve(record.writes.size());
  for (size_t index = 0; index < record.writes.size(); ++index) {
    const BlockWrite& write = record.writes[index];
    if (index == 0 || !continues_run(record.writes[index - 1], write)) {
      descriptor.runs.push_back({write.address, 0, write.block.is_zero_block()});
    }
    ++descriptor.runs.back().block_count;
    if (!descriptor.runs.back().is_zero) content.payload.push_back(write.block);
  }
  content.descriptor = encode_value(descriptor);
  return content;
}

std::vector<uint64_t> list_record_addresses(Bytes descriptor_bytes, const Layout& layout) {
  std::vector<uint64_t> addresses;
  const DataDescriptor descriptor = decode_data_descriptor(descriptor_bytes, layout).value_or(DataDescriptor{});
  for (const DataDescriptor::Run& run : descriptor.runs) {
    for (uint32_t index = 0; index < run.block_count; ++index) addresses.push_back(run.address + index);
  }
  return addresses;
}

Result<DataRecord> decode_data_record(RecordContent content, const Layout& layout) {
  const std::optional<DataDescriptor> descriptor = decode_data_descriptor(content.descriptor, layout);
  if (!descriptor) return make_malformed_error("a data record");
  DataRecord record{.kind = descriptor->kind};
  auto next_block = content.payload.begin();
  for (const DataDescriptor::Run& run : descriptor->runs) {
    if (!run.is_zero && run.block_count > content.payload.end() - next_block)
      return make_malformed_error("a data record");
    for (uint32_t index = 0; index < run.block_count; ++index) {
      record.writes.push_back({run.address + index, run.is_zero ? Block::get_zero_block() : *next_block++});
    }
  }
  if (next_block != content.payload.end()) return make_malformed_error("a data record");
  return record;
}

bool is_full_row(const RowUpdate& update, const Layout& layout) {
  return update.blocks.size() == layout.get_member_count();
}

size_t count_payload_blocks(std::span<const WitnessedRow> rows) {
  size_t block_count = divide_rounding_up(rows.size() * kMaxWitnessedParityCount, kBlockWitnessCount);
  for (const WitnessedRow& row : rows) block_count += row.changed.get_count();
  return block_count;
}

RecordContent encode_intent(uint64_t data_sequence, std::span<const RowUpdate> rows, const Layout& layout,
                            std::span<const ParityWitness> witnesses, std::span<const WitnessedRow> undetermined_rows) {
  if (undetermined_rows.empty()) return encode_rows(data_sequence, rows, layout, witnesses, {});
  std::vector<RowUpdate> merged_rows;
  std::vector<ParityWitness> merged_witnesses;
  const auto merge_rows_before = [&](uint64_t end_row) {
    for (; !rows.empty() && rows.front().row < end_row; rows = rows.subspan(1)) {
      const size_t witness_count = merged_rows.emplace_back(rows.front()).witnessed_parities.get_count();
      std::ranges::copy(witnesses.first(witness_count), std::back_inserter(merged_witnesses));
      witnesses = witnesses.subspan(witness_count);
    }
  };
  for (const WitnessedRow& row : undetermined_rows) {
    merge_rows_before(row.update.row + 1);
    merged_rows.push_back(row.update);
    for (const uint32_t position : row.update.witnessed_parities)
      merged_witnesses.push_back(row.witnesses[position - layout.data_count]);
  }
  merge_rows_before(UINT64_MAX);
  return encode_rows(data_sequence, merged_rows, layout, merged_witnesses, undetermined_rows);
}

RecordContent encode_rewrite_intent(std::span<const RowUpdate> rows, const Layout& layout,
                                    std::span<const WitnessedRow> undetermined_rows) {
  RecordContent content = encode_intent(0, rows, layout, {}, undetermined_rows);
  IntentDescriptor descriptor;
  ECVOL_CHECK(decode_value(content.descriptor, descriptor));
  for (IntentDescriptor::Row& row : descriptor.rows) {
    if (!row.parities.contains(kWitnessBit)) row.parities.insert(kRewriteBit);
  }
  content.descriptor = encode_value(descriptor);
  return content;
}

Result<Intent> decode_intent(RecordContent content, const Layout& layout) {
  IntentDescriptor descriptor;
  if (!decode_value(content.descriptor, descriptor)) return make_malformed_error("an intent");
  Intent intent{.data_sequence = descriptor.data_sequence};
  auto next_block = content.payload.begin();
  uint64_t previous_row = 0;
  for (const IntentDescriptor::Row& row : descriptor.rows) {
    const bool has_witnesses = row.parities.contains(kWitnessBit);
    const BitMask parities = row.parities - kFlagBits;
    const bool has_data = row.parities.contains(kDataBit);
    const uint32_t payload_count =
        (has_data ? row.data_positions.get_count() : 0) + (has_witnesses ? 0 : parities.get_count());
    const bool can_have_witnesses =
        layout.parity_count <= kMaxWitnessedParityCount && !parities.is_empty() &&
        row.data_positions.get_count() <= std::min(kMaxWitnessedDataCount, layout.data_count - 1);
    if (row.row_increment >= layout.get_row_count() - previous_row ||
        !layout.get_data_positions().contains_all(row.data_positions) ||
        !BitMask::make_prefix(layout.parity_count).contains_all(parities) ||
        (has_witnesses ? !can_have_witnesses : row.parities.contains(kHashBit)) ||
        payload_count > content.payload.end() - next_block) {
      return make_malformed_error("an intent");
    }
    RowUpdate& update = intent.rows.emplace_back(previous_row += row.row_increment);
    update.is_rejournaled = has_data && !has_witnesses;
    intent.is_rewrite |= row.parities.contains(kRewriteBit);
    for (const uint32_t position : row.data_positions)
      update.blocks.push_back({position, has_data ? *next_block++ : Block()});
    for (uint32_t parity = 0; parity < layout.parity_count; ++parity) {
      const uint32_t position = layout.data_count + parity;
      update.blocks.push_back({position, parities.contains(parity) && !has_witnesses ? *next_block++ : Block()});
      if (parities.contains(parity) && has_witnesses) update.witnessed_parities.insert(position);
    }
    intent.witnesses.insert(intent.witnesses.end(), update.witnessed_parities.get_count(),
                            {.has_crc = !row.parities.contains(kHashBit)});
  }
  const size_t witness_count = intent.witnesses.size();
  const std::span witness_blocks(next_block, content.payload.end());
  if (witness_blocks.size() != divide_rounding_up(witness_count, kBlockWitnessCount))
    return make_malformed_error("an intent");
  for (size_t index = 0; index < witness_count; ++index) {
    std::memcpy(static_cast<void*>(&intent.witnesses[index]),
                witness_blocks[index / kBlockWitnessCount].data() + index % kBlockWitnessCount * kEncodedWitnessSize,
                kEncodedWitnessSize);
  }
  return intent;
}

}  // namespace ecvol
