#include "nbd/server_request.h"

#include <algorithm>

namespace ecvol::nbd {
namespace {

struct StatusChunkHeader {
  StructuredReplyHeader reply;
  Uint32 context_id;
};

constexpr size_t kMaxStatusChunkSize = 16 * kKiB;
constexpr size_t kMaxDescriptorCount = (kMaxStatusChunkSize - sizeof(StatusChunkHeader)) / sizeof(BlockDescriptor);

uint32_t encode_state(const NbdExtent& extent) {
  return extent.is_allocated ? 0 : kStateHole | kStateZero;
}

uint32_t encode_state(const NbdBitmapExtent& extent) {
  return extent.is_dirty ? kStateDirty : 0;
}

uint32_t encode_state(const NbdOverwriteExtent& extent) {
  return extent.overwrite ? encode_overwrite_state(*extent.overwrite) : 0;
}

Task<Status> complete_immediately() {
  co_return Status();
}

}  // namespace

ServerRequest::ServerRequest(const RequestHeader& header, const Session& session, bool can_send_file)
    : header_(header), session_(session), error_(validate_header()) {
  if (can_send_file && !is_rejected() && header.get_command() == Command::kRead && header.length > 0) {
    direct_read_ = session.export_handle->locate_read(header.offset, header.length);
  }
}

void ServerRequest::allocate_buffer() {
  if (get_payload_length() == kBlockSize && !is_rejected() && session_.export_handle->get_properties().retains_blocks) {
    block_ = Block::allocate();
    buffer_ = block_.get_bytes();
    return;
  }
  allocation_ = PayloadBuffer(get_buffer_size());
  buffer_ = allocation_.get_bytes();
}

PayloadBuffer ServerRequest::take_short_lived_buffer() {
  const uint32_t length = get_payload_length();
  if (length == 0 || length > session_.export_handle->get_properties().max_immediate_write_size) return {};
  return std::move(allocation_);
}

bool ServerRequest::modifies_export() const {
  const Command command = header_.get_command();
  return command == Command::kWrite || command == Command::kTrim || command == Command::kWriteZeroes;
}

RequestRange ServerRequest::get_range() const {
  if (header_.get_command() == Command::kFlush) return {};
  return {header_.offset, header_.offset + header_.length, modifies_export()};
}

RequestDemand ServerRequest::get_demand() const {
  switch (header_.get_command()) {
    case Command::kRead:
      return {RequestKind::kRead, header_.length};
    case Command::kWrite:
      return {RequestKind::kWrite, header_.length};
    case Command::kBlockStatus:
      return {RequestKind::kBlockStatus, header_.length};
    default:
      return {RequestKind::kZero, header_.length};
  }
}

uint16_t ServerRequest::get_allowed_flags() const {
  switch (header_.get_command()) {
    case Command::kRead:
      return kCmdFlagFua | (session_.uses_structured_replies ? kCmdFlagDf : 0);
    case Command::kWriteZeroes:
      return kCmdFlagFua | kCmdFlagNoHole |
             (session_.export_handle->get_properties().supports_fast_zero ? kCmdFlagFastZero : 0);
    case Command::kBlockStatus:
      return kCmdFlagFua | kCmdFlagReqOne | (session_.answers_probes ? kCmdFlagOverwrites : 0);
    default:
      return kCmdFlagFua;
  }
}

// Returns the protocol's error value, or zero.
uint32_t ServerRequest::validate_header() const {
  if ((header_.flags & ~get_allowed_flags()) != 0) return kErrorInvalid;
  if (modifies_export() && session_.export_handle->get_properties().is_read_only) return kErrorPermission;
  const uint64_t size = session_.export_handle->get_size();
  const bool is_in_range = header_.offset <= size && header_.length <= size - header_.offset;
  const bool fits_payload = header_.length <= kNbdMaxPayloadSize;
  switch (header_.get_command()) {
    case Command::kRead:
      return is_in_range && fits_payload ? 0 : kErrorInvalid;
    case Command::kWrite:
      if (!fits_payload) return kErrorInvalid;
      [[fallthrough]];
    case Command::kWriteZeroes:
      return is_in_range ? 0 : kErrorNoSpace;
    case Command::kTrim:
      return is_in_range ? 0 : kErrorInvalid;
    case Command::kFlush:
      return 0;
    case Command::kBlockStatus:
      return is_in_range && header_.length > 0 && !session_.meta_contexts.empty() ? 0 : kErrorInvalid;
    default:
      return kErrorInvalid;
  }
}

size_t ServerRequest::get_buffer_size() const {
  if (is_rejected() || !direct_read_.parts.empty()) return 0;
  switch (header_.get_command()) {
    case Command::kRead:
    case Command::kWrite:
      return header_.length;
    case Command::kBlockStatus:
      return session_.meta_contexts.size() * kMaxStatusChunkSize;
    default:
      return 0;
  }
}

Task<Status> ServerRequest::execute() {
  NbdExport& target = *session_.export_handle;
  const bool force_unit_access = (header_.flags & kCmdFlagFua) != 0;
  if (header_.get_command() == Command::kFlush) return target.flush_writes();
  if (header_.length == 0) return complete_immediately();
  switch (header_.get_command()) {
    case Command::kRead:
      if (!direct_read_.parts.empty()) return target.prepare_direct_read(header_.offset, header_.length);
      return target.read_bytes(header_.offset, get_buffer());
    case Command::kWrite:
      if (block_) return target.write_block(header_.offset, block_, force_unit_access);
      return target.write_bytes(header_.offset, get_buffer(), force_unit_access);
    case Command::kBlockStatus:
      return query_block_status();
    default:
      return target.write_zeroes(header_.offset, header_.length, force_unit_access);
  }
}

template <typename Extent>
Status ServerRequest::append_status_chunk(size_t index, const Result<std::vector<Extent>>& extents,
                                          uint32_t default_state) {
  ECVOL_RETURN_IF_ERROR(extents.status());
  const size_t max_count = (header_.flags & kCmdFlagReqOne) != 0 ? 1 : kMaxDescriptorCount;
  uint8_t* const chunk = get_buffer().data() + status_length_;
  auto* const descriptors = reinterpret_cast<BlockDescriptor*>(chunk + sizeof(StatusChunkHeader));
  size_t count = 0;
  uint32_t remaining_length = header_.length;
  for (const Extent& extent : *extents) {
    const uint32_t length = std::min<uint64_t>(extent.length, remaining_length);
    if (length == 0) continue;
    if (count == 0 || descriptors[count - 1].state != encode_state(extent)) {
      if (count == max_count) break;
      descriptors[count++] = {.length = 0, .state = encode_state(extent)};
    }
    descriptors[count - 1].length = descriptors[count - 1].length + length;
    remaining_length -= length;
  }
  if (count == 0) descriptors[count++] = {.length = header_.length, .state = default_state};
  const StatusChunkHeader header{{.flags = index + 1 == session_.meta_contexts.size() ? kReplyFlagDone : 0,
                                  .type = kReplyTypeBlockStatus,
                                  .cookie = header_.cookie,
                                  .length = sizeof(Uint32) + count * sizeof(BlockDescriptor)},
                                 index + 1};
  std::ranges::copy(view_bytes(header), chunk);
  status_length_ += sizeof(header) + count * sizeof(BlockDescriptor);
  return {};
}

Task<Status> ServerRequest::query_block_status() {
  NbdExport& target = *session_.export_handle;
  for (size_t index = 0; index < session_.meta_contexts.size(); ++index) {
    const std::string& context = session_.meta_contexts[index];
    if ((header_.flags & kCmdFlagOverwrites) != 0) {
      ECVOL_CO_RETURN_IF_ERROR(append_status_chunk(index, target.list_overwrites(header_.offset, header_.length), 0));
    } else if (context == kAllocationContext) {
      const auto extents = co_await target.get_allocation(header_.offset, header_.length);
      ECVOL_CO_RETURN_IF_ERROR(append_status_chunk(index, extents, 0));
    } else {
      const auto extents =
          co_await target.read_bitmap(context.substr(kBitmapContextPrefix.size()), header_.offset, header_.length);
      ECVOL_CO_RETURN_IF_ERROR(append_status_chunk(index, extents, kStateDirty));
    }
  }
  co_return Status();
}

void ServerRequest::set_result(const Status& status) {
  switch (status.code()) {
    case ErrorCode::kOk:
      break;
    case ErrorCode::kResourceExhausted:
      error_ = kErrorNoSpace;
      break;
    case ErrorCode::kPermissionDenied:
      error_ = kErrorPermission;
      break;
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kOutOfRange:
      error_ = kErrorInvalid;
      break;
    default:
      error_ = kErrorIo;
  }
}

template <WireMessage... T>
void ServerRequest::append_reply_header(OutputQueue& output, const T&... fields) {
  static_assert((sizeof(T) + ...) <= sizeof(reply_header_));
  uint8_t* end = reply_header_.data();
  ((end = std::ranges::copy(view_bytes(fields), end).out), ...);
  output.append_bytes(make_iovec({reply_header_.data() + prefix_length_, end}));
}

// The only chunk of a structured reply: `fields`, followed by `data_length` bytes that the caller appends.
template <WireMessage... T>
void ServerRequest::append_chunk_header(OutputQueue& output, uint16_t type, size_t data_length, const T&... fields) {
  const uint32_t length = (data_length + ... + sizeof(T));
  append_reply_header(output, StructuredReplyHeader{.type = type, .cookie = header_.cookie, .length = length},
                      fields...);
}

// The magic number, and then the flags of a structured reply, or the high bytes of a simple reply's error value.
Bytes ServerRequest::get_reply_prefix(const Session& session) {
  static const StructuredReplyHeader structured_header;
  static const SimpleReplyHeader simple_header;
  return (session.uses_structured_replies ? view_bytes(structured_header) : view_bytes(simple_header))
      .first(sizeof(structured_header.magic) + sizeof(structured_header.flags));
}

void ServerRequest::append_reply(OutputQueue& output, size_t prefix_length) {
  prefix_length_ = prefix_length;
  const bool is_block_status = header_.get_command() == Command::kBlockStatus;
  const bool is_read = header_.get_command() == Command::kRead;
  if (!session_.uses_structured_replies || !(is_read || is_block_status || prefix_length > 0)) {
    append_reply_header(output, SimpleReplyHeader{.error = error_, .cookie = header_.cookie});
  } else if (error_ != 0) {
    append_chunk_header(output, kReplyTypeError, 0, Uint32(error_), /* message length */ Uint16(0));
  } else if (is_block_status) {
    // The prefix has the flag of a last chunk, and only a RequestOrder sends it early.
    ECVOL_CHECK(prefix_length == 0 || session_.meta_contexts.size() == 1);
    output.append_bytes(make_iovec(get_buffer().first(status_length_).subspan(prefix_length)));
  } else if (!is_read || header_.length == 0) {
    append_chunk_header(output, kReplyTypeNone, 0);
  } else {
    append_chunk_header(output, kReplyTypeOffsetData, header_.length, header_.offset);
  }
  if (!is_read || error_ != 0) return;
  if (direct_read_.parts.empty()) output.append_bytes(make_iovec(get_buffer()));
  for (const auto& part : direct_read_.parts) {
    if (const auto* const range = std::get_if<NbdDirectRead::FileRange>(&part)) {
      output.append_file(range->descriptor, range->offset, range->length);
    } else {
      output.append_bytes(make_iovec(std::get<Bytes>(part)));
    }
  }
}

bool ServerRequest::discard_sent_data(size_t unsent_length) {
  if (header_.get_command() != Command::kRead || unsent_length > buffer_.size()) return false;
  allocation_.discard_pages(buffer_.size() - unsent_length);
  return true;
}

}  // namespace ecvol::nbd
