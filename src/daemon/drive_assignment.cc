#include "daemon/drive_assignment.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "drivers/system/system_connector.h"

namespace ecvol {
namespace {

struct LostMember {
  // The lowest goes first: the redundancy without this repair, whether it may still return, the set and the member.
  std::tuple<uint32_t, bool, std::string, uint32_t> priority;
  bool is_requested = false;
  uint32_t parity_count = 0;
  std::map<std::string, uint32_t> other_member_counts{};  // By server.
  uint32_t max_other_member_count = 0;                    // On the server of its new drive.
};

// The operator may have given a member another address than the pod lists for its drive.
std::string find_member_server(const std::vector<PodDrive>& drives, const MemberStatus& member) {
  const std::string server = find_drive_server(drives, member.address);
  return server.empty() ? absl::AsciiStrToLower(member.server) : server;
}

std::map<std::string, uint32_t> count_other_members(const std::vector<PodDrive>& drives, const SetStatus& set,
                                                    uint32_t member) {
  std::map<std::string, uint32_t> counts;
  for (const MemberStatus& other : set.members) {
    if (other.index == member) continue;
    ++counts[find_member_server(drives, other)];
    if (!other.incoming_address.empty()) ++counts[find_drive_server(drives, other.incoming_address)];
  }
  return counts;
}

std::set<std::string> list_answering_servers(const std::vector<PodDrive>& drives, const std::vector<SetStatus>& sets) {
  std::set<std::string> servers;
  for (const SetStatus& set : sets) {
    for (const MemberStatus& member : set.members) {
      if (member.is_reachable) servers.insert(find_member_server(drives, member));
    }
  }
  return servers;
}

void add_lost_members(const std::vector<PodDrive>& drives, const std::set<std::string>& answering_servers,
                      const SetStatus& set, std::optional<uint32_t> requested_index,
                      std::vector<LostMember>& lost_members) {
  if (set.state == SetState::kUnavailable) return;
  uint32_t redundancy = set.tolerated_failure_count;
  std::vector<const MemberStatus*> members;
  for (const MemberStatus& member : set.members) {
    if (member.index == requested_index) {
      members.insert(members.begin(), &member);
    } else if (!member.is_reachable && !member.is_offline && member.state != MemberState::kInSync) {
      members.push_back(&member);
    } else if (member.is_reachable && member.state != MemberState::kInSync) {
      ++redundancy;
    }
  }
  for (const MemberStatus* const member : members) {
    // A silent server may be rebooting, and its members wait for far longer than a dead drive.
    const bool may_return = !member->needs_spare || !answering_servers.contains(find_member_server(drives, *member));
    lost_members.push_back({.priority = {redundancy++, may_return, set.set_uuid, member->index},
                            .is_requested = member->index == requested_index,
                            .parity_count = set.parity_count,
                            .other_member_counts = count_other_members(drives, set, member->index)});
  }
}

// Kuhn's algorithm: a member that has a drive keeps one, but it may move to another.
struct DriveMatching {
  bool add_member(LostMember& member, std::vector<bool>& is_visited) {
    for (const bool may_displace : {false, true}) {
      for (size_t index = 0; index < drives.size(); ++index) {
        if (is_visited[index] || (owners[index] != nullptr) != may_displace ||
            member.other_member_counts[drives[index].server] > member.max_other_member_count) {
          continue;
        }
        is_visited[index] = true;
        if (may_displace && !add_member(*owners[index], is_visited)) continue;
        owners[index] = &member;
        return true;
      }
    }
    return false;
  }

  const std::vector<PodDrive>& drives;
  std::vector<LostMember*> owners = std::vector<LostMember*>(drives.size());
};

}  // namespace

Result<PodDrive> parse_pod_drive(const std::string& text) {
  const size_t separator_index = text.find('=');
  if (separator_index == 0 || separator_index == std::string::npos)
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not SERVER=nbd://HOST:PORT", text);
  PodDrive drive{absl::AsciiStrToLower(text.substr(0, separator_index)), text.substr(separator_index + 1)};
  ECVOL_RETURN_IF_ERROR(parse_nbd_disk_address(drive.address).status());
  return drive;
}

std::string find_drive_server(const std::vector<PodDrive>& drives, const std::string& address) {
  const auto drive = std::ranges::find(drives, address, &PodDrive::address);
  return drive == drives.end() ? "" : drive->server;
}

void ServerSilenceTimer::record_probe(bool has_server_answered, Duration elapsed) {
  const bool was_answering = std::exchange(is_answering_, has_server_answered);
  answer_duration_ = has_server_answered && was_answering ? answer_duration_ + elapsed : Duration::zero();
  if (!has_server_answered) silence_duration_ += elapsed;
  if (has_server_answered && answer_duration_ >= drive_timeout_) silence_duration_ = {};
}

std::optional<PodDrive> assign_blank_drive(const std::vector<PodDrive>& pod_drives,
                                           const std::vector<PodDrive>& blank_drives,
                                           const std::vector<SetStatus>& sets, uint32_t member) {
  std::vector<LostMember> lost_members;
  const std::set<std::string> answering_servers = list_answering_servers(pod_drives, sets);
  for (size_t index = 0; index < sets.size(); ++index) {
    add_lost_members(pod_drives, answering_servers, sets[index], index == 0 ? std::optional(member) : std::nullopt,
                     lost_members);
  }
  std::ranges::sort(lost_members, {}, &LostMember::priority);
  DriveMatching matching{blank_drives};
  for (LostMember& lost : lost_members) {
    for (; lost.max_other_member_count < lost.parity_count; ++lost.max_other_member_count) {
      if (std::vector<bool> is_visited(blank_drives.size()); matching.add_member(lost, is_visited)) break;
    }
  }
  for (size_t index = 0; index < blank_drives.size(); ++index) {
    if (matching.owners[index] != nullptr && matching.owners[index]->is_requested) return blank_drives[index];
  }
  return std::nullopt;
}

}  // namespace ecvol
