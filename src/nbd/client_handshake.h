// The client's side of fixed newstyle negotiation.
#pragma once

#include "nbd/channel.h"
#include "nbd/protocol.h"

namespace ecvol::nbd {

struct NegotiatedExport {
  uint64_t size = 0;
  uint16_t flags = 0;       // The transmission flags.
  std::string description;  // Empty if the server sent no NBD_INFO_DESCRIPTION.
};

// Enters the transmission phase of `export_name`, with simple replies. The errors are those of NbdClient::connect().
Task<Result<NegotiatedExport>> request_export(Channel& channel, std::string export_name, TimePoint deadline);

}  // namespace ecvol::nbd
