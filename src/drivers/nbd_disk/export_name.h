// How a connection to a disk server states its access and traffic class: in the NBD export name.
//
//   read-only/CLASS    reserve/CLASS/KEY    join/CLASS/KEY
//
// CLASS is foreground, destage or bulk, and KEY is the reservation key in decimal. A DecodedMember is
//
//   decode/MEMBER/PARITY_COUNT/STRIP_BLOCK_COUNT/STRIPE_AREA_OFFSET/SOURCE=ADDRESS,...
#pragma once

#include <string>

#include "engine/disk/decoded_disk.h"

namespace ecvol {

std::string format_export_name(const DiskConnectOptions& options);
// The result has the default timeout.
Result<DiskConnectOptions> parse_export_name(const std::string& name);

inline constexpr std::string_view kDecoderNamePrefix = "decode/";
std::string format_decoder_name(const DecodedMember& member);
Result<DecodedMember> parse_decoder_name(const std::string& name);

}  // namespace ecvol
