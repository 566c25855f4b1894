#include "engine/disk/split_request.h"

#include <vector>

namespace ecvol {
namespace {

// Deletes itself on completion.
class SplitRequest {
 public:
  explicit SplitRequest(DiskRequest& whole) : whole_(whole), parts_(whole.ranges.size()) {}

  void submit_parts(DiskConnection& connection) {
    std::span<const iovec> buffers = whole_.buffers;
    for (size_t index = 0; index < parts_.size(); ++index) {
      Part& part = parts_[index];
      part.owner = this;
      part.operation = whole_.operation;
      part.force_unit_access = whole_.force_unit_access;
      part.offset = whole_.ranges[index].offset;
      size_t buffer_count = 0;
      while (part.length < whole_.ranges[index].length) part.length += buffers[buffer_count++].iov_len;
      part.buffers = buffers.first(buffer_count);
      buffers = buffers.subspan(buffer_count);
      connection.submit(part);
    }
  }

 private:
  struct Part final : DiskRequest {
    void complete(Status status) override { owner->finish_part(std::move(status)); }
    SplitRequest* owner = nullptr;
  };

  void finish_part(Status status) {
    status_.Update(std::move(status));
    if (++finished_count_ < parts_.size()) {
      whole_.record_progress();
      return;
    }
    const std::unique_ptr<SplitRequest> self(this);
    whole_.complete(status_);
  }

  DiskRequest& whole_;
  std::vector<Part> parts_;
  size_t finished_count_ = 0;
  Status status_;
};

}  // namespace

void submit_ranges(DiskConnection& connection, DiskRequest& request) {
  (new SplitRequest(request))->submit_parts(connection);
}

}  // namespace ecvol
