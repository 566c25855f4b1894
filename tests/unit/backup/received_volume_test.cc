#include "engine/volume/received_volume.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

void check_claim_end(const std::string& stage, bool is_sender, bool was_abandoned) {
  SCOPED_TRACE(fmt::format("stage={} is_sender={} was_abandoned={}", stage, is_sender, was_abandoned));
  VolumeAttributes attributes = {{kSendTokenAttribute, "1"}, {kSendProgressAttribute, "{}"}};
  if (stage != "unknown") attributes[kSendStageAttribute] = stage;
  if (was_abandoned) attributes[kAbandonedAttribute] = "";
  end_send_claim(attributes, {}, is_sender);
  const bool is_abandoned = stage == "checking" ? was_abandoned : !(is_sender && stage == "verifying");
  EXPECT_EQ(check_not_abandoned("db", attributes).ok(), !is_abandoned);
  EXPECT_EQ(has_send_attributes(attributes), is_abandoned);
  EXPECT_FALSE(is_closed_by_send(attributes, {}));
  erase_send_attributes(attributes);
  EXPECT_TRUE(attributes.empty());
}

TEST(ReceivedVolumeTest, OnlyASenderThatHasVerifiedItsCopyLeavesAChangedVolumeComplete) {
  for (const char* stage : {"checking", "copying", "verifying", "unknown"}) {
    for (const bool is_sender : {false, true}) {
      for (const bool was_abandoned : {false, true}) check_claim_end(stage, is_sender, was_abandoned);
    }
  }
}

}  // namespace
}  // namespace ecvol
