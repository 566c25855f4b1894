#include "agent/boot_history.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstdlib>

#include "process/text_file.h"

namespace ecvol::agent {
namespace {

// Each socket has its own file, and so one writer.
std::filesystem::path get_history_path(const std::string& socket_path) {
  std::filesystem::path path = socket_path + ".boots";
  const char* const state_directory = secure_getenv("STATE_DIRECTORY");
  return state_directory == nullptr ? path : state_directory / path.filename();
}

}  // namespace

Status record_boot(const std::string& socket_path, const std::string& boot_id) {
  if (is_recorded_boot(socket_path, boot_id)) return {};
  const std::filesystem::path path = get_history_path(socket_path);
  return store_text_file(path, read_text_file(path) + boot_id + "\n", 0600);
}

bool is_recorded_boot(const std::string& socket_path, const std::string& boot_id) {
  const std::vector<std::string> boot_ids =
      absl::StrSplit(read_text_file(get_history_path(socket_path)), '\n', absl::SkipEmpty());
  return std::ranges::count(boot_ids, boot_id) != 0;
}

}  // namespace ecvol::agent
