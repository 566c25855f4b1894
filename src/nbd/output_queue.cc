#include "nbd/output_queue.h"

#include <algorithm>
#include <array>
#include <climits>

namespace ecvol::nbd {

void OutputQueue::append_bytes(const iovec& buffer) {
  append_segment({.data = static_cast<uint8_t*>(buffer.iov_base), .length = buffer.iov_len});
}

void OutputQueue::append_file(int file, uint64_t offset, size_t length) {
  append_segment({.file = file, .offset = offset, .length = length});
}

void OutputQueue::append_segment(const Segment& segment) {
  if (segment.length == 0) return;
  segments_.push_back(segment);
  end_position_ += segment.length;
}

void OutputQueue::send_to(Channel& channel, size_t max_length) {
  channel.send_ciphertext();
  // A packet costs the same whatever it holds, so a turn that leaves bytes behind ends with a full one.
  if (end_position_ - sent_position_ > max_length) max_length = channel.round_to_segments(max_length);
  while (!is_empty() && max_length > 0 && channel.is_writable()) {
    const Segment& first = segments_[first_index_];
    const size_t length = first.file < 0
                              ? send_memory(channel, max_length)
                              : channel.send_file(first.file, first.offset, std::min(first.length, max_length));
    consume(length);
    max_length -= length;
  }
}

size_t OutputQueue::send_memory(Channel& channel, size_t max_length) const {
  std::array<iovec, IOV_MAX> buffers;
  size_t buffer_count = 0;
  size_t index = first_index_;
  for (; index < segments_.size() && segments_[index].file < 0 && buffer_count < buffers.size() && max_length > 0;
       ++index) {
    const Segment& segment = segments_[index];
    const size_t length = std::min(segment.length, max_length);
    buffers[buffer_count++] = {segment.data + segment.offset, length};
    max_length -= length;
  }
  const bool precedes_file = index < segments_.size() && segments_[index].file >= 0;
  return channel.send(std::span(buffers).first(buffer_count), precedes_file);
}

void OutputQueue::consume(size_t length) {
  sent_position_ += length;
  while (length > 0) {
    Segment& segment = segments_[first_index_];
    const size_t part_length = std::min(segment.length, length);
    segment.offset += part_length;
    segment.length -= part_length;
    length -= part_length;
    if (segment.length == 0) ++first_index_;
  }
  if (first_index_ * 2 >= segments_.size()) {
    segments_.erase(segments_.begin(), segments_.begin() + std::exchange(first_index_, 0));
  }
}

void OutputQueue::clear() {
  segments_.clear();
  first_index_ = 0;
  end_position_ = sent_position_;
}

}  // namespace ecvol::nbd
