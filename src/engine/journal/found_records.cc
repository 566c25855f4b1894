#include "engine/journal/found_records.h"

#include <algorithm>

namespace ecvol {
namespace {

// The first field of an intent's descriptor. The data records before it had committed when the intent was sent.
std::optional<uint64_t> decode_data_sequence(const RecordHeader& intent) {
  uint64_t data_sequence = 0;
  return decode_value(intent.descriptor, data_sequence) ? std::optional(data_sequence) : std::nullopt;
}

// The first field of a data record's descriptor: which part of its request the record is.
constexpr uint8_t kWholeRequest = 0;
constexpr uint8_t kFirstRequestPart = 1;
constexpr uint8_t kLastRequestPart = 3;

uint8_t decode_request_part(const RecordHeader& record) {
  uint8_t part = kWholeRequest;
  return decode_value(record.descriptor, part) ? part : kWholeRequest;
}

}  // namespace

bool FoundRecords::Group::is_duplicate(const Location& location) const {
  return std::ranges::any_of(locations, [&](const Location& other) {
    return other.member == location.member &&
           std::pair(other.is_intact, other.segment_serial) > std::pair(location.is_intact, location.segment_serial);
  });
}

void FoundRecords::add_fragment(uint32_t member, ScannedFragment fragment) {
  const FragmentHeader& header = fragment.header;
  const auto is_untrimmed = [&](const RecordHeader& record) {
    return record.journal < states_.size() && record.sequence >= states_[record.journal].tail;
  };
  if (std::ranges::none_of(header.records, is_untrimmed)) return;
  const std::lock_guard lock(mutex_);
  Group& group = groups_[{header.term, header.stream, header.group}];
  if (group.locations.empty()) {
    group.header = header;
    uint32_t first_block = 0;
    for (const RecordHeader& record : group.header.records) {
      if (is_untrimmed(record))
        records_[record.journal][{header.term, record.sequence}] = {&group, &record, first_block};
      first_block += record.block_count;
    }
  }
  if (header.width != group.header.width || header.slice.size() != group.header.slice.size() ||
      header.get_group_block_count() != group.header.get_group_block_count())
    return;
  // A member may be scanned more than once.
  std::erase_if(group.locations, [&](const Location& location) {
    return location.member == member && location.segment == fragment.segment && location.index == header.index &&
           location.corruption_count == fragment.corruption_count;
  });
  group.locations.push_back({member, fragment.segment, header.index, fragment.corruption_count,
                             fragment.payload.has_value(), header.position.segment_serial});
  if (!fragment.payload) return;
  group.is_contradicted |= header.has_crcs && contradicts_fragments(header, *fragment.payload, group.fragments,
                                                                    group.slices, context_.layout.parity_count);
  if (group.fragments.size() == header.width) return;
  group.fragments.emplace(header.index, *std::move(fragment.payload));
  group.slices.emplace(header.index, std::move(fragment.header.slice));
}

const FoundRecords::Record* FoundRecords::find_decodable_record(uint32_t journal, uint64_t term,
                                                                uint64_t sequence) const {
  const auto entry = records_[journal].find({term, sequence});
  return entry != records_[journal].end() && entry->second.group->is_decodable() ? &entry->second : nullptr;
}

uint64_t FoundRecords::find_complete_sequence(uint32_t journal) const {
  const JournalState& state = states_[journal];
  uint64_t sequence = std::max({state.complete_sequence, state.start_sequence, state.tail});
  for (const auto& [key, record] : records_[journal]) {
    if (key.first == state.term) sequence = std::max(sequence, record.header->complete_sequence);
  }
  if (journal % 2 == 1) return sequence;
  for (const auto& [key, intent] : records_[journal + 1]) {
    if (key.first == state.term) sequence = std::max(sequence, decode_data_sequence(*intent.header).value_or(0));
  }
  return sequence;
}

FoundRecords::Prefix FoundRecords::find_prefix(uint32_t journal, bool skips_lost_records) const {
  const JournalState& state = states_[journal];
  Prefix prefix{.journal = journal, .tail = state.tail, .complete_sequence = find_complete_sequence(journal)};
  // Earlier terms, backwards along previous_term.
  for (uint64_t sequence = state.start_sequence, term = state.previous_term; sequence > state.tail; --sequence) {
    const Record* const record = find_decodable_record(journal, term, sequence - 1);
    if (record == nullptr && !skips_lost_records) {
      prefix.records.clear();
      prefix.terms.clear();
      return prefix;
    }
    prefix.records.push_back(record);
    prefix.terms.push_back(term);
    if (const auto entry = records_[journal].find({term, sequence - 1}); entry != records_[journal].end())
      term = entry->second.header->previous_term;
  }
  std::ranges::reverse(prefix.records);
  std::ranges::reverse(prefix.terms);
  while (true) {
    const Record* const record = find_decodable_record(journal, state.term, prefix.get_end());
    if (record == nullptr && (!skips_lost_records || prefix.get_end() >= prefix.complete_sequence)) break;
    prefix.records.push_back(record);
    prefix.terms.push_back(state.term);
  }
  for (size_t index = 0; index < prefix.records.size(); ++index) {
    if (prefix.records[index] == nullptr) prefix.lost_sequences.push_back(prefix.tail + index);
  }
  const auto next = records_[journal].find({state.term, prefix.get_end()});
  prefix.is_next_record_contradicted = next != records_[journal].end() && next->second.group->is_contradicted;
  return prefix;
}

bool FoundRecords::drop_dependent_intents(Prefix& intents, uint64_t data_end) {
  const auto is_dependent = [&](const Record* intent) {
    return decode_data_sequence(*intent->header).value_or(UINT64_MAX) > data_end;
  };
  const auto first = std::ranges::find_if(intents.records, is_dependent);
  if (first == intents.records.end()) return false;
  intents.records.erase(first, intents.records.end());
  intents.lost_sequences = {intents.get_end()};
  return true;
}

RecoveredJournal FoundRecords::take_records(const Prefix& prefix, std::vector<LiveSegments>& live_segments) {
  const size_t kept_count = std::min(prefix.complete_sequence, prefix.get_end()) - prefix.tail;
  RecoveredJournal recovered{.state = {.tail = prefix.tail,
                                       .term = context_.term,
                                       .start_sequence = prefix.tail + kept_count,
                                       .previous_term = kept_count > 0 ? prefix.terms[kept_count - 1] : 0,
                                       .complete_sequence = prefix.get_end(),
                                       .oldest_term = kept_count > 0 ? prefix.terms[0] : context_.term},
                             .lost_sequences = prefix.lost_sequences};
  for (const Record* record : prefix.records) {
    if (record == nullptr) {
      recovered.records.emplace_back();
      continue;
    }
    Group& group = *record->group;
    for (const Location& location : group.locations) {
      if (!group.is_duplicate(location))
        live_segments[location.member][location.segment].raise_end(prefix.journal, record->header->sequence + 1);
    }
    if (!group.payload) {
      if (group.header.width > 1 && group.fragments.rbegin()->first >= group.header.width)
        context_.counters.decoded_records.add();
      const uint32_t parity_count = context_.layout.parity_count + 1;  // With the spare fragment (J17).
      group.payload = decode_fragments(group.header, std::exchange(group.fragments, {}), parity_count);
      if (!group.header.slice.empty()) {
        std::ranges::move(decode_slices(group.header, std::exchange(group.slices, {}), parity_count),
                          std::back_inserter(*group.payload));
      }
    }
    const auto first = std::move_iterator(group.payload->begin() + record->first_block);
    recovered.records.push_back({record->header->descriptor, {first, first + record->header->block_count}});
  }
  context_.counters.recovered_records.add(prefix.records.size());
  return recovered;
}

std::vector<std::vector<uint8_t>> FoundRecords::list_dropped_descriptors(const Prefix& prefix,
                                                                         BitMask hiding_members) const {
  const auto& records = records_[prefix.journal];
  const uint64_t term = states_[prefix.journal].term;
  auto next = records.find({term, prefix.get_end()});
  if (next == records.end()) return {};
  const Group& group = *next->second.group;
  BitMask members = hiding_members;
  for (const Location& location : group.locations) members.insert(location.member);
  if (members.get_count() < group.header.width + context_.layout.parity_count) return {};
  std::vector<std::vector<uint8_t>> descriptors;
  // A request commits by its last part, so the accepted parts of an unfinished one are dropped too.
  for (size_t index = prefix.records.size(); index-- > 0;) {
    if (prefix.terms[index] != term || prefix.records[index] == nullptr) break;
    const RecordHeader& record = *prefix.records[index]->header;
    const uint8_t part = decode_request_part(record);
    if (part == kLastRequestPart) break;
    if (part != kWholeRequest) descriptors.push_back(record.descriptor);
    if (part == kFirstRequestPart) break;
  }
  for (; next != records.end() && next->first.first == term; ++next)
    descriptors.push_back(next->second.header->descriptor);
  return descriptors;
}

// The only fragment with its index of a committed record was durable, and so was its chain before it.
std::vector<uint64_t> FoundRecords::count_corruptions(const std::vector<Prefix>& prefixes) const {
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> segment_counts;
  for (const Prefix& prefix : prefixes) {
    for (const Record* record : prefix.records) {
      if (record == nullptr || record->header->sequence >= prefix.complete_sequence) continue;
      const std::vector<Location>& locations = record->group->locations;
      for (const Location& location : locations) {
        if (location.corruption_count == 0 || std::ranges::count(locations, location.index, &Location::index) > 1)
          continue;
        uint32_t& count = segment_counts[{location.member, location.segment}];
        count = std::max(count, location.corruption_count);
      }
    }
  }
  std::vector<uint64_t> counts(context_.layout.get_member_count());
  for (const auto& [key, count] : segment_counts) counts[key.first] += count;
  return counts;
}

}  // namespace ecvol
