#include "tools/bench/cursor_follower.h"

#include <absl/container/flat_hash_map.h>

#include <fstream>

#include "tools/bench/interruption.h"
#include "tools/test_data/sector_content.h"
#include "tools/workload/zipf_sampler.h"

namespace ecvol {
namespace {

constexpr uint64_t kTableStep = 256 * kKiB;
constexpr Duration kStatusInterval = 20ms;
constexpr Duration kFocusInterval = 1ms;
// The focus is a random time of up to this much ahead of the reported cursor. That covers the age of the status and the
// destage delay, so both the writes and their destage meet the rebuild's windows.
constexpr Duration kMaxLeadTime = 80ms;

std::optional<RebuildStatus> find_rebuild(const Result<SetStatus>& status) {
  if (!status.ok()) return std::nullopt;
  for (const MemberStatus& member : status->members) {
    if (member.rebuild) return member.rebuild;
  }
  return std::nullopt;
}

std::optional<SectorLabel> read_label(std::ifstream& file, uint64_t offset) {
  std::array<uint8_t, kLabelledSectorSize> sector{};
  file.seekg(static_cast<std::streamoff>(offset)).read(reinterpret_cast<char*>(sector.data()), sector.size());
  return decode_sector(sector.data());
}

}  // namespace

Result<std::unique_ptr<CursorFollower>> CursorFollower::start(const BenchmarkSet& set) {
  std::unique_ptr<CursorFollower> follower(new CursorFollower(set));
  ECVOL_RETURN_IF_ERROR(follower->build_focus_table());
  follower->thread_ = std::jthread(std::bind_front(&CursorFollower::follow_cursor, follower.get()));
  return follower;
}

// The load's sectors name their own addresses, so one member's file shows the layout. A step that holds parity or no
// data repeats the previous entry.
Status CursorFollower::build_focus_table() {
  const ClusterNode& member = set_.get_member(kMemberCount - 1);
  const Result<std::string> output = set_.get_cluster().run_cli({"examine", "--json", member.get_uri()});
  if (!output.ok()) return output.status();
  const Json description = Json::parse(*output, nullptr, false);
  if (!description.contains("stripe_area_offset") || !description.contains("stripe_area_size")) {
    return make_error(ErrorCode::kInternal, "`ecvol examine` printed no stripe area: {}", *output);
  }
  absl::flat_hash_map<uint64_t, uint64_t> volume_offsets;
  for (uint64_t offset = 0; const VolumeInfo& volume : set_.get_volumes()) {
    volume_offsets[get_volume_key(volume.name)] = std::exchange(offset, offset + volume.size_bytes);
  }
  std::ifstream file(member.file_path, std::ios::binary);
  const uint64_t area_offset = description["stripe_area_offset"];
  const uint64_t area_size = description["stripe_area_size"];
  std::optional<uint64_t> focus;
  for (uint64_t offset = 0; offset < area_size; offset += kTableStep) {
    const std::optional<SectorLabel> label = read_label(file, area_offset + offset);
    if (label && volume_offsets.contains(label->volume_key)) {
      focus = volume_offsets[label->volume_key] + label->sector_index * kLabelledSectorSize;
    }
    focus_table_.push_back(focus.value_or(0));
  }
  if (!focus) return make_error(ErrorCode::kNotFound, "file={} holds no volume data", member.file_path.string());
  return {};
}

void CursorFollower::follow_cursor(const std::stop_token& stop_token) const {
  Random random(focus_table_.size());
  while (!stop_token.stop_requested()) {
    const RebuildStatus rebuild = find_rebuild(set_.get_admin().get_status()).value_or(RebuildStatus{});
    const TimePoint status_time = get_steady_time();
    for (Duration age{}; age < kStatusInterval; age = get_steady_time() - status_time) {
      const double lead_seconds = to_seconds(age) + random.draw_fraction() * to_seconds(kMaxLeadTime);
      const auto offset = rebuild.cursor_bytes + static_cast<uint64_t>(lead_seconds * rebuild.bytes_per_second);
      set_.get_generator().set_focus(focus_table_[std::min(offset / kTableStep, focus_table_.size() - 1)]);
      std::this_thread::sleep_for(kFocusInterval);
    }
  }
}

}  // namespace ecvol
