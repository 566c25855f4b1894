// The server's side of fixed newstyle negotiation.
#pragma once

#include "nbd/channel.h"
#include "nbd/export.h"

namespace ecvol::nbd {

// What a handshake agreed on.
struct Session {
  std::string export_name;
  std::shared_ptr<NbdExport> export_handle;
  NbdClientInfo client;
  bool uses_structured_replies = false;
  std::vector<std::string> meta_contexts;  // The selected ones. Their ids count from 1.
  bool answers_probes = false;             // By kOptProbes.
  // The end of the handshake, which the transmission phase sends: the client can send no request before that exists.
  std::string final_reply;
};

struct HandshakeOptions {
  NbdExportProvider* provider = nullptr;
  std::shared_ptr<const TlsCredentials> tls_credentials;  // Null if TLS is not offered.
  bool is_tls_required = false;
  TimePoint deadline;
};

// Returns when the client has selected an export. After an error the connection must be closed.
Task<Result<Session>> negotiate_session(Channel& channel, NbdClientInfo client, HandshakeOptions options);

}  // namespace ecvol::nbd
