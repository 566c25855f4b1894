#include "io/host_resolver.h"

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

// Each lookup takes at least 50 ms.
class HostResolverTest : public testing::Test {
 protected:
  std::string resolve_host(Duration timeout) {
    const HostResolver::LookupResult result =
        loop_.run_task(resolver_.resolve_host({"disk.test", 1}, std::chrono::steady_clock::now() + timeout));
    return result.ok() ? format_address(result->front()) : get_message(result.status());
  }

  const std::shared_ptr<std::atomic<size_t>> host_index = std::make_shared<std::atomic<size_t>>(0);

 private:
  HostResolver resolver_{
      [index = host_index,
       results = std::array{resolve_address({"127.0.0.2", 1}), resolve_address({"127.0.0.3", 1})}](const HostPort&) {
        std::this_thread::sleep_for(50ms);
        return results[*index];
      }};
  TestLoop loop_;
};

TEST_F(HostResolverTest, LateResultServesALaterConnection) {
  EXPECT_TRUE(wait_until([&] { return resolve_host(0s) == "127.0.0.2:1"; }));
}

TEST_F(HostResolverTest, OldResultIsNotUsedAfterTheHostHasMoved) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  EXPECT_EQ(resolve_host(kTestTimeout), "127.0.0.2:1");
  std::this_thread::sleep_for(3 * (std::chrono::steady_clock::now() - start_time));
  *host_index = 1;
  EXPECT_EQ(resolve_host(kTestTimeout), "127.0.0.3:1");
}

TEST(HungLookupTest, EachCallEndsAtItsDeadlineAndStartsNoFurtherLookup) {
  std::promise<void> release;
  const auto lookup_count = std::make_shared<std::atomic<size_t>>(0);
  HostResolver resolver([lookup_count, released = release.get_future().share(),
                         result = resolve_address({"127.0.0.2", 1})](const HostPort&) {
    ++*lookup_count;
    released.wait();
    return result;
  });
  TestLoop loop;
  const auto resolve_host = [&](Duration timeout) {
    return loop.run_task(resolver.resolve_host({"disk.test", 1}, std::chrono::steady_clock::now() + timeout)).status();
  };
  for (int index = 0; index < 3; ++index) {
    const Status status = resolve_host(20ms);
    EXPECT_EQ(status.code(), ErrorCode::kUnavailable);
    EXPECT_EQ(get_message(status), "cannot resolve host 'disk.test': timeout");
  }
  EXPECT_TRUE(wait_until([&] { return *lookup_count == 1; }));
  release.set_value();
  EXPECT_TRUE(resolve_host(kTestTimeout).ok());
}

}  // namespace
}  // namespace ecvol
