#include "backup/snapshot_sender.h"

#include <gtest/gtest.h>

namespace ecvol {
namespace {

std::string format_nbd_address(const std::string& admin_endpoint, const std::string& listen_address) {
  return format_host_port(*find_nbd_address({AdminClient(admin_endpoint), std::nullopt}, listen_address));
}

TEST(SnapshotSenderTest, WildcardListenerIsOnTheHostOfTheAdminAddress) {
  EXPECT_EQ(format_nbd_address("https://vault.example:8809/", "0.0.0.0:10809"), "vault.example:10809");
  EXPECT_EQ(format_nbd_address("https://[2001:db8::1]:8809", "[::]:10809"), "[2001:db8::1]:10809");
  EXPECT_EQ(format_nbd_address("https://vault.example:8809", "192.0.2.7:10809"), "192.0.2.7:10809");
  EXPECT_EQ(format_nbd_address("/run/ecvol/vault.sock", "0.0.0.0:10809"), "127.0.0.1:10809");
  EXPECT_EQ(format_nbd_address("/run/ecvol/vault.sock", "[::]:10809"), "[::1]:10809");
}

}  // namespace
}  // namespace ecvol
