// The client's side of fixed newstyle negotiation.
#pragma once

#include <vector>

#include "nbd/channel.h"
#include "nbd/protocol.h"

namespace ecvol::nbd {

struct NegotiatedExport {
  uint64_t size = 0;
  uint16_t flags = 0;       // The transmission flags.
  std::string description;  // Empty if the server sent no NBD_INFO_DESCRIPTION.
};

struct ClientTls {
  std::shared_ptr<const TlsCredentials> credentials;  // Null for plain text.
  std::string server_name;
};

// Errors: kNotFound for NBD_REP_ERR_UNKNOWN, kPermissionDenied for a refusal by policy, kUnauthenticated if TLS cannot
// be established with these credentials, and otherwise kUnavailable. The channel must be attached.
class ClientHandshake {
 public:
  ClientHandshake(Channel& channel, TimePoint deadline) : channel_(channel), deadline_(deadline) {}

  Task<Status> start(ClientTls tls);
  // Queued options are sent together, when the first reply is awaited. Replies must be received in the same order.
  void queue_option(uint32_t option, std::string_view data = {});
  // Returns the data of the replies of `reply_type` that precede NBD_REP_ACK. An error has the server's message.
  Task<Result<std::vector<std::string>>> receive_replies(uint32_t option, uint32_t reply_type = kRepAck);
  // `option` is NBD_OPT_GO or NBD_OPT_INFO.
  void queue_export_option(uint32_t option, std::string_view export_name);
  Task<Result<NegotiatedExport>> receive_export(uint32_t option);
  // Ends the handshake as the protocol requires. The reply to NBD_OPT_ABORT need not be awaited.
  void abort();

 private:
  Channel& channel_;
  const TimePoint deadline_;
  std::string output_;
};

}  // namespace ecvol::nbd
