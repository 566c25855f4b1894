// Accepts the connections of a listening socket.
#pragma once

#include <functional>
#include <optional>

#include "io/event_loop.h"
#include "io/socket.h"

namespace ecvol {

// Created and destroyed on the current EventLoop.
class Acceptor final : private DescriptorWatcher {
 public:
  using Handler = std::function<void(FileDescriptor socket)>;

  Acceptor(Listener listener, Handler handler);
  ~Acceptor() override;

 private:
  void handle_events(uint32_t events) override;
  void retry_after(Duration delay);

  EventLoop& loop_ = EventLoop::get_current();
  Listener listener_;
  Handler handler_;
  std::optional<TimerId> retry_timer_;
};

}  // namespace ecvol
