// The encoding of on-disk metadata. Integers are LEB128; strings and vectors have their length in front; a struct lists
// its fields in `static void visit_fields(auto& self, auto& archive)`.
#pragma once

#include <concepts>
#include <limits>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace ecvol {

uint32_t compute_crc32c(Bytes bytes, uint32_t seed = 0);

// The version that is written. A field that a later version added is visited under `if (archive.has_version(N))`.
inline constexpr uint32_t kFormatVersion = 4;

class Encoder {
 public:
  static bool has_version(uint32_t format_version) { return kFormatVersion >= format_version; }
  template <typename... Fields>
  void operator()(const Fields&... fields) {
    (encode_field(fields), ...);
  }
  std::vector<uint8_t>& get_bytes() { return bytes_; }

 private:
  template <typename T>
  void encode_field(const T& field) {
    if constexpr (std::unsigned_integral<T> || std::is_enum_v<T>) {
      auto value = static_cast<uint64_t>(field);
      for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<uint8_t>(value | 0x80));
      bytes_.push_back(static_cast<uint8_t>(value));
    } else if constexpr (std::same_as<T, std::string> || std::same_as<T, std::vector<uint8_t>>) {
      encode_field(field.size());
      bytes_.insert(bytes_.end(), field.begin(), field.end());
    } else if constexpr (requires { field.size(); }) {
      encode_field(field.size());
      for (const auto& element : field) encode_field(element);
    } else {
      T::visit_fields(field, *this);
    }
  }

  std::vector<uint8_t> bytes_;
};

// Malformed input makes is_ok() false and leaves the remaining fields unspecified. The caller checks enum values.
class Decoder {
 public:
  explicit Decoder(Bytes bytes, uint32_t format_version = kFormatVersion)
      : bytes_(bytes), format_version_(format_version) {}
  bool has_version(uint32_t format_version) const { return format_version_ >= format_version; }
  template <typename... Fields>
  void operator()(Fields&... fields) {
    (decode_field(fields), ...);
  }
  bool is_ok() const { return is_ok_; }
  bool is_at_end() const { return bytes_.empty(); }

 private:
  uint64_t decode_integer(uint64_t max_value);

  template <typename T>
  void decode_field(T& field) {
    if constexpr (std::unsigned_integral<T>) {
      field = static_cast<T>(decode_integer(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_enum_v<T>) {
      field = static_cast<T>(decode_integer(std::numeric_limits<std::underlying_type_t<T>>::max()));
    } else if constexpr (requires { field.size(); }) {
      size_t length = decode_integer(std::numeric_limits<uint32_t>::max());
      if (length > bytes_.size()) {
        is_ok_ = false;
        length = 0;
      }
      if constexpr (std::same_as<T, std::string> || std::same_as<T, std::vector<uint8_t>>) {
        field.assign(bytes_.begin(), bytes_.begin() + length);
        bytes_ = bytes_.subspan(length);
      } else {
        field.resize(length);
        for (auto& element : field) decode_field(element);
      }
    } else {
      T::visit_fields(field, *this);
    }
  }

  Bytes bytes_;
  uint32_t format_version_;
  bool is_ok_ = true;
};

template <typename T>
std::vector<uint8_t> encode_value(const T& value) {
  Encoder encoder;
  encoder(value);
  return std::move(encoder.get_bytes());
}

// Ignores trailing bytes.
template <typename T>
[[nodiscard]] bool decode_value(Bytes bytes, T& value, uint32_t format_version = kFormatVersion) {
  Decoder decoder(bytes, format_version);
  decoder(value);
  return decoder.is_ok();
}

}  // namespace ecvol
