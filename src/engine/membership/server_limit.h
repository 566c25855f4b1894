// No server gets more members than the set can lose (S8).
#pragma once

#include "engine/membership/member_table.h"

namespace ecvol {

// Fails if the disk at `address` would join `other_member_count` members on `server`, and that is p or more. An empty
// `server` is unknown, and has no limit.
Status check_server_limit(const std::string& address, const std::string& server, uint32_t other_member_count,
                          uint32_t parity_count);

// The members besides `member` whose primary or copy target is on `server`. Zero for an unknown server.
uint32_t count_other_members(const MemberTable& table, const std::string& server, uint32_t member);
// The limit for a new disk of `member`. A member may always stay on its server.
Status check_new_server(const MemberTable& table, const std::string& address, const std::string& server,
                        uint32_t member);

}  // namespace ecvol
