// Which blocks a general window reads, and for which members it waits.
#include <algorithm>
#include <cstring>

#include "engine/array/row_reader.h"
#include "engine/rebuild/window.h"

namespace ecvol {
namespace {
// A block may change faster than its member can be read, so further waits of a window exclude the destages.
constexpr int kMaxAdmittingWaitCount = 4;

bool is_confirmed_by_spare_block(const Layout& layout, const RowEvidence& evidence, const RowVerdict& verdict) {
  return count_confirming_blocks(layout, evidence, evidence.available - verdict.differing) > layout.data_count;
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
  row.distrusted = layout_.get_positions(row.row, array_.validity.get_distrusted_members());
  if (job_.distrusted_choice == DistrustedBlockChoice::kBelieve) row.distrusted = {};
  if (row.checksums && !row.checksums->can_verify() && array_.validity.is_codeword_intact(row.row)) evidence.lost = {};
  const BitMask unread = blocks.get_unread_positions();
  if (needs_every_block(row) && !(unread & blocks.valid).is_empty()) return unread & blocks.valid;
  if (!evidence.lost.is_empty()) evidence.contradicted = get_marked_data(RowMark::kContradicted);
  for (const uint32_t position : blocks.present) evidence.blocks[position] = blocks.blocks[position].data();
  row.unreadable = blocks.unreadable;
  row.unread = blocks.valid - blocks.present;
  evidence.doubtful = evidence.suspect - array_.get_marked_positions(row.row, evidence.suspect, RowMark::kUnreadable);
  if (unread.is_empty()) {
    decide_row(row);
  } else {
    row.verdict = compute_verdict(row, row.checksums.value_or(RowChecksums{.check = RowCheck::kParity}), evidence);
  }
  if (row.verdict->known == layout_.get_data_positions()) return {};
  if (unread.is_empty()) {
    // A disconnected member's suspect block may be readable when it returns.
    row.unreadable = blocks.suspect - blocks.present;
    return {};
  }
  row.verdict.reset();
  return (unread & blocks.valid).is_empty() ? unread : unread & blocks.valid;
}

void Window::decide_row(Row& row) const {
  row.verdict = compute_verdict(row, row.checksums.value_or(RowChecksums{.check = RowCheck::kParity}), row.evidence);
  if (row.verdict->known != layout_.get_data_positions()) try_verify_lost_blocks(row);
  if (row.verdict->known != layout_.get_data_positions()) accept_returned_blocks(row);
  if (row.verdict->known != layout_.get_data_positions()) try_verify_restorable_blocks(row);
}

bool Window::has_consent(const Row& row) const {
  if (!row.checksums || row.checksums->is_loading) return false;
  return (job_.is_discard && row.unread.is_empty()) || array_.checksums.is_belief_accepted(row.row);
}

RowVerdict Window::compute_verdict(const Row& row, const RowChecksums& checksums, const RowEvidence& evidence) const {
  RowVerdict verdict = verify_row(layout_, array_.context.code, checksums, evidence);
  // A row that has never had entries is believed as it is, unless its valid blocks have contradicted each other.
  const bool needs_spare_block =
      checksums.check == RowCheck::kParity ||
      (checksums.check == RowCheck::kNone &&
       !((row.marked_lost & evidence.available) - evidence.suspect - evidence.lost).is_empty());
  if (!needs_spare_block || is_confirmed_by_spare_block(layout_, evidence, verdict)) return verdict;
  // Nothing checks these blocks (K11). The operator's consent covers all that do not rest on a distrusted member.
  BitMask unconfirmed = layout_.get_data_positions();
  if (has_consent(row)) {
    verdict = verify_row(layout_, array_.context.code, {.check = RowCheck::kNone}, evidence);
    const BitMask sources = evidence.available - evidence.doubtful;
    const BitMask distrusted = (row.distrusted & sources) - evidence.published;
    unconfirmed = distrusted.is_empty() ? BitMask{} : distrusted | (unconfirmed - sources);
  }
  verdict.known = verdict.known - (unconfirmed - evidence.published);
  return verdict;
}

void Window::try_verify_lost_blocks(Row& row) const {
  RowEvidence evidence = row.evidence;
  if (!row.checksums || evidence.lost.is_empty() || !evidence.contradicted.is_empty()) return;
  evidence.lost = {};
  const auto try_checksums = [&](const RowChecksums& checksums) {
    RowVerdict verdict = compute_verdict(row, checksums, evidence);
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
  const bool has_returned_block = !(evidence.suspect & evidence.available).is_empty() && row.unread.is_empty();
  if (row.checksums->check == RowCheck::kEntries) {
    // Until then, a valid block has a lost mark if it had several candidates, whose evidence may be gone.
    const bool is_unconverted = row.checksums->is_unconverted;
    const bool may_be_ambiguous =
        is_unconverted && (!array_.validity.is_codeword_intact(row.row) ||
                           !evidence.suspect.contains_all(row.marked_lost & evidence.available));
    if ((has_returned_block && !may_be_ambiguous && try_checksums(with_crcs)) || is_unconverted) return;
  }
  if (!array_.validity.is_codeword_intact(row.row) || !row.verdict.value().corrupt.is_empty()) return;
  for (const uint32_t position : row.checksums->can_verify() ? row.marked_lost : BitMask{}) {
    if (row.checksums->entries[position] != kLostEntry) return;
  }
  try_checksums({.check = RowCheck::kParity});
}

void Window::accept_returned_blocks(Row& row) const {
  if (row.marked_lost.is_empty() || !row.checksums || row.checksums->check == RowCheck::kWriteVersion ||
      (row.checksums->check != RowCheck::kNone && !has_consent(row))) {
    return;
  }
  RowEvidence evidence = row.evidence;
  const bool is_intact = array_.validity.is_codeword_intact(row.row);
  // A spare block would have confirmed them.
  const bool has_spare_block =
      (evidence.available - evidence.doubtful - row.verdict.value().corrupt).get_count() > layout_.data_count;
  if (is_intact && has_spare_block) return;
  const BitMask restorable =
      is_intact ? evidence.available : array_.get_marked_positions(row.row, row.marked_lost, RowMark::kRestorable);
  const BitMask original =
      evidence.available & (has_consent(row) && !has_spare_block ? evidence.suspect | restorable : evidence.suspect);
  for (const uint32_t position : (layout_.get_data_positions() & original) - evidence.doubtful - row.distrusted) {
    if (!row.checksums->can_verify() || row.checksums->entries[position] == kLostEntry)
      evidence.published.insert(position);
  }
  if (evidence.published != row.evidence.published) row.verdict = compute_verdict(row, *row.checksums, evidence);
}

void Window::try_verify_restorable_blocks(Row& row) const {
  const RowVerdict& first_verdict = row.verdict.value();
  if (!row.checksums || row.checksums->is_loading || row.evidence.lost.is_empty() ||
      array_.validity.is_codeword_intact(row.row) ||
      !(row.evidence.contradicted | first_verdict.contradicted | first_verdict.corrupt).is_empty()) {
    return;
  }
  const bool has_entries = row.checksums->can_verify();
  if (has_entries && (row.checksums->check != RowCheck::kEntries || row.checksums->is_unconverted)) return;
  const BitMask unknown = layout_.get_data_positions() - first_verdict.known;
  for (const uint32_t position : has_entries ? unknown : BitMask{}) {
    if (row.checksums->entries[position] != kLostEntry) return;
  }
  const BitMask restorable = array_.get_marked_positions(row.row, unknown & row.marked_lost, RowMark::kRestorable) |
                             (has_entries ? BitMask{} : unknown - row.marked_lost);
  // Any k blocks define the codeword of a discarded row, so its returned blocks need no spare one.
  const bool needs_codeword = !first_verdict.placeholders.is_empty() &&
                              array_.get_marked_positions(row.row, unknown, RowMark::kDiscarded) == unknown;
  if (restorable.is_empty() && !needs_codeword) return;
  RowEvidence evidence = row.evidence;
  evidence.lost = {};
  // The parities of an earlier release may encode a placeholder for a lost block that has kept its stored value.
  if (restorable.is_empty()) evidence.doubtful = evidence.doubtful | (evidence.suspect & row.marked_lost);
  const RowCheck check = restorable.is_empty() ? RowCheck::kNone : RowCheck::kParity;
  RowVerdict verdict = verify_row(layout_, array_.context.code, {.check = check}, evidence);
  // For the same reason, the operator's consent does not replace the spare block here.
  if (verdict.known != layout_.get_data_positions() ||
      (!restorable.is_empty() && !is_confirmed_by_spare_block(layout_, evidence, verdict))) {
    return;
  }
  for (const uint32_t position : first_verdict.known) {
    if (std::memcmp(first_verdict.codeword[position], verdict.codeword[position], kBlockSize) != 0) return;
  }
  // The parity confirms a placeholder too.
  verdict.known = first_verdict.known | restorable;
  verdict.is_codeword_confirmed = true;
  row.verdict = std::move(verdict);
}

}  // namespace ecvol
