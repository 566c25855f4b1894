// What a volume's client sends.
#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <stop_token>

#include "tools/checker/event.h"
#include "tools/test_data/random.h"

namespace ecvol::history {

struct PlannedRequest {
  RequestType type = RequestType::kRead;
  uint64_t offset = 0;
  uint64_t length = 0;
};

class RequestSource {
 public:
  virtual ~RequestSource() = default;
  // Called when a connection can take a request. Empty if no request is due.
  virtual std::optional<PlannedRequest> take_request(TimePoint now) = 0;
  virtual void handle_reply(const PlannedRequest& request, const ReplyEvent& reply) = 0;
  // No further request will be due.
  virtual bool is_finished(TimePoint now) const = 0;
};

// Covers [0, size) once, and repeats failed requests until nothing has succeeded for `timeout`.
class SequentialPass : public RequestSource {
 public:
  SequentialPass(RequestType type, uint64_t size, Duration timeout, std::stop_token stop_token = {});

  std::optional<PlannedRequest> take_request(TimePoint now) override;
  void handle_reply(const PlannedRequest& request, const ReplyEvent& reply) override;
  bool is_finished(TimePoint now) const override;

  uint64_t get_remaining_bytes() const { return remaining_bytes_; }
  bool has_read_nonzero_data() const { return has_read_nonzero_data_; }

 private:
  std::deque<PlannedRequest> requests_;
  uint64_t remaining_bytes_;
  Duration timeout_;
  std::stop_token stop_token_;
  TimePoint last_success_time_;
  TimePoint retry_time_;
  bool has_read_nonzero_data_ = false;
};

struct WorkloadOptions {
  uint32_t requests_per_second = 400;  // Per volume, on average.
  uint64_t max_request_size = 32 * kMiB;
  Duration large_write_interval = 15s;  // Mean time between a volume's writes of up to max_request_size.
  // Mean time between a volume's connections that stall with a write in flight and are closed. Zero means never.
  Duration stall_interval = 3s;
};

Status validate_workload(const WorkloadOptions& options);

// Random reads, writes, write-zeroes and trims of all sizes, with bursts of overlapping requests. An overwrite hides a
// lost write, so after a failure it first reads the ranges of the failed and the last acknowledged writes.
class MixedWorkload : public RequestSource {
 public:
  // Setting `is_large_write_due` from another thread makes the next request a large write.
  MixedWorkload(WorkloadOptions options, uint64_t size, uint64_t seed, std::atomic<bool>& is_large_write_due,
                std::stop_token stop_token);

  std::optional<PlannedRequest> take_request(TimePoint now) override;
  void handle_reply(const PlannedRequest& request, const ReplyEvent& reply) override;
  bool is_finished(TimePoint /*now*/) const override { return stop_token_.stop_requested(); }

 private:
  PlannedRequest draw_request(RequestType type, uint64_t region_offset, uint64_t region_size, uint64_t max_length);
  RequestType draw_type();
  void plan_large_write();
  void plan_overlapping_burst();
  void plan_requests();
  void plan_verification(PlannedRequest range);

  WorkloadOptions options_;
  uint64_t size_;
  Random random_;
  std::atomic<bool>& is_large_write_due_;
  std::stop_token stop_token_;
  TimePoint next_time_;
  std::deque<PlannedRequest> planned_requests_;
  std::deque<PlannedRequest> recent_writes_;
  std::deque<PlannedRequest> verifications_;
  uint64_t sweep_offset_ = 0;
  uint64_t hot_offset_ = 0;
  uint64_t zeroing_count_ = 0;
};

}  // namespace ecvol::history
