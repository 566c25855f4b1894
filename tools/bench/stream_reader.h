// Reads one volume sequentially with libnbd, which unlike the load generator can use TLS. The data is not checked.
#pragma once

#include <filesystem>
#include <stop_token>

#include "base/status.h"

namespace ecvol {

inline constexpr const char* kTlsUserName = "bench";

// Reads until a stop is requested, and returns the bytes per second. An empty `psk_path` selects no TLS.
Result<double> read_stream(const std::string& uri, const std::filesystem::path& psk_path,
                           const std::stop_token& stop_token);

}  // namespace ecvol
