#include "process/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>
#include <cstring>
#include <fstream>
#include <sstream>

#include "io/file_descriptor.h"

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

Status store_text_file(const std::filesystem::path& path, const std::string& text, mode_t mode) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_error(ErrorCode::kUnavailable, "cannot create '{}': {}", directory.string(), error.message());
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (file && write(file.get(), text.data(), text.size()) == std::ssize(text) && fchmod(file.get(), mode) == 0 &&
      fsync(file.get()) == 0 && std::rename(temporary_path.c_str(), path.c_str()) == 0 &&
      fsync(FileDescriptor(open(directory.c_str(), O_DIRECTORY | O_CLOEXEC)).get()) == 0) {
    return {};
  }
  Status status = make_system_error(ErrorCode::kUnavailable, errno, fmt::format("cannot write '{}'", path.string()));
  if (file) unlink(temporary_path.c_str());
  return status;
}

Status remove_file(const std::filesystem::path& path) {
  if (std::remove(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_error(ErrorCode::kUnavailable, "cannot remove '{}': {}", path.string(), std::strerror(errno));
}

}  // namespace ecvol
