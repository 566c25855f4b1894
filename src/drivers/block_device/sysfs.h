// Attributes of block devices in sysfs.
#pragma once

#include <absl/strings/ascii.h>
#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

namespace ecvol {

inline std::filesystem::path get_device_directory(dev_t number, const std::filesystem::path& sysfs_directory = "/sys") {
  return sysfs_directory / fmt::format("dev/block/{}:{}", major(number), minor(number));
}

// Empty if the directory does not exist.
inline std::vector<std::filesystem::path> list_directory(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Returns the printable characters from `offset` on, without padding. Empty if the attribute does not exist.
inline std::string read_attribute(const std::filesystem::path& path, size_t offset = 0) {
  std::ostringstream content;
  content << std::ifstream(path).rdbuf();
  std::string text = content.str().erase(0, offset);
  std::erase_if(text, [](char character) { return !absl::ascii_isprint(character); });
  return std::string(absl::StripAsciiWhitespace(text));
}

// The directory of a partition's drive, or `device_directory` itself.
inline std::filesystem::path find_drive_directory(const std::filesystem::path& device_directory) {
  return read_attribute(device_directory / "partition").empty() ? device_directory : device_directory / "..";
}

}  // namespace ecvol
