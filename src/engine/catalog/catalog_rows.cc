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
      for (const uint32_t member : layout_.get_all_members()) submit_reads(member);
      if (std::ranges::max(request_counts_) == 0) break;
      redundant_read_deadline =
          is_decodable ? std::min(redundant_read_deadline, get_time() + array_.context.timeouts.redundant_read_timeout)
                       : kNoDeadline;
      co_await answered_.wait(ticket, std::min({deadline, redundant_read_deadline, get_time() + kMemberPollInterval}));
    }
    for (CatalogRow& row : rows_) {
      for (const uint32_t position : row.unreachable) {
        if (session_ids_[layout_.get_member(row.row, position)] != kNoSession) row.pending.insert(position);
      }
      const BitMask marked = array_.get_marked_positions(row.row, row.present - row.published, RowMark::kRepairable);
      row.doubtful = marked - array_.get_marked_positions(row.row, marked, RowMark::kUnreadable);
      row.present = row.present - row.doubtful;
    }
    co_return std::exchange(rows_, {});
  }

 private:
  struct Target {
    size_t row_index = 0;
    uint32_t version = 0;
  };

  // Returns whether every row has k blocks, or all that it can ever have.
  bool refresh_rows() {
    // The sessions are read before the validity: a disk that is replaced is invalid before its session starts.
    for (const uint32_t member : layout_.get_all_members())
      session_ids_[member] = array_.sessions.get_session_id(member);
    bool is_decodable = true;
    for (CatalogRow& row : rows_) {
      row.lost = array_.get_marked_positions(row.row, layout_.get_data_positions(), RowMark::kLost);
      array_.overlay.refresh_snapshot(row);
      if (row.present.get_count() >= layout_.data_count && array_.validity.has_true_codeword(row.row)) row.lost = {};
      const BitMask valid_members = layout_.get_all_members() - array_.validity.get_invalid_members(row.row);
      row.unreachable = layout_.get_positions(row.row, valid_members) - row.present;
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

  void submit_reads(uint32_t member) {
    if (session_ids_[member] == kNoSession || request_counts_[member] != 0) return;
    const size_t max_block_count = failed_members_.contains(member) ? 1 : kMaxMergedBlockCount;
    MemberIo io;
    std::vector<Target> targets;
    for (size_t index = 0; index < rows_.size(); ++index) {
      const CatalogRow& row = rows_[index];
      const uint32_t position = layout_.get_position(row.row, member);
      if (!row.unreachable.contains(position) && !should_retry_block(index, member)) continue;
      io.add_range(layout_.get_row_offset(row.row), kBlockSize);
      io.add_block(Block::allocate());
      targets.push_back({index, row.versions[position]});
      if (targets.size() == max_block_count) submit_read(member, std::exchange(io, {}), std::exchange(targets, {}));
    }
    if (!targets.empty()) submit_read(member, std::move(io), std::move(targets));
  }

  void submit_read(uint32_t member, MemberIo io, std::vector<Target> targets) {
    ++request_counts_[member];
    channels_.submit(member, session_ids_[member], std::move(io),
                     [self = shared_from_this(), member, session_id = session_ids_[member],
                      targets = std::move(targets)](const Status& status, MemberIo& completed_io) {
                       if (!self->rows_.empty()) self->store_blocks(member, session_id, targets, status, completed_io);
                     });
  }

  void store_blocks(uint32_t member, SessionId session_id, const std::vector<Target>& targets, const Status& status,
                    MemberIo& io) {
    if (absl::IsDataLoss(status)) failed_members_.insert(member);
    for (size_t index = 0; index < targets.size(); ++index) {
      CatalogRow& row = rows_[targets[index].row_index];
      const uint32_t position = layout_.get_position(row.row, member);
      if (absl::IsDataLoss(status) && targets.size() == 1) {
        failed_positions_[targets[index].row_index].insert(position);
        array_.report_media_error(row.row, member, targets[index].version, session_id);
      }
      if (!status.ok() || row.present.contains(position)) continue;
      row.present.insert(position);
      row.blocks[position] = std::move(io.blocks[index]);
      row.versions[position] = targets[index].version;
    }
    if (--request_counts_[member] == 0) answered_.notify_all();
  }

  Array& array_;
  const Layout& layout_;
  Channels& channels_;
  const bool reads_every_block_;
  std::vector<CatalogRow> rows_;           // Empty once the read has ended.
  std::vector<BitMask> failed_positions_;  // By row index. They have had a media error in this read.
  std::array<SessionId, kMaxMemberCount> session_ids_{};
  std::array<size_t, kMaxMemberCount> request_counts_{};  // Outstanding, by member.
  BitMask failed_members_;  // After a media error a member is read block by block, to find the unreadable ones.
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
