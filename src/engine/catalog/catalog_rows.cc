#include "engine/catalog/catalog_rows.h"

#include <algorithm>

#include "engine/array/row_reader.h"

namespace ecvol {
namespace {

constexpr size_t kMaxMergedBlockCount = 64;
constexpr Duration kMemberPollInterval = 10ms;

// Shared with the disk requests, which outlive the read if a member is late.
class CatalogRowReader : public std::enable_shared_from_this<CatalogRowReader> {
 public:
  CatalogRowReader(Array& array, Channels& channels, const std::vector<uint64_t>& rows, bool reads_every_block)
      : array_(array),
        layout_(array.context.layout),
        channels_(channels),
        reads_every_block_(reads_every_block),
        rows_(rows.size()),
        failed_positions_(rows.size()) {
    for (size_t index = 0; index < rows.size(); ++index) rows_[index].row = rows[index];
  }

  Task<std::vector<CatalogRow>> read_rows(TimePoint deadline) {
    TimePoint redundant_read_deadline = kNoDeadline;
    while (true) {
      const uint64_t ticket = answered_.get_ticket();
      const bool is_decodable = refresh_rows() && !reads_every_block_;
      if (array_.context.scope.is_stopped() || get_time() >= std::min(deadline, redundant_read_deadline)) break;
      for (const uint32_t slot : connected_slots_) submit_reads(slot);
      if (std::ranges::max(request_counts_) == 0) break;
      redundant_read_deadline =
          is_decodable ? std::min(redundant_read_deadline, get_time() + array_.context.timeouts.redundant_read_timeout)
                       : kNoDeadline;
      co_await answered_.wait(ticket, std::min({deadline, redundant_read_deadline, get_time() + kMemberPollInterval}));
    }
    for (CatalogRow& row : rows_) {
      for (const uint32_t position : row.unreachable) {
        if (connected_slots_.contains(row.get_slot(layout_, position))) row.pending.insert(position);
      }
      const BitMask marked =
          array_.get_marked_positions(row.row, row.present - row.published - row.mirrored, RowMark::kRepairable);
      row.doubtful = marked - array_.get_marked_positions(row.row, marked, RowMark::kUnreadable);
      row.present = row.present - row.doubtful;
    }
    co_return std::exchange(rows_, {});
  }

 private:
  struct Target {
    size_t row_index = 0;
    uint32_t position = 0;
    uint32_t version = 0;
  };

  // Returns whether every row has k blocks, or all that it can ever have.
  bool refresh_rows() {
    // The sessions are read before the validity: a disk that is replaced is invalid before its session starts.
    session_ids_ = array_.sessions.list_session_ids();
    connected_slots_ = {};
    for (uint32_t slot = 0; slot < session_ids_.size(); ++slot) {
      if (session_ids_[slot] != kNoSession) connected_slots_.insert(slot);
    }
    bool is_decodable = true;
    for (CatalogRow& row : rows_) {
      row.lost = array_.get_marked_positions(row.row, layout_.get_data_positions(), RowMark::kLost);
      array_.overlay.refresh_snapshot(row);
      if (row.present.get_count() >= layout_.data_count && array_.validity.has_true_codeword(row.row)) row.lost = {};
      const BitMask valid_members = layout_.get_all_members() - array_.validity.get_invalid_members(row.row);
      for (const uint32_t position : layout_.get_all_members() - row.present) {
        const uint32_t member = layout_.get_member(row.row, position);
        row.set_slot(layout_, position,
                     array_.validity.select_slot(member, row.row, connected_slots_).value_or(member));
      }
      row.unreachable = (layout_.get_positions(row.row, valid_members) | row.mirrored) - row.present;
      is_decodable &= row.present.get_count() >= layout_.data_count || row.unreachable.is_empty();
    }
    return is_decodable;
  }

  // Whether to read a marked block, whose media error may have ended (V9).
  bool should_retry_block(size_t row_index, uint32_t member) const {
    const CatalogRow& row = rows_[row_index];
    const Validity& validity = array_.validity;
    return reads_every_block_ &&
           !(row.present | failed_positions_[row_index]).contains(layout_.get_position(row.row, member)) &&
           validity.has_mark(member, RowMark::kRepairable, row.row) && row.row < validity.get_cursor(member) &&
           !validity.has_mark(member, RowMark::kDirty, row.row);
  }

  void submit_reads(uint32_t slot) {
    if (request_counts_[slot] != 0) return;
    const uint32_t member = array_.validity.get_member(slot);
    const size_t max_block_count = failed_slots_.contains(slot) ? 1 : kMaxMergedBlockCount;
    MemberIo io;
    std::vector<Target> targets;
    for (size_t index = 0; index < rows_.size(); ++index) {
      const CatalogRow& row = rows_[index];
      const uint32_t position = layout_.get_position(row.row, member);
      if (row.get_slot(layout_, position) != slot) continue;
      if (!row.unreachable.contains(position) && !should_retry_block(index, member)) continue;
      io.add_range(layout_.get_row_offset(row.row), kBlockSize);
      io.add_block(Block::allocate());
      targets.push_back({index, position, row.versions[position]});
      if (targets.size() == max_block_count) submit_read(slot, std::exchange(io, {}), std::exchange(targets, {}));
    }
    if (!targets.empty()) submit_read(slot, std::move(io), std::move(targets));
  }

  void submit_read(uint32_t slot, MemberIo io, std::vector<Target> targets) {
    ++request_counts_[slot];
    channels_.submit(slot, session_ids_[slot], std::move(io),
                     [self = shared_from_this(), slot, session_id = session_ids_[slot], targets = std::move(targets)](
                         const Status& status, MemberIo& completed_io) {
                       if (!self->rows_.empty()) self->store_blocks(slot, session_id, targets, status, completed_io);
                     });
  }

  void store_blocks(uint32_t slot, SessionId session_id, const std::vector<Target>& targets, const Status& status,
                    MemberIo& io) {
    if (absl::IsDataLoss(status)) failed_slots_.insert(slot);
    for (size_t index = 0; index < targets.size(); ++index) {
      CatalogRow& row = rows_[targets[index].row_index];
      const uint32_t position = targets[index].position;
      if (absl::IsDataLoss(status) && targets.size() == 1) {
        failed_positions_[targets[index].row_index].insert(position);
        array_.report_media_error(row.row, slot, targets[index].version, session_id);
      }
      if (!status.ok() || row.present.contains(position)) continue;
      row.present.insert(position);
      row.set_slot(layout_, position, slot);
      row.blocks[position] = std::move(io.blocks[index]);
      row.versions[position] = targets[index].version;
    }
    if (--request_counts_[slot] == 0) answered_.notify_all();
  }

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  const bool reads_every_block_;
  std::vector<CatalogRow> rows_;           // Empty once the read has ended.
  std::vector<BitMask> failed_positions_;  // By row index. They have had a media error in this read.
  std::vector<SessionId> session_ids_;
  BitMask connected_slots_;
  std::array<size_t, kMaxSlotCount> request_counts_{};  // Outstanding, by slot.
  BitMask failed_slots_;  // After a media error a disk is read block by block, to find the unreadable ones.
  Notifier answered_;
};

}  // namespace

Task<Result<std::vector<CatalogRow>>> read_catalog_rows(Array& array, Channels& channels, std::vector<uint64_t> rows,
                                                        bool reads_every_block, TimePoint deadline) {
  const auto reader = std::make_shared<CatalogRowReader>(array, channels, rows, reads_every_block);
  std::vector<CatalogRow> results = co_await reader->read_rows(deadline);
  const std::vector<std::optional<RowChecksums>> checksums = co_await read_checksums(array, channels, rows);
  for (size_t index = 0; index < results.size(); ++index) {
    const std::optional<RowChecksums>& row_checksums = checksums[index];
    if (!row_checksums) co_return array.context.make_wait_error("enough members to read the checksums of the catalog");
    results[index].checksums = *row_checksums;
  }
  co_return results;
}

}  // namespace ecvol
