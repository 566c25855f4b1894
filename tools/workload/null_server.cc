#include "tools/workload/null_server.h"

#include <algorithm>

namespace ecvol {
namespace {

class NullExport final : public NbdExport {
 public:
  NullExport(uint64_t size, Executor& executor) : size_(size), executor_(executor) {}

  uint64_t get_size() const override { return size_; }
  Executor& get_executor() const override { return executor_; }
  Task<Status> read_bytes(uint64_t /*offset*/, MutableBytes buffer) override {
    std::ranges::fill(buffer, uint8_t{0});
    co_return Status();
  }
  Task<Status> write_bytes(uint64_t, Bytes, bool) override { co_return Status(); }
  Task<Status> write_zeroes(uint64_t, uint64_t, bool) override { co_return Status(); }
  Task<Status> flush_writes() override { co_return Status(); }
  Task<Result<std::vector<NbdExtent>>> get_allocation(uint64_t /*offset*/, uint64_t length) override {
    co_return std::vector<NbdExtent>{{.length = length}};
  }

 private:
  uint64_t size_;
  Executor& executor_;
};

}  // namespace

Result<std::unique_ptr<NullServer>> NullServer::start(uint64_t export_size, uint32_t thread_count,
                                                      const std::vector<int>& cpus) {
  std::unique_ptr<NullServer> result(new NullServer(export_size));
  for (uint32_t index = 0; index < thread_count; ++index) {
    auto thread = EventLoopThread::start({.name = fmt::format("null-{}", index), .cpus = cpus});
    if (!thread.ok()) return thread.status();
    result->threads_.push_back(*std::move(thread));
  }
  Result<Listener> listener = listen_on("127.0.0.1:0", false);
  if (!listener.ok()) return listener.status();
  auto server = NbdServer::create(result->threads_.at(0)->get_loop(), *result);
  if (!server.ok()) return server.status();
  result->address_ = format_address(listener->address);
  result->server_ = *std::move(server);
  result->server_->add_listener(*std::move(listener));
  return result;
}

NullServer::~NullServer() {
  if (server_) start_with_future(threads_.front()->get_loop(), server_->drain()).get();
  for (const auto& thread : threads_) thread->stop();
}

Task<Result<std::shared_ptr<NbdExport>>> NullServer::open_export(NbdOpenRequest /*request*/) {
  co_return std::make_shared<NullExport>(export_size_, threads_[opened_count_++ % threads_.size()]->get_loop());
}

Task<Result<std::vector<std::string>>> NullServer::list_exports(NbdClientInfo /*client*/) {
  co_return std::vector<std::string>();
}

}  // namespace ecvol
