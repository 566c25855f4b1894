#include "daemon/event_file.h"

#include <fcntl.h>

#include <fstream>

namespace ecvol {

std::deque<EventRecord> EventFile::load_records() {
  std::deque<EventRecord> records;
  for (const std::string& path : {get_previous_path(), path_.string()}) {
    record_count_ = 0;
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      Result<EventRecord> record = decode_json<EventRecord>(Json::parse(line, nullptr, /*allow_exceptions=*/false));
      if (!record.ok()) continue;
      ++record_count_;
      records.push_back(*std::move(record));
      if (records.size() > capacity_) records.pop_front();
    }
  }
  return records;
}

Status EventFile::append_record(const EventRecord& record) {
  const auto make_write_error = [this] {
    return make_system_error(ErrorCode::kUnavailable, errno, "cannot write " + path_.string());
  };
  if (record_count_ >= capacity_) {
    if (rename(path_.c_str(), get_previous_path().c_str()) != 0 && errno != ENOENT) return make_write_error();
    file_ = {};
    record_count_ = 0;
  }
  std::string line = format_json(record) + '\n';
  if (!file_) {
    file_ = FileDescriptor(open(path_.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC | O_NOFOLLOW, 0600));
    if (!file_) return make_write_error();
    char last_byte = '\n';
    if (pread(file_.get(), &last_byte, 1, lseek(file_.get(), 0, SEEK_END) - 1) == 1 && last_byte != '\n')
      line.insert(0, 1, '\n');
  }
  if (write(file_.get(), line.data(), line.size()) != std::ssize(line)) {
    Status error = make_write_error();
    file_ = {};
    return error;
  }
  ++record_count_;
  return {};
}

}  // namespace ecvol
