#include "engine/volume/attachment.h"

#include <absl/strings/str_join.h>

namespace ecvol {

std::string AttachedProcess::format_client_name() const {
  return fmt::format("{}/{}.{}", host_name, pid, start_time);
}

std::string Attachment::format_host() const {
  return is_manual() ? absl::StrJoin(addresses, ",") : process.host_name;
}

std::string Attachment::format_holder() const {
  if (is_unlisted_readers()) return fmt::format("more readers than it can list (attachment {})", id);
  if (is_read_only)
    return fmt::format("process {} on host {} (read-only attachment {})", process.pid, format_host(), id);
  if (is_manual()) return fmt::format("the client at {} (manual attachment {})", format_host(), id);
  return fmt::format("process {} on host {} ({}attachment {})", process.pid, format_host(),
                     guest.empty() ? "" : "guest " + guest + ", ", id);
}

Status make_attached_error(const std::string& volume_name, const Attachment& attachment) {
  if (attachment.is_read_only) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "volume {0} is attached to {1}; {2}, use `ecvol volume detach {0} --attachment {3}`", volume_name,
        attachment.format_holder(),
        attachment.is_unlisted_readers() ? "once all its readers have ended" : "stop it, or if its host is off",
        attachment.id);
  }
  if (attachment.is_manual()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume {0} is attached to {1}; use `ecvol volume detach {0} --attachment {2}` once it has "
                      "ended, or `ecvol volume evict {0}` if its host is unreachable",
                      volume_name, attachment.format_holder(), attachment.id);
  }
  return make_error(
      ErrorCode::kFailedPrecondition,
      "volume {0} is attached to {1}; stop it, or use `ecvol volume evict {0}` if its host is unreachable", volume_name,
      attachment.format_holder());
}

}  // namespace ecvol
