// The client's side of fixed newstyle negotiation.
#pragma once

#include "nbd/channel.h"
#include "nbd/protocol.h"

namespace ecvol::nbd {

// Enters the transmission phase of `export_name`, with simple replies. The errors are those of NbdClient::connect().
Task<Result<ExportDescription>> request_export(Channel& channel, std::string export_name, TimePoint deadline);

}  // namespace ecvol::nbd
