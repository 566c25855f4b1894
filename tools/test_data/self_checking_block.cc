#include "tools/test_data/self_checking_block.h"

#include <algorithm>
#include <cstring>

#include "base/archive.h"
#include "base/status.h"

namespace ecvol {
namespace {

constexpr size_t kSectorSize = 512;
constexpr size_t kExt4SuperblockOffset = 1024;
constexpr size_t kExt4SuperblockSize = 1024;

}  // namespace

void store_trailing_crc(MutableBytes record) {
  const uint32_t crc = ~compute_crc32c(record.first(record.size() - sizeof(crc)));
  std::memcpy(record.last(sizeof(crc)).data(), &crc, sizeof(crc));
}

void make_self_checking(MutableBytes block, SelfCheckingLayout layout) {
  ECVOL_CHECK(block.size() == kBlockSize);
  switch (layout) {
    case SelfCheckingLayout::kWholeBlock:
      store_trailing_crc(block);
      break;
    case SelfCheckingLayout::kExt4Superblock:
      std::ranges::fill(block.first(kExt4SuperblockOffset), 0);
      std::ranges::fill(block.subspan(kExt4SuperblockOffset + kExt4SuperblockSize), 0);
      store_trailing_crc(block.subspan(kExt4SuperblockOffset, kExt4SuperblockSize));
      break;
    case SelfCheckingLayout::kEverySector:
      for (size_t offset = 0; offset < kBlockSize; offset += kSectorSize)
        store_trailing_crc(block.subspan(offset, kSectorSize));
      break;
  }
}

}  // namespace ecvol
