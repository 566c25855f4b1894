#include "engine/membership/server_limit.h"

namespace ecvol {
namespace {

std::string get_slot_server(const MemberTable& table, uint32_t slot) {
  const std::string& server = table.get_member(slot).get_drive_identity().server;
  return server.empty() ? table.get_claimed_server(table.state.slots[slot].disk_uuid) : server;
}

}  // namespace

Status check_server_limit(const std::string& address, const std::string& server, uint32_t other_member_count,
                          uint32_t parity_count) {
  if (server.empty() || other_member_count < parity_count) return {};
  return make_error(
      ErrorCode::kFailedPrecondition,
      "with disk {}, server {} would hold {} members, and its loss would stop a set with parity_count={}; "
      "use a disk of another server, or accept that with --force of format or disk replace",
      address, server, other_member_count + 1, parity_count);
}

uint32_t count_other_members(const MemberTable& table, const std::string& server, uint32_t member) {
  BitMask members;
  for (uint32_t slot = 0; slot < table.state.slots.size(); ++slot) {
    if (!server.empty() && table.state.slots[slot].has_active_role() && get_slot_server(table, slot) == server)
      members.insert(table.state.get_member(slot));
  }
  members.erase(member);
  return members.get_count();
}

Status check_new_server(const MemberTable& table, const std::string& address, const std::string& server,
                        uint32_t member) {
  if (server == get_slot_server(table, member)) return {};
  return check_server_limit(address, server, count_other_members(table, server, member), table.layout.parity_count);
}

}  // namespace ecvol
