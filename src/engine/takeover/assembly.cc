#include "engine/takeover/assembly.h"

#include <algorithm>

namespace ecvol {
namespace {

std::vector<size_t> list_disks_with_checkpoint(const std::vector<FoundDisk>& disks) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < disks.size(); ++index) {
    const Superblock* const superblock = disks[index].superblock;
    if (superblock != nullptr && superblock->has_checkpoint()) indexes.push_back(index);
  }
  return indexes;
}

// Narrows `indexes_` down to the members in steps, each of which adds the disks that it rejects to the assembly.
class Assembler {
 public:
  Assembler(const std::vector<FoundDisk>& disks, CheckpointId id_limit)
      : disks_(disks), id_limit_(id_limit), indexes_(list_disks_with_checkpoint(disks)) {}

  Assembly assemble_members() && {
    if (!exclude_diverged_disks()) return std::move(assembly_);
    exclude_originals();
    assembly_.is_on_other_drives = is_on_other_drives();
    for (const uint32_t member : assembly_.newest->layout.get_all_members()) {
      if (const std::optional<size_t> index = choose_disk(member, assembly_.newest->checkpoint.slots[member]))
        assembly_.disk_by_member.emplace(member, *index);
    }
    for (const SwitchRecord& entry : assembly_.newest->checkpoint.pending_switches)
      assembly_.outgoing_index = choose_disk(entry.member, entry.outgoing_disk);
    return std::move(assembly_);
  }

 private:
  const Checkpoint& get_checkpoint(size_t index) const { return disks_[index].superblock->checkpoint; }

  std::vector<size_t> list_disks_of_member(const MemberRecord& record) const {
    std::vector<size_t> indexes = indexes_;
    std::erase_if(indexes, [&](size_t index) { return disks_[index].superblock->disk_uuid != record.disk_uuid; });
    return indexes;
  }

  const Superblock* find_newest() const {
    const Superblock* newest = nullptr;
    for (const size_t index : indexes_) {
      const CheckpointId id = get_checkpoint(index).id;
      if (id < id_limit_ && (newest == nullptr || id > newest->checkpoint.id)) newest = disks_[index].superblock;
    }
    return newest;
  }

  // Keeps the larger of two groups that have diverged. Returns false if no checkpoint is left, or if the smaller group
  // has more than p disks and so may be the intended one.
  bool exclude_diverged_disks() {
    while ((assembly_.newest = find_newest()) != nullptr) {
      std::vector<size_t> kept;
      std::vector<size_t> excluded;
      for (const size_t index : indexes_) {
        const bool has_diverged = get_checkpoint(index).lineage.has_diverged_from(assembly_.newest->checkpoint.lineage);
        (has_diverged ? excluded : kept).push_back(index);
      }
      if (excluded.empty()) return true;
      if (excluded.size() > kept.size()) std::swap(kept, excluded);
      assembly_.foreign_indexes.insert(excluded.begin(), excluded.end());
      if (excluded.size() > assembly_.newest->layout.parity_count) return false;
      indexes_ = std::move(kept);
    }
    return false;
  }

  // Excludes the disks that stayed behind when the set was copied. If as many disks at the former locations have taken
  // part in the later terms, those locations are only other addresses of the same disks.
  void exclude_originals() {
    const Lineage& lineage = assembly_.newest->checkpoint.lineage;
    std::set<size_t> originals;
    size_t returned_count = 0;
    for (const size_t index : indexes_) {
      const uint64_t move_term = lineage.find_move_term(disks_[index].get_location());
      if (move_term == 0 || move_term > lineage.committed_id.term) continue;
      if (get_checkpoint(index).id.term < move_term) {
        originals.insert(index);
      } else {
        ++returned_count;
      }
    }
    if (returned_count >= originals.size()) return;
    std::erase_if(indexes_, [&](size_t index) { return originals.contains(index); });
    assembly_.foreign_indexes.merge(originals);
  }

  bool is_other_drive(size_t index, const MemberRecord& record) const {
    const std::string& serial_number = disks_[index].serial_number;
    return !serial_number.empty() && !record.serial_number.empty() && serial_number != record.serial_number;
  }

  bool is_on_other_drives() const {
    uint32_t copied_count = 0;
    for (const uint32_t member : assembly_.newest->layout.get_all_members()) {
      const MemberRecord& record = assembly_.newest->checkpoint.slots[member];
      const std::vector<size_t> indexes = list_disks_of_member(record);
      if (std::ranges::any_of(indexes, [&](size_t index) { return disks_[index].is_drive_of(record); })) return false;
      copied_count += std::ranges::any_of(indexes, [&](size_t index) { return is_other_drive(index, record); }) ? 1 : 0;
    }
    return copied_count >= assembly_.newest->layout.data_count;
  }

  bool is_same_drive(size_t first, size_t second) const {
    const auto is_equal = [&](std::string FoundDisk::* field) {
      return !(disks_[first].*field).empty() && disks_[first].*field == disks_[second].*field;
    };
    return (is_equal(&FoundDisk::serial_number) || is_equal(&FoundDisk::device_path)) &&
           disks_[first].superblock->promise_nonce == disks_[second].superblock->promise_nonce;
  }

  std::optional<size_t> choose_disk(uint32_t member, const MemberRecord& record) {
    const auto is_copy = [&](size_t index) { return !assembly_.is_on_other_drives && is_other_drive(index, record); };
    const std::vector<size_t> matching = list_disks_of_member(record);
    // A disk that is older than what it once confirmed counts toward no quorum.
    std::vector<size_t> current = matching;
    std::erase_if(current, [&](size_t index) { return get_checkpoint(index).id < record.confirmed || is_copy(index); });
    const auto is_recorded = [&](size_t index) { return disks_[index].address == record.address; };
    if (std::ranges::any_of(current, is_recorded) || !std::ranges::all_of(current, [&](size_t index) {
          return index == current[0] || is_same_drive(index, current[0]);
        }))
      std::erase_if(current, std::not_fn(is_recorded));
    for (const size_t index : matching) {
      if (is_copy(index) || (matching.size() > 1 && (current.empty() || index != current.front())))
        assembly_.duplicates.push_back({member, disks_[index].address});
    }
    return current.empty() ? std::nullopt : std::optional(current.front());
  }

  const std::vector<FoundDisk>& disks_;
  const CheckpointId id_limit_;
  std::vector<size_t> indexes_;
  Assembly assembly_;
};

}  // namespace

uint32_t Assembly::count_votes(const std::function<bool(size_t index)>& predicate) const {
  const std::vector<SwitchRecord>& switches = newest->checkpoint.pending_switches;
  return std::ranges::count_if(disk_by_member, [&](const auto& entry) {
    const bool is_switching = !switches.empty() && switches.front().member == entry.first;
    return predicate(entry.second) && (!is_switching || (outgoing_index && predicate(*outgoing_index)));
  });
}

bool Assembly::has_quorum() const {
  return newest != nullptr && count_votes([](size_t) { return true; }) >= newest->layout.data_count;
}

// Any p + 1 members include one that has the last committed checkpoint.
bool Assembly::may_lack_committed_checkpoint(const std::function<bool(size_t index)>& may_hide_checkpoint) const {
  return count_votes(std::not_fn(may_hide_checkpoint)) <= newest->layout.parity_count;
}

void KnownSet::record_commit(const Lineage& lineage) {
  const Lineage::Term term = lineage.get_committed_term();
  if (term.term == 0 || lineage.committed_id <= committed_id) return;
  committed_id = lineage.committed_id;
  term_nonce = term.nonce;
}

bool KnownSet::is_ancestor_of(const Checkpoint& checkpoint) const {
  return checkpoint.id >= committed_id && !checkpoint.lineage.lacks_checkpoint(committed_id, term_nonce);
}

bool KnownSet::may_be_successor_of(const Superblock& superblock) const {
  return committed_id.term <= superblock.promised_term &&
         !superblock.checkpoint.lineage.lacks_checkpoint(committed_id, term_nonce);
}

Status check_single_set(const std::vector<FoundDisk>& disks) {
  const std::vector<size_t> indexes = list_disks_with_checkpoint(disks);
  for (const size_t index : indexes) {
    const FoundDisk& first = disks[indexes.front()];
    if (disks[index].superblock->set_uuid == first.superblock->set_uuid) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "disk {} belongs to set {}, and disk {} to set {}; list the disks of one set only", first.address,
                      first.superblock->set_uuid.to_string(), disks[index].address,
                      disks[index].superblock->set_uuid.to_string());
  }
  return {};
}

Result<std::string> find_majority_set(const std::vector<FoundDisk>& disks) {
  std::map<std::string, size_t> disk_counts;
  std::set<std::string> candidates;
  for (const size_t index : list_disks_with_checkpoint(disks)) {
    const Superblock& superblock = *disks[index].superblock;
    const std::string set_uuid = superblock.set_uuid.to_string();
    const size_t count = ++disk_counts[set_uuid];
    if (2 * count > disks.size() || count >= superblock.layout.data_count) candidates.insert(set_uuid);
  }
  if (candidates.size() == 1) return *candidates.begin();
  if (disk_counts.empty()) return "";
  return make_error(ErrorCode::kUnavailable,
                    "{} sets are on k or most of the {} listed disks; if this set exists and they all answer, put its "
                    "current members into `disks`",
                    candidates.size(), disks.size());
}

Assembly assemble_set(const std::vector<FoundDisk>& disks, CheckpointId id_limit) {
  return Assembler(disks, id_limit).assemble_members();
}

}  // namespace ecvol
