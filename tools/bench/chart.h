// Latency, rebuild progress and destage backlog over time, as an SVG image.
#pragma once

#include <string>

#include "tools/bench/measurement.h"

namespace ecvol {

std::string draw_timeline_chart(std::string_view title, const Timeline& timeline);
// The same for a run of named phases, with rates, the checksum log and memory.
std::string draw_interval_chart(std::string_view title, const std::vector<IntervalSample>& intervals);

}  // namespace ecvol
