// Which blocks a general window reads, and for which members it waits.
#include <algorithm>

#include "engine/array/row_reader.h"
#include "engine/rebuild/window.h"

namespace ecvol {
namespace {
// A block may change faster than its member can be read, so further waits of a window exclude the destages.
constexpr int kMaxAdmittingWaitCount = 4;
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
    // A trim frees an extent without zeroing its parity, and may do so after the scrub has passed over the free ones.
    const ExtentState state = array_.get_extent_state(row.row / layout_.get_extent_row_count());
    row.is_allocated = state == ExtentState::kAllocated || (state == ExtentState::kFree && reads_free_rows);
    if (!row.is_allocated) continue;
    allocated_rows.push_back(row.row);
    // A media error would invalidate a parity that the row's replay still needs (W4).
    if (array_.undetermined_rows.contains(row.row)) continue;
    const WindowRow& blocks = reader_->get_row(index);
    const BitMask unread = blocks.get_unread_positions() & blocks.valid;
    const BitMask preferred = unread & layout_.get_positions(row.row, members);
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
  if (job_.targets.empty() || !row.checksums || !row.evidence.lost.is_empty()) return true;
  return row.checksums->check != RowCheck::kUnused && (!row.checksums->can_verify() || row.checksums->is_unconverted);
}

BitMask Window::try_verify_row(Row& row, const WindowRow& blocks) {
  const auto get_marked_data = [&](RowMark mark) {
    return array_.get_marked_positions(row.row, layout_.get_data_positions() - blocks.published, mark);
  };
  RowEvidence& evidence = row.evidence;
  evidence = {.row = row.row,
              .available = blocks.present,
              .lost = get_marked_data(RowMark::kLost),
              .published = blocks.published,
              .suspect = blocks.suspect};
  row.marked_lost = evidence.lost;
  if (row.checksums && !row.checksums->can_verify() && array_.is_loss_provisional(row.row)) evidence.lost = {};
  const BitMask unread = blocks.get_unread_positions();
  if (needs_every_block(row) && !(unread & blocks.valid).is_empty()) return unread & blocks.valid;
  if (!evidence.lost.is_empty()) evidence.contradicted = get_marked_data(RowMark::kContradicted);
  for (const uint32_t position : blocks.present) evidence.blocks[position] = blocks.blocks[position].data();
  row.unreadable = blocks.unreadable;
  row.unread = blocks.valid - blocks.present;
  evidence.doubtful = evidence.suspect - array_.get_marked_positions(row.row, evidence.suspect, RowMark::kUnreadable);
  row.verdict = compute_verdict(row.checksums.value_or(RowChecksums{.check = RowCheck::kParity}), evidence);
  if (unread.is_empty() && row.verdict->known != layout_.get_data_positions()) try_verify_lost_blocks(row);
  if (unread.is_empty() && row.verdict->known != layout_.get_data_positions()) accept_returned_blocks(row);
  if (row.verdict->known == layout_.get_data_positions()) return {};
  if (unread.is_empty()) {
    // A disconnected member's suspect block may be readable when it returns.
    row.unreadable = blocks.suspect - blocks.present;
    return {};
  }
  row.verdict.reset();
  return (unread & blocks.valid).is_empty() ? unread : unread & blocks.valid;
}

RowVerdict Window::compute_verdict(const RowChecksums& checksums, const RowEvidence& evidence) const {
  RowVerdict verdict = verify_row(layout_, array_.context.code, checksums, evidence);
  RowEvidence sources = evidence;
  if (sources.available.get_count() > layout_.data_count) sources.available = sources.available - sources.suspect;
  if (checksums.check != RowCheck::kParity || sources.available.get_count() != layout_.data_count) return verdict;
  // Suspect blocks that agree are spare ones. As in verify_row(), the doubtful ones confirm only a complete row.
  if (verdict.differing.is_empty() && (evidence.available == layout_.get_all_members() ||
                                       (evidence.available - evidence.doubtful).get_count() > layout_.data_count)) {
    return verdict;
  }
  // The row has lost its entries, and has no spare parity.
  const BitMask distrusted = layout_.get_positions(evidence.row, array_.checksums.get_distrusted_members());
  const BitMask unconfirmed =
      find_unconfirmed_blocks(layout_, array_.context.code, checksums, sources, distrusted - evidence.published);
  verdict.known = verdict.known - (unconfirmed - evidence.published);
  return verdict;
}

void Window::try_verify_lost_blocks(Row& row) const {
  RowEvidence evidence = row.evidence;
  const bool has_returned_block = !(evidence.suspect & evidence.available).is_empty();
  if (!row.checksums || evidence.lost.is_empty() || !evidence.contradicted.is_empty() || !has_returned_block ||
      !row.unread.is_empty())
    return;
  evidence.lost = {};
  const auto try_checksums = [&](const RowChecksums& checksums) {
    RowVerdict verdict = compute_verdict(checksums, evidence);
    if (verdict.known != layout_.get_data_positions()) return false;
    // A placeholder fails its check through no fault of its member.
    verdict.differing = verdict.differing | (verdict.corrupt & row.marked_lost);
    verdict.corrupt = verdict.corrupt - row.marked_lost;
    row.verdict = std::move(verdict);
    return true;
  };
  // The conversion gives kLostEntry to a block that had several candidates, so only an unreadable one has a CRC left.
  RowChecksums with_crcs = *row.checksums;
  with_crcs.is_unconverted = true;
  if (row.checksums->check == RowCheck::kEntries && (row.checksums->is_unconverted || try_checksums(with_crcs))) return;
  if (!array_.validity.is_codeword_intact(row.row) || !row.verdict.value().corrupt.is_empty()) return;
  for (const uint32_t position : row.checksums->can_verify() ? row.marked_lost : BitMask{}) {
    if (row.checksums->entries[position] != kLostEntry) return;
  }
  try_checksums({.check = RowCheck::kParity});
}

void Window::accept_returned_blocks(Row& row) const {
  RowEvidence evidence = row.evidence;
  const bool is_refuted =
      array_.validity.is_codeword_intact(row.row) &&
      (evidence.available - evidence.doubtful - row.verdict.value().corrupt).get_count() > layout_.data_count;
  if (row.marked_lost.is_empty() || !row.checksums || row.checksums->check == RowCheck::kWriteVersion || is_refuted)
    return;
  const BitMask distrusted = layout_.get_positions(row.row, array_.validity.get_distrusted_members());
  for (const uint32_t position :
       (layout_.get_data_positions() & evidence.available & evidence.suspect) - evidence.doubtful - distrusted) {
    if (!row.checksums->can_verify() || row.checksums->entries[position] == kLostEntry)
      evidence.published.insert(position);
  }
  if (evidence.published != row.evidence.published) row.verdict = compute_verdict(*row.checksums, evidence);
}

}  // namespace ecvol
