#include "base/archive.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/status.h"
#include "base/vector_state.h"

namespace ecvol {
namespace {
constexpr size_t kMaxFieldHeaderSize = 5 + 10;  // A key of 32 bits and a length of 64 bits.
}  // namespace

static_assert(std::endian::native == std::endian::little,
              "fixed-width on-disk fields are copied as they are in memory");

uint32_t compute_crc32c(Bytes bytes, uint32_t seed) {
  const uint32_t crc = ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()), ~seed);
  clear_upper_vector_state();
  return crc;
}

uint64_t Decoder::decode_integer(uint64_t max_value) {
  if (is_omitted_field_) return 0;
  uint64_t value = 0;
  for (unsigned shift = 0; is_ok_ && shift < 64 && !bytes_.empty(); shift += 7) {
    const uint8_t byte = bytes_.front();
    bytes_ = bytes_.subspan(1);
    value |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if (byte < 0x80) {
      if (value > max_value || (shift == 63 && byte > 1)) break;
      return value;
    }
  }
  is_ok_ = false;
  return 0;
}

size_t Decoder::decode_length() {
  const size_t length = decode_integer(std::numeric_limits<uint32_t>::max());
  if (length > bytes_.size()) is_ok_ = false;
  return is_ok_ ? length : 0;
}

void TaggedEncoder::finish_field(uint32_t tag, bool is_required, size_t offset) {
  ECVOL_CHECK(tag > last_tag_);
  last_tag_ = tag;
  std::vector<uint8_t>& bytes = encoder_.get_bytes();
  const size_t end = bytes.size();
  if (std::ranges::all_of(std::span(bytes).subspan(offset), [](uint8_t byte) { return byte == 0; })) {
    bytes.resize(offset);
    return;
  }
  encoder_(2 * tag + (is_required ? 1 : 0), end - offset);
  // std::rotate would swap byte by byte.
  std::array<uint8_t, kMaxFieldHeaderSize> header;
  const size_t header_size = bytes.size() - end;
  std::memcpy(header.data(), &bytes[end], header_size);
  std::memmove(&bytes[offset + header_size], &bytes[offset], end - offset);
  std::memcpy(&bytes[offset], header.data(), header_size);
}

TaggedDecoder::TaggedDecoder(Decoder& decoder) : decoder_(decoder) {
  while (const auto key = static_cast<uint32_t>(decoder.decode_integer(std::numeric_limits<uint32_t>::max()))) {
    if (key / 2 <= (fields_.empty() ? 0 : fields_.back().tag)) decoder.is_ok_ = false;
    const size_t length = decoder.decode_length();
    fields_.push_back({.tag = key / 2, .is_required = key % 2 != 0, .values = decoder.bytes_.first(length)});
    decoder.bytes_ = decoder.bytes_.subspan(length);
  }
  if (!decoder.is_ok_) fields_.clear();
}

Decoder TaggedDecoder::open_field(uint32_t tag) {
  Decoder field_decoder({}, decoder_.format_version_);
  auto* const field = std::ranges::find(fields_, tag, &Field::tag);
  field_decoder.is_omitted_field_ = field == fields_.end();
  if (field != fields_.end()) {
    field->is_visited = true;
    field_decoder.bytes_ = field->values;
  }
  return field_decoder;
}

void TaggedDecoder::close_field(const Decoder& field_decoder) {
  if (!field_decoder.is_ok() || !field_decoder.is_at_end()) decoder_.is_ok_ = false;
  if (field_decoder.unknown_tag_) decoder_.unknown_tag_ = field_decoder.unknown_tag_;
}

void TaggedDecoder::finish_record() {
  for (const Field& field : fields_) {
    if (!field.is_required || field.is_visited) continue;
    decoder_.is_ok_ = false;
    decoder_.unknown_tag_ = field.tag;
  }
}

}  // namespace ecvol
