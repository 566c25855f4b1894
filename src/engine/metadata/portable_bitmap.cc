#include "engine/metadata/portable_bitmap.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/status.h"

namespace ecvol {
namespace {

using Words = PortableBitmap::Words;

constexpr uint64_t kContainerValueCount = PortableBitmap::kContainerValueCount;
constexpr uint32_t kCookieWithoutRuns = 12346;
constexpr uint32_t kCookieWithRuns = 12347;
constexpr uint32_t kMaxArrayValueCount = 4096;

bool has_offsets(bool has_run_flags, size_t container_count) {
  return !has_run_flags || container_count >= 4;
}

// Reads zeros after the end of the input.
class FieldReader {
 public:
  explicit FieldReader(Bytes bytes) : bytes_(bytes) {}
  template <typename T>
  T read_field() {
    T value{};
    if (offset_ + sizeof(value) <= bytes_.size()) std::memcpy(&value, &bytes_[offset_], sizeof(value));
    offset_ += sizeof(value);
    return value;
  }
  size_t get_offset() const { return offset_; }

 private:
  Bytes bytes_;
  size_t offset_ = 0;
};

struct FieldWriter {
  template <typename T>
  void write_field(const T& value) {
    ECVOL_CHECK(offset + sizeof(value) <= bytes.size());
    std::memcpy(&bytes[offset], &value, sizeof(value));
    offset += sizeof(value);
  }

  std::vector<uint8_t> bytes;
  size_t offset = 0;
};

// Calls `visit` with the begin and the end of each maximal run of set bits.
void visit_runs(const Words& words, const auto& visit) {
  uint64_t begin = 0;
  uint64_t previous_bit = 0;
  for (size_t index = 0; index < words.size(); ++index) {
    const uint64_t word = words[index];
    for (uint64_t edges = word ^ (word << 1 | previous_bit); edges != 0; edges &= edges - 1) {
      const int bit = std::countr_zero(edges);
      if ((word >> bit & 1) != 0) {
        begin = index * kWordBitCount + bit;
      } else {
        visit(begin, index * kWordBitCount + bit);
      }
    }
    previous_bit = word >> (kWordBitCount - 1);
  }
  if (previous_bit != 0) visit(begin, kContainerValueCount);
}

// Bit i of the result is set if bit 2i or 2i + 1 of `word` is.
uint64_t merge_bit_pairs(uint64_t word) {
  word = (word | word >> 1) & 0x5555'5555'5555'5555;
  word = (word | word >> 1) & 0x3333'3333'3333'3333;
  word = (word | word >> 2) & 0x0f0f'0f0f'0f0f'0f0f;
  word = (word | word >> 4) & 0x00ff'00ff'00ff'00ff;
  word = (word | word >> 8) & 0x0000'ffff'0000'ffff;
  return (word | word >> 16) & 0xffff'ffff;
}

// An array is a list of runs without the length fields.
bool decode_container(FieldReader& reader, bool has_runs, uint32_t cardinality, Words& words) {
  uint64_t value_count = 0;
  if (!has_runs && cardinality > kMaxArrayValueCount) {
    words = reader.read_field<Words>();
    for (const uint64_t word : words) value_count += std::popcount(word);
    return value_count == cardinality;
  }
  words = {};
  uint32_t end = 0;
  for (uint32_t run_count = has_runs ? reader.read_field<uint16_t>() : cardinality; run_count > 0; --run_count) {
    const uint32_t begin = reader.read_field<uint16_t>();
    // Adjacent runs must be merged.
    if (begin < end + (has_runs && end != 0 ? 1 : 0)) return false;
    end = begin + 1 + (has_runs ? reader.read_field<uint16_t>() : 0);
    if (end > kContainerValueCount) return false;
    value_count += end - begin;
    for (uint64_t value = begin; value < end; value = round_up(value + 1, kWordBitCount)) {
      words[value / kWordBitCount] |= UINT64_MAX >> (kWordBitCount - std::min(kWordBitCount, end - value))
                                                        << value % kWordBitCount;
    }
  }
  return value_count == cardinality;
}

}  // namespace

bool PortableBitmap::Container::has_runs() const {
  return 1 + 2 * run_count < std::min(value_count, kMaxArrayValueCount);
}

uint64_t PortableBitmap::Container::get_encoded_size() const {
  return sizeof(uint16_t) * std::min({1 + 2 * run_count, value_count, kMaxArrayValueCount});
}

void PortableBitmap::add_container(uint16_t key, const Words& words) {
  uint32_t value_count = 0;
  uint32_t run_count = 0;
  uint64_t previous_bit = 0;
  for (const uint64_t word : words) {
    value_count += std::popcount(word);
    run_count += std::popcount(word & ~(word << 1 | previous_bit));
    previous_bit = word >> (kWordBitCount - 1);
  }
  if (value_count != 0) containers_.push_back({key, value_count, run_count, words});
}

void PortableBitmap::halve_values() {
  PortableBitmap result;
  result.containers_.reserve(containers_.size());
  for (auto container = containers_.begin(); container != containers_.end();) {
    const uint16_t key = container->key / 2;
    Words words{};
    for (; container != containers_.end() && container->key / 2 == key; ++container) {
      const size_t first_index = container->key % 2 * words.size() / 2;
      for (size_t index = 0; index < words.size() / 2; ++index) {
        words[first_index + index] = merge_bit_pairs(container->words[2 * index]) |
                                     merge_bit_pairs(container->words[2 * index + 1]) << kWordBitCount / 2;
      }
    }
    result.add_container(key, words);
  }
  *this = std::move(result);
}

uint64_t PortableBitmap::get_min_value() const {
  const Container& container = containers_.front();
  size_t index = 0;
  while (container.words[index] == 0) ++index;
  return container.key * kContainerValueCount + index * kWordBitCount + std::countr_zero(container.words[index]);
}

uint64_t PortableBitmap::get_max_value() const {
  const Container& container = containers_.back();
  size_t end = container.words.size();
  while (container.words[end - 1] == 0) --end;
  return container.key * kContainerValueCount + end * kWordBitCount - 1 - std::countl_zero(container.words[end - 1]);
}

bool PortableBitmap::has_runs() const {
  return std::ranges::any_of(containers_, &Container::has_runs);
}

uint64_t PortableBitmap::get_header_size() const {
  const uint64_t count = containers_.size();
  return (has_runs() ? 4 + divide_rounding_up(count, 8) : 8) + count * (has_offsets(has_runs(), count) ? 8 : 4);
}

uint64_t PortableBitmap::get_encoded_size() const {
  uint64_t size = get_header_size();
  for (const Container& container : containers_) size += container.get_encoded_size();
  return size;
}

std::vector<uint8_t> PortableBitmap::encode_bytes() const {
  const size_t count = containers_.size();
  FieldWriter writer{std::vector<uint8_t>(get_encoded_size())};
  if (has_runs()) {
    writer.write_field<uint16_t>(kCookieWithRuns);
    writer.write_field<uint16_t>(count - 1);
    for (size_t index = 0; index < count; ++index)
      writer.bytes[writer.offset + index / 8] |= containers_[index].has_runs() ? 1 << index % 8 : 0;
    writer.offset += divide_rounding_up(count, 8);
  } else {
    writer.write_field<uint32_t>(kCookieWithoutRuns);
    writer.write_field<uint32_t>(count);
  }
  for (const Container& container : containers_) {
    writer.write_field<uint16_t>(container.key);
    writer.write_field<uint16_t>(container.value_count - 1);
  }
  if (has_offsets(has_runs(), count)) {
    uint64_t offset = get_header_size();
    for (const Container& container : containers_)
      writer.write_field<uint32_t>(std::exchange(offset, offset + container.get_encoded_size()));
  }
  for (const Container& container : containers_) {
    if (container.has_runs()) {
      writer.write_field<uint16_t>(container.run_count);
      visit_runs(container.words, [&](uint64_t begin, uint64_t end) {
        writer.write_field<uint16_t>(begin);
        writer.write_field<uint16_t>(end - begin - 1);
      });
    } else if (container.value_count > kMaxArrayValueCount) {
      writer.write_field(container.words);
    } else {
      for (size_t index = 0; index < container.words.size(); ++index) {
        for (uint64_t word = container.words[index]; word != 0; word &= word - 1)
          writer.write_field<uint16_t>(index * kWordBitCount + std::countr_zero(word));
      }
    }
  }
  ECVOL_CHECK(writer.offset == writer.bytes.size(), writer.offset, writer.bytes.size());
  return std::move(writer.bytes);
}

bool decode_bitmap(Bytes bytes, ContainerVisitor visit_container) {
  FieldReader reader(bytes);
  const auto cookie = reader.read_field<uint32_t>();
  const bool has_run_flags = cookie % kContainerValueCount == kCookieWithRuns;
  if (!has_run_flags && cookie != kCookieWithoutRuns) return false;
  const uint32_t container_count = has_run_flags ? cookie / kContainerValueCount + 1 : reader.read_field<uint32_t>();
  if (container_count == 0 || container_count > bytes.size()) return false;
  std::vector<uint8_t> run_flags(divide_rounding_up(container_count, 8));
  for (uint8_t& flags : run_flags) flags = has_run_flags ? reader.read_field<uint8_t>() : 0;

  std::vector<std::pair<uint32_t, uint32_t>> descriptions(container_count);
  uint32_t min_key = 0;
  for (auto& [key, cardinality] : descriptions) {
    key = reader.read_field<uint16_t>();
    if (key < std::exchange(min_key, key + 1)) return false;
    cardinality = reader.read_field<uint16_t>() + 1;
  }
  std::vector<uint32_t> offsets(has_offsets(has_run_flags, container_count) ? container_count : 0);
  for (uint32_t& offset : offsets) offset = reader.read_field<uint32_t>();
  for (uint32_t index = 0; index < container_count; ++index) {
    const auto [key, cardinality] = descriptions[index];
    Words words;
    if ((!offsets.empty() && offsets[index] != reader.get_offset()) ||
        !decode_container(reader, (run_flags[index / 8] >> index % 8 & 1) != 0, cardinality, words) ||
        !visit_container(key, words)) {
      return false;
    }
  }
  return reader.get_offset() == bytes.size();
}

}  // namespace ecvol
