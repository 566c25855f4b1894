#include "tools/disk_server/backing_file.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "tools/test_data/random.h"

namespace ecvol {
namespace {

std::vector<uint8_t> concatenate_parts(const NbdDirectRead& read) {
  std::vector<uint8_t> data;
  for (const auto& part : read.parts) {
    if (const auto* const range = std::get_if<NbdDirectRead::FileRange>(&part)) {
      data.resize(data.size() + range->length, 1);
      EXPECT_EQ(pread(range->descriptor, &data[data.size() - range->length], range->length, range->offset),
                range->length);
    } else {
      std::ranges::copy(std::get<Bytes>(part), std::back_inserter(data));
    }
  }
  return data;
}

TEST(BackingFileTest, DirectReadsOfAFullCompactStoreReturnItsContent) {
  constexpr uint64_t kReadLength = 256 * kKiB;
  const FileDescriptor memory(memfd_create("disk", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(memory.get(), 32 * kMiB), 0);
  const auto file = BackingFile::open_file(fmt::format("/proc/self/fd/{}", memory.get()), std::nullopt);
  ASSERT_TRUE(file.ok()) << file.status();
  ASSERT_TRUE((*file)->open_compact_store(kGiB).ok());
  Random random(1);
  std::vector<uint8_t> expected(8 * kMiB);
  for (int count = 0; count < 100; ++count) expected[random.draw_below(expected.size())] = 7;
  ASSERT_TRUE((*file)->write_bytes(0, expected).ok());
  std::vector<uint8_t> dense_block(kBlockSize, 1);
  dense_block[0] = 2;
  for (uint64_t offset = expected.size(); (*file)->write_bytes(offset, dense_block).ok();) offset += kBlockSize;

  for (uint64_t offset = 0; offset + kReadLength <= expected.size(); offset += 13 * kBlockSize) {
    const std::vector<uint8_t> data = concatenate_parts((*file)->locate_read(offset, kReadLength));
    ASSERT_TRUE(std::ranges::equal(data, Bytes(expected).subspan(offset, kReadLength))) << "offset=" << offset;
  }
  EXPECT_TRUE((*file)->locate_read(expected.size(), kReadLength).parts.empty());
}

}  // namespace
}  // namespace ecvol
