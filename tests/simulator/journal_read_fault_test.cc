// Sectors of the journal region whose reads end the disk's session.
#include <gtest/gtest.h>

#include "simulator/test_set.h"

namespace ecvol::simulator {
namespace {

TEST(JournalReadFaultTest, MemberRejoinsAfterACrashAndTheScrubRepairsTheSector) {
  for (const ReadFault::Kind kind : {ReadFault::Kind::kIoError, ReadFault::Kind::kTimeout}) {
    TestSet set(3, 2);
    set.create_full_volume();
    const uint64_t block = read_superblock(set.get_disk(1))->layout.get_segment_offset(50) / kBlockSize;
    set.get_disk(1).add_read_fault(block, 1, {.kind = kind});
    set.restart_controller();
    set.run_for(5s);
    set.wait_for_state(SetState::kHealthy);
    set.complete_scrub();
    EXPECT_FALSE(set.get_disk(1).has_read_fault(block));
    set.verify_set();
  }
}

}  // namespace
}  // namespace ecvol::simulator
