#include "engine/checksum/row_verifier.h"

#include <algorithm>
#include <cstring>

#include "engine/checksum/error_locator.h"
#include "engine/checksum/replicated_row.h"

namespace ecvol {
namespace {

bool are_blocks_equal(const uint8_t* first, const uint8_t* second) {
  return first == second || std::memcmp(first, second, kBlockSize) == 0;
}

// How many of the blocks that agree with a codeword are evidence for it. A doubtful block is none: one that has missed
// a write agrees with every other block that has lost the same write (K11).
uint32_t count_confirming_blocks(const RowEvidence& evidence, BitMask agreeing) {
  return (agreeing - evidence.doubtful).get_count();
}

class RowVerifier {
 public:
  RowVerifier(const Layout& layout, const ErasureCode& code, const RowChecksums& checksums, const RowEvidence& evidence)
      : layout_(layout), code_(code), checksums_(checksums), evidence_(evidence), data_(layout.get_data_positions()) {}

  RowVerdict compute_verdict() {
    check_stored_blocks();
    std::optional<Codeword> first;
    if (usable_.get_count() >= layout_.data_count) first = search_codewords();
    if (!checksums_.can_verify()) add_unchecked_stored_candidates();
    if (checksums_.check == RowCheck::kWriteVersion && checksums_.is_log_row && with_candidate_ != data_)
      add_replica_candidates();
    verdict_.known = with_candidate_ - ambiguous_;
    if (ambiguous_.get_count() == 1 && usable_.contains_all(ambiguous_)) verdict_.contradicted = ambiguous_;

    const bool is_first_right = first && verdict_.known == data_ && has_values(*first);
    Codeword codeword = is_first_right ? *std::move(first) : complete_codeword();
    verdict_.codeword = codeword.blocks;
    std::ranges::move(codeword.decoded_blocks, std::back_inserter(verdict_.decoded_blocks));
    for (const uint32_t position : evidence_.available - verdict_.corrupt - codeword.agreeing) {
      if (!are_blocks_equal(codeword.blocks[position], evidence_.blocks[position])) verdict_.differing.insert(position);
    }
    return std::move(verdict_);
  }

 private:
  struct Codeword {
    CodewordBuffers blocks;
    std::vector<Block> decoded_blocks;
    BitMask agreeing;  // The compared positions whose stored block is the same.
  };

  bool matches_entry(uint32_t position, const uint8_t* block) const {
    return checksums_.verify_block({evidence_.row, position}, block);
  }

  // The data blocks that can get candidates from the disks.
  BitMask get_open_positions() const {
    return data_ - evidence_.published -
           (can_restore_lost_blocks(checksums_) ? evidence_.contradicted : evidence_.lost);
  }

  void check_stored_blocks() {
    for (const uint32_t position : evidence_.published& data_) add_candidate(position, evidence_.blocks[position]);
    usable_ = evidence_.available;
    if (!checksums_.can_verify()) {
      // A suspect block may be stale, and could then confirm another stale block or a placeholder.
      if ((usable_ - evidence_.suspect).get_count() >= layout_.data_count || !evidence_.lost.is_empty())
        usable_ = usable_ - evidence_.suspect;
      if (checksums_.check == RowCheck::kNone && (usable_ - evidence_.doubtful).get_count() >= layout_.data_count)
        usable_ = usable_ - evidence_.doubtful;
      return;
    }
    for (const uint32_t position : evidence_.available& get_open_positions()) {
      if (matches_entry(position, evidence_.blocks[position])) add_candidate(position, evidence_.blocks[position]);
    }
    const BitMask rejected = (evidence_.available & data_) - with_candidate_;
    verdict_.corrupt = rejected - evidence_.lost;
    usable_ = usable_ - verdict_.corrupt - (rejected & evidence_.suspect);
    // A suspect block without an entry may be a source, because their own entries check the decoded blocks.
    for (const uint32_t position : can_restore_lost_blocks(checksums_) ? rejected - verdict_.corrupt : BitMask{}) {
      if (checksums_.entries[position] == kLostEntry) usable_.insert(position);
    }
  }

  Codeword decode_codeword(const CodewordBuffers& inputs, BitMask sources, BitMask compared) {
    ++verdict_.decoding_count;
    Codeword codeword{.blocks = inputs};
    const BitMask targets = layout_.get_all_members() - sources;
    codeword.decoded_blocks.reserve(targets.get_count());
    for (const uint32_t position : targets)
      codeword.blocks[position] = codeword.decoded_blocks.emplace_back(Block::allocate()).data();
    code_.compute_positions(kBlockSize, sources, inputs, targets, codeword.blocks);
    for (const uint32_t position : compared) {
      if (are_blocks_equal(codeword.blocks[position], evidence_.blocks[position])) codeword.agreeing.insert(position);
    }
    return codeword;
  }

  // Adds the candidates of all codewords, and returns that of the lowest k usable blocks.
  Codeword search_codewords() {
    const BitMask verified = with_candidate_ & usable_;
    const BitMask first_sources = usable_.take_lowest(layout_.data_count);
    Codeword first = decode_codeword(evidence_.blocks, first_sources, usable_);
    if (add_candidates(first) || first.agreeing == usable_) return first;
    if (!checksums_.can_verify()) {
      for (const BitMask sources : list_confirmed_sources(evidence_.blocks, {}, usable_, first))
        add_candidates(decode_codeword(evidence_.blocks, sources, usable_));
      return first;
    }
    visit_subsets(usable_, layout_.data_count, [&](BitMask sources) {
      // Once every block has a value, the search can only reveal a collision of its hash. It ignores two in one row.
      const bool needs_two_collisions = has_keyed_entries() && with_candidate_.contains_all(get_open_positions()) &&
                                        (verified - sources).get_count() > 1;
      return sources == first_sources || needs_two_collisions ||
             !add_candidates(decode_codeword(evidence_.blocks, sources, usable_));
    });
    return first;
  }

  // The sources of each other codeword that agrees with all `fixed` blocks, and with more than k of those and the
  // `choices`, in the order of visit_subsets(). `first` is decoded from `fixed` and the lowest of `choices`.
  std::vector<BitMask> list_confirmed_sources(const CodewordBuffers& inputs, BitMask fixed, BitMask choices,
                                              const Codeword& first) const {
    const uint32_t chosen_count = layout_.data_count - fixed.get_count();
    const BitMask first_sources = fixed | choices.take_lowest(chosen_count);
    std::vector<BitMask> source_sets;
    for (const BitMask errors :
         list_error_patterns(code_, inputs, first_sources, choices - first_sources, first.blocks)) {
      if ((errors & fixed).is_empty() && !(errors & first_sources).is_empty())
        source_sets.push_back(fixed | (choices - errors).take_lowest(chosen_count));
    }
    std::ranges::sort(source_sets, [](BitMask left, BitMask right) {
      return left != right && left.contains(*((left - right) | (right - left)).begin());
    });
    return source_sets;
  }

  bool has_keyed_entries() const { return checksums_.check == RowCheck::kEntries && !checksums_.is_unconverted; }

  // Returns whether no other codeword can add a candidate.
  bool add_candidates(const Codeword& codeword) {
    const uint32_t agreeing_count = codeword.agreeing.get_count();
    const BitMask decoded = get_open_positions() - codeword.agreeing;
    if (!checksums_.can_verify()) {
      if (agreeing_count == layout_.data_count && codeword.agreeing != usable_) return false;
      if (count_confirming_blocks(evidence_, codeword.agreeing) < layout_.data_count) return false;
      has_passing_codeword_ = true;
      add_candidates(codeword, get_open_positions());
      // Two codewords share fewer than k blocks.
      return agreeing_count + 1 >= usable_.get_count();
    }
    BitMask matching;
    for (const uint32_t position : decoded) {
      if (matches_entry(position, codeword.blocks[position])) matching.insert(position);
    }
    // A keyed hash confirms a block by itself. That recovers a lost block after a write to another one of its row.
    // A CRC does not: it is linear like the code, so a block that is decoded from stale ones can pass it.
    if (matching == decoded || has_keyed_entries()) add_candidates(codeword, matching);
    return !checksums_.is_unconverted && matching == decoded && agreeing_count > layout_.data_count &&
           with_candidate_.contains_all(get_open_positions());
  }

  void add_candidates(const Codeword& codeword, BitMask positions) {
    bool is_referenced = false;
    for (const uint32_t position : positions) is_referenced |= add_candidate(position, codeword.blocks[position]);
    if (is_referenced) std::ranges::copy(codeword.decoded_blocks, std::back_inserter(verdict_.decoded_blocks));
  }

  // Returns whether `values_` refers to `block` afterwards.
  bool add_candidate(uint32_t position, uint8_t* block) {
    if (with_candidate_.contains(position)) {
      if (are_blocks_equal(values_[position], block)) return false;
      ambiguous_.insert(position);
      if (!usable_.contains(position) || !are_blocks_equal(values_[position], evidence_.blocks[position])) return false;
    }
    with_candidate_.insert(position);
    values_[position] = block;
    return true;
  }

  void add_replica_candidates() {
    const std::optional<RowBlocks> blocks = restore_replicated_row(layout_, code_, checksums_, evidence_);
    verdict_.is_replicated = blocks.has_value();
    for (const uint32_t position : blocks ? data_ - with_candidate_ : BitMask{})
      add_candidate(position, verdict_.decoded_blocks.emplace_back(blocks.value()[position]).data());
  }

  // Without an entry, a wrong data block cannot be told from parities that have all missed its last write.
  void add_unchecked_stored_candidates() {
    const BitMask valid = usable_ - evidence_.suspect;
    if (has_passing_codeword_ ? checksums_.check == RowCheck::kUnused : valid.get_count() >= layout_.data_count) return;
    for (const uint32_t position : valid& get_open_positions()) add_candidate(position, evidence_.blocks[position]);
  }

  bool has_values(const Codeword& codeword) const {
    for (const uint32_t position : with_candidate_) {
      if (!are_blocks_equal(codeword.blocks[position], values_[position])) return false;
    }
    return true;
  }

  // Any k blocks define a codeword, which protects the known blocks and later writes whatever the other blocks are.
  Codeword complete_codeword() {
    const BitMask fixed = verdict_.known | verdict_.contradicted;
    BitMask valid = usable_ - evidence_.suspect - fixed;
    const uint32_t missing_count = layout_.data_count - fixed.get_count();
    // A later term may use a discarded row of the table again. It excuses zeros there, but would distrust a member for
    // a block that was decoded from a placeholder (K5).
    const bool is_table_row = checksums_.check == RowCheck::kWriteVersion || checksums_.check == RowCheck::kUnused;
    if (is_table_row && valid.get_count() < missing_count) valid = valid & data_;
    const uint32_t chosen_count = std::min(missing_count, valid.get_count());
    verdict_.placeholders = (data_ - fixed - valid).take_lowest(missing_count - chosen_count);
    CodewordBuffers inputs = evidence_.blocks;
    for (const uint32_t position : fixed) inputs[position] = values_[position];
    for (const uint32_t position : verdict_.placeholders) inputs[position] = Block::get_zero_block().data();
    const BitMask given = fixed | verdict_.placeholders;
    Codeword best = decode_codeword(inputs, given | valid.take_lowest(chosen_count), valid);
    if (chosen_count == 0 || best.agreeing == valid) return best;
    for (const BitMask sources : list_confirmed_sources(inputs, given, valid, best)) {
      Codeword codeword = decode_codeword(inputs, sources, valid);
      if (codeword.agreeing.get_count() > best.agreeing.get_count()) best = std::move(codeword);
    }
    return best;
  }

  const Layout& layout_;
  const ErasureCode& code_;
  const RowChecksums& checksums_;
  const RowEvidence& evidence_;
  const BitMask data_;
  BitMask usable_;  // The available blocks that may be sources.
  BitMask with_candidate_;
  BitMask ambiguous_;
  CodewordBuffers values_{};  // One candidate of each block. That of an ambiguous block is not its stored value.
  bool has_passing_codeword_ = false;
  RowVerdict verdict_;
};

}  // namespace

bool has_spare_block(const Layout& layout, const RowEvidence& evidence, const RowVerdict& verdict) {
  return count_confirming_blocks(evidence, evidence.available - verdict.differing) > layout.data_count;
}

RowVerdict verify_row(const Layout& layout, const ErasureCode& code, const RowChecksums& checksums,
                      const RowEvidence& evidence) {
  return RowVerifier(layout, code, checksums, evidence).compute_verdict();
}

}  // namespace ecvol
