#include "engine/lane/replay.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "engine/lane/parity_update.h"

namespace ecvol {
namespace {

struct BlockVersion {
  uint64_t commit_sequence = 0;
  const Block* block = nullptr;
};
using VersionIndex = absl::flat_hash_map<uint64_t, absl::InlinedVector<BlockVersion, 1>>;

// Empties the parts of unfinished requests, and lists each address's versions in commit order.
VersionIndex index_versions(const Context& context, std::vector<DataRecord>& records, uint64_t tail) {
  VersionIndex versions;
  std::vector<DataRecord*> parts;
  const auto add_versions = [&](const DataRecord& record, uint64_t sequence) {
    for (const BlockWrite& write : record.writes) versions[write.address].push_back({sequence, &write.block});
  };
  const auto discard_parts = [&] {
    if (!parts.empty()) context.counters.discarded_partial_requests.add();
    for (DataRecord* part : std::exchange(parts, {})) *part = {};
  };
  for (size_t index = 0; index < records.size(); ++index) {
    DataRecord& record = records[index];
    if (record.kind == RecordKind::kWhole) {
      add_versions(record, tail + index);
      continue;
    }
    if (record.kind == RecordKind::kFirstPart) discard_parts();
    parts.push_back(&record);
    if (record.kind != RecordKind::kLastPart || parts.front()->kind != RecordKind::kFirstPart) continue;
    for (const DataRecord* part : std::exchange(parts, {})) add_versions(*part, tail + index);
  }
  discard_parts();
  return versions;
}

const Block* find_version(const VersionIndex& versions, uint64_t address, uint64_t end_sequence) {
  const auto found = versions.find(address);
  if (found == versions.end()) return nullptr;
  const auto* const next = std::ranges::lower_bound(found->second, end_sequence, {}, &BlockVersion::commit_sequence);
  return next == found->second.begin() ? nullptr : std::prev(next)->block;
}

void merge_update(RowUpdate& merged, RowUpdate update) {
  merged.row = update.row;
  merged.witnessed_parities = update.witnessed_parities;
  for (PositionBlock& content : update.blocks) {
    auto* const old = std::ranges::find(merged.blocks, content.position, &PositionBlock::position);
    (old != merged.blocks.end() ? *old : merged.blocks.emplace_back()) = std::move(content);
  }
}

}  // namespace

Result<LaneReplay> prepare_replay(const Context& context, RecoveredJournal data, RecoveredJournal intents) {
  const Layout& layout = context.layout;
  LaneReplay replay;
  for (RecordContent& content : data.records) {
    Result<DataRecord> record = decode_data_record(std::move(content), layout);
    if (!record.ok()) return record.status();
    replay.data_records.push_back(*std::move(record));
  }
  const VersionIndex versions = index_versions(context, replay.data_records, data.state.tail);

  absl::btree_map<uint64_t, WitnessedRow> rows;
  for (size_t index = 0; index < intents.records.size(); ++index) {
    Result<Intent> intent = decode_intent(std::move(intents.records[index]), layout);
    if (!intent.ok()) return intent.status();
    const auto make_missing_error = [&] {
      return make_error(ErrorCode::kUnavailable,
                        "an intent names data records before {}, and records {} to {} were found",
                        intent->data_sequence, data.state.tail, data.state.complete_sequence);
    };
    if (intent->data_sequence > data.state.complete_sequence || data.records.empty()) return make_missing_error();
    auto next_witness = intent->witnesses.begin();
    for (RowUpdate& update : intent->rows) {
      WitnessedRow& merged = rows[update.row];
      merged.changed = {};
      merged.intent_sequence = intents.state.tail + index;
      for (auto& [position, block] : update.blocks) {
        if (position >= layout.data_count) continue;
        merged.changed.insert(position);
        if (block) continue;
        const Block* const version =
            find_version(versions, layout.get_address({update.row, position}), intent->data_sequence);
        if (version == nullptr) return make_missing_error();
        block = *version;
      }
      if (is_full_row(update, layout)) compute_full_row_parity(context, update);
      for (const uint32_t position : update.witnessed_parities)
        merged.witnesses[position - layout.data_count] = *next_witness++;
      merge_update(merged.update, std::move(update));
    }
  }
  context.counters.replayed_intents.add(intents.records.size());
  for (auto& [row, merged] : rows) {
    if (merged.update.witnessed_parities.is_empty()) {
      replay.updates.push_back(std::move(merged.update));
    } else {
      replay.witnessed_rows.push_back(std::move(merged));
    }
  }
  return replay;
}

}  // namespace ecvol
