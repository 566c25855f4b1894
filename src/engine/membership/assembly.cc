#include "engine/membership/assembly.h"

#include <algorithm>

namespace ecvol {
namespace {

std::vector<size_t> list_disks_of_largest_set(const std::vector<FoundDisk>& disks) {
  std::map<Uuid, std::vector<size_t>> indexes_by_set;
  for (size_t index = 0; index < disks.size(); ++index) {
    const Superblock* const superblock = disks[index].superblock;
    if (superblock != nullptr && superblock->has_checkpoint()) indexes_by_set[superblock->set_uuid].push_back(index);
  }
  if (indexes_by_set.empty()) return {};
  return std::ranges::max_element(indexes_by_set, {}, [](const auto& entry) { return entry.second.size(); })->second;
}

}  // namespace

Assembly assemble_set(const std::vector<FoundDisk>& disks, CheckpointId id_limit) {
  Assembly assembly;
  const std::vector<size_t> indexes = list_disks_of_largest_set(disks);
  for (const size_t index : indexes) {
    const CheckpointId id = disks[index].superblock->checkpoint.id;
    if (id < id_limit && (assembly.newest == nullptr || id > assembly.newest->checkpoint.id))
      assembly.newest = disks[index].superblock;
  }
  if (assembly.newest == nullptr) return assembly;
  for (const uint32_t member : assembly.newest->layout.get_all_members()) {
    const MemberRecord& record = assembly.newest->checkpoint.slots[member];
    std::vector<size_t> matching = indexes;
    std::erase_if(matching, [&](size_t index) { return disks[index].superblock->disk_uuid != record.disk_uuid; });
    // A disk that is older than what it once confirmed counts toward no quorum.
    std::vector<size_t> current = matching;
    std::erase_if(current, [&](size_t index) { return disks[index].superblock->checkpoint.id < record.confirmed; });
    if (current.size() > 1)
      std::erase_if(current, [&](size_t index) { return disks[index].address != record.address; });
    if (!current.empty()) assembly.disk_by_member.emplace(member, current.front());
    for (const size_t index : matching) {
      if (matching.size() > 1 && (current.empty() || index != current.front()))
        assembly.duplicates.push_back({member, disks[index].address});
    }
  }
  return assembly;
}

}  // namespace ecvol
