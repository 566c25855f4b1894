// A bitmap of 32-bit values, and its encoding in Roaring's portable format.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <vector>

#include "base/buffer.h"

namespace ecvol {

inline constexpr uint64_t kWordBitCount = 64;

class PortableBitmap {
 public:
  static constexpr uint64_t kContainerValueCount = 1 << 16;
  using Words = std::array<uint64_t, kContainerValueCount / kWordBitCount>;

  // Adds the values from `key` * kContainerValueCount on. Keys must be ascending.
  void add_container(uint16_t key, const Words& words);
  void reserve_containers(size_t count) { containers_.reserve(count); }
  size_t get_container_count() const { return containers_.size(); }
  // Replaces each value v with v / 2.
  void halve_values();

  // These four need a bitmap that is not empty.
  uint64_t get_min_value() const;
  uint64_t get_max_value() const;
  uint64_t get_encoded_size() const;
  std::vector<uint8_t> encode_bytes() const;

 private:
  struct Container {
    bool has_runs() const;
    uint64_t get_encoded_size() const;

    uint16_t key = 0;
    uint32_t value_count = 0;
    uint32_t run_count = 0;
    Words words;
  };

  bool has_runs() const;
  uint64_t get_header_size() const;

  std::vector<Container> containers_;
};

using ContainerVisitor = absl::FunctionRef<bool(uint16_t key, const PortableBitmap::Words& words)>;
// Returns false, possibly after some calls, unless `bytes` is exactly one well-formed bitmap that is not empty, and
// `visit_container` accepts each of its containers.
[[nodiscard]] bool decode_bitmap(Bytes bytes, ContainerVisitor visit_container);

}  // namespace ecvol
