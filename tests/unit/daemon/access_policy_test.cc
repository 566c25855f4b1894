#include "daemon/access_policy.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

TEST(AccessPolicyTest, AnonymousClientsAreAdmittedOnlyFromLoopbackByDefault) {
  AccessPolicy policy;
  EXPECT_TRUE(policy.authorize_client({.is_loopback = true}, "a").ok());
  EXPECT_EQ(policy.authorize_client({.is_loopback = false}, "a").status().code(), ErrorCode::kPermissionDenied);
  policy.anonymous = AnonymousAccess::kAll;
  EXPECT_TRUE(policy.authorize_client({.is_loopback = false}, "a").ok());
  policy.anonymous = AnonymousAccess::kNone;
  EXPECT_FALSE(policy.authorize_client({.is_loopback = true}, "a").ok());
}

TEST(AccessPolicyTest, IdentityIsLimitedToItsVolumesEvenOnLoopback) {
  const AccessPolicy policy = {.identities = {{"alice", {.volumes = {"alice-*"}, .read_only_volumes = {"image"}}}}};
  const NbdClientInfo alice = {.identity = "alice", .is_loopback = true};
  EXPECT_FALSE(policy.authorize_client(alice, "alice-db")->is_read_only);
  EXPECT_TRUE(policy.authorize_client(alice, "image")->is_read_only);
  EXPECT_FALSE(policy.authorize_client(alice, "bob-db").ok());
  EXPECT_FALSE(policy.authorize_client(alice, std::string("image\0x", 7)).ok());
  EXPECT_FALSE(policy.authorize_client({.identity = "bob", .is_loopback = true}, "alice-db").ok());
}

TEST(AccessPolicyTest, MostSpecificRuleSetsEachField) {
  const AccessPolicy policy = {.volume_rules = {{"*", {.single_writer = true, .max_iops = 100}},
                                                {"db*", {.max_iops = 200}},
                                                {"d*", {.max_iops = 300, .max_bytes_per_second = 5}},
                                                {"db", {.read_only = true, .max_iops = 0}}}};
  EXPECT_EQ(policy.get_volume_policy("web").limits.max_iops, 100U);
  EXPECT_EQ(policy.get_volume_policy("db1").limits.max_iops, 200U);
  const VolumePolicy exact = policy.get_volume_policy("db");
  EXPECT_EQ(exact.limits.max_iops, 0U);
  EXPECT_EQ(exact.limits.max_bytes_per_second, 5U);
  EXPECT_TRUE(exact.is_read_only && exact.is_single_writer);
}

TEST(AccessPolicyTest, AttributesOverrideTheRulesAndAddIdentities) {
  const AccessPolicy policy = {
      .volume_rules = {{"db", {.single_writer = true, .max_iops = 100, .max_bytes_per_second = 5}}}};
  const VolumeAttributes attributes = {
      {"single_writer", "false"}, {"max_iops", "0"}, {"identities", "alice, bob"}, {"read_only_identities", "backup"}};
  const VolumePolicy volume_policy = policy.get_volume_policy("db", attributes);
  EXPECT_FALSE(volume_policy.is_single_writer);
  EXPECT_EQ(volume_policy.limits.max_iops, 0U);
  EXPECT_EQ(volume_policy.limits.max_bytes_per_second, 5U);
  EXPECT_FALSE(policy.authorize_client({.identity = "bob"}, "db", attributes)->is_read_only);
  EXPECT_TRUE(policy.authorize_client({.identity = "backup"}, "db", attributes)->is_read_only);
  EXPECT_FALSE(policy.authorize_client({.identity = "bo"}, "db", attributes).ok());
}

}  // namespace
}  // namespace ecvol
