#include "engine/catalog/snapshot_group.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "engine/catalog/volume_name.h"

namespace ecvol {
namespace {

constexpr size_t kMaxNamedSnapshotCount = 8;

// Whether `id` is known to belong to a volume, or to a snapshot outside the group.
bool is_foreign_id(const VolumeEntry& volume, bool is_member, uint32_t id) {
  const auto entry = std::ranges::find(volume.snapshots.entries, id, &SnapshotEntry::id);
  return volume.id == id || (entry != volume.snapshots.entries.end() && (is_member || entry->is_listed()));
}

}  // namespace

// The snapshots of a group have consecutive ids from `group_id` on.
Status check_whole_group(std::span<const VolumeEntry* const> volumes, const SnapshotEntry& snapshot, uint32_t last_id) {
  if (snapshot.group_id == 0) return {};
  const auto find_member = [&](const VolumeEntry* volume) {
    const SnapshotEntry* const other = volume->snapshots.find_snapshot(snapshot.name);
    return other != nullptr && other->group_id == snapshot.group_id ? other : nullptr;
  };
  uint32_t member_count = 0;
  uint32_t end_id = 0;
  std::vector<std::string> missing_names;  // In the volumes that existed at the creation.
  for (const VolumeEntry* const volume : volumes) {
    if (const SnapshotEntry* const member = find_member(volume)) {
      ++member_count;
      end_id = std::max(end_id, member->id + 1);
    } else if (volume->id < snapshot.group_id && !volume->is_template()) {
      missing_names.push_back(volume->name + "/" + snapshot.name);
    }
  }
  const uint32_t min_size = std::max({snapshot.group_size, end_id - snapshot.group_id, uint32_t{2}});
  const auto proves_end = [&](const VolumeEntry* volume) {
    return is_foreign_id(*volume, find_member(volume) != nullptr, end_id);
  };
  const bool is_size_known = snapshot.group_size != 0 || end_id > last_id || std::ranges::any_of(volumes, proves_end);
  if (member_count == min_size && (is_size_known || missing_names.empty())) return {};

  std::string candidates;
  if (!missing_names.empty()) {
    const size_t named_count = std::min(missing_names.size(), kMaxNamedSnapshotCount);
    candidates = fmt::format(" (there is no {}{})", fmt::join(std::span(missing_names).first(named_count), ", "),
                             named_count < missing_names.size() ? ", ..." : "");
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the group {} {}{}, so nothing is rolled back; select each remaining snapshot as VOLUME/{} if the "
                    "other volumes may keep their present content",
                    quote_name(snapshot.name),
                    member_count < min_size
                        ? fmt::format("has only {} of its {} snapshots", member_count, min_size)
                        : "was created by release 5.0.0, and one of its snapshots may have been deleted",
                    candidates, snapshot.name);
}

}  // namespace ecvol
