// Latency, rebuild progress and destage backlog over time, as an SVG image.
#pragma once

#include <string>

#include "tools/bench/measurement.h"

namespace ecvol {

std::string draw_timeline_chart(std::string_view title, const Timeline& timeline);

}  // namespace ecvol
