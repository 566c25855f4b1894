#include "engine/format/lineage.h"

#include <algorithm>

#include "base/archive.h"

namespace ecvol {
namespace {

uint32_t compute_text_crc(std::string_view text) {
  return compute_crc32c({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
}

template <typename T>
void append_entry(std::vector<T>& entries, T entry) {
  entries.push_back(entry);
  if (entries.size() > Lineage::kMaxEntryCount) entries.erase(entries.begin());
}

// Every later checkpoint of a set descends from a committed one (M5). That does not hold for an uncommitted one.
bool lacks_committed_checkpoint(const Lineage& lineage, const Lineage& other) {
  const CheckpointId id = other.committed_id;
  const auto expected = std::ranges::find(other.terms, id.term, &Lineage::Term::term);
  if (expected == other.terms.end() || lineage.terms.empty()) return false;
  if (id.term < lineage.terms.front().term || id.term > lineage.terms.back().term) return false;
  const auto found = std::ranges::find(lineage.terms, id.term, &Lineage::Term::term);
  return found == lineage.terms.end() || found->nonce != expected->nonce ||
         (found + 1 != lineage.terms.end() && found->last_sequence < id.sequence);
}

}  // namespace

void Lineage::begin_term(CheckpointId parent_id, uint64_t term, uint32_t nonce) {
  if (terms.empty()) terms.push_back({.term = parent_id.term});
  terms.back().last_sequence = parent_id.sequence;
  append_entry(terms, {.term = term, .nonce = nonce});
}

bool Lineage::has_diverged_from(const Lineage& other) const {
  return lacks_committed_checkpoint(*this, other) || lacks_committed_checkpoint(other, *this);
}

Lineage::Term Lineage::get_committed_term() const {
  const auto found = std::ranges::find(terms, committed_id.term, &Term::term);
  return found != terms.end() ? *found : Term{};
}

bool Lineage::lacks_checkpoint(CheckpointId id, uint32_t nonce) const {
  return lacks_committed_checkpoint(*this, {.committed_id = id, .terms = {{.term = id.term, .nonce = nonce}}});
}

void Lineage::add_former_location(std::string_view address_or_serial_number, uint64_t move_term) {
  if (!address_or_serial_number.empty())
    append_entry(former_locations, {.move_term = move_term, .crc = compute_text_crc(address_or_serial_number)});
}

uint64_t Lineage::find_move_term(DiskLocation location) const {
  uint64_t move_term = 0;
  for (const std::string_view text : {location.address, location.serial_number}) {
    if (text.empty() || former_locations.empty()) continue;
    const uint32_t crc = compute_text_crc(text);
    for (const FormerLocation& former : former_locations) {
      if (former.crc == crc) move_term = std::max(move_term, former.move_term);
    }
  }
  return move_term;
}

bool Lineage::has_moved_between(uint64_t first_term, uint64_t last_term) const {
  return std::ranges::any_of(former_locations, [&](const FormerLocation& former) {
    return first_term < former.move_term && former.move_term <= last_term;
  });
}

void Lineage::forget_move(DiskLocation location) {
  const uint64_t move_term = find_move_term(location);
  std::erase_if(former_locations, [&](const FormerLocation& former) { return former.move_term == move_term; });
}

}  // namespace ecvol
