// Error values and release-build assertions.
//
// Meaning of the status codes in this project:
//   kUnavailable        a disk or the set is unreachable, or a timeout expired (EIO)
//   kDataLoss           a media error, a bad block or corrupt metadata (EIO)
//   kResourceExhausted  no space (ENOSPC)
//   kPermissionDenied   a reservation conflict or a missing access right (EPERM)
//   kAborted            the controller is not active; a write's outcome is unknown
//   kInvalidArgument, kOutOfRange, kNotFound, kAlreadyExists, kFailedPrecondition: a rejected request
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <source_location>
#include <string>
#include <utility>

namespace ecvol {

using Status = absl::Status;
using ErrorCode = absl::StatusCode;
template <typename T>
using Result = absl::StatusOr<T>;

template <typename... Arguments>
Status make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Status(code, fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline std::string get_message(const Status& status) {
  return std::string(status.message());
}

[[noreturn]] void abort_on_failed_check(const char* condition, const std::string& operands = {},
                                        std::source_location location = std::source_location::current());

// For example "; slot, count = 3, 12".
template <typename... Values>
[[gnu::cold]] std::string format_operands(const char* names, const Values&... values) {
  std::string text;
  ((text += fmt::format("{}{}", text.empty() ? "" : ", ", values)), ...);
  return fmt::format("; {} = {}", names, text);
}

}  // namespace ecvol

// Aborts when an internal invariant is violated. Enabled in every build. Further arguments are evaluated and printed
// only on failure: ECVOL_CHECK(row < row_count, row, row_count).
#define ECVOL_CHECK(condition, ...)   \
  (__builtin_expect(!!(condition), 1) \
       ? void()                       \
       : ::ecvol::abort_on_failed_check(#condition __VA_OPT__(, ::ecvol::format_operands(#__VA_ARGS__, __VA_ARGS__))))

#define ECVOL_RETURN_IF_ERROR(...)                                                             \
  do {                                                                                         \
    if (::ecvol::Status macro_status = (__VA_ARGS__); !macro_status.ok()) return macro_status; \
  } while (false)

#define ECVOL_CO_RETURN_IF_ERROR(...)                                                             \
  do {                                                                                            \
    if (::ecvol::Status macro_status = (__VA_ARGS__); !macro_status.ok()) co_return macro_status; \
  } while (false)
