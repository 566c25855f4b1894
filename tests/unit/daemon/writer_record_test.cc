#include "daemon/writer_record.h"

#include <gmock/gmock.h>

namespace ecvol {
namespace {

TEST(WriterRecordTest, LoadsTheAttributesOfVersion3) {
  VolumeAttributes attributes = {{"writer", "alice@::ffff:10.0.0.2+vm1"},
                                 {"guest_label", "vm1"},
                                 {"started_guests", "alice@::ffff:10.0.0.2+vm1\n10.0.0.4+vm1"},
                                 {"fenced_clients", "10.0.0.1+vm1\n::ffff:10.0.0.3+vm1\tprovisional"}};
  const WriterRecord expected{.writer = "alice@10.0.0.2+vm1",
                              .guest_label = "vm1",
                              .candidates = {{"alice@10.0.0.2+vm1", true}, {"10.0.0.4+vm1", true}},
                              .fenced_clients = {"10.0.0.1+vm1", "10.0.0.3+vm1"},
                              .provisional_clients = {"10.0.0.3+vm1"}};
  EXPECT_EQ(WriterRecord::parse_attributes(attributes), expected);
  expected.store(attributes);
  EXPECT_EQ(WriterRecord::parse_attributes(attributes), expected);
}

}  // namespace
}  // namespace ecvol
