// Admits one lane's large zero writes, which have no payload and so pass the NBD server's memory budget.
#pragma once

#include <map>

#include "base/notifier.h"

namespace ecvol {

// Belongs to the lane's executor. One request at a time has its turn, from before its blocks are listed until it has
// committed, so the waiting ones take no memory by their size. Volumes take turns in rounds.
class ZeroingQueue {
 public:
  // A request's position in the queue, until it is destroyed.
  class Ticket {
   public:
    // `volume_round` is the round of the volume's previous request, and is updated.
    Ticket(ZeroingQueue& queue, uint64_t& volume_round) : queue_(queue) {
      volume_round = std::max(volume_round + 1, queue.tickets_.empty() ? 0 : queue.tickets_.begin()->first);
      position_ = queue.tickets_.emplace(volume_round, this);
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() {
      const bool had_turn = has_turn();
      queue_.tickets_.erase(position_);
      if (had_turn && !queue_.tickets_.empty()) queue_.tickets_.begin()->second->changed.notify_all();
    }
    // A later ticket never precedes the first one.
    bool has_turn() const { return position_ == queue_.tickets_.begin(); }

    Notifier changed;

   private:
    ZeroingQueue& queue_;
    std::multimap<uint64_t, Ticket*>::iterator position_;
  };

 private:
  std::multimap<uint64_t, Ticket*> tickets_;  // By round.
};

}  // namespace ecvol
