// Building blocks of the text output.
#pragma once

#include <string>
#include <vector>

#include "base/executor.h"

namespace ecvol {

using TableRows = std::vector<std::vector<std::string>>;

// Left-aligned columns without a final newline. Control characters in cells are escaped.
std::string format_table(const TableRows& rows, const std::string& indent = "");
// For example "[#####---------------] 25.0%". Never above 100%, and 100% only when complete.
std::string format_progress(uint64_t completed_bytes, uint64_t total_bytes);
std::string format_percentage(uint64_t completed_bytes, uint64_t total_bytes);
// In decimal units, as disk vendors state it: "2.20 GB/s".
std::string format_rate(uint64_t bytes_per_second);
// For example "1h2m3s" or "500us".
std::string format_duration(Duration duration);
// Quotes `word` for a POSIX shell if it needs it.
std::string quote_for_shell(const std::string& word);

}  // namespace ecvol
