#include "daemon/writer_record.h"

#include <gmock/gmock.h>

namespace ecvol {
namespace {

TEST(WriterRecordTest, LoadsTheAttributesOfVersion3) {
  VolumeAttributes attributes = {{"writer", "alice@::ffff:10.0.0.2+vm1"},
                                 {"guest_label", "vm1"},
                                 {"started_guests", "alice@::ffff:10.0.0.2+vm1\n10.0.0.4+vm1"},
                                 {"fenced_clients", "10.0.0.1+vm1\n::ffff:10.0.0.3+vm1\tprovisional"}};
  const WriterRecord expected{
      .writer = "alice@10.0.0.2+vm1",
      .guest_label = "vm1",
      .candidates = {{.client_name = "alice@10.0.0.2+vm1", .is_guest = true, .is_state_unknown = true},
                     {.client_name = "10.0.0.4+vm1", .is_guest = true, .is_state_unknown = true}},
      .fenced_clients = {"10.0.0.1+vm1", "10.0.0.3+vm1"},
      .provisional_clients = {"10.0.0.3+vm1"}};
  EXPECT_EQ(WriterRecord::parse_attributes(attributes), expected);
  expected.store(attributes);
  EXPECT_EQ(WriterRecord::parse_attributes(attributes), expected);
}

TEST(WriterRecordTest, StoresTheStateOfEachCandidate) {
  const WriterRecord record{.candidates = {{.client_name = "host+old", .is_guest = true, .is_state_unknown = true},
                                           {.client_name = "host+idle", .is_guest = true, .may_be_idle = true},
                                           {.client_name = "host+ended", .is_guest = true},
                                           {.client_name = "host+reader"}}};
  VolumeAttributes attributes;
  record.store(attributes);
  EXPECT_EQ(attributes["started_guests"], "host+old\nhost+idle\ti\nhost+ended\te\nhost+reader\to");
  EXPECT_EQ(WriterRecord::parse_attributes(attributes), record);
}

}  // namespace
}  // namespace ecvol
