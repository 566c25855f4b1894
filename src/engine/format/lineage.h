// The ancestry of a checkpoint, which tells a set from a copy of it that has the same UUIDs (M11).
// journal/copies-of-a-set.md has the reasoning.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>
#include <vector>

namespace ecvol {

struct CheckpointId {
  uint64_t term = 0;
  uint64_t sequence = 0;

  auto operator<=>(const CheckpointId&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.term, self.sequence); }
};

// Where a disk was found. The serial number is empty if the drive reports none.
struct DiskLocation {
  std::string_view address;
  std::string_view serial_number;
};

struct Lineage {
  static constexpr size_t kMaxEntryCount = 64;  // Of each list. The oldest entries are dropped.

  struct Term {
    uint64_t term = 0;
    uint32_t nonce = 0;          // The controllers of a set and of its copy use the same term numbers.
    uint64_t last_sequence = 0;  // Of the checkpoint that the next term continued. Unused in the last term.

    static void visit_fields(auto& self, auto& archive) { archive(self.term, self.nonce, self.last_sequence); }
  };
  // An address or a drive that held a member until the set was moved or copied.
  struct FormerLocation {
    uint64_t move_term = 0;  // The first term at the new locations.
    uint32_t crc = 0;        // Of the address or the serial number.

    static void visit_fields(auto& self, auto& archive) { archive(self.move_term, self.crc); }
  };

  // Continues the checkpoint `parent_id`, whose lineage this was.
  void begin_term(CheckpointId parent_id, uint64_t term, uint32_t nonce);
  // Whether one of the two lacks a checkpoint that the other has committed, so that they cannot be of one set.
  bool has_diverged_from(const Lineage& other) const;
  // The newest term with a committed checkpoint. Its number is zero if none is known.
  Term get_committed_term() const;
  // Whether the lineage shows that it does not descend from checkpoint `id`, whose term has `nonce`.
  bool lacks_checkpoint(CheckpointId id, uint32_t nonce) const;

  // Ignores an empty `address_or_serial_number`.
  void add_former_location(std::string_view address_or_serial_number, uint64_t move_term);
  // The term in which the set last left `location`, or zero. A disk there with an earlier checkpoint is an original.
  uint64_t find_move_term(DiskLocation location) const;
  // Whether the set moved after `first_term`, and no later than in `last_term`.
  bool has_moved_between(uint64_t first_term, uint64_t last_term) const;
  // The set has a member at `location` again, so the move that left it was only a change of addresses.
  void forget_move(DiskLocation location);

  static void visit_fields(auto& self, auto& archive) { archive(self.committed_id, self.terms, self.former_locations); }

  CheckpointId committed_id;  // The newest ancestor that is known to be committed.
  std::vector<Term> terms;    // In ascending order, ending with the checkpoint's own.
  std::vector<FormerLocation> former_locations;
};

}  // namespace ecvol
