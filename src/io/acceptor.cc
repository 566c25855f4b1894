#include "io/acceptor.h"

#include "io/connection_log.h"

namespace ecvol {

Acceptor::Acceptor(Listener listener, Handler handler) : listener_(std::move(listener)), handler_(std::move(handler)) {
  ECVOL_CHECK(loop_.watch_descriptor(listener_.socket.get(), *this).ok());
}

Acceptor::~Acceptor() {
  if (retry_timer_) loop_.cancel_timer(*retry_timer_);
  loop_.unwatch_descriptor(listener_.socket.get());
}

// Accepts one connection per loop iteration.
void Acceptor::handle_events(uint32_t /*events*/) {
  if (retry_timer_) return;
  FileDescriptor socket(accept4(listener_.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket) {
    retry_after(1ns);
    handler_(std::move(socket));
  } else if (errno == ECONNABORTED || errno == EINTR) {
    retry_after(1ns);
  } else if (errno != EAGAIN) {
    const std::string reason = std::generic_category().message(errno);
    get_connection_log()->warn("cannot accept a connection on {}: {}", format_address(listener_.address), reason);
    retry_after(250ms);
  }
}

void Acceptor::retry_after(Duration delay) {
  retry_timer_ = loop_.start_timer(loop_.get_time() + delay, [this] {
    retry_timer_.reset();
    handle_events(0);
  });
}

}  // namespace ecvol
