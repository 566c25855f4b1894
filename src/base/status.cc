#include "base/status.h"

#include <cstdio>
#include <cstdlib>

namespace ecvol {

void abort_on_failed_check(const char* condition, const std::string& operands, std::source_location location) {
  fmt::print(stderr, "{}:{}: check failed: {}{}\n", location.file_name(), location.line(), condition, operands);
  std::abort();
}

}  // namespace ecvol
