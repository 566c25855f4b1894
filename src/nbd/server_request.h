// One request on the server: its validation, its execution on an export, and its reply.
#pragma once

#include "nbd/output_queue.h"
#include "nbd/protocol.h"
#include "nbd/server_handshake.h"

namespace ecvol::nbd {

class ServerRequest {
 public:
  ServerRequest(const RequestHeader& header, const Session& session, bool can_send_file);

  // A rejected request needs no execution; its reply is an error.
  bool is_rejected() const { return error_ != 0; }
  // Includes block status requests.
  bool is_read() const {
    return header_.get_command() == Command::kRead || header_.get_command() == Command::kBlockStatus;
  }
  // Empty for a flush, and for a request of no bytes.
  RequestRange get_range() const;
  RequestDemand get_demand() const;
  // The bytes that follow the header, which must be consumed even if the request is rejected.
  uint32_t get_payload_length() const {
    return header_.get_command() == Command::kWrite ? uint32_t{header_.length} : 0;
  }
  size_t get_buffer_size() const;
  void allocate_buffer();
  void release_buffer() {
    allocation_ = {};
    block_ = {};
  }
  void discard_unreceived_pages(size_t received_length) const {
    if (allocation_) allocation_.discard_pages_from(received_length);
  }
  MutableBytes get_buffer() const { return buffer_; }
  // If the export copies this request's payload when it starts, hands over the memory, to be held until then.
  PayloadBuffer take_short_lived_buffer();

  Task<Status> execute();
  void set_result(const Status& status);
  // The bytes with which every reply of `session` can start, whatever its request and its result.
  static Bytes get_reply_prefix(const Session& session);
  // The request must live until the queue has sent the reply. `prefix_length` bytes of the prefix are already sent.
  void append_reply(OutputQueue& output, size_t prefix_length);
  // Frees the memory of a read, except for the last `unsent_length` bytes of its reply. Returns false for other
  // requests.
  bool discard_sent_data(size_t unsent_length);

 private:
  bool modifies_export() const;
  uint32_t validate_header() const;
  uint16_t get_allowed_flags() const;
  Task<Status> query_block_status();
  // Appends the chunk of the session's context `index` to the buffer. `default_state` is true of any range.
  template <typename Extent>
  Status append_status_chunk(size_t index, const Result<std::vector<Extent>>& extents, uint32_t default_state);
  template <WireMessage... T>
  void append_reply_header(OutputQueue& output, const T&... fields);
  template <WireMessage... T>
  void append_chunk_header(OutputQueue& output, uint16_t type, size_t data_length, const T&... fields);

  const RequestHeader header_;
  const Session& session_;
  uint32_t error_;
  NbdDirectRead direct_read_;
  PayloadBuffer allocation_;
  Block block_;  // In place of allocation_, for an export that retains blocks.
  MutableBytes buffer_;
  size_t prefix_length_ = 0;
  size_t status_length_ = 0;  // Of the chunks of a block status reply, in buffer_.
  std::array<uint8_t, sizeof(StructuredReplyHeader) + sizeof(Uint64)> reply_header_{};
};

}  // namespace ecvol::nbd
