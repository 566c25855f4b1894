// Who has sent an admin request, and which operations a role permits.
#pragma once

#include "base/status.h"
#include "credentials/role.h"

namespace ecvol {

struct AdminCaller {
  std::string name;          // The common name of the certificate, or "uid N" on the admin socket.
  std::optional<Role> role;  // Absent if the certificate has none.
  std::string origin;        // The peer's address, or "process N".

  // For example "alice (operator, 10.0.0.7:41822)".
  std::string format_caller() const;
};

// Whether the operation, such as "volume/list", changes nothing.
bool is_read_only_operation(std::string_view operation);
// Fails with kPermissionDenied unless the caller's role permits `operation`.
Status authorize_caller(const AdminCaller& caller, std::string_view operation);

}  // namespace ecvol
