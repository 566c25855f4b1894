#include "engine/checkpoint/checkpointer.h"

#include <gtest/gtest.h>

#include "io/event_loop.h"

namespace ecvol {
namespace {

class FailingConnection final : public DiskConnection {
 public:
  uint64_t get_size() const override { return kGiB; }
  void submit(DiskRequest& request) override {
    Executor::get_current().post([&request] { request.complete(absl::PermissionDeniedError("preempted")); });
  }
  void close() override {}
};

class FailingConnector final : public DiskConnector {
 public:
  Task<Result<std::unique_ptr<DiskConnection>>> connect_disk(std::string /*address*/,
                                                             DiskConnectOptions /*options*/) override {
    co_return std::make_unique<FailingConnection>();
  }
};

// Returns the number of confirmations from a disk that fails every write, in a session that has already ended.
Task<uint32_t> count_confirmations_of_failing_disk() {
  Counters counters;
  Context context(*compute_layout({}, kGiB), {}, 1, counters, [](const Event&) {});
  Validity validity(context.layout);
  Sessions sessions(context, validity);
  Checkpointer checkpointer(context, sessions, validity);
  uint32_t confirmation_count = 0;
  context.scope.get_tasks().spawn(checkpointer.run({.build_checkpoint = [] { return Checkpoint{}; },
                                                    .on_confirmation =
                                                        [&](uint32_t, CheckpointId) {
                                                          ++confirmation_count;
                                                          context.scope.stop();
                                                        },
                                                    .on_commit = [](const Checkpoint&) {}}));
  FailingConnector connector;
  Result<DiskHandle> disk = co_await DiskHandle::reserve(connector, "disk", 60s);
  co_await checkpointer.write_checkpoints(0, kNoSession, *disk, {.layout = context.layout});
  context.scope.stop();
  co_await context.scope.get_tasks().join();
  co_return confirmation_count;
}

// Another thread can end a session before its checkpoint writer has started.
TEST(CheckpointerTest, FailedWriteIsNoConfirmation) {
  const Result<std::unique_ptr<EventLoopThread>> thread = EventLoopThread::start();
  ASSERT_TRUE(thread.ok()) << thread.status();
  EXPECT_EQ(start_with_future((*thread)->get_loop(), count_confirmations_of_failing_disk()).get(), 0U);
}

}  // namespace
}  // namespace ecvol
