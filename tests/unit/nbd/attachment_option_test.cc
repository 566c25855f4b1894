#include "nbd/attachment_option.h"

#include <gtest/gtest.h>

namespace ecvol::nbd {
namespace {

TEST(AttachmentOptionTest, RequestsAndEntriesSurviveEncoding) {
  const HostIdentity host{.name = "host-a", .machine_id = "0123"};
  const ProcessIdentity process{.boot_id = "boot", .pid = 7, .start_time = uint64_t{1} << 60};
  const std::vector<AttachmentRequest> requests = {
      {.operation = AttachmentOperation::kList, .host = host},
      {.operation = AttachmentOperation::kDetach, .host = host, .volume = "disk@set:1", .id = "00ff"},
      {.operation = AttachmentOperation::kDetach, .host = host, .keeps_revoked = true},
      {.operation = AttachmentOperation::kFind, .host = host, .process = process, .guest = "uuid", .is_only_set = true},
      {.operation = AttachmentOperation::kAttach,
       .host = host,
       .volume = "disk",
       .id = "0123456789abcdef",
       .process = process,
       .guest = "uuid",
       .is_incoming = true,
       .is_read_only = true,
       .name_use = NameUse::kInherited}};
  for (const AttachmentRequest& request : requests)
    EXPECT_EQ(*decode_attachment_request(encode_attachment_request(request)), request);
  const AttachmentEntry entry{.volume = "disk@set:1", .id = "00ff", .process = process, .is_revoked = true};
  EXPECT_EQ(*decode_attachment_entry(encode_attachment_entry(entry)), entry);
}

TEST(AttachmentOptionTest, AttachNeedsAHexadecimalId) {
  for (const std::string id : {"", "ro", "unlisted-readers", "0123456789abcdef0"}) {
    const AttachmentRequest request{.operation = AttachmentOperation::kAttach,
                                    .host = {"a", "b"},
                                    .volume = "disk",
                                    .id = id,
                                    .process = {"boot", 1, 1}};
    EXPECT_TRUE(absl::IsInvalidArgument(decode_attachment_request(encode_attachment_request(request)).status())) << id;
  }
}

TEST(AttachmentOptionTest, IgnoresUnknownFields) {
  EXPECT_TRUE(decode_attachment_request(R"({"operation":"list","host":{"name":"a","machine_id":"b"},"new":1})").ok());
}

TEST(AttachmentOptionTest, AcceptsTheFindOfRelease5) {
  EXPECT_TRUE(
      decode_attachment_request(R"({"operation":"find","host":{"name":"a","machine_id":"b"},"volume":"db","id":""})")
          .ok());
}

TEST(AttachmentOptionTest, RefusesMalformedRequests) {
  for (const std::string& data :
       std::vector<std::string>{"", "[]", "\xff", std::string(kMaxOptionLength, '['), R"({"operation":"list"})",
                                R"({"operation":"move","host":{"name":"a","machine_id":"b"}})",
                                R"({"operation":"list","host":{"name":"a\n","machine_id":"b"}})",
                                R"({"operation":"list","host":{"name":"a","machine_id":""}})",
                                R"({"operation":"attach","host":{"name":"a","machine_id":"b"},"volume":"disk"})"}) {
    EXPECT_EQ(decode_attachment_request(data).status().code(), ErrorCode::kInvalidArgument) << data.substr(0, 80);
  }
}

}  // namespace
}  // namespace ecvol::nbd
