// A read-only disk that computes one member of a set from k others. Nothing checks its content.
#pragma once

#include <map>

#include "engine/disk/disk.h"

namespace ecvol {

struct DecodedMember {
  bool operator==(const DecodedMember&) const = default;

  uint32_t member = 0;
  uint32_t parity_count = 0;
  uint32_t strip_block_count = 0;
  uint64_t stripe_area_offset = 0;
  std::map<uint32_t, std::string> source_addresses;  // By member. The set has as many data positions.
};

// Connects to the sources through `connector`. Each read of the result has one buffer, and lies in the stripe area.
Task<Result<std::unique_ptr<DiskConnection>>> connect_decoded_disk(DiskConnector& connector, DecodedMember member,
                                                                   Duration timeout);

// The interface of a DiskConnector whose disk servers can run such a disk. Thread-safe.
class DecoderConnector {
 public:
  virtual ~DecoderConnector() = default;
  virtual bool is_decoding_enabled() const = 0;
  // Lets the server of the disk at `address` run connect_decoded_disk().
  virtual Task<Result<std::unique_ptr<DiskConnection>>> connect_decoder(std::string address, DecodedMember member,
                                                                        Duration timeout) = 0;
};

}  // namespace ecvol
