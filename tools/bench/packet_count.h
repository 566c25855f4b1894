// TCP packets that a local set sends and receives, by the kernel's account.
#pragma once

#include <map>
#include <string>

#include "base/status.h"

namespace ecvol {

// The packets of both directions, by socket cookie.
using PacketCounts = std::map<uint64_t, uint64_t>;

// Covers the established connections that were accepted at the IPv4 address `host`. A local cluster has its address to
// itself, so the traffic of other programs does not count.
Result<PacketCounts> read_packet_counts(const std::string& host);
// A connection that was closed between the two readings is not counted.
uint64_t count_new_packets(const PacketCounts& first, const PacketCounts& last);

}  // namespace ecvol
