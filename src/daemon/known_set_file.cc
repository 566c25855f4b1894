#include "daemon/known_set_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "admin/json.h"
#include "io/file_descriptor.h"

namespace ecvol {
namespace {

constexpr Duration kProgressInterval = 1s;

struct FileContent {
  std::vector<std::string> configured_disks;
  std::string set_uuid;
  std::vector<std::string> addresses;
  // Release 2.0.0 stored none of these, and release 3.0.0 no sequence.
  uint64_t term = 0;
  uint32_t term_nonce = 0;
  uint64_t sequence = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FileContent, configured_disks, set_uuid, addresses, term, term_nonce,
                                                sequence)

std::string get_temporary_path(const std::filesystem::path& path) {
  return path.string() + ".new";
}

Status replace_file(const std::filesystem::path& path, const std::string& text) {
  const std::string temporary_path = get_temporary_path(path);
  const FileDescriptor directory(open(std::filesystem::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor file(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_SYNC, 0600));
  if (!file || write(file.get(), text.data(), text.size()) != std::ssize(text) ||
      rename(temporary_path.c_str(), path.c_str()) != 0 || fsync(directory.get()) != 0) {
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot write " + path.string());
  }
  return {};
}

}  // namespace

KnownSetFile::KnownSetFile(std::filesystem::path path, std::vector<std::string> configured_disks)
    : path_(std::move(path)), configured_disks_(std::move(configured_disks)) {}

Result<KnownSet> KnownSetFile::load_set() {
  std::ifstream file(path_);
  if (!file && errno != ENOENT)
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot read " + path_.string());
  if (!file) {
    const std::string temporary_path = get_temporary_path(path_);
    if (FileDescriptor(open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600))) {
      unlink(temporary_path.c_str());
      return KnownSet{};
    }
    return make_system_error(ErrorCode::kUnavailable, errno, "state_directory: cannot create " + path_.string());
  }
  const Result<FileContent> content = decode_json<FileContent>(Json::parse(file, nullptr, /*allow_exceptions=*/false));
  if (!content.ok() || content->set_uuid.empty()) {
    return make_error(ErrorCode::kDataLoss,
                      "{} is damaged; check that `disks` lists only the intended set, and delete it", path_.string());
  }
  stored_ = {content->set_uuid, content->addresses, {content->term, content->sequence}, content->term_nonce};
  if (!std::ranges::is_permutation(content->configured_disks, configured_disks_)) stored_.addresses.clear();
  return stored_;
}

void KnownSetFile::start_write(const KnownSet& known_set) {
  if (known_set.set_uuid.empty() || (known_set == stored_ && write_status_.ok())) return;
  stored_ = known_set;
  write_time_ = std::chrono::steady_clock::now();
  const FileContent content{configured_disks_,           known_set.set_uuid,   known_set.addresses,
                            known_set.committed_id.term, known_set.term_nonce, known_set.committed_id.sequence};
  // The calling thread feeds the watchdog, so a file system that stalls must not block it.
  write_result_ = std::async(std::launch::async | std::launch::deferred, replace_file, path_, format_json(content, 2));
}

Status KnownSetFile::finish_write() {
  if (!write_result_.valid()) return {};
  const Status status = write_result_.get();
  const std::lock_guard lock(mutex_);
  return std::exchange(write_status_, status).ok() ? status : Status{};
}

Status KnownSetFile::get_write_status() const {
  const std::lock_guard lock(mutex_);
  return write_status_;
}

Status KnownSetFile::update(const KnownSet& known_set) {
  if (write_result_.valid() && write_result_.wait_for(0s) == std::future_status::timeout) return {};
  Status status = finish_write();
  const bool is_only_progress = known_set.set_uuid == stored_.set_uuid && known_set.addresses == stored_.addresses &&
                                known_set.committed_id.term == stored_.committed_id.term;
  if (!is_only_progress || std::chrono::steady_clock::now() >= write_time_ + kProgressInterval) start_write(known_set);
  return status;
}

Status KnownSetFile::store_set(const KnownSet& known_set) {
  Status status = finish_write();
  start_write(known_set);
  status.Update(finish_write());
  return status;
}

}  // namespace ecvol
