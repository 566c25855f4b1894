// Collects the fragments of a recovery scan, and decides which records each journal has.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "engine/journal/journal_space.h"
#include "engine/journal/segment_scan.h"

namespace ecvol {

struct RecoveredJournal {
  JournalState state;                  // For the new term. Records from start_sequence on are to be appended again.
  std::vector<RecordContent> records;  // From state.tail to state.complete_sequence.
  // The records that the operator has given up, in ascending order (J16). They are empty. The last one may be at
  // state.complete_sequence, and then stands for any number of records.
  std::vector<uint64_t> lost_sequences{};
  // Of the records from state.complete_sequence on, if damage instead of the crash may have made the first undecodable.
  std::vector<std::vector<uint8_t>> dropped_descriptors{};
};

// add_fragment() is thread-safe. The other methods follow the last call of it.
class FoundRecords {
 private:
  struct Group;
  struct Record;

 public:
  // The records of one journal that follow its tail.
  struct Prefix {
    uint64_t get_end() const { return tail + records.size(); }
    uint32_t journal = 0;
    uint64_t tail = 0;
    uint64_t complete_sequence = 0;      // A committed record is missing if this is above get_end().
    std::vector<const Record*> records;  // Null for a missing one.
    std::vector<uint64_t> terms;         // Of `records`.
    std::vector<uint64_t> lost_sequences;
    bool is_next_record_contradicted = false;
  };

  FoundRecords(Context& context, const std::vector<JournalState>& states)
      : context_(context), states_(states), records_(states.size()) {}

  void add_fragment(uint32_t member, ScannedFragment fragment);
  // Ends before the first undecodable record. With `skips_lost_records`, it lists those whose commit is proved instead.
  Prefix find_prefix(uint32_t journal, bool skips_lost_records = false) const;
  // Ends `intents`, which has no gap, before the first intent that names a data record at or after `data_end`.
  // Returns whether there is one.
  static bool drop_dependent_intents(Prefix& intents, uint64_t data_end);
  // Decodes the records, and adds their segments to `live_segments`, which is indexed by member.
  RecoveredJournal take_records(const Prefix& prefix, std::vector<LiveSegments>& live_segments);
  // The descriptors of the records that follow `prefix`, and of the earlier parts of their request, if the first may
  // have had enough fragments for its commit. `hiding_members` may have one that the scan has not found.
  std::vector<std::vector<uint8_t>> list_dropped_descriptors(const Prefix& prefix, BitMask hiding_members) const;
  // By member: the corrupt headers and payloads that no crash explains. Requires a scan of every disk that was sent
  // fragments, and the prefixes of all journals.
  std::vector<uint64_t> count_corruptions(const std::vector<Prefix>& prefixes) const;

 private:
  struct Location {
    uint32_t member = 0;
    uint32_t segment = 0;
    uint32_t index = 0;
    uint32_t corruption_count = 0;
    bool is_intact = false;
    uint64_t segment_serial = 0;
  };
  struct Group {
    bool is_decodable() const { return !is_contradicted && (payload || fragments.size() == header.width); }
    // An attempt whose reply was lost leaves a fragment that the commit did not count. Only the newest intact one of
    // each member keeps its segment (J14).
    bool is_duplicate(const Location& location) const;
    FragmentHeader header;
    std::map<uint32_t, std::vector<Block>> fragments;
    std::map<uint32_t, std::vector<uint8_t>> slices;  // Of the same fragments.
    std::optional<std::vector<Block>> payload;        // Replaces both.
    std::vector<Location> locations;
    bool is_contradicted = false;  // Its fragments have valid CRCs and disagree, so an unknown one is stale.
  };
  struct Record {
    Group* group = nullptr;
    const RecordHeader* header = nullptr;
    uint32_t first_block = 0;  // In the group's payload.
  };

  // The checkpoint, a later header or an intent proves that the records before the result have committed (J13).
  uint64_t find_complete_sequence(uint32_t journal) const;
  const Record* find_decodable_record(uint32_t journal, uint64_t term, uint64_t sequence) const;

  Context& context_;
  const std::vector<JournalState>& states_;
  std::mutex mutex_;
  std::map<std::tuple<uint64_t, uint32_t, uint64_t>, Group> groups_;      // By term, stream and group.
  std::vector<std::map<std::pair<uint64_t, uint64_t>, Record>> records_;  // By journal, then term and sequence.
};

}  // namespace ecvol
