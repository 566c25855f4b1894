// Encodes NBD messages for tests that act as a peer.
#pragma once

#include "nbd/protocol.h"

namespace ecvol::nbd {

inline std::string encode_client_flags() {
  return encode_messages(Uint32(kFlagFixedNewstyle | kFlagNoZeroes));
}

inline std::string encode_option(uint32_t option, const std::string& data = "") {
  return encode_messages(OptionHeader{.option = option, .length = data.size()}) + data;
}

inline std::string encode_request(Command command, uint64_t offset, uint32_t length, uint64_t cookie = 0) {
  return encode_messages(
      RequestHeader{.type = static_cast<uint16_t>(command), .cookie = cookie, .offset = offset, .length = length});
}

inline std::string encode_write(uint64_t offset, const std::string& data, uint64_t cookie = 0) {
  return encode_request(Command::kWrite, offset, data.size(), cookie) + data;
}

// All that a server sends to accept NBD_OPT_GO.
inline std::string encode_server_handshake(uint64_t export_size, uint16_t flags = kFlagSendFlush | kFlagSendFua) {
  return encode_messages(Greeting{.flags = kFlagFixedNewstyle},
                         OptionReplyHeader{.option = kOptGo, .type = kRepInfo, .length = 12}, Uint16(kInfoExport),
                         ExportDescription{.size = export_size, .flags = kFlagHasFlags | flags},
                         OptionReplyHeader{.option = kOptGo, .type = kRepAck});
}

}  // namespace ecvol::nbd
