// The catalog's encoding of attachments, and the conversion of earlier writer records.
#include <gtest/gtest.h>

#include "engine/catalog/writer_upgrade.h"

namespace ecvol {
namespace {

Layout make_catalog_layout() {
  return {
      .data_count = 2, .strip_block_count = 2, .extent_stripe_count = 2, .extent_count = 64, .max_volume_count = 16};
}

std::optional<CatalogBlock> encode_and_decode(const AttachmentList& attachments) {
  const VolumeTableBlock entries = {{1, kBlockSize, "first", {}}, {2, kBlockSize, "second", {}, {}, 0, attachments}};
  return decode_catalog_block(1, encode_catalog_block(1, 1, entries), make_catalog_layout());
}

TEST(StoredAttachmentTest, EveryFormOfTextRoundTrips) {
  for (const std::string text :
       {"0123456789abcdef", "6f9619ff-8b86-d011-b42d-00c04fc964ff", "6F9619FF-8B86-D011-B42D-00C04FC964FF",
        "6f9619ff8b86-d011-b42d-00c04fc9-64ff", "abc", "00", "-", "ab-cd", "vm1"}) {
    const AttachmentList attachments = {
        {text, AttachmentState::kRevoked, {text, text, text, UINT32_MAX, UINT64_MAX}, text, {}, true},
        {.id = text, .addresses = {"192.0.2.1", "::1"}}};
    const auto entries = std::get<VolumeTableBlock>(encode_and_decode(attachments).value());
    EXPECT_TRUE(entries.at(0).attachments.empty());
    EXPECT_TRUE(entries.at(1).attachments == attachments) << text;
  }
}

TEST(StoredAttachmentTest, HundredReadersOnTenHostsFitAndRoundTrip) {
  AttachmentList attachments = {{.id = "vm1", .addresses = {"::1"}}};
  for (uint32_t index = 0; index < 100; ++index) {
    attachments.push_back({.id = fmt::format("{:08x}", index),
                           .process = {fmt::format("vm-host-{}", index / 10), "0123456789abcdef0123456789abcdef",
                                       "6f9619ff-8b86-d011-b42d-00c04fc964ff", 2'000'000 + index, 200'000'000},
                           .is_name_holder = index % 2 == 0,
                           .is_read_only = true});
  }
  const size_t listed_size = get_listed_readers_size(attachments);
  EXPECT_LE(listed_size, kMaxListedReadersSize);
  attachments.push_back({.id = kUnlistedReadersId, .is_read_only = true});
  EXPECT_EQ(get_listed_readers_size(attachments), listed_size);
  EXPECT_TRUE(std::get<VolumeTableBlock>(encode_and_decode(attachments).value()).at(1).attachments == attachments);
}

TEST(StoredAttachmentTest, MalformedEntryIsRefused) {
  EXPECT_FALSE(encode_and_decode({{.id = ""}}));
  EXPECT_FALSE(encode_and_decode({{.id = "", .is_read_only = true}}));
  EXPECT_FALSE(encode_and_decode({{.id = "vm1", .state = AttachmentState{3}}}));
}

TEST(StoredAttachmentTest, RevocationKeepsTheSize) {
  VolumeEntry entry{1, kBlockSize, "db", {}, {}, 0, {{.id = "vm1"}}};
  const size_t active_size = get_encoded_size(entry);
  entry.attachments[0].state = AttachmentState::kRevoked;
  EXPECT_EQ(get_encoded_size(entry), active_size);
}

TEST(WriterUpgradeTest, ClientThatMayBeRunningGetsAManualAttachment) {
  const std::vector<std::pair<VolumeAttributes, std::string>> cases = {
      {{{"writer", "10.0.0.1+vm1"}, {"guest", "1"}, {"started_guests", "10.0.0.2+vm1\ti"}}, "vm1 10.0.0.1"},
      {{{"writer", "a+b@c@::ffff:10.0.0.1+vm1"}, {"nodes", "AQAAVQ=="}}, "vm1 10.0.0.1"},
      {{{"writer", "fd00::1+vm1"}, {"may_be_idle", "1"}}, "vm1 fd00::1"},
      {{{"writer", "a+b@10.0.0.1"}, {"started_guests", "10.0.0.2+vm1\ti"}}, ""},
      {{{"writer", "10.0.0.1+tmp-1"}}, ""},
      // Two processes have the writer's name.
      {{{"writer", "10.0.0.1+vm1"}, {"fenced_clients", "10.0.0.1+vm1"}}, ""},
      {{{"started_guests", "10.0.0.1+vm1"}}, "vm1 10.0.0.1"},
      {{{"started_guests", "10.0.0.1+backup\to\n10.0.0.2+vm1\te\n10.0.0.3+vm1\ti\n10.0.0.4+vm2\ti"}}, "vm1 10.0.0.3"},
      {{{"started_guests", "10.0.0.1+vm1\ti\n10.0.0.2+vm1\to"}, {"fenced_clients", "10.0.0.1+vm1\tprovisional"}},
       "vm1 10.0.0.2"},
      {{{"guest_label", "vm1"}, {"guest_host", "10.0.0.1"}, {"fence_hashes", "AQAAVQ=="}}, ""}};
  for (const auto& [attributes, expected_text] : cases) {
    VolumeEntry volume{1, kBlockSize, "db", attributes};
    volume.attributes["exclusive"] = "";
    convert_writer_record(volume);
    std::string text;
    for (const Attachment& attachment : volume.attachments) text += attachment.id + " " + attachment.format_host();
    EXPECT_EQ(text, expected_text) << testing::PrintToString(attributes);
    EXPECT_EQ(volume.attributes, (VolumeAttributes{{"exclusive", ""}}));
  }
}

}  // namespace
}  // namespace ecvol
