#include "tools/checker/history_writer.h"

#include <cstring>
#include <random>

namespace ecvol::history {

HistoryWriter::HistoryWriter(std::filesystem::path path)
    : path_(std::move(path)), recording_id_(uint64_t{std::random_device{}()} + 1), file_(path_) {}

Result<std::unique_ptr<HistoryWriter>> HistoryWriter::create_file(const std::filesystem::path& path) {
  if (std::error_code error; std::filesystem::exists(path, error)) {
    return make_error(ErrorCode::kAlreadyExists, "history file {} already exists", path.string());
  }
  std::unique_ptr<HistoryWriter> writer(new HistoryWriter(path));
  ECVOL_RETURN_IF_ERROR(writer->flush_file());
  return writer;
}

void HistoryWriter::append_event(const EventBody& body) {
  const std::string line = format_event_body(body);
  const std::scoped_lock lock(mutex_);
  write_line(line);
}

int64_t HistoryWriter::append_request(RequestEvent request) {
  const std::scoped_lock lock(mutex_);
  request.request_id = ++last_request_id_;
  write_line(format_event_body(request));
  return request.request_id;
}

uint32_t HistoryWriter::append_volume(VolumeEvent volume) {
  const std::scoped_lock lock(mutex_);
  volume.volume_index = volume_count_++;
  write_line(format_event_body(volume));
  return volume.volume_index;
}

Status HistoryWriter::flush_file() {
  const std::scoped_lock lock(mutex_);
  if (file_.is_open() && file_.flush()) return Status{};
  return make_error(ErrorCode::kUnavailable, "cannot write history file {}: {}", path_.string(), std::strerror(errno));
}

void HistoryWriter::write_line(std::string_view body) {
  file_ << std::chrono::nanoseconds(get_time()).count() << ' ' << body << '\n';
}

}  // namespace ecvol::history
