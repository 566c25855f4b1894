// Typed access to the JSON object of an admin request.
#pragma once

#include <limits>
#include <optional>
#include <set>

#include "admin/json.h"

namespace ecvol {

// Reading never fails; validate_arguments() reports the first problem afterwards.
class RequestArguments {
 public:
  RequestArguments(std::string operation, Json document, std::string caller)
      : operation_(std::move(operation)), document_(std::move(document)), caller_(std::move(caller)) {}

  const std::string& get_caller() const { return caller_; }
  bool has_value(const std::string& key) const { return document_.contains(key); }

  // The argument is required unless there is a default.
  template <typename T>
  T read_value(const std::string& key, std::optional<T> default_value = std::nullopt) {
    read_keys_.insert(key);
    const auto entry = document_.find(key);
    if (entry == document_.end()) {
      if (!default_value) error_.Update(make_error(ErrorCode::kInvalidArgument, "argument '{}' is missing", key));
      return default_value.value_or(T());
    }
    if (has_type<T>(*entry)) return entry->template get<T>();
    error_.Update(make_error(ErrorCode::kInvalidArgument, "argument '{}' has the wrong type or range: {:.64}", key,
                             format_json(*entry)));
    return T();
  }

  // Nothing if the argument is missing or null.
  template <typename T>
  std::optional<T> read_nullable_value(const std::string& key) {
    read_keys_.insert(key);
    if (!has_value(key) || document_.at(key).is_null()) return std::nullopt;
    return read_value<T>(key);
  }

  Status validate_arguments() const {
    ECVOL_RETURN_IF_ERROR(error_);
    for (const auto& entry : document_.items()) {
      if (read_keys_.contains(entry.key())) continue;
      return make_error(ErrorCode::kInvalidArgument, "{} has no argument '{:.64}'", operation_, entry.key());
    }
    return {};
  }

  std::string format_request() const {
    return document_.empty() ? operation_ : operation_ + " " + format_json(document_);
  }

 private:
  template <typename T>
  static bool has_type(const Json& value) {
    if constexpr (std::is_same_v<T, bool>) {
      return value.is_boolean();
    } else if constexpr (std::is_unsigned_v<T>) {
      return value.is_number_unsigned() && value.get<uint64_t>() <= std::numeric_limits<T>::max();
    } else {
      return std::is_floating_point_v<T> ? value.is_number() : value.is_string();
    }
  }

  std::string operation_;
  Json document_;
  std::string caller_;
  std::set<std::string> read_keys_;
  Status error_;
};

}  // namespace ecvol
