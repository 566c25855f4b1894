#include "simulator/read_faults.h"

namespace ecvol::simulator {

void ReadFaults::add_fault(uint64_t first_block, uint64_t block_count, const ReadFault& fault, TimePoint now) {
  std::erase_if(ranges_, [now](const Range& range) { return range.end_time <= now; });
  ranges_.push_back({first_block, std::vector<bool>(block_count, true), fault,
                     fault.duration == Duration() ? kNoDeadline : now + fault.duration});
}

const ReadFault* ReadFaults::find_fault(uint64_t block_index, TimePoint now) const {
  for (const Range& range : ranges_) {
    if (now < range.end_time && range.contains(block_index) && range.is_unreadable[block_index - range.first_block])
      return &range.fault;
  }
  return nullptr;
}

void ReadFaults::record_write(uint64_t block_index) {
  for (Range& range : ranges_) {
    if (range.fault.is_cleared_by_write && range.contains(block_index))
      range.is_unreadable[block_index - range.first_block] = false;
  }
}

}  // namespace ecvol::simulator
