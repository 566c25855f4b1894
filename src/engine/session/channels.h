// One thread's connections to the disks, for one class of traffic.
#pragma once

#include <absl/container/inlined_vector.h>

#include <list>
#include <memory>
#include <vector>

#include "engine/disk/disk.h"
#include "engine/session/sessions.h"

namespace ecvol {

struct MemberIo {
  // Appends a block that the request keeps alive.
  void add_block(Block block) {
    add_buffer(block.get_bytes());
    blocks.push_back(std::move(block));
  }
  // Unlike emplace_back(), push_back() would copy a temporary with a load that waits for all earlier stores.
  void add_buffer(MutableBytes bytes) {
    buffers.emplace_back(bytes.data(), bytes.size());
    length += bytes.size();
  }
  // Makes the request scattered: the buffer that is added next is for this offset.
  void add_range(uint64_t range_offset, uint32_t range_length) {
    if (!ranges.empty() && ranges.back().offset + ranges.back().length == range_offset) {
      ranges.back().length += range_length;
    } else {
      ranges.emplace_back(range_offset, range_length);
    }
  }

  DiskOperation operation = DiskOperation::kRead;
  bool force_unit_access = false;
  bool counts_media_error = true;  // False if the blocks are known to be damaged.
  bool accepts_leases = false;     // With `consumer`: any part may arrive in `leased_parts` instead.
  uint64_t offset = 0;
  uint64_t length = 0;
  absl::InlinedVector<iovec, 2> buffers;
  absl::InlinedVector<Block, 2> blocks;
  // Instead of `offset`. One request for many blocks touches far less memory than one for each.
  absl::InlinedVector<ByteRange, 1> ranges;
  ReadConsumer consumer;  // For a read of `length` bytes without buffers. A read that fails may have passed on a part.
  std::vector<LeasedPart> leased_parts{};
  BufferRetainer retain_buffers{};  // As in DiskRequest.
};

// Belongs to one executor. It keeps one connection for each session, so a flush covers the earlier writes of the same
// session (A3). Any error other than a media error in a read ends the session. A read that hangs while its connection
// answers later requests completes with a media error (S6). The disk may then still fill its blocks.
class Channels {
 public:
  using Completion = absl::AnyInvocable<void(const Status&, MemberIo&)>;

  Channels(Context& context, Sessions& sessions, DiskConnector& connector, Executor& executor,
           TrafficClass traffic_class);
  Executor& get_executor() const { return executor_; }
  TrafficClass get_traffic_class() const { return traffic_class_; }
  // Whether a request of this thread that was submitted by `time` is still unanswered.
  bool has_request_since(uint32_t slot, TimePoint time) const {
    return !channels_[slot].requests.empty() && channels_[slot].requests.front().start_time <= time;
  }
  // Whether the disk has passed over a read of the block at `offset`, and still has not answered it (S6).
  bool has_hung_read(uint32_t slot, uint64_t offset) const;
  // For an executor that runs on the threads of `thread_channels`. A drive's request completes only while the thread
  // that has submitted it runs, so the starvation of any of them is no silence of a disk (S1). Call it before run().
  void set_thread_channels(std::span<Channels* const> thread_channels) { thread_channels_ = thread_channels; }
  // Follows the sessions until the scope stops, then completes every request.
  Task<> run();

  // `completion` is never called inside submit(). The request fails if `session_id` has ended.
  void submit(uint32_t slot, SessionId session_id, MemberIo io, Completion completion, bool is_repeated = false);
  // The same, on the connections and the executor of `sender`. `completion` is called on this executor.
  void submit_through(Channels& sender, uint32_t slot, SessionId session_id, MemberIo io, Completion completion);
  Task<Status> execute(uint32_t slot, SessionId session_id, MemberIo io);
  Task<std::vector<Status>> execute_all(uint32_t slot, SessionId session_id, std::vector<MemberIo> ios);

  bool can_stream_reads(uint32_t slot) const {
    return channels_[slot].connection != nullptr && channels_[slot].connection->can_stream_reads();
  }
  bool is_local(uint32_t slot) const {
    return channels_[slot].connection != nullptr && channels_[slot].connection->is_local();
  }
  // Connected members that have not recently taken longer than `late_latency`.
  BitMask get_responsive_members(TimePoint now, Duration late_latency) const;
  // Connected members that have no request older than `late_latency`.
  BitMask get_answering_members(TimePoint now, Duration late_latency) const;
  // The present latency of the k-th fastest member, which is the least that a decoded read takes.
  Duration estimate_decode_latency(TimePoint now) const;
  // Reads and discards the block at `offset`, unless the member has a request or has answered one recently. That keeps
  // its latency estimate current while reads avoid it.
  void probe_latency(uint32_t member, uint64_t offset, TimePoint now);
  // Any thread.
  bool are_members_local() const {
    return sessions_.local_slots.load().contains_all(sessions_.get_connected_members());
  }
  // Any thread. The bytes that completed requests have read or written.
  uint64_t get_transferred_bytes() const { return transferred_bytes_.load(std::memory_order_relaxed); }
  // The time after which a request counts as late.
  Duration get_hedge_delay() const { return std::max(context_.options.min_hedge_delay, 4 * mean_latency_); }

 private:
  struct Request final : DiskRequest {
    void complete(Status status) override { owner->finish_request(*this, status); }
    void record_progress() override { has_progress = owner->channels_[slot].has_partial_progress = true; }
    absl::InlinedVector<ByteRange, 1> list_ranges() const;
    Channels* owner = nullptr;
    uint32_t slot = 0;
    SessionId session_id = kNoSession;
    bool is_sent = false;
    bool is_refused = false;    // It fails with a media error without reaching the disk (S6).
    bool is_hung = false;       // Its completion has been called.
    bool is_repeated = false;   // An earlier read of its block has hung.
    bool has_progress = false;  // A part was answered since `progress_time`.
    TimePoint start_time;
    TimePoint progress_time;
    MemberIo io;
    AlignedBuffer consumer_buffer;  // Where the connection cannot stream.
    Completion completion;
    std::list<Request>::iterator position;
  };
  struct Channel {
    SessionId session_id = kNoSession;
    std::unique_ptr<DiskConnection> connection;
    std::list<Request> requests;  // In submission order.
    std::list<Request> hung_reads;
    const Request* isolated_read = nullptr;  // The outstanding one. Others stay unsent meanwhile.
    TimePoint progress_time;
    bool has_partial_progress = false;  // A part of a request was answered since the last check for silence.
    TimePoint answer_time = TimePoint::min();
    Duration answer_latency{};
    TimePoint answered_start_time = TimePoint::min();  // Of the latest request that the disk has answered.
    TimePoint probe_time = TimePoint::min();
    LatencySum latencies;
    uint64_t read_bytes = 0;  // Both are not yet in the shared statistics.
    uint64_t written_bytes = 0;
    TimePoint penalty_end_time;
    Duration penalty_latency{};
  };

  void report_bytes(uint32_t slot);
  void follow_session(uint32_t slot);
  Task<> connect_channel(uint32_t slot, Session session);
  void send_request(Request& request);
  // Returns false if the read is refused, or waits for another isolated one.
  bool try_admit_read(Request& request);
  void end_session(uint32_t slot, SessionId session_id, const std::string& reason, bool is_timeout);
  void add_penalty(Channel& channel, Duration latency, TimePoint now) const;
  void fail_request(Request& request);
  void finish_request(Request& request, const Status& status);
  void call_completion(Request& request, const Status& status, MemberIo io, std::list<Request>& next_list);
  void submit_probe(uint32_t slot, uint64_t offset);
  void check_hung_reads(uint32_t slot, TimePoint now);
  void repeat_read(Request& request);
  void abandon_read(Request& request, TimePoint now);
  void finish_hung_read(Request& request, const Status& status);
  void report_activity(uint32_t slot, TimePoint now);
  // Returns why the session has to end, if it does.
  std::optional<std::string> find_failure(uint32_t slot, TimePoint now);

  Context& context_;
  Sessions& sessions_;
  DiskConnector& connector_;
  Executor& executor_;
  const TrafficClass traffic_class_;
  PauseDetector pause_detector_;  // Of this thread.
  std::span<Channels* const> thread_channels_;
  std::vector<Channel> channels_;
  std::list<Request> spare_requests_;
  SpareBuffers spare_buffers_;
  Duration mean_latency_{};
  std::atomic<uint64_t> transferred_bytes_ = 0;
  // Keeps the scope from ending while a request is outstanding.
  SharedEntry scope_entry_{context_.scope.get_tasks()};
};

}  // namespace ecvol
