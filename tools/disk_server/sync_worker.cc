#include "tools/disk_server/sync_worker.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

namespace ecvol {

SyncWorker::SyncWorker(const BackingFile& file) : file_(file), thread_([this] { serve_requests(); }) {}

SyncWorker::~SyncWorker() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

Task<Status> SyncWorker::sync_file() {
  if (file_.is_on_tmpfs()) co_return file_.sync_data();  // It returns at once there.
  Request request{.worker = this, .executor = &Executor::get_current()};
  co_await request;
  co_return std::move(request.result);
}

void SyncWorker::Request::await_suspend(std::coroutine_handle<> handle) {
  continuation = handle;
  const std::lock_guard lock(worker->mutex_);
  worker->requests_.push_back(this);
  worker->changed_.notify_one();
}

void SyncWorker::serve_requests() {
  pthread_setname_np(pthread_self(), "disk-sync");
  Status status;
  while (true) {
    std::vector<Request*> group;
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [this] { return is_stopping_ || !requests_.empty(); });
      if (requests_.empty()) return;
      group.swap(requests_);
    }
    if (status.ok()) {
      status = file_.sync_data();
      if (!status.ok()) spdlog::error("{}; every flush fails until a restart", get_message(status));
    }
    for (Request* request : group) {
      request->result = status;
      request->executor->post(request->continuation);
    }
  }
}

}  // namespace ecvol
