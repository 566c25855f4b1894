#include "daemon/admin_caller.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr std::array<std::string_view, 4> kReadOnlyVerbs = {"status", "list", "show", "statistics"};
// A host needs these to start the guests of another one that has failed.
constexpr std::array<std::string_view, 4> kHostOperations = {"volume/attach", "volume/detach", "volume/evict",
                                                             "volume/readmit"};

}  // namespace

std::string AdminCaller::format_caller() const {
  return fmt::format("{} ({}, {})", name, role ? get_role_name(*role) : "no role", origin);
}

bool is_read_only_operation(std::string_view operation) {
  return std::ranges::count(kReadOnlyVerbs, operation.substr(operation.rfind('/') + 1)) != 0;
}

Status authorize_caller(const AdminCaller& caller, std::string_view operation) {
  if (!caller.role) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the certificate of '{}' has no role; `ecvol certificate issue` makes one that has", caller.name);
  }
  if (caller.role == Role::kOperator || is_read_only_operation(operation) ||
      (caller.role == Role::kHost && std::ranges::count(kHostOperations, operation) != 0)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "'{}' has the role {}, and {} needs an operator", caller.name,
                    get_role_name(*caller.role), operation);
}

}  // namespace ecvol
