#include "process/text_file.h"

#include <cstdio>
#include <cstring>
#include <fstream>
#include <sstream>

namespace ecvol {

std::string read_text_file(const std::filesystem::path& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

Status replace_text_file(const std::filesystem::path& path, const std::string& text) {
  const std::string temporary_path = path.string() + ".tmp";
  if (std::ofstream(temporary_path) << text << std::flush && std::rename(temporary_path.c_str(), path.c_str()) == 0) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "cannot write '{}': {}", path.string(), std::strerror(errno));
}

Status remove_file(const std::filesystem::path& path) {
  if (std::remove(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_error(ErrorCode::kUnavailable, "cannot remove '{}': {}", path.string(), std::strerror(errno));
}

}  // namespace ecvol
