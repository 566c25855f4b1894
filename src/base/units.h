// Sizes and durations as operators type and read them.
#pragma once

#include <string>
#include <string_view>

#include "base/executor.h"
#include "base/status.h"

namespace ecvol {

// Accepts a non-negative decimal integer.
Result<uint64_t> parse_count(std::string_view text);
// Accepts a byte count, or a number with a unit in any case: K, M, G, T and KiB, MiB, ... are powers of 1024; KB, MB,
// ... are powers of 1000. A fraction is allowed where the result is a whole number of bytes.
Result<uint64_t> parse_size(std::string_view text);
// Accepts a size, which may end in "/s". Units of bits are refused.
Result<uint64_t> parse_rate(std::string_view text);
inline constexpr uint64_t kMinRateWithoutUnit = 65536;
// The same, but it refuses a smaller number without a unit, except 0. That probably means MB/s, and would stall the
// set.
Result<uint64_t> parse_rate_limit(std::string_view text);
// Accepts seconds, or numbers with the units us, ms, s, m and h, which whole days (d) may precede.
Result<Duration> parse_duration(std::string_view text);
// For a value that is usually below a second. It refuses a number of 1 or more without a unit, which may mean ms.
Result<Duration> parse_short_duration(std::string_view text);
// For example "1.50 GiB".
std::string format_size(uint64_t byte_count);
// For example "1.50 GiB (1610612736 bytes)", for errors that compare two sizes.
std::string format_size_with_bytes(uint64_t byte_count);

}  // namespace ecvol
