#include "daemon/http_server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <future>
#include <set>

namespace ecvol {
namespace {

class HttpServerTest : public testing::Test {
 protected:
  void start_server(httplib::Server::Handler handler) {
    Listener listener = listen_on("127.0.0.1:0", false).value();
    port_ = get_port(listener.address);
    server_.Get("/", std::move(handler));
    server_.start_serving(std::move(listener));
  }

  std::string send_request(const std::string& path = "/") const {
    httplib::Client client("127.0.0.1", port_);
    client.set_read_timeout(60s);
    const httplib::Result response = client.Get(path);
    return response ? response->body : "no response";
  }

 private:
  HttpServer server_{HttpServer::kMaxConnectionCount};
  uint16_t port_ = 0;
};

TEST_F(HttpServerTest, SequentialRequestsReuseThreads) {
  constexpr size_t kRequestCount = 100;
  start_server([](const httplib::Request&, httplib::Response& response) { response.body = std::to_string(gettid()); });
  std::set<int> thread_ids;
  for (size_t index = 0; index < kRequestCount; ++index) thread_ids.insert(std::stoi(send_request()));
  // A request can arrive before the thread of the previous one is idle again.
  EXPECT_LT(thread_ids.size(), kRequestCount / 2);
}

TEST_F(HttpServerTest, BlockedRequestsDelayNoOther) {
  constexpr size_t kRequestCount = 32;
  const auto started_count = std::make_shared<std::atomic<size_t>>(0);
  start_server([started_count](const httplib::Request&, httplib::Response& response) {
    ++*started_count;
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (*started_count < kRequestCount && std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(1ms);
    response.body = std::to_string(*started_count);
  });
  std::vector<std::future<std::string>> responses(kRequestCount);
  for (auto& response : responses) response = std::async(std::launch::async, [this] { return send_request(); });
  for (auto& response : responses) EXPECT_EQ(response.get(), std::to_string(kRequestCount));
}

TEST_F(HttpServerTest, UnknownPathGetsAnErrorDocument) {
  start_server([](const httplib::Request&, httplib::Response&) {});
  EXPECT_THAT(send_request("/v1/volume/list"), testing::HasSubstr("no route for GET /v1/volume/list"));
}

// accept() fails with EINVAL while the socket does not listen.
TEST(HttpAcceptTest, ServerAcceptsAgainAfterAnError) {
  Listener listener = listen_on("127.0.0.1:0", false).value();
  const FileDescriptor socket(dup(listener.socket.get()));  // The server's thread closes the original.
  ASSERT_EQ(shutdown(socket.get(), SHUT_RD), 0);
  HttpServer server;
  server.Get("/", [](const httplib::Request&, httplib::Response& response) { response.body = "served"; });
  server.start_serving(std::move(listener));
  std::this_thread::sleep_for(100ms);
  ASSERT_EQ(listen(socket.get(), 1), 0);
  SocketAddress address{.length = sizeof(sockaddr_storage)};
  ASSERT_EQ(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address.storage), &address.length), 0);
  httplib::Client client("127.0.0.1", get_port(address));
  client.set_read_timeout(60s);
  const httplib::Result response = client.Get("/");
  EXPECT_EQ(response ? response->body : "no response", "served");
}

}  // namespace
}  // namespace ecvol
