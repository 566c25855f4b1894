#include "engine/metadata/portable_bitmap.h"

#include <bit>
#include <cstring>

#include "base/status.h"

namespace ecvol {
namespace {

constexpr uint32_t kContainerValueCount = 1 << 16;

// Reads zeros after the end of the input.
class FieldReader {
 public:
  explicit FieldReader(Bytes bytes) : bytes_(bytes) {}
  template <typename T>
  T read_field() {
    T value = 0;
    if (offset_ + sizeof(value) <= bytes_.size()) std::memcpy(&value, &bytes_[offset_], sizeof(value));
    offset_ += sizeof(value);
    return value;
  }
  size_t get_offset() const { return offset_; }

 private:
  Bytes bytes_;
  size_t offset_ = 0;
};

// Reads one container. An array is a list of runs without the length fields.
bool is_container_valid(FieldReader& reader, bool has_runs, uint32_t cardinality) {
  uint32_t value_count = 0;
  if (!has_runs && cardinality > DEFAULT_MAX_SIZE) {
    for (int word = 0; word < BITSET_CONTAINER_SIZE_IN_WORDS; ++word) {
      value_count += std::popcount(reader.read_field<uint64_t>());
    }
    return value_count == cardinality;
  }
  uint32_t end = 0;
  for (uint32_t run_count = has_runs ? reader.read_field<uint16_t>() : cardinality; run_count > 0; --run_count) {
    const uint32_t begin = reader.read_field<uint16_t>();
    // The library assumes that adjacent runs are merged.
    if (begin < end + (has_runs && end != 0 ? 1 : 0)) return false;
    end = begin + 1 + (has_runs ? reader.read_field<uint16_t>() : 0);
    value_count += end - begin;
  }
  return end <= kContainerValueCount && value_count == cardinality;
}

// The library's deserializer checks little more than the length, and its operations assume all of this.
bool is_bitmap_valid(Bytes bytes) {
  FieldReader reader(bytes);
  const auto cookie = reader.read_field<uint32_t>();
  const bool has_run_flags = cookie % kContainerValueCount == SERIAL_COOKIE;
  if (!has_run_flags && cookie != SERIAL_COOKIE_NO_RUNCONTAINER) return false;
  const uint32_t container_count = has_run_flags ? cookie / kContainerValueCount + 1 : reader.read_field<uint32_t>();
  if (container_count == 0 || container_count > bytes.size()) return false;
  std::vector<uint8_t> run_flags(divide_rounding_up(container_count, 8));
  for (uint8_t& flags : run_flags) flags = has_run_flags ? reader.read_field<uint8_t>() : 0;

  std::vector<uint32_t> cardinalities(container_count);
  uint32_t min_key = 0;
  for (uint32_t& cardinality : cardinalities) {
    const uint32_t key = reader.read_field<uint16_t>();
    if (key < std::exchange(min_key, key + 1)) return false;
    cardinality = reader.read_field<uint16_t>() + 1;
  }
  std::vector<uint32_t> offsets(!has_run_flags || container_count >= NO_OFFSET_THRESHOLD ? container_count : 0);
  for (uint32_t& offset : offsets) offset = reader.read_field<uint32_t>();
  for (uint32_t index = 0; index < container_count; ++index) {
    if ((!offsets.empty() && offsets[index] != reader.get_offset()) ||
        !is_container_valid(reader, (run_flags[index / 8] >> index % 8 & 1) != 0, cardinalities[index])) {
      return false;
    }
  }
  return reader.get_offset() == bytes.size();
}

// The format tells a bitset from an array by its cardinality alone. The library's range operations can leave a bitset
// with 4096 values or fewer, which it would write as a bitset and read back as an array of other values.
void convert_small_bitsets(roaring_array_t& containers) {
  for (int32_t index = 0; index < containers.size; ++index) {
    if (containers.typecodes[index] != BITSET_CONTAINER_TYPE_CODE) continue;
    auto* const bitset = static_cast<bitset_container_t*>(containers.containers[index]);
    if (bitset->cardinality > DEFAULT_MAX_SIZE) continue;
    containers.containers[index] = array_container_from_bitset(bitset);
    containers.typecodes[index] = ARRAY_CONTAINER_TYPE_CODE;
    bitset_container_free(bitset);
  }
}

}  // namespace

std::vector<uint8_t> encode_bitmap(Roaring& bitmap) {
  convert_small_bitsets(bitmap.roaring.high_low_container);
  bitmap.runOptimize();
  std::vector<uint8_t> bytes(bitmap.getSizeInBytes());
  bitmap.write(reinterpret_cast<char*>(bytes.data()));
  ECVOL_CHECK(is_bitmap_valid(bytes));
  return bytes;
}

std::optional<Roaring> decode_bitmap(Bytes bytes) {
  if (!is_bitmap_valid(bytes)) return std::nullopt;
  return Roaring::readSafe(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

}  // namespace ecvol
