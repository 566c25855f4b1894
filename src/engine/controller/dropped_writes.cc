#include "engine/controller/dropped_writes.h"

#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include "engine/lane/records.h"

namespace ecvol {
namespace {

// As "offset+length", with adjacent blocks in one range.
std::vector<std::string> format_block_ranges(const absl::btree_set<uint64_t>& offsets) {
  std::vector<std::string> ranges;
  for (auto next = offsets.begin(); next != offsets.end();) {
    const uint64_t begin = *next;
    uint64_t end = begin;
    for (; next != offsets.end() && *next == end; ++next) end += kBlockSize;
    ranges.push_back(fmt::format("{}+{}", begin, end - begin));
  }
  return ranges;
}

}  // namespace

void report_dropped_writes(Context& context, const Catalog& catalog,
                           std::span<const std::vector<uint8_t>> descriptors) {
  std::map<std::string, absl::btree_set<uint64_t>> offsets_by_volume;
  for (const std::vector<uint8_t>& descriptor : descriptors) {
    for (const uint64_t address : list_record_addresses(descriptor, context.layout)) {
      const std::optional<VolumeLocation> location = catalog.locate_address(address);
      if (location && !location->name.empty()) offsets_by_volume[location->name].insert(location->offset);
    }
  }
  for (const auto& [name, offsets] : offsets_by_volume) {
    context.emit_event(EventSeverity::kWarning, "write_dropped",
                       "the last writes to volume {} before the crash are incomplete in the journal, and may have been "
                       "acknowledged if disks have damaged them; these bytes keep their earlier content: {}",
                       name, fmt::join(format_block_ranges(offsets), ", "));
  }
}

}  // namespace ecvol
