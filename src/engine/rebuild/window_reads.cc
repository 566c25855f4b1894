// Which blocks a general window reads, and for which members it waits.
#include <algorithm>

#include "engine/array/row_reader.h"
#include "engine/rebuild/window.h"

namespace ecvol {
namespace {
// A block may change faster than its member can be read, so further waits of a window exclude the destages.
constexpr int kMaxAdmittingWaitCount = 4;

// Whether the row's CRC entries are in an undecodable block of the table, which no merge has given up.
bool may_crcs_return(const ChecksumTable& table, const RowChecksums& checksums, uint64_t row) {
  if (checksums.check != RowCheck::kParity || !checksums.is_unconverted) return false;
  const ChecksumTable::Coverage coverage = table.get_coverage();
  const auto contains_row = [row](RowRange rows) { return rows.overlaps({row, row + 1}); };
  return !contains_row(coverage.uncovered_rows) && std::ranges::none_of(coverage.later_uncovered_rows, contains_row);
}
}  // namespace

Task<> Window::read_rows(BitMask failed_members) {
  TimePoint start_time = get_time();
  int wait_count = 0;
  co_await start_round(failed_members);
  for (BitMask members = reader_->get_busy_members(); !array_.context.scope.is_stopped(); start_time = get_time()) {
    const TimePoint deadline = start_time + array_.context.options.absence_timeout;
    co_await reader_->wait_for_members(members, layout_.parity_count, deadline);
    co_await reader_->wait_for_members(members, 0, std::min(deadline, get_late_time(channels_, start_time)));
    const BitMask late_members = reader_->get_busy_members();
    members = verify_rows();
    if (members.is_empty()) break;
    if ((members & late_members).is_empty()) continue;
    // The later windows of a rebuild keep their fences until this one ends, so it leaves these rows to a repair.
    const bool is_rebuild = !job_.targets.empty() && !job_.is_repair;
    while (fence_ != nullptr && !(is_rebuild && reader_->get_failing_members().contains_all(members))) {
      if (wait_count < kMaxAdmittingWaitCount) fence_->admit_destages();
      const TimePoint poll_time = get_time() + array_.context.timeouts.redundant_read_timeout;
      if (co_await reader_->wait_for_members(members, members.get_count() - 1, poll_time)) break;
    }
    const bool has_answer = !reader_->get_busy_members().contains_all(members);
    if (fence_ != nullptr && wait_count++ < kMaxAdmittingWaitCount) {
      co_await fence_->exclude_destages();
      co_await start_round({});
    }
    members = verify_rows();
    if (!has_answer) break;
  }
  reader_->cancel_queued_reads();
}

// Takes the state of the rows under the exclusive fence, and reads what the responsive members can add.
Task<> Window::start_round(BitMask failed_members) {
  reader_->refresh_rows();
  const BitMask members =
      job_.targets.empty() ? layout_.get_all_members()
                           : failed_members | channels_.get_responsive_members(get_time(), channels_.get_hedge_delay());
  const bool reads_free_rows = job_.targets.empty() && array_.checksums.get_coverage().uncovered_rows.get_count() == 0;
  std::vector<uint64_t> allocated_rows;
  for (size_t index = 0; index < rows_.size(); ++index) {
    Row& row = rows_[index];
    row.verdict.reset();
    row.is_extent_state_known = array_.is_extent_state_known(row.row);
    // A trim frees an extent without zeroing its parity, and may do so after the scrub has passed over the free ones.
    const ExtentState state = array_.get_extent_state(row.row / layout_.get_extent_row_count());
    row.is_allocated = state == ExtentState::kAllocated || (state == ExtentState::kFree && reads_free_rows);
    if (!row.is_allocated) continue;
    allocated_rows.push_back(row.row);
    // A media error would invalidate a parity that the row's replay still needs (W4).
    if (array_.undetermined_rows.contains(row.row)) continue;
    const WindowRow& blocks = reader_->get_row(index);
    const BitMask unread = blocks.get_unread_positions() & blocks.valid;
    const BitMask preferred = (unread & layout_.get_positions(row.row, members)) - blocks.mirrored;
    reader_->add_reads(index, (preferred | blocks.present).get_count() >= layout_.data_count ? preferred : unread);
  }
  reader_->submit_reads();
  // This follows the overlay's snapshot: a row of the table is in use before it leaves the overlay.
  const std::vector<std::optional<RowChecksums>> checksums = co_await read_checksums(array_, channels_, allocated_rows);
  auto next = checksums.begin();
  for (Row& row : rows_) {
    if (row.is_allocated) row.checksums = *next++;
  }
}

BitMask Window::verify_rows() {
  BitMask members;
  for (size_t index = 0; index < rows_.size(); ++index) {
    Row& row = rows_[index];
    if (!row.is_allocated || row.verdict || array_.undetermined_rows.contains(row.row)) continue;
    const BitMask positions = try_verify_row(row, reader_->get_row(index));
    reader_->add_reads(index, positions);
    for (const uint32_t position : positions) members.insert(layout_.get_member(row.row, position));
  }
  reader_->submit_reads();
  return members;
}

bool Window::needs_every_block(const Row& row) const {
  if (job_.targets.empty() || !row.checksums || !get_open_positions(layout_, row).is_empty()) return true;
  return row.checksums->check != RowCheck::kUnused && (!row.checksums->can_verify() || row.checksums->is_unconverted);
}

BitMask Window::find_failed_retries(const WindowRow& blocks) const {
  if (job_.failed_retries == nullptr || !job_.failed_retries->contains(blocks.row)) return {};
  const BitMask members = job_.failed_retries->at(blocks.row) & layout_.get_all_members();
  return layout_.get_positions(blocks.row, members) & blocks.suspect;
}

BitMask Window::find_untried_positions(const WindowRow& blocks) const {
  if (!job_.is_discard) return {};
  BitMask positions = (blocks.suspect & blocks.disconnected) - blocks.unreadable;
  for (const uint32_t position : blocks.unreadable) {
    const FailedReads& failed_reads =
        array_.sessions.get_activity(layout_.get_member(blocks.row, position)).failed_reads;
    if (failed_reads.get_state({layout_.get_row_offset(blocks.row), kBlockSize}, get_time()) !=
        FailedReads::State::kNormal)
      positions.insert(position);
  }
  return positions;
}

BitMask Window::try_verify_row(Row& row, const WindowRow& blocks) {
  const BitMask stored_data = layout_.get_data_positions() - blocks.published;
  RowEvidence& evidence = row.evidence;
  evidence = {.row = row.row,
              .available = blocks.present,
              .lost = array_.get_marked_positions(row.row, stored_data, RowMark::kLost),
              .published = blocks.published,
              .suspect = blocks.suspect};
  const BitMask failed_retries = find_failed_retries(blocks);
  const BitMask unread = blocks.get_unread_positions() - failed_retries;
  if (needs_every_block(row) && !(unread & blocks.valid).is_empty()) return unread & blocks.valid;
  evidence.contradicted = array_.get_marked_positions(row.row, evidence.lost, RowMark::kContradicted);
  row.unproven = array_.get_marked_positions(row.row, evidence.lost, RowMark::kUnproven);
  if (array_.validity.has_unmarked_placeholders() && row.checksums && row.checksums->check == RowCheck::kEntries) {
    for (const uint32_t position : stored_data) {
      if (row.checksums->entries[position] == kLostEntry) row.unproven.insert(position);
    }
    add_marks(row, row.unproven, RowMark::kUnproven);
    evidence.lost = evidence.lost | row.unproven;
  }
  for (const uint32_t position : blocks.present) evidence.blocks[position] = blocks.blocks[position].data();
  row.unreadable = blocks.unreadable - blocks.present;
  row.unread = (blocks.valid | (find_untried_positions(blocks) - failed_retries)) - blocks.present;
  row.mirrored = blocks.mirrored & blocks.present;
  evidence.doubtful = evidence.suspect - array_.get_marked_positions(row.row, evidence.suspect, RowMark::kUnreadable);
  row.has_readable_blocks = !unread.is_empty();
  row.distrusted = layout_.get_positions(row.row, array_.validity.get_distrusted_members());
  row.is_lost_mark_due = job_.allowed_step >= LossStep::kLostMarks;
  row.are_unverified_reads_allowed = array_.checksums.are_unverified_reads_allowed(row.row);
  row.is_data_loss_accepted = job_.is_discard;
  row.distrusted_choice = job_.distrusted_choice;
  row.verdict = prove_row(coding_, row);
  if (row.verdict->known == layout_.get_data_positions()) return {};
  if (unread.is_empty()) {
    if (try_replace_corrupt_blocks(row)) return try_verify_row(row, blocks);
    // A disconnected member's suspect block may be readable when it returns.
    row.unreadable = blocks.suspect - blocks.present;
    row.superseded = array_.undetermined_rows.get_superseded_positions(row.row);
    row.may_crcs_return = row.checksums && may_crcs_return(array_.checksums, *row.checksums, row.row);
    return {};
  }
  row.verdict.reset();
  return (unread & blocks.valid).is_empty() ? unread : unread & blocks.valid;
}

bool Window::try_replace_corrupt_blocks(Row& row) {
  if (array_.sessions.get_members_with_connected_mirror().is_empty()) return false;
  // The report needs the slot and the bytes of the block that is dropped.
  const RowSnapshot source = get_blocks(row);
  bool has_replaced = false;
  for (const uint32_t position : row.verdict.value().corrupt) {
    if (!reader_->try_replace_block(&row - rows_.data(), position)) continue;
    array_.report_corruption(source, position, std::nullopt, /*is_published=*/false, source.blocks[position].data());
    has_replaced = true;
  }
  if (has_replaced) row.verdict.reset();
  return has_replaced;
}

// The parity holds the decoded value of a contradicted block, so a copy keeps both values if it gets the stored one.
bool Window::needs_stored_candidate(const Row& row, const WindowTarget& target) const {
  const Validity& validity = array_.validity;
  return target.slot != target.member &&
         row.evidence.contradicted.contains(layout_.get_position(row.row, target.member)) &&
         row.row < validity.get_cursor(target.member) && !validity.has_mark(target.member, RowMark::kDirty, row.row);
}

Task<> Window::read_stored_candidates() {
  for (const WindowTarget& target : job_.targets) {
    for (Row& row : rows_) {
      const SessionId session_id = array_.sessions.get_session_id(target.member);
      if (!row.verdict || session_id == kNoSession || !needs_stored_candidate(row, target)) continue;
      row.stored_candidate =
          co_await read_slot_block(channels_, target.member, session_id, layout_.get_row_offset(row.row));
    }
  }
}

}  // namespace ecvol
