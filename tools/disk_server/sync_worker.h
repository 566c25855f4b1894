// Grouped fdatasync() off the event loops.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "base/task.h"
#include "tools/disk_server/backing_file.h"

namespace ecvol {

// Thread-safe. One call serves all the requests that arrived during the previous one.
class SyncWorker {
 public:
  explicit SyncWorker(const BackingFile& file);
  ~SyncWorker();

  // Returns after an fdatasync() that began after this call. After one failure every later sync fails too, because the
  // kernel reports a lost write only once.
  Task<Status> sync_file();

 private:
  struct Request : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle);
    SyncWorker* worker = nullptr;
    Executor* executor = nullptr;
    std::coroutine_handle<> continuation;
    Status result;
  };
  void serve_requests();

  const BackingFile& file_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Request*> requests_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace ecvol
