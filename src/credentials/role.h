// What the holder of a certificate may do.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace ecvol {

enum class Role : uint8_t { kOperator, kViewer, kHost, kServer };

// Indexed by Role.
inline constexpr std::array<std::string_view, 4> kRoleNames = {"operator", "viewer", "host", "server"};
// A certificate's organizational unit is this prefix and the role's name. The certificates of an authority that was not
// made for ecvol thus have no role.
inline constexpr std::string_view kRolePrefix = "ecvol-";

inline std::string get_role_name(Role role) {
  return std::string(kRoleNames.at(static_cast<size_t>(role)));
}

inline std::optional<Role> parse_role(std::string_view name) {
  for (size_t index = 0; index < kRoleNames.size(); ++index) {
    if (kRoleNames[index] == name) return static_cast<Role>(index);
  }
  return std::nullopt;
}

}  // namespace ecvol
