// Constants and message layouts of the NBD protocol (doc/proto.md of the NetworkBlockDevice project).
#pragma once

#include <array>
#include <concepts>
#include <string>
#include <string_view>

#include "base/buffer.h"

namespace ecvol::nbd {

// An integer in network byte order, without alignment.
template <std::unsigned_integral T>
class BigEndian {
 public:
  BigEndian() = default;
  BigEndian(T value) {
    for (size_t index = 0; index < sizeof(T); ++index) bytes_[index] = value >> (8 * (sizeof(T) - 1 - index));
  }
  operator T() const {
    T value = 0;
    for (const uint8_t byte : bytes_) value = value << 8 | byte;
    return value;
  }

 private:
  std::array<uint8_t, sizeof(T)> bytes_{};
};

using Uint16 = BigEndian<uint16_t>;
using Uint32 = BigEndian<uint32_t>;
using Uint64 = BigEndian<uint64_t>;

template <typename T>
concept WireMessage = std::has_unique_object_representations_v<T> && alignof(T) == 1;

template <WireMessage T>
Bytes view_bytes(const T& message) {
  return {reinterpret_cast<const uint8_t*>(&message), sizeof(T)};
}

template <WireMessage T>
MutableBytes view_mutable_bytes(T& message) {
  return {reinterpret_cast<uint8_t*>(&message), sizeof(T)};
}

inline Bytes view_bytes(const std::string& text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline MutableBytes view_mutable_bytes(std::string& text) {
  return {reinterpret_cast<uint8_t*>(text.data()), text.size()};
}

// Concatenates `messages`.
template <WireMessage... T>
std::string encode_messages(const T&... messages) {
  std::string encoded;
  (encoded.append(reinterpret_cast<const char*>(&messages), sizeof(T)), ...);
  return encoded;
}

// A string with its 32-bit length in front.
inline std::string encode_string(std::string_view text) {
  return encode_messages(Uint32(text.size())).append(text);
}

inline constexpr size_t kMaxStringLength = 4096;

// Reads the fields of an option or of its reply. After a field that is missing or too long, it returns empty values.
class FieldReader {
 public:
  explicit FieldReader(std::string_view data) : data_(data) {}

  template <WireMessage T>
  T read_field() {
    T field{};
    read_bytes(sizeof(T)).copy(reinterpret_cast<char*>(&field), sizeof(T));
    return field;
  }
  std::string read_string() {
    const uint32_t length = read_field<Uint32>();
    if (length > kMaxStringLength) is_valid_ = false;
    return std::string(read_bytes(length));
  }
  bool is_valid() const { return is_valid_; }
  // True if every field was present and nothing follows them.
  bool is_complete() const { return is_valid_ && data_.empty(); }

 private:
  std::string_view read_bytes(size_t length) {
    is_valid_ = is_valid_ && length <= data_.size();
    if (!is_valid_) return {};
    return std::exchange(data_, data_.substr(length)).substr(0, length);
  }

  std::string_view data_;
  bool is_valid_ = true;
};

// Handshake phase.

inline constexpr uint64_t kInitialMagic = 0x4e42444d41474943;
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;
inline constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
// This implementation's limit on the data of an option or of its reply.
inline constexpr uint32_t kMaxOptionLength = 16 * kKiB;

inline constexpr uint16_t kFlagFixedNewstyle = 1 << 0;
inline constexpr uint16_t kFlagNoZeroes = 1 << 1;

inline constexpr uint32_t kOptExportName = 1;
inline constexpr uint32_t kOptAbort = 2;
inline constexpr uint32_t kOptList = 3;
inline constexpr uint32_t kOptStartTls = 5;
inline constexpr uint32_t kOptInfo = 6;
inline constexpr uint32_t kOptGo = 7;
inline constexpr uint32_t kOptStructuredReply = 8;
inline constexpr uint32_t kOptListMetaContext = 9;
inline constexpr uint32_t kOptSetMetaContext = 10;

inline constexpr uint32_t kRepAck = 1;
inline constexpr uint32_t kRepServer = 2;
inline constexpr uint32_t kRepInfo = 3;
inline constexpr uint32_t kRepMetaContext = 4;
inline constexpr uint32_t kRepErrorBit = 1U << 31;
inline constexpr uint32_t kRepErrUnsup = kRepErrorBit | 1;
inline constexpr uint32_t kRepErrPolicy = kRepErrorBit | 2;
inline constexpr uint32_t kRepErrInvalid = kRepErrorBit | 3;
inline constexpr uint32_t kRepErrTlsReqd = kRepErrorBit | 5;
inline constexpr uint32_t kRepErrUnknown = kRepErrorBit | 6;

inline constexpr uint16_t kInfoExport = 0;
inline constexpr uint16_t kInfoName = 1;
inline constexpr uint16_t kInfoDescription = 2;
inline constexpr uint16_t kInfoBlockSize = 3;

inline constexpr uint16_t kFlagHasFlags = 1 << 0;
inline constexpr uint16_t kFlagReadOnly = 1 << 1;
inline constexpr uint16_t kFlagSendFlush = 1 << 2;
inline constexpr uint16_t kFlagSendFua = 1 << 3;
inline constexpr uint16_t kFlagSendTrim = 1 << 5;
inline constexpr uint16_t kFlagSendWriteZeroes = 1 << 6;
inline constexpr uint16_t kFlagSendDf = 1 << 7;
inline constexpr uint16_t kFlagCanMultiConn = 1 << 8;
inline constexpr uint16_t kFlagSendFastZero = 1 << 11;

inline constexpr std::string_view kAllocationContext = "base:allocation";
// A bitmap's name follows. QEMU's docs/interop/nbd.txt defines this context and kStateDirty.
inline constexpr std::string_view kBitmapContextPrefix = "qemu:dirty-bitmap:";

struct Greeting {
  Uint64 initial_magic = kInitialMagic;
  Uint64 option_magic = kOptionMagic;
  Uint16 flags;
};

struct OptionHeader {
  Uint64 magic = kOptionMagic;
  Uint32 option;
  Uint32 length;
};

struct OptionReplyHeader {
  Uint64 magic = kOptionReplyMagic;
  Uint32 option;
  Uint32 type;
  Uint32 length;
};

struct ExportDescription {
  Uint64 size;
  Uint16 flags;
};

// Transmission phase.

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kStructuredReplyMagic = 0x668e33ef;

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

inline constexpr uint16_t kCmdFlagFua = 1 << 0;
inline constexpr uint16_t kCmdFlagNoHole = 1 << 1;
inline constexpr uint16_t kCmdFlagDf = 1 << 2;
inline constexpr uint16_t kCmdFlagReqOne = 1 << 3;
inline constexpr uint16_t kCmdFlagFastZero = 1 << 4;

inline constexpr uint16_t kReplyFlagDone = 1 << 0;
inline constexpr uint16_t kReplyTypeNone = 0;
inline constexpr uint16_t kReplyTypeOffsetData = 1;
inline constexpr uint16_t kReplyTypeBlockStatus = 5;
inline constexpr uint16_t kReplyTypeError = (1 << 15) + 1;

inline constexpr uint32_t kStateHole = 1 << 0;
inline constexpr uint32_t kStateZero = 1 << 1;
inline constexpr uint32_t kStateDirty = 1 << 0;

inline constexpr uint32_t kErrorPermission = 1;
inline constexpr uint32_t kErrorIo = 5;
inline constexpr uint32_t kErrorInvalid = 22;
inline constexpr uint32_t kErrorNoSpace = 28;
inline constexpr uint32_t kErrorShutdown = 108;

struct RequestHeader {
  Command get_command() const { return Command{uint16_t{type}}; }

  Uint32 magic = kRequestMagic;
  Uint16 flags;
  Uint16 type;
  Uint64 cookie;
  Uint64 offset;
  Uint32 length;
};

struct SimpleReplyHeader {
  Uint32 magic = kSimpleReplyMagic;
  Uint32 error;
  Uint64 cookie;
};

struct StructuredReplyHeader {
  Uint32 magic = kStructuredReplyMagic;
  Uint16 flags = kReplyFlagDone;
  Uint16 type;
  Uint64 cookie;
  Uint32 length;
};

struct BlockDescriptor {
  Uint32 length;
  Uint32 state;
};

static_assert(sizeof(Greeting) == 18 && sizeof(OptionHeader) == 16 && sizeof(OptionReplyHeader) == 20);
static_assert(sizeof(RequestHeader) == 28 && sizeof(SimpleReplyHeader) == 16 && sizeof(StructuredReplyHeader) == 20);

}  // namespace ecvol::nbd
