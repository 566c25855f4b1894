// Coroutine type and the awaitables that move a coroutine in time or between executors.
//
// Coroutines take parameters by value unless the caller awaits them and keeps the argument alive. A capturing lambda
// must not be a coroutine: its closure is destroyed at the first suspension.
#pragma once

#include <coroutine>
#include <exception>
#include <future>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/executor.h"
#include "base/frame_cache.h"

namespace ecvol {
namespace task_detail {

template <typename T>
struct ResultStorage {
  void return_value(T value) { result.emplace(std::move(value)); }
  T take_result() { return std::move(*result); }
  std::optional<T> result;
};

template <>
struct ResultStorage<void> {
  void return_void() {}
  void take_result() {}
};

}  // namespace task_detail

// A lazy coroutine: it starts when it is awaited, and the awaiter continues on the executor where it finishes.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_detail::ResultStorage<T>, CachedFrame {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() noexcept { std::terminate(); }
    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) noexcept {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_result(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}
  std::coroutine_handle<promise_type> handle_;
};

// A coroutine that starts at once and frees itself. Use TaskGroup when something has to wait for its end.
struct DetachedTask {
  struct promise_type : CachedFrame {
    DetachedTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() noexcept { std::terminate(); }
  };
};

// Continues on `executor`, after the callbacks that are already queued there.
inline auto switch_to(Executor& executor) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { target->post(handle); }
    Executor* target;
  };
  return Awaiter{{}, &executor};
}

inline auto yield_execution() {
  return switch_to(Executor::get_current());
}

inline auto sleep_until(TimePoint deadline) {
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { Executor::get_current().start_timer(time, handle); }
    TimePoint time;
  };
  return Awaiter{{}, deadline};
}

inline auto sleep_for(Duration duration) {
  return sleep_until(get_time() + duration);
}

// Runs `task` on `executor` and returns to the caller's executor.
template <typename T>
Task<T> run_on(Executor& executor, Task<T> task) {
  Executor& origin = Executor::get_current();
  if (&origin == &executor) co_return co_await task;
  co_await switch_to(executor);
  if constexpr (std::is_void_v<T>) {
    co_await task;
    co_await switch_to(origin);
  } else {
    T result = co_await task;
    co_await switch_to(origin);
    co_return result;
  }
}

// Calls `function` on `executor` and returns to the caller's executor.
template <typename Function>
Task<std::invoke_result_t<Function>> call_on(Executor& executor, Function function) {
  return run_on(executor, [](Function callee) -> Task<std::invoke_result_t<Function>> {
    co_return callee();
  }(std::move(function)));
}

// Starts `task` on `executor` from a thread that is not an executor.
template <typename T>
std::future<T> start_with_future(Executor& executor, Task<T> task) {
  std::promise<T> promise;
  std::future<T> future = promise.get_future();
  [](Executor* target, Task<T> body, std::promise<T> result) -> DetachedTask {
    co_await switch_to(*target);
    if constexpr (std::is_void_v<T>) {
      co_await body;
      result.set_value();
    } else {
      result.set_value(co_await body);
    }
  }(&executor, std::move(task), std::move(promise));
  return future;
}

}  // namespace ecvol
