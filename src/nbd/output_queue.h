// The data that a connection has yet to send.
#pragma once

#include <vector>

#include "nbd/channel.h"

namespace ecvol::nbd {

// It does not copy: appended memory stays valid until get_sent_position() has passed it.
class OutputQueue {
 public:
  void append_bytes(const iovec& buffer);
  void append_file(int file, uint64_t offset, size_t length);
  // Sends until the queue is empty, the socket is full, or `max_length` bytes are sent.
  void send_to(Channel& channel, size_t max_length);
  void clear();

  bool is_empty() const { return sent_position_ == end_position_; }
  // The last TLS record may remain in `channel` after the queue has become empty.
  bool has_unsent_bytes(const Channel& channel) const { return !is_empty() || channel.has_unsent_ciphertext(); }
  uint64_t get_sent_position() const { return sent_position_; }
  uint64_t get_end_position() const { return end_position_; }

 private:
  struct Segment {
    int file = -1;  // Negative for memory.
    uint8_t* data = nullptr;
    uint64_t offset = 0;  // In the file, or from `data`.
    size_t length = 0;
  };

  void append_segment(const Segment& segment);
  size_t send_memory(Channel& channel, size_t max_length) const;
  void consume(size_t length);

  std::vector<Segment> segments_;
  size_t first_index_ = 0;
  uint64_t sent_position_ = 0;
  uint64_t end_position_ = 0;
};

}  // namespace ecvol::nbd
