// Decides whether a lane's queued writes wait for more, although no record is in flight.
#pragma once

#include "base/executor.h"

namespace ecvol {

// How one volume's writes follow its commits.
struct ClientPattern {
  TimePoint commit_time = TimePoint::min();
  uint32_t response_count = 0;  // Of its latest writes, each of which arrived just after a commit.
};

// Every fragment of a record has a header block, so small records multiply the bytes that the disks get. Waiting pays
// only if further writes arrive meanwhile, and a client that sends a write for each reply sends none until it gets one.
class RecordFiller {
 public:
  // `interval` is the longest time between two records.
  explicit RecordFiller(Duration interval) : interval_(interval), mean_gap_(interval) {}

  void record_arrival(ClientPattern& client, size_t block_count, TimePoint now);
  void record_empty_queue();
  // With `prefers_latency`, a record is filled as soon as it meets the limit of the bytes that local drives get.
  bool should_wait(bool prefers_latency) const;

 private:
  const Duration interval_;
  Duration mean_gap_;  // Between arrivals.
  TimePoint arrival_time_ = TimePoint::min();
  size_t block_count_ = 0;  // These two describe the arrivals since the queue was empty.
  bool has_closed_loop_client_ = false;
};

}  // namespace ecvol
