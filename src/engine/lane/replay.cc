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

bool is_lost(const RecoveredJournal& journal, uint64_t sequence) {
  return std::ranges::binary_search(journal.lost_sequences, sequence);
}

// Whether a record from `begin` to before `end` is lost.
bool has_lost_record(const RecoveredJournal& journal, uint64_t begin, uint64_t end) {
  const auto lost = std::ranges::lower_bound(journal.lost_sequences, begin);
  return lost != journal.lost_sequences.end() && *lost < end;
}

// Empties the parts of unfinished requests, and lists each address's versions in commit order.
VersionIndex index_versions(const Context& context, std::vector<DataRecord>& records, const RecoveredJournal& journal) {
  const uint64_t tail = journal.state.tail;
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
    if (is_lost(journal, tail + index)) discard_parts();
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

const BlockVersion* find_version(const VersionIndex& versions, uint64_t address, uint64_t end_sequence) {
  const auto found = versions.find(address);
  if (found == versions.end()) return nullptr;
  const auto* const next = std::ranges::lower_bound(found->second, end_sequence, {}, &BlockVersion::commit_sequence);
  return next == found->second.begin() ? nullptr : std::prev(next);
}

void merge_update(RowUpdate& merged, RowUpdate update) {
  merged.row = update.row;
  merged.witnessed_parities = update.witnessed_parities;
  for (PositionBlock& content : update.blocks) {
    auto* const old = std::ranges::find(merged.blocks, content.position, &PositionBlock::position);
    (old != merged.blocks.end() ? *old : merged.blocks.emplace_back()) = std::move(content);
  }
}

// Leaves only whole rewritten rows in `intent`. `partial_row` has the data blocks of one that continues in a later
// intent. A row whose first or last part is missing has no home write outstanding.
void join_rewritten_rows(const Layout& layout, Intent& intent, RowUpdate& partial_row) {
  for (RowUpdate& update : std::exchange(intent.rows, {})) {
    if (!update.is_rejournaled) {
      intent.rows.push_back(std::move(update));
      continue;
    }
    if (update.blocks.front().position == 0) partial_row = {.row = update.row, .is_rejournaled = true};
    for (PositionBlock& content : update.blocks) {
      if (update.row == partial_row.row && content.position == partial_row.blocks.size())
        partial_row.blocks.push_back(std::move(content));
    }
    if (is_full_row(partial_row, layout)) intent.rows.push_back(std::exchange(partial_row, {}));
  }
}

// A lost intent may have destaged any cached block. A later intent of the block's row has encoded it, so the replay
// stores it too. Without one, the row's parity is unknown.
void add_blocks_of_lost_intents(const Layout& layout, const VersionIndex& versions, uint64_t last_lost_sequence,
                                const std::map<uint64_t, uint64_t>& data_sequences,
                                absl::btree_map<uint64_t, WitnessedRow>& rows, LaneReplay& replay) {
  std::map<uint64_t, BitMask> cached_positions;
  for (const auto& [address, list] : versions) {
    const auto [row, position] = layout.locate_block(address);
    cached_positions[row].insert(position);
  }
  for (const auto& [row, positions] : cached_positions) {
    const auto merged = rows.find(row);
    const uint64_t data_sequence = merged != rows.end() ? data_sequences.at(row) : 0;
    const bool has_later_intent = merged != rows.end() && merged->second.intent_sequence > last_lost_sequence;
    for (const uint32_t position : positions) {
      const uint64_t address = layout.get_address({row, position});
      const BlockVersion* const version = find_version(versions, address, data_sequence);
      if (!has_later_intent && version != &versions.at(address).back()) {
        replay.uncertain_positions[row].insert(position);
      } else if (version != nullptr && !merged->second.changed.contains(position)) {
        RowUpdate& update = merged->second.update;
        merge_update(update, {row, {{position, *version->block}}, update.witnessed_parities});
      }
    }
    if (!replay.uncertain_positions.contains(row)) continue;
    // The lost intent's `data_sequence` is unknown, so each version of each block may have been its newest one.
    std::map<uint64_t, RowUpdate> writes_by_sequence;
    for (const uint32_t position : positions) {
      for (const BlockVersion& version : versions.at(layout.get_address({row, position})))
        merge_update(writes_by_sequence[version.commit_sequence], {row, {{position, *version.block}}});
    }
    RowUpdate state;
    for (const auto& [sequence, writes] : writes_by_sequence) {
      merge_update(state, writes);
      if (sequence >= data_sequence) replay.journaled_states[row].push_back(state);
    }
  }
}

}  // namespace

Result<LaneReplay> prepare_replay(const Context& context, RecoveredJournal data, RecoveredJournal intents) {
  const Layout& layout = context.layout;
  LaneReplay replay;
  for (RecordContent& content : data.records) {
    const bool is_empty = is_lost(data, data.state.tail + replay.data_records.size());
    Result<DataRecord> record = is_empty ? DataRecord{} : decode_data_record(std::move(content), layout);
    if (!record.ok()) return record.status();
    replay.data_records.push_back(*std::move(record));
  }
  const VersionIndex versions = index_versions(context, replay.data_records, data);

  absl::btree_map<uint64_t, WitnessedRow> rows;
  std::map<uint64_t, uint64_t> data_sequences;    // Of each row's last intent, if another intent is lost.
  std::map<uint64_t, BitMask> unknown_positions;  // By row: the last intent for these names a lost record.
  RowUpdate partial_row;
  for (size_t index = 0; index < intents.records.size(); ++index) {
    if (is_lost(intents, intents.state.tail + index)) continue;
    Result<Intent> intent = decode_intent(std::move(intents.records[index]), layout);
    if (!intent.ok()) return intent.status();
    if (intent->is_rewrite) join_rewritten_rows(layout, *intent, partial_row);
    const auto make_missing_error = [&] {
      return make_error(ErrorCode::kUnavailable,
                        "an intent names data records before {}, and records {} to {} were found",
                        intent->data_sequence, data.state.tail, data.state.complete_sequence);
    };
    if (intent->data_sequence > data.state.complete_sequence ||
        (data.records.empty() && !std::ranges::all_of(intent->rows, &RowUpdate::is_rejournaled)))
      return make_missing_error();
    auto next_witness = intent->witnesses.begin();
    for (RowUpdate& update : intent->rows) {
      WitnessedRow& merged = rows[update.row];
      merged.changed = {};
      merged.intent_sequence = intents.state.tail + index;
      if (!intents.lost_sequences.empty()) data_sequences[update.row] = intent->data_sequence;
      for (auto& [position, block] : update.blocks) {
        if (position >= layout.data_count) continue;
        merged.changed.insert(position);
        if (const auto unknown = unknown_positions.find(update.row); unknown != unknown_positions.end())
          unknown->second.erase(position);
        if (block) continue;
        const BlockVersion* const version =
            find_version(versions, layout.get_address({update.row, position}), intent->data_sequence);
        if (has_lost_record(data, version != nullptr ? version->commit_sequence : 0, intent->data_sequence)) {
          replay.uncertain_positions[update.row].insert(position);
          unknown_positions[update.row].insert(position);
        } else if (version == nullptr) {
          return make_missing_error();
        }
        block = version != nullptr ? *version->block : Block::get_zero_block();
      }
      if (is_full_row(update, layout)) compute_full_row_parity(context, update);
      for (const uint32_t position : update.witnessed_parities)
        merged.witnesses[position - layout.data_count] = *next_witness++;
      merge_update(merged.update, std::move(update));
    }
  }
  context.counters.replayed_intents.add(intents.records.size());
  if (!intents.lost_sequences.empty())
    add_blocks_of_lost_intents(layout, versions, intents.lost_sequences.back(), data_sequences, rows, replay);
  for (auto& [row, merged] : rows) {
    if (const auto uncertain = replay.uncertain_positions.find(row); uncertain != replay.uncertain_positions.end()) {
      RowUpdate& state = replay.journaled_states[row].emplace_back(RowUpdate{.row = row});
      for (const PositionBlock& content : merged.update.blocks) {
        if (content.position < layout.data_count) uncertain->second.insert(content.position);
        if (!unknown_positions[row].contains(content.position)) state.blocks.push_back(content);
      }
      // The lost records may have written other blocks, so that the surviving versions were destaged.
      if (!unknown_positions[row].is_empty()) replay.journaled_states[row].push_back(std::move(merged.update));
    } else if (merged.update.witnessed_parities.is_empty()) {
      replay.updates.push_back(std::move(merged.update));
    } else {
      replay.witnessed_rows.push_back(std::move(merged));
    }
  }
  return replay;
}

}  // namespace ecvol
