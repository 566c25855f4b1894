#include "base/scope.h"

namespace ecvol {

void Scope::stop() {
  if (is_stopped_.exchange(true)) return;
  const std::lock_guard lock(mutex_);
  for (Notifier* notifier : watched_) notifier->notify_all();
  stopped_.notify_all();
}

void Scope::watch(Notifier& notifier) {
  const std::lock_guard lock(mutex_);
  watched_.push_back(&notifier);
}

Task<bool> Scope::sleep_for(Duration duration) {
  co_return !co_await stopped_.wait_until([this] { return is_stopped(); }, get_time() + duration);
}

Task<> Scope::wait_until_stopped() {
  co_await stopped_.wait_until([this] { return is_stopped(); });
}

}  // namespace ecvol
