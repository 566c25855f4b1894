// The rules for a volume's name, and its form in messages.
#pragma once

#include <string>

#include "base/status.h"

namespace ecvol {

// Escapes and shortens `name`, which may be any input.
std::string quote_name(const std::string& name);
Status check_name(const std::string& name, std::string_view kind = "volume");

}  // namespace ecvol
