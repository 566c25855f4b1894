#include "io/host_resolver.h"

#include <semaphore>

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

// Answers one lookup for each permit, with `host`.
struct NameServer {
  std::counting_semaphore<> permits{0};
  std::atomic<const char*> host = "127.0.0.2";
};

class HostResolverTest : public testing::Test {
 protected:
  ~HostResolverTest() override { server->permits.release(); }
  std::string resolve_host() {
    const HostResolver::LookupResult result =
        loop_.run_task(resolver_.resolve_host({"disk.test", 1}, std::chrono::steady_clock::now() + 10ms));
    return result.ok() ? format_address(result->front()) : get_message(result.status());
  }

  const std::shared_ptr<NameServer> server = std::make_shared<NameServer>();

 private:
  HostResolver resolver_{[name_server = server](const HostPort& address) {
    name_server->permits.acquire();
    return resolve_address({name_server->host.load(), address.port});
  }};
  TestLoop loop_;
};

TEST_F(HostResolverTest, LateResultServesLaterConnectionsUntilANewerOneArrives) {
  EXPECT_EQ(resolve_host(), "cannot resolve host 'disk.test': timeout");
  server->permits.release();
  EXPECT_TRUE(wait_until([&] { return resolve_host() == "127.0.0.2:1"; }));
  EXPECT_EQ(resolve_host(), "127.0.0.2:1");
  server->host = "127.0.0.3";
  server->permits.release();
  EXPECT_TRUE(wait_until([&] { return resolve_host() == "127.0.0.3:1"; }));
}

}  // namespace
}  // namespace ecvol
