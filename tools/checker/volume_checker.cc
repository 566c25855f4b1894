#include "tools/checker/volume_checker.h"

#include <algorithm>
#include <array>

namespace ecvol::history {

VolumeChecker::VolumeChecker(VolumeEvent volume, HistoryReport& report)
    : volume_(std::move(volume)),
      report_(report),
      initial_content_(std::make_shared<Write>(Write{.end_sector = volume_.size / kHistorySectorSize,
                                                     .submit_time = Timestamp(-1),
                                                     .deadline = Timestamp(-1),
                                                     .outcome = Outcome::kSuccess,
                                                     .is_zeroing = true})) {}

void VolumeChecker::add_connection(uint64_t connection_id) {
  for (const WritePointer& write : std::exchange(recently_abandoned_writes_, {})) {
    write->first_later_connection_id = connection_id;
  }
}

void VolumeChecker::add_request(Timestamp time, const RequestEvent& request) {
  if (request.type == RequestType::kRead) {
    outstanding_reads_[request.request_id] = time;
    return;
  }
  const auto write = std::make_shared<Write>(Write{.id = request.request_id,
                                                   .first_sector = request.offset / kHistorySectorSize,
                                                   .end_sector = (request.offset + request.length) / kHistorySectorSize,
                                                   .submit_time = time,
                                                   .is_zeroing = is_zeroing_type(request.type)});
  outstanding_writes_[write->id] = write;
  for (uint64_t index = write->first_sector / kSectorsPerBlock; index * kSectorsPerBlock < write->end_sector; ++index) {
    get_block_writes(index).push_back(write);
  }
}

void VolumeChecker::add_reply(Timestamp time, const RequestEvent& request, const ReplyEvent& reply,
                              Timestamp last_fault_time) {
  if (request.type != RequestType::kRead) {
    complete_write(time, request, reply.outcome);
    return;
  }
  const Timestamp submit_time = outstanding_reads_.extract(request.request_id).mapped();
  if (reply.outcome == Outcome::kSuccess) {
    check_read({request.request_id, request.connection_id, submit_time, time, last_fault_time}, request, reply.runs);
  }
}

void VolumeChecker::copy_content(Timestamp time, VolumeChecker& source) {
  const Timestamp start_time = std::min(time, std::exchange(source.snapshot_start_time_, Timestamp::max()));
  absl::flat_hash_map<const Write*, WritePointer> copies;
  const auto copy_write = [&](const WritePointer& original) {
    WritePointer& write = copies[original.get()];
    if (write) return write;
    write = std::make_shared<Write>(*original);
    const bool precedes_copy = write->has_taken_effect() && write->deadline < start_time;
    write->outcome = precedes_copy ? Outcome::kSuccess : Outcome::kError;
    write->was_read = precedes_copy;
    write->deadline = std::min(write->deadline, time);
    write->first_later_connection_id = UINT64_MAX;
    return write;
  };
  initial_content_ = copy_write(source.initial_content_);
  blocks_ = source.blocks_;
  for (auto& [block_index, writes] : blocks_) std::ranges::transform(writes, writes.begin(), copy_write);
  for (const auto& [original, write] : copies) {
    for (std::weak_ptr<Write>& successor : write->successors) {
      const auto copy = copies.find(successor.lock().get());
      successor = copy != copies.end() ? copy->second : nullptr;
    }
  }
  recently_abandoned_writes_.clear();
}

std::string VolumeChecker::describe_write(const Write& write) {
  if (write.id == 0) return "the initial zeros";
  const std::string_view state = !write.outcome ? "in flight" : write.has_failed() ? "failed" : "acknowledged";
  return fmt::format("{} {} ({}, offset={} length={}, sent at {}, due by {})",
                     write.is_zeroing ? "zeroing request" : "write", write.id, state,
                     write.first_sector * kHistorySectorSize,
                     (write.end_sector - write.first_sector) * kHistorySectorSize, format_timestamp(write.submit_time),
                     write.deadline == Timestamp::max() ? "no time" : format_timestamp(write.deadline));
}

// Returns false if `successor` was known.
bool VolumeChecker::add_successor(Write& write, const WritePointer& successor) {
  const bool is_known = std::ranges::any_of(
      write.successors, [&](const std::weak_ptr<Write>& other) { return other.lock() == successor; });
  if (!is_known) write.successors.push_back(successor);
  return !is_known;
}

// Whether `first` must precede `second`, by their times and by the successors that have taken effect.
bool VolumeChecker::is_ordered_before(const Write& first, const Write& second) {
  if (first.deadline < second.submit_time) return true;
  if (first.successors.empty()) return false;
  std::vector<const Write*> stack = {&first};
  absl::flat_hash_set<const Write*> visited_writes = {&first};
  while (!stack.empty()) {
    const Write* write = stack.back();
    stack.pop_back();
    if (write == &second || write->deadline < second.submit_time) return true;
    for (const std::weak_ptr<Write>& weak_successor : write->successors) {
      const WritePointer successor = weak_successor.lock();
      if (successor && visited_writes.insert(successor.get()).second) stack.push_back(successor.get());
    }
  }
  return false;
}

// Of the writes that took effect on the sector before `before_time`, the one that was submitted last.
const VolumeChecker::Write* VolumeChecker::find_latest_write(const BlockWrites& writes, uint64_t sector_index,
                                                             Timestamp before_time) {
  const auto position = std::find_if(writes.rbegin(), writes.rend(), [&](const WritePointer& write) {
    return write->covers_sector(sector_index) && write->has_taken_effect() && write->deadline < before_time;
  });
  return position == writes.rend() ? nullptr : position->get();
}

VolumeChecker::Contradiction VolumeChecker::describe_missing_write(const Read& read, uint64_t sector_index,
                                                                   SectorValue value, const Write& missing_write) {
  ViolationKind kind = ViolationKind::kStaleRead;
  if (missing_write.has_failed() || missing_write.deadline >= read.submit_time) {
    kind = ViolationKind::kTornWrite;
  } else if (value == kZeroSector) {
    kind = ViolationKind::kUnexpectedZeros;
  } else if (read.last_fault_time > missing_write.deadline) {
    kind = ViolationKind::kLostWrite;
  }
  const std::string content = value == kZeroSector ? "zeros" : fmt::format("write {}", value);
  return {kind, sector_index, fmt::format("found {}, expected {} or later", content, describe_write(missing_write))};
}

VolumeChecker::BlockWrites& VolumeChecker::get_block_writes(uint64_t block_index) {
  const auto [position, is_new] = blocks_.try_emplace(block_index);
  if (is_new) position->second.push_back(initial_content_);
  return position->second;
}

void VolumeChecker::complete_write(Timestamp time, const RequestEvent& request, Outcome outcome) {
  const WritePointer write = outstanding_writes_.extract(request.request_id).mapped();
  write->outcome = outcome;
  if (outcome == Outcome::kAbandoned) {
    recently_abandoned_writes_.push_back(write);
    abandoned_write_ids_.insert(write->id);
  } else {
    write->deadline = std::min(write->deadline, time);
  }
  const Timestamp horizon =
      std::min(snapshot_start_time_, outstanding_reads_.empty() ? time : outstanding_reads_.begin()->second);
  for (uint64_t index = write->first_sector / kSectorsPerBlock; index * kSectorsPerBlock < write->end_sector; ++index) {
    if (outcome == Outcome::kSuccess) order_abandoned_writes(index, request.connection_id, write);
    remove_superseded_writes(index, horizon);
  }
}

// `later_write` has succeeded on the connection `connection_id`.
void VolumeChecker::order_abandoned_writes(uint64_t block_index, uint64_t connection_id,
                                           const WritePointer& later_write) {
  for (const WritePointer& write : get_block_writes(block_index)) {
    if (connection_id < write->first_later_connection_id || write->deadline < later_write->submit_time ||
        write->end_sector <= later_write->first_sector || later_write->end_sector <= write->first_sector) {
      continue;
    }
    write->deadline = std::min(write->deadline, later_write->deadline);
    add_successor(*write, later_write);
  }
}

// No outstanding or future read was submitted before `horizon`.
void VolumeChecker::remove_superseded_writes(uint64_t block_index, Timestamp horizon) {
  BlockWrites& writes = get_block_writes(block_index);
  const uint64_t first_sector = block_index * kSectorsPerBlock;
  std::array<Timestamp, kSectorsPerBlock> latest_submit_times;
  for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
    const Write* latest_write = find_latest_write(writes, first_sector + index, horizon);
    latest_submit_times[index] = latest_write != nullptr ? latest_write->submit_time : Timestamp::min();
  }
  const auto is_superseded = [&](const WritePointer& write) {
    for (uint64_t index = 0; index < kSectorsPerBlock; ++index) {
      if (write->covers_sector(first_sector + index) && write->deadline >= latest_submit_times[index]) return false;
    }
    return true;
  };
  writes.erase(std::remove_if(writes.begin(), writes.end(), is_superseded), writes.end());
}

void VolumeChecker::check_read(const Read& read, const RequestEvent& request, const std::vector<SectorRun>& runs) {
  std::vector<SectorValue> values;
  for (const SectorRun& run : runs) values.insert(values.end(), run.sector_count, run.value);
  std::optional<Contradiction> first_contradiction;
  uint64_t wrong_block_count = 0;
  for (uint64_t index = 0; index < values.size();) {
    const uint64_t sector_index = request.offset / kHistorySectorSize + index;
    const uint64_t count = std::min(kSectorsPerBlock - sector_index % kSectorsPerBlock, values.size() - index);
    auto contradiction = check_block(read, sector_index, std::span(values).subspan(index, count));
    if (contradiction && wrong_block_count++ == 0) first_contradiction = std::move(contradiction);
    index += count;
  }
  if (!first_contradiction) return;
  if (first_contradiction->kind != ViolationKind::kTornWrite &&
      abandoned_write_ids_.contains(values[first_contradiction->sector_index - request.offset / kHistorySectorSize])) {
    first_contradiction->kind = ViolationKind::kLateWrite;
  }
  report_.add_violation(
      {first_contradiction->kind, read.reply_time,
       fmt::format("read {} (sent at {} to address {}) of volume {} has {} wrong blocks; at offset={}: {}", read.id,
                   format_timestamp(read.submit_time), request.address_index, volume_.name, wrong_block_count,
                   first_contradiction->sector_index * kHistorySectorSize, first_contradiction->description)});
}

std::optional<VolumeChecker::Contradiction> VolumeChecker::check_block(const Read& read, uint64_t first_sector,
                                                                       std::span<const SectorValue> values) {
  std::array<WritePointer, kSectorsPerBlock> sources;
  for (uint64_t index = 0; index < values.size(); ++index) {
    const uint64_t sector_index = first_sector + index;
    if (auto contradiction = find_source(read, sector_index, values[index], sources[index])) return contradiction;
    if (!sources[index]) continue;
    if (auto contradiction = mark_as_read(read, sector_index, *sources[index])) return contradiction;
  }
  for (const WritePointer& write : get_block_writes(first_sector / kSectorsPerBlock)) {
    const bool is_fenced = read.connection_id >= write->first_later_connection_id &&
                           write->first_sector < first_sector + values.size() && first_sector < write->end_sector;
    if (is_fenced) write->deadline = std::min(write->deadline, read.reply_time);
    const bool precedes_read = is_fenced || write->deadline < read.submit_time ||
                               std::find(sources.begin(), sources.end(), write) != sources.end();
    for (uint64_t index = 0; precedes_read && index < values.size(); ++index) {
      if (!sources[index] || sources[index] == write || !write->covers_sector(first_sector + index)) continue;
      if (auto contradiction = order_before_source(read, first_sector + index, *write, sources[index])) {
        return contradiction;
      }
    }
  }
  return std::nullopt;
}

std::optional<VolumeChecker::Contradiction> VolumeChecker::find_source(const Read& read, uint64_t sector_index,
                                                                       SectorValue value, WritePointer& source) {
  if (value == kForeignSector) {
    return Contradiction{ViolationKind::kForeignData, sector_index, "found the data of another volume or offset"};
  }
  if (value < 0) return Contradiction{ViolationKind::kCorruptData, sector_index, "found data that no client wrote"};
  const BlockWrites& writes = get_block_writes(sector_index / kSectorsPerBlock);
  const Write* latest_write = find_latest_write(writes, sector_index, read.submit_time);
  ECVOL_CHECK(latest_write != nullptr);
  for (const WritePointer& write : writes) {
    const bool has_value = write->is_zeroing ? value == kZeroSector : value == write->id;
    if (!has_value || !write->covers_sector(sector_index) || write->deadline < latest_write->submit_time) continue;
    if (source && write->excluding_read_id != 0) continue;
    if (source && source->excluding_read_id == 0) {
      source = nullptr;
      return std::nullopt;
    }
    source = write;
  }
  if (source) return std::nullopt;
  return describe_missing_write(read, sector_index, value, *latest_write);
}

std::optional<VolumeChecker::Contradiction> VolumeChecker::mark_as_read(const Read& read, uint64_t sector_index,
                                                                        Write& write) {
  if (write.excluding_read_id != 0) {
    return Contradiction{
        write.excluding_read_id == read.id ? ViolationKind::kTornWrite : ViolationKind::kChangedOutcome, sector_index,
        fmt::format("found {}, after read {} found older data in its range", describe_write(write),
                    write.excluding_read_id)};
  }
  if (write.was_read) return std::nullopt;
  write.was_read = true;
  write.deadline = std::min(write.deadline, read.reply_time);
  if (write.has_failed()) ++report_.statistics["failed_writes_read_as_new"];
  return std::nullopt;
}

// A write that has not taken effect is never a successor, so its own successors constrain nothing until it is read.
std::optional<VolumeChecker::Contradiction> VolumeChecker::order_before_source(const Read& read, uint64_t sector_index,
                                                                               Write& write,
                                                                               const WritePointer& source) {
  if (write.deadline < source->submit_time || write.excluding_read_id != 0) return std::nullopt;
  if (!is_ordered_before(*source, write)) {
    if (add_successor(write, source)) ++report_.statistics["concurrent_write_pairs_ordered"];
    return std::nullopt;
  }
  if (!write.has_taken_effect()) {
    write.excluding_read_id = read.id;
    ++report_.statistics["failed_writes_read_as_old"];
    return std::nullopt;
  }
  if (source->deadline < write.submit_time) {
    return describe_missing_write(read, sector_index, source->is_zeroing ? kZeroSector : source->id, write);
  }
  return Contradiction{ViolationKind::kMixedWrites, sector_index,
                       fmt::format("found {} over {}, but other sectors or earlier reads have the opposite order",
                                   describe_write(*source), describe_write(write))};
}

}  // namespace ecvol::history
