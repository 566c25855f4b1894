#include "engine/checksum/row_decision.h"

#include <cstring>

#include "engine/format/marker_block.h"

namespace ecvol {
namespace {

BitMask get_positions_without_entry(const Layout& layout, const RowState& state) {
  if (!state.checksums || !state.checksums->can_verify()) return layout.get_data_positions();
  BitMask positions;
  for (const uint32_t position :
       state.checksums->check == RowCheck::kEntries ? layout.get_data_positions() : BitMask{}) {
    if (state.checksums->entries[position] == kLostEntry) positions.insert(position);
  }
  return positions;
}

class RowProver {
 public:
  RowProver(const RowCoding& coding, const RowState& state)
      : layout_(coding.layout),
        code_(coding.code),
        state_(state),
        checksums_(state.checksums.value_or(RowChecksums{.check = RowCheck::kParity})),
        data_(layout_.get_data_positions()),
        open_(get_open_positions(layout_, state)),
        distrusted_(state.distrusted_choice == DistrustedBlockChoice::kBelieve ? BitMask{} : state.distrusted),
        has_true_codeword_((state.unproven | state.evidence.contradicted).is_empty()),
        evidence_(state.evidence) {
    evidence_.lost = state.checksums && !checksums_.can_verify() && has_true_codeword_ ? BitMask{} : open_;
  }

  RowVerdict compute_verdict() {
    verdict_ = verify_blocks(checksums_, evidence_, may_believe_blocks(state_));
    if (state_.has_readable_blocks || !state_.checksums || open_.is_empty()) return std::move(verdict_);
    if (verdict_.known != data_) prove_by_crcs();
    if (verdict_.known != data_) prove_by_parity();
    if (verdict_.known != data_) believe_stored_blocks();
    return std::move(verdict_);
  }

 private:
  RowVerdict verify_blocks(const RowChecksums& checksums, const RowEvidence& evidence, bool may_believe) const {
    RowVerdict verdict = verify_row(layout_, code_, checksums, evidence);
    // A row that has never had entries is believed as it is, unless its valid blocks have contradicted each other.
    const bool needs_spare_block = checksums.check == RowCheck::kParity ||
                                   (checksums.check == RowCheck::kNone &&
                                    !((open_ & evidence.available) - evidence.suspect - evidence.lost).is_empty());
    if (!needs_spare_block || has_spare_block(layout_, evidence, verdict)) return verdict;
    // Nothing checks these blocks (K11). The operator's consent covers all that do not rest on a distrusted member.
    BitMask unconfirmed = data_;
    if (may_believe) {
      verdict = verify_row(layout_, code_, {.check = RowCheck::kNone}, evidence);
      const BitMask sources = evidence.available - evidence.doubtful;
      const BitMask distrusted = (distrusted_ & sources) - evidence.published;
      unconfirmed = distrusted.is_empty() ? BitMask{} : distrusted | (data_ - sources);
    }
    verdict.known = verdict.known - (unconfirmed - evidence.published);
    return verdict;
  }

  RowEvidence get_unmarked_evidence() const {
    RowEvidence evidence = evidence_;
    evidence.lost = {};
    return evidence;
  }

  // A block that was unreadable in the conversion has kept its CRC entry.
  void prove_by_crcs() {
    if (checksums_.check != RowCheck::kEntries || !evidence_.contradicted.is_empty() ||
        (evidence_.suspect & evidence_.available).is_empty() || !state_.unread.is_empty()) {
      return;
    }
    // Until then, a valid block has a lost mark if it had several candidates, whose evidence may be gone.
    if (checksums_.is_unconverted &&
        (!has_true_codeword_ || !evidence_.suspect.contains_all(open_ & evidence_.available))) {
      return;
    }
    RowChecksums with_crcs = checksums_;
    with_crcs.is_unconverted = true;
    RowVerdict verdict = verify_row(layout_, code_, with_crcs, get_unmarked_evidence());
    if (verdict.known != data_) return;
    // A placeholder fails its check through no fault of its member.
    verdict.differing = verdict.differing | (verdict.corrupt & open_);
    verdict.corrupt = verdict.corrupt - open_;
    verdict_ = std::move(verdict);
  }

  // For the blocks without an entry in a row whose other blocks have one, or that has an unproven block.
  void prove_by_parity() {
    const BitMask unknown = data_ - verdict_.known;
    if (checksums_.is_loading || evidence_.lost.is_empty() || (checksums_.can_verify() && checksums_.is_unconverted) ||
        !(evidence_.contradicted | verdict_.contradicted | verdict_.corrupt).is_empty() ||
        !get_positions_without_entry(layout_, state_).contains_all(unknown) || state_.unproven.contains_all(unknown)) {
      return;
    }
    // Beside an unproven block, k blocks may be from two codewords, so the consent does not replace the spare one.
    RowVerdict verdict = verify_blocks({.check = RowCheck::kParity}, get_unmarked_evidence(),
                                       has_true_codeword_ && may_believe_blocks(state_));
    if (verdict.known != data_) return;
    for (const uint32_t position : verdict_.known) {
      if (std::memcmp(verdict_.codeword[position], verdict.codeword[position], kBlockSize) != 0) return;
    }
    verdict.known = data_ - (unknown & state_.unproven);
    verdict.is_codeword_confirmed = true;
    verdict_ = std::move(verdict);
  }

  // In a row that has never had entries, or with the operator's consent.
  void believe_stored_blocks() {
    const bool may_believe = may_believe_blocks(state_);
    if (checksums_.check != RowCheck::kNone && !may_believe) return;
    // A spare block would have confirmed them.
    const bool has_spare =
        (evidence_.available - evidence_.doubtful - verdict_.corrupt).get_count() > layout_.data_count;
    if (has_true_codeword_ && has_spare) return;
    BitMask believed = evidence_.suspect;
    if (may_believe && !has_spare) believed = believed | (has_true_codeword_ ? data_ : open_ - state_.unproven);
    believed = (believed & evidence_.available & get_positions_without_entry(layout_, state_)) - evidence_.doubtful -
               distrusted_ - evidence_.published;
    if (believed.is_empty()) return;
    RowEvidence evidence = evidence_;
    evidence.published = evidence.published | believed;
    verdict_ = verify_blocks(checksums_, evidence, may_believe);
  }

  const Layout& layout_;
  const ErasureCode& code_;
  const RowState& state_;
  const RowChecksums checksums_;
  const BitMask data_;
  const BitMask open_;
  const BitMask distrusted_;
  const bool has_true_codeword_;  // No block of the stored codeword is a placeholder or a guess.
  RowEvidence evidence_;
  RowVerdict verdict_;
};

void check_row_state(const Layout& layout, const RowState& state, const RowVerdict& verdict) {
  const RowEvidence& evidence = state.evidence;
  ECVOL_CHECK(layout.get_data_positions().contains_all(evidence.lost | verdict.known), evidence.row);
  ECVOL_CHECK(evidence.lost.contains_all(state.unproven | evidence.contradicted), evidence.row);
  ECVOL_CHECK(evidence.available.contains_all(evidence.published), evidence.row);
  ECVOL_CHECK(evidence.suspect.contains_all(evidence.doubtful | state.unreadable), evidence.row);
  ECVOL_CHECK((evidence.available & (state.unread | state.unreadable)).is_empty(), evidence.row);
  ECVOL_CHECK((verdict.known & verdict.contradicted).is_empty(), evidence.row);
  ECVOL_CHECK(!state.has_readable_blocks || verdict.known == layout.get_data_positions(), evidence.row);
}

// Whether the valid blocks define a codeword that later writes and rebuilds may go on with: only the operator or a
// tenant can give its unknown blocks a value.
bool can_extend_codeword(const Layout& layout, const RowState& state, const RowVerdict& verdict, BitMask unproven) {
  const BitMask unknown =
      layout.get_data_positions() - verdict.known - verdict.contradicted - state.evidence.contradicted;
  return verdict.placeholders.is_empty() && state.checksums && !state.checksums->is_loading &&
         (unproven & get_positions_without_entry(layout, state)).contains_all(unknown);
}

// The unknown blocks whose entries reject the value that the parity would prove if those entries were lost.
BitMask find_refuted_blocks(const RowCoding& coding, const RowState& state, const RowVerdict& verdict) {
  const BitMask unknown = coding.layout.get_data_positions() - verdict.known;
  const BitMask checked = unknown - get_positions_without_entry(coding.layout, state);
  if (checked.is_empty() || state.checksums.value().is_unconverted) return {};
  const RowEvidence evidence{
      .row = state.evidence.row, .blocks = state.evidence.blocks, .available = state.evidence.available};
  const RowVerdict unchecked = verify_row(coding.layout, coding.code, {.check = RowCheck::kParity}, evidence);
  return has_spare_block(coding.layout, evidence, unchecked) ? checked & unchecked.known : BitMask{};
}

bool depends_on_distrusted_member(const RowCoding& coding, const RowState& state, const RowVerdict& verdict) {
  if (state.distrusted.is_empty() || state.distrusted_choice != DistrustedBlockChoice::kKeep) return false;
  RowState trusting = state;
  trusting.distrusted = {};
  return !verdict.known.contains_all(prove_row(coding, trusting).known);
}

RowOutcome select_outcome(const RowCoding& coding, const RowState& state, const RowVerdict& verdict) {
  const Layout& layout = coding.layout;
  const RowEvidence& evidence = state.evidence;
  const BitMask unknown = layout.get_data_positions() - verdict.known;
  if (unknown.is_empty()) return RowOutcome::kComplete;
  const bool has_new_loss = !evidence.lost.contains_all(unknown);
  const bool is_extensible = can_extend_codeword(layout, state, verdict, state.unproven);
  const bool is_blocked = !state.unread.is_empty() || !state.checksums || state.checksums->is_loading;
  if (is_blocked) return is_extensible && !has_new_loss ? RowOutcome::kBad : RowOutcome::kBlocked;
  const RowChecksums& checksums = state.checksums.value();
  if (has_new_loss && !state.is_data_loss_accepted && state.superseded.contains_all(unknown))
    return RowOutcome::kSuperseded;
  if (checksums.check == RowCheck::kWriteVersion || checksums.check == RowCheck::kUnused) return RowOutcome::kTableRow;
  if (state.is_data_loss_accepted) {
    // The operator chooses between the two values of a contradicted block with another command.
    if (is_extensible && !(verdict.contradicted | evidence.contradicted).is_empty()) return RowOutcome::kBad;
    return depends_on_distrusted_member(coding, state, verdict) ? RowOutcome::kDistrusted : RowOutcome::kDiscarded;
  }
  if (has_new_loss && !can_restore_lost_blocks(checksums) && !state.unreadable.is_empty() && !state.is_lost_mark_due)
    return RowOutcome::kDelayed;
  // A CRC removes no lost mark of a valid block (K9), and without a spare block there is no contradiction to record.
  const bool has_spare = (evidence.available - evidence.doubtful).get_count() > layout.data_count;
  return state.may_crcs_return && evidence.lost.is_empty() && !has_spare ? RowOutcome::kUndecided : RowOutcome::kBad;
}

void decide_bad_blocks(const RowCoding& coding, const RowState& state, const RowVerdict& verdict,
                       RowDecision& decision) {
  const Layout& layout = coding.layout;
  const RowEvidence& evidence = state.evidence;
  const RowChecksums& checksums = state.checksums.value();
  const BitMask unknown = layout.get_data_positions() - verdict.known;
  decision.lost = unknown - evidence.lost;
  decision.contradicted = verdict.contradicted;
  // The codeword that a contradicted block gets, or whose placeholder has just been replaced, proves no other block.
  const bool is_codeword_replaced = !verdict.contradicted.is_empty() ||
                                    (!verdict.is_codeword_confirmed && !(verdict.known & state.unproven).is_empty());
  decision.unproven = (is_codeword_replaced ? unknown - verdict.contradicted - evidence.contradicted
                                            : find_refuted_blocks(coding, state, verdict)) -
                      state.unproven;
  const BitMask unproven = state.unproven | decision.unproven;
  // While the parity may prove a block, one that differs is evidence for another value.
  const bool is_provable = !(unknown - unproven - verdict.contradicted - evidence.contradicted).is_empty();
  decision.outdated = is_provable ? verdict.differing & verdict.known : verdict.differing;
  decision.writable = verdict.known;
  if (can_extend_codeword(layout, state, verdict, unproven)) {
    // An unreadable block may still return, and so may the entries that would confirm a suspect one.
    const BitMask kept =
        checksums.check == RowCheck::kParity ? evidence.suspect : (evidence.suspect - evidence.doubtful) & unknown;
    decision.writable = decision.writable | (layout.get_all_members() - kept);
    decision.copyable = decision.copyable & verdict.contradicted;
    return;
  }
  // A former disk has returned with wrong bytes, which are no part of the codeword.
  for (const uint32_t position :
       (decision.copyable & unknown) - get_positions_without_entry(layout, state) - unproven) {
    if (!checksums.verify_block({evidence.row, position}, evidence.blocks[position]))
      decision.outdated.insert(position);
  }
}

}  // namespace

bool may_believe_blocks(const RowState& state) {
  return state.checksums && !state.checksums->is_loading &&
         ((state.is_data_loss_accepted && state.unread.is_empty()) || state.are_unverified_reads_allowed);
}

BitMask get_open_positions(const Layout& layout, const RowState& state) {
  if (!state.checksums || state.checksums->check != RowCheck::kEntries) return state.evidence.lost;
  return state.evidence.lost | (get_positions_without_entry(layout, state) - state.evidence.published);
}

RowVerdict prove_row(const RowCoding& coding, const RowState& state) {
  return RowProver(coding, state).compute_verdict();
}

RowDecision decide_row(const RowCoding& coding, const RowState& state, const RowVerdict& verdict) {
  const Layout& layout = coding.layout;
  const RowEvidence& evidence = state.evidence;
  check_row_state(layout, state, verdict);
  const BitMask open = get_open_positions(layout, state);
  RowDecision decision{.outcome = select_outcome(coding, state, verdict),
                       .writable = verdict.known - open,
                       .copyable = evidence.available - evidence.suspect - verdict.corrupt - verdict.known};
  switch (decision.outcome) {
    case RowOutcome::kComplete: {
      // A parity that differs may be all that a data block can be decoded from, until that block is written.
      const BitMask agreeing = evidence.available - verdict.corrupt - verdict.differing;
      const bool is_decodable = verdict.is_replicated || agreeing.get_count() >= layout.data_count;
      decision.writable = is_decodable ? layout.get_all_members() : verdict.known;
      decision.copyable = {};
      if (!open.is_empty()) decision.outdated = verdict.differing;
      break;
    }
    case RowOutcome::kBlocked:
      if (!state.checksums || open.is_empty() || !(state.unproven | evidence.contradicted).is_empty()) return decision;
      decision.outdated = verdict.differing & verdict.known;
      break;
    case RowOutcome::kBad:
    case RowOutcome::kDistrusted:
      decide_bad_blocks(coding, state, verdict, decision);
      break;
    case RowOutcome::kDiscarded:
      return {.outcome = RowOutcome::kDiscarded};
    default:
      return decision;
  }
  const bool is_complete = decision.outcome == RowOutcome::kComplete;
  decision.restored = verdict.known & open;
  for (const uint32_t position : verdict.known) {
    if (is_poison_block(coding.hash, layout.get_address({evidence.row, position}), verdict.codeword[position]))
      decision.poisoned.insert(position);
  }
  // Without entries, a later window could not repeat the verdict from the valid blocks alone. And until its repair,
  // which is paced, no reader could use a row with fewer than k valid blocks (P7).
  const bool needs_returned_blocks =
      !open.is_empty() ||
      (state.checksums &&
       (!state.checksums->can_verify() || (evidence.available - evidence.suspect).get_count() < layout.data_count));
  const bool returns_all = verdict.is_codeword_confirmed || (is_complete && needs_returned_blocks);
  decision.returned =
      ((returns_all ? layout.get_all_members() : decision.restored) & evidence.available & evidence.suspect) -
      evidence.published - verdict.differing;
  if (!decision.restored.is_empty() && !state.unproven.is_empty())
    decision.mixed = decision.restored | layout.get_parity_positions();
  return decision;
}

}  // namespace ecvol
