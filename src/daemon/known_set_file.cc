#include "daemon/known_set_file.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>

#include "admin/json.h"
#include "io/file_descriptor.h"

namespace ecvol {
namespace {

struct FileContent {
  std::vector<std::string> configured_disks;
  std::string set_uuid;
  std::vector<std::string> addresses;
  // Release 2.0.0 stored neither.
  uint64_t term = 0;
  uint32_t term_nonce = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FileContent, configured_disks, set_uuid, addresses, term, term_nonce)

Status replace_file(const std::filesystem::path& path, const std::string& text) {
  const std::string temporary_path = path.string() + ".new";
  const FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_SYNC, 0600));
  if (!file || write(file.get(), text.data(), text.size()) != std::ssize(text) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot write " + path.string());
  }
  return {};
}

}  // namespace

KnownSetFile::KnownSetFile(std::filesystem::path path, std::vector<std::string> configured_disks)
    : path_(std::move(path)), configured_disks_(std::move(configured_disks)) {}

KnownSet KnownSetFile::load_set() const {
  std::ifstream file(path_);
  const Result<FileContent> content = decode_json<FileContent>(Json::parse(file, nullptr, /*allow_exceptions=*/false));
  if (!content.ok() || !std::ranges::is_permutation(content->configured_disks, configured_disks_)) return {};
  return {content->set_uuid, content->addresses, content->term, content->term_nonce};
}

Status KnownSetFile::update(const KnownSet& known_set) {
  if (known_set.addresses.empty() || std::exchange(stored_, known_set) == known_set) return {};
  return replace_file(path_, format_json(FileContent{configured_disks_, known_set.set_uuid, known_set.addresses,
                                                     known_set.term, known_set.term_nonce},
                                         2));
}

}  // namespace ecvol
