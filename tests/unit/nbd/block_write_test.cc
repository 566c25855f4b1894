// An export that retains blocks gets each payload of one block without a further copy.
#include "unit/nbd/server_fixture.h"

namespace ecvol::nbd {
namespace {

class BlockWriteTest : public ServerFixture {
 protected:
  BlockWriteTest() { start_server(); }

  static uint32_t write_payload(const RawPeer& client, uint64_t offset, const std::string& payload) {
    client.send_bytes(encode_request(Command::kWrite, offset, payload.size()) + payload);
    return client.receive_error();
  }
  std::vector<std::string> list_retained_blocks(const MemoryExport& volume) {
    return export_loop.run_function([&] {
      std::vector<std::string> contents;
      contents.reserve(volume.retained_blocks.size());
      for (const Block& block : volume.retained_blocks) contents.emplace_back(block.data(), block.data() + kBlockSize);
      return contents;
    });
  }
};

TEST_F(BlockWriteTest, LaterRequestsDoNotChangeARetainedBlock) {
  const MemoryExport& volume = add_export("volume", kMiB, {.retains_blocks = true});
  const RawPeer client = open_export("volume");
  std::vector<std::string> expected_blocks;
  for (const uint64_t offset : {uint64_t{0}, uint64_t{512}, kBlockSize}) {
    for (const size_t length : {kBlockSize, kBlockSize - 1, 2 * kBlockSize}) {
      const std::string payload = make_random_bytes(length, offset + length);
      ASSERT_EQ(write_payload(client, offset, payload), 0);
      EXPECT_EQ(client.read_range(offset, length), payload);
      if (length == kBlockSize) expected_blocks.push_back(payload);
    }
  }
  EXPECT_EQ(write_payload(client, kMiB, make_random_bytes(kBlockSize, 1)), kErrorNoSpace);
  EXPECT_EQ(list_retained_blocks(volume), expected_blocks);
}

TEST_F(BlockWriteTest, OtherExportsGetNoBlock) {
  const MemoryExport& volume = add_export("volume");
  ASSERT_EQ(write_payload(open_export("volume"), 0, make_random_bytes(kBlockSize, 1)), 0);
  EXPECT_TRUE(list_retained_blocks(volume).empty());
}

}  // namespace
}  // namespace ecvol::nbd
