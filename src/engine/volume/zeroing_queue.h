// Admits one lane's large zero writes, which have no payload and so pass the NBD server's memory budget.
#pragma once

#include <map>

#include "base/notifier.h"

namespace ecvol {

// Belongs to the lane's executor. At most `turn_count` requests have a turn, and the waiting ones take no memory by
// their size. Volumes take turns in rounds.
class TurnQueue {
 public:
  // A request's position in the queue, until it is destroyed.
  class Ticket {
   public:
    // `volume_round` is the round of the volume's previous request, and is updated.
    Ticket(TurnQueue& queue, uint64_t& volume_round) : queue_(queue) {
      volume_round = std::max(volume_round + 1, queue.round_);
      position_ = queue.waiting_tickets_.emplace(volume_round, this);
      queue.grant_turn();
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() {
      if (has_turn_) {
        ++queue_.free_turn_count_;
        queue_.grant_turn();
      } else {
        queue_.waiting_tickets_.erase(position_);
      }
    }
    bool has_turn() const { return has_turn_; }

    Notifier changed;

   private:
    friend class TurnQueue;

    TurnQueue& queue_;
    std::multimap<uint64_t, Ticket*>::iterator position_;
    bool has_turn_ = false;
  };

  explicit TurnQueue(size_t turn_count) : free_turn_count_(turn_count) {}

 private:
  void grant_turn() {
    if (free_turn_count_ == 0 || waiting_tickets_.empty()) return;
    --free_turn_count_;
    const auto next = waiting_tickets_.extract(waiting_tickets_.begin());
    round_ = next.key();
    next.mapped()->has_turn_ = true;
    next.mapped()->changed.notify_all();
  }

  std::multimap<uint64_t, Ticket*> waiting_tickets_;  // By round.
  size_t free_turn_count_;
  uint64_t round_ = 0;  // Of the latest turn.
};

struct ZeroingQueue {
  // A turn lasts from before the request's blocks are listed until it has committed.
  TurnQueue writes{1};
  // A turn lasts from the read of one part of the old content, of at most 1 MiB, until its copies have committed.
  TurnQueue saves{16};
};

}  // namespace ecvol
