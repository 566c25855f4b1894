// The encoding of on-disk metadata. Integers are LEB128, and strings and vectors have their length in front.
//
// A struct whose fields never change lists them in `static void visit_fields(auto& self, auto& archive)`. One that a
// later release may extend is a *tagged record*, and has `visit_tagged_fields` instead. That calls
// `archive.visit_required(tag, values...)` or `archive.visit_ignorable(tag, values...)` for each field, in ascending
// order of the tags. A release refuses a record with a required field that it does not know, and drops an unknown
// ignorable one. A field whose encoding has only zeros is omitted, so a new field affects no record until it is set.
#pragma once

#include <absl/container/inlined_vector.h>

#include <concepts>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace ecvol {

uint32_t compute_crc32c(Bytes bytes, uint32_t seed = 0);

// The version that is written. `visit_fields` visits a field of a later version under `if (archive.has_version(N))`.
inline constexpr uint32_t kFormatVersion = 5;

class TaggedDecoder;

template <typename T>
concept TaggedRecord = requires(T& record, TaggedDecoder& archive) { T::visit_tagged_fields(record, archive); };

class Encoder {
 public:
  Encoder() { bytes_.reserve(kInitialCapacity); }
  static bool has_version(uint32_t format_version) { return kFormatVersion >= format_version; }
  template <typename... Fields>
  void operator()(const Fields&... fields) {
    (encode_field(fields), ...);
  }
  std::vector<uint8_t>& get_bytes() { return bytes_; }

 private:
  static constexpr size_t kInitialCapacity = 512;

  template <TaggedRecord T>
  void encode_field(const T& record);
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
  // The tag of a required field that this release does not know. With one, is_ok() is false for valid input too.
  std::optional<uint32_t> get_unknown_tag() const { return unknown_tag_; }

 private:
  friend class TaggedDecoder;

  uint64_t decode_integer(uint64_t max_value);
  // The length of a string or a vector. Each element takes at least one of the remaining bytes.
  size_t decode_length();

  template <TaggedRecord T>
  void decode_field(T& record);
  template <typename T>
  void decode_field(T& field) {
    if constexpr (std::unsigned_integral<T>) {
      field = static_cast<T>(decode_integer(std::numeric_limits<T>::max()));
    } else if constexpr (std::is_enum_v<T>) {
      field = static_cast<T>(decode_integer(std::numeric_limits<std::underlying_type_t<T>>::max()));
    } else if constexpr (requires { field.size(); }) {
      const size_t length = decode_length();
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
  bool is_omitted_field_ = false;  // Every integer is 0.
  std::optional<uint32_t> unknown_tag_;
};

// Each field is its key, the length of its values, and the values. The key 0 ends the record.
class TaggedEncoder {
 public:
  explicit TaggedEncoder(Encoder& encoder) : encoder_(encoder) {}
  void visit_required(uint32_t tag, const auto&... values) { encode_field(tag, /*is_required=*/true, values...); }
  void visit_ignorable(uint32_t tag, const auto&... values) { encode_field(tag, /*is_required=*/false, values...); }

 private:
  void encode_field(uint32_t tag, bool is_required, const auto&... values) {
    const size_t offset = encoder_.get_bytes().size();
    encoder_(values...);
    finish_field(tag, is_required, offset);
  }
  // Puts the key and the length before the values that start at `offset`, or omits the field.
  void finish_field(uint32_t tag, bool is_required, size_t offset);

  Encoder& encoder_;
  uint32_t last_tag_ = 0;
};

class TaggedDecoder {
 public:
  // Consumes one record of `decoder`.
  explicit TaggedDecoder(Decoder& decoder);
  void visit_required(uint32_t tag, auto&... values) {
    Decoder field_decoder = open_field(tag);
    field_decoder(values...);
    close_field(field_decoder);
  }
  void visit_ignorable(uint32_t tag, auto&... values) { visit_required(tag, values...); }
  // Fails the decoder if a required field was not visited.
  void finish_record();

 private:
  struct Field {
    uint32_t tag = 0;
    bool is_required = false;
    Bytes values;
    bool is_visited = false;
  };

  Decoder open_field(uint32_t tag);
  void close_field(const Decoder& field_decoder);

  Decoder& decoder_;
  absl::InlinedVector<Field, 16> fields_;
};

template <TaggedRecord T>
void Encoder::encode_field(const T& record) {
  TaggedEncoder fields(*this);
  T::visit_tagged_fields(record, fields);
  bytes_.push_back(0);
}

template <TaggedRecord T>
void Decoder::decode_field(T& record) {
  TaggedDecoder fields(*this);
  T::visit_tagged_fields(record, fields);
  fields.finish_record();
}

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
