// Small text files that are read and written whole.
#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"

namespace ecvol {

// Empty if the file cannot be read.
std::string read_text_file(const std::filesystem::path& path);
// A concurrent reader sees the old or the new content.
Status replace_text_file(const std::filesystem::path& path, const std::string& text);
// The same, but it is durable, has the permissions `mode`, and creates missing directories.
Status store_text_file(const std::filesystem::path& path, const std::string& text, mode_t mode);
// Succeeds if the file does not exist.
Status remove_file(const std::filesystem::path& path);

}  // namespace ecvol
