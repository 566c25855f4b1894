#include "tools/workload/expected_content.h"

#include <algorithm>
#include <limits>

#include "base/mix_bits.h"
#include "tools/workload/periodic_block.h"

namespace ecvol {
namespace {

constexpr uint64_t kInitialVersion = 0;
constexpr uint64_t kNotEnded = std::numeric_limits<uint64_t>::max();
constexpr uint8_t kAllSectors = 0xff;

bool has_sector(uint8_t sector_mask, uint64_t index) {
  return (sector_mask >> index & 1) != 0;
}

// Calls visit(block_index, sector_mask, offset into the range) for each block that overlaps `range`.
template <typename Visitor>
void visit_blocks(ByteRange range, Visitor visit) {
  const uint64_t end = range.offset + range.length;
  for (uint64_t offset = range.offset; offset < end;) {
    const uint64_t length = std::min(end - offset, kBlockSize - offset % kBlockSize);
    const uint32_t sector_bits = (1U << (length / kLabelledSectorSize)) - 1;
    visit(offset / kBlockSize, static_cast<uint8_t>(sector_bits << (offset % kBlockSize / kLabelledSectorSize)),
          offset - range.offset);
    offset += length;
  }
}

// Two writes that both cover two sectors cannot each be the last write of one of them.
Status check_not_torn(const std::array<SectorLabel, kSectorsPerBlock>& labels) {
  for (size_t second = 1; second < kSectorsPerBlock; ++second) {
    for (size_t first = 0; first < second; ++first) {
      if (labels[first].version == labels[second].version) continue;
      if (has_sector(labels[first].sector_mask, second) && has_sector(labels[second].sector_mask, first)) {
        return make_error(ErrorCode::kDataLoss, "torn: sector {} has version {} and sector {} has version {}", first,
                          labels[first].version, second, labels[second].version);
      }
    }
  }
  return {};
}

}  // namespace

ExpectedContent::ExpectedContent(std::string name, uint64_t size, InitialContent initial_content,
                                 uint64_t first_version, ContentFormat format)
    : name_(std::move(name)),
      key_(get_volume_key(name_)),
      size_(size),
      initial_content_(initial_content),
      format_(format),
      first_version_(first_version),
      clock_(first_version - 1) {}

void ExpectedContent::use_dense_versions() {
  dense_versions_.resize(size_ / kBlockSize, kInitialVersion);
  for (const auto& [block_index, version] : sparse_versions_) dense_versions_[block_index] = version;
  sparse_versions_.clear();
}

uint64_t ExpectedContent::begin_write(ByteRange range, MutableBytes data) {
  const uint64_t version = ++clock_;
  visit_blocks(range, [&](uint64_t block_index, uint8_t sector_mask, uint64_t data_offset) {
    if (format_ == ContentFormat::kPeriodicBlocks) {
      ECVOL_CHECK(sector_mask == kAllSectors);
      encode_periodic_block(mix_bits(key_ + block_index), version, &data[data_offset]);
    } else {
      for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
        if (!has_sector(sector_mask, index)) continue;
        encode_sector({key_, block_index * kSectorsPerBlock + index, version, sector_mask}, &data[data_offset]);
        data_offset += kLabelledSectorSize;
      }
    }
    if (dense_versions_.empty()) sparse_versions_.try_emplace(block_index, kInitialVersion);
    Candidates& candidates = unsettled_blocks_[block_index];
    if (candidates.empty()) candidates.push_back(get_settled_candidate(block_index));
    candidates.push_back({block_index, version, kNotEnded, sector_mask});
  });
  return version;
}

void ExpectedContent::end_write(ByteRange range, uint64_t version, bool is_acknowledged) {
  visit_blocks(range, [&](uint64_t block_index, uint8_t sector_mask, uint64_t /*data_offset*/) {
    const auto entry = unsettled_blocks_.find(block_index);
    for (Candidate& candidate : entry->second) {
      if (candidate.version == version) {
        candidate.end_clock = clock_;
      } else if (is_acknowledged && candidate.end_clock < version) {
        candidate.sector_mask &= ~sector_mask;
      }
    }
    remove_dead_candidates(entry);
  });
}

ExpectedContent::PendingRead ExpectedContent::begin_read(ByteRange range) {
  PendingRead read{.range = range, .start_clock = ++clock_};
  visit_blocks(range, [&](uint64_t block_index, uint8_t /*sector_mask*/, uint64_t /*data_offset*/) {
    if (const auto entry = unsettled_blocks_.find(block_index); entry != unsettled_blocks_.end()) {
      read.candidates.insert(read.candidates.end(), entry->second.begin(), entry->second.end());
    } else {
      read.candidates.push_back(get_settled_candidate(block_index));
    }
  });
  return read;
}

ExpectedContent::ReadVerdict ExpectedContent::end_read(const PendingRead& read, Bytes data) {
  ReadVerdict verdict;
  if (initial_content_ == InitialContent::kUnchecked) return verdict;
  auto next_candidate = read.candidates.begin();
  visit_blocks(read.range, [&](uint64_t block_index, uint8_t sector_mask, uint64_t data_offset) {
    const auto first_candidate = next_candidate;
    while (next_candidate != read.candidates.end() && next_candidate->block_index == block_index) ++next_candidate;
    const BlockRead block_read{
        block_index, sector_mask, &data[data_offset], {first_candidate, next_candidate}, read.start_clock};
    const Result<Versions> versions = check_block(block_read);
    ++verdict.checked_block_count;
    if (versions.ok()) {
      apply_observation(block_read, *versions);
    } else if (verdict.wrong_block_count++ == 0) {
      verdict.first_problem =
          fmt::format("volume={} offset={}: {}", name_, block_index * kBlockSize, get_message(versions.status()));
    }
  });
  return verdict;
}

ByteRange ExpectedContent::find_written_range(uint64_t offset, uint32_t max_length) const {
  const uint64_t begin = find_written_block(offset / kBlockSize, size_ / kBlockSize);
  const uint64_t max_end = std::min(begin + max_length / kBlockSize, size_ / kBlockSize);
  uint64_t end = begin;
  while (end < max_end && find_written_block(end, end + 1) == end) ++end;
  return {begin * kBlockSize, static_cast<uint32_t>((end - begin) * kBlockSize)};
}

// Returns `end_block_index` if there is none.
uint64_t ExpectedContent::find_written_block(uint64_t first_block_index, uint64_t end_block_index) const {
  if (dense_versions_.empty()) {
    const auto entry = sparse_versions_.lower_bound(first_block_index);
    return entry == sparse_versions_.end() ? end_block_index : std::min(entry->first, end_block_index);
  }
  for (uint64_t index = first_block_index; index < end_block_index; ++index) {
    if (dense_versions_[index] != kInitialVersion || unsettled_blocks_.contains(index)) return index;
  }
  return end_block_index;
}

ExpectedContent::Candidate ExpectedContent::get_settled_candidate(uint64_t block_index) const {
  uint64_t version = kInitialVersion;
  if (!dense_versions_.empty()) {
    version = dense_versions_[block_index];
  } else if (const auto entry = sparse_versions_.find(block_index); entry != sparse_versions_.end()) {
    version = entry->second;
  }
  return {.block_index = block_index, .version = version, .end_clock = 0, .sector_mask = kAllSectors};
}

Result<SectorLabel> ExpectedContent::identify_sector(uint64_t sector_index, const uint8_t* sector) const {
  const SectorLabel initial_label{key_, sector_index, kInitialVersion, kAllSectors};
  const std::optional<SectorLabel> label = decode_sector(sector);
  if (!label) {
    if (is_all_zero({sector, kLabelledSectorSize})) return initial_label;
    return make_error(ErrorCode::kDataLoss, "corrupt: sector {} is not the data of any write", sector_index);
  }
  if (label->volume_key != key_ || label->sector_index != sector_index) {
    return make_error(ErrorCode::kDataLoss, "misdirected: sector {} has the data of sector {} of {} volume",
                      sector_index, label->sector_index, label->volume_key == key_ ? "this" : "another");
  }
  if (label->version < first_version_ && initial_content_ == InitialContent::kEarlierLoad) return initial_label;
  return *label;
}

Result<ExpectedContent::Versions> ExpectedContent::identify_versions(const BlockRead& read) const {
  Versions versions{};
  if (format_ == ContentFormat::kPeriodicBlocks) {
    const std::optional<uint64_t> version = decode_periodic_block(mix_bits(key_ + read.block_index), clock_, read.data);
    if (!version || (*version != kInitialVersion && *version < first_version_))
      return make_error(ErrorCode::kDataLoss, "corrupt or misdirected: the block is not the data of any write to it");
    versions.fill(*version);
    return versions;
  }
  std::array<SectorLabel, kSectorsPerBlock> labels{};
  const uint8_t* sector = read.data;
  for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
    if (!has_sector(read.sector_mask, index)) continue;
    const Result<SectorLabel> label = identify_sector(read.block_index * kSectorsPerBlock + index, sector);
    if (!label.ok()) return label.status();
    labels[index] = *label;
    versions[index] = label->version;
    sector += kLabelledSectorSize;
  }
  ECVOL_RETURN_IF_ERROR(check_not_torn(labels));
  return versions;
}

Result<ExpectedContent::Versions> ExpectedContent::check_block(const BlockRead& read) const {
  Result<Versions> versions = identify_versions(read);
  if (!versions.ok()) return versions;
  for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
    const uint64_t version = (*versions)[index];
    if (!has_sector(read.sector_mask, index) || (version > read.start_clock && version <= clock_)) continue;
    const auto is_match = [&](const Candidate& candidate) {
      return candidate.version == version && has_sector(candidate.sector_mask, index);
    };
    if (std::ranges::none_of(read.candidates, is_match)) {
      return make_error(ErrorCode::kDataLoss,
                        "stale: sector {} has version {} (0 is unwritten); the newest of {} candidates is {}", index,
                        version, read.candidates.size(), read.candidates.back().version);
    }
  }
  return versions;
}

void ExpectedContent::apply_observation(const BlockRead& read, const Versions& versions) {
  if (read.candidates.size() == 1) return;
  const auto entry = unsettled_blocks_.find(read.block_index);
  if (entry == unsettled_blocks_.end()) return;
  for (Candidate& candidate : entry->second) {
    // Settling discards a candidate's end_clock, so only the read's own copy tells whether it had ended.
    const auto copy = std::ranges::find(read.candidates, candidate.version, &Candidate::version);
    if (copy == read.candidates.end() || copy->end_clock == kNotEnded) continue;
    for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
      if (has_sector(read.sector_mask, index) && versions[index] != candidate.version) {
        candidate.sector_mask &= ~(1U << index);
      }
    }
  }
  remove_dead_candidates(entry);
}

void ExpectedContent::remove_dead_candidates(absl::flat_hash_map<uint64_t, Candidates>::iterator entry) {
  Candidates& candidates = entry->second;
  const auto is_dead = [](const Candidate& candidate) { return candidate.sector_mask == 0; };
  candidates.erase(std::remove_if(candidates.begin(), candidates.end(), is_dead), candidates.end());
  // Reads that contradict each other leave no candidate. An empty mask then makes every later read wrong.
  if (candidates.empty()) candidates.push_back({.block_index = entry->first});
  const Candidate& first = candidates.front();
  if (candidates.size() > 1 || first.end_clock == kNotEnded || first.sector_mask != kAllSectors) return;
  (dense_versions_.empty() ? sparse_versions_[entry->first] : dense_versions_[entry->first]) = first.version;
  unsettled_blocks_.erase(entry);
}

}  // namespace ecvol
