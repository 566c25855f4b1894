#include "daemon/writer_record.h"

#include <gmock/gmock.h>

#include "engine/volume/name_holders.h"
#include "unit/base/known_bug.h"

namespace ecvol {
namespace {

TEST(WriterRecordTest, LoadsTheAttributesOfVersion3) {
  VolumeAttributes attributes = {{"writer", "alice@::ffff:10.0.0.2+vm1"},
                                 {"guest_label", "vm1"},
                                 {"started_guests", "alice@::ffff:10.0.0.2+vm1\n10.0.0.4+vm1"},
                                 {"fenced_clients", "10.0.0.1+vm1\n::ffff:10.0.0.3+vm1\tprovisional"}};
  const WriterRecord expected{.writer = "alice@10.0.0.2+vm1",
                              .guest_label = "vm1",
                              .started_guests = {"alice@10.0.0.2+vm1", "10.0.0.4+vm1"},
                              .fenced_clients = {"10.0.0.1+vm1", "10.0.0.3+vm1"},
                              .provisional_clients = {"10.0.0.3+vm1"}};
  EXPECT_EQ(WriterRecord::parse_attributes(attributes), expected);
  expected.store(attributes);
  EXPECT_EQ(WriterRecord::parse_attributes(attributes), expected);
}

TEST(NameHoldersTest, HolderOfADeletedVolumeOutlastsManyLaterDeletions) {
  expect_known_bug("the first holder was dropped", [] {
    std::vector<FormerNameHolder> holders;
    for (uint32_t volume_id = 1; volume_id <= 300; ++volume_id) {
      VolumeAttributes attributes;
      set_name_holder(attributes, "192.0.2.1", /*is_holder=*/true);
      retire_name_holders(fmt::format("volume{}", volume_id), volume_id, attributes, holders);
    }
    EXPECT_EQ(holders.front().name, "volume1") << "the first holder was dropped";
  });
}

}  // namespace
}  // namespace ecvol
