// Sends requests to one volume over several connections, and records them.
//
// The client keeps connections to every controller address. A connection that stops answering stays open and keeps
// receiving reads of the last acknowledged write, so that a deposed controller has every chance to give a stale answer.
//
// Some connections are closed with requests in flight, and some stall first, so that their last write arrives late. The
// next connection then reads or overwrites that write's range, and it is read again when the write may have arrived.
//
// An export without NBD_FLAG_CAN_MULTI_CONN gets one connection to each address, with the queue depth of all, as a
// virtual machine has.
#pragma once

#include "tools/checker/history_writer.h"
#include "tools/checker/nbd_session.h"
#include "tools/checker/request_source.h"
#include "tools/checker/sector_pattern.h"

namespace ecvol::history {

struct ClientOptions {
  std::vector<HostPort> addresses;
  uint32_t connection_count = 3;  // Per volume and address.
  uint32_t queue_depth = 6;       // Per connection.
  uint64_t max_span = kGiB;       // Only this prefix of a volume is used, which bounds the checker's memory.
  Duration timeout = 60s;         // For opening a volume, for a reply, and for progress in a sequential pass.
  uint64_t seed = 1;
  WorkloadOptions workload;
};

enum class InitialContent : uint8_t {
  kAssumeZeros,   // For a new volume: other content is a violation.
  kRequireZeros,  // Refuses a volume that holds data.
  kOverwrite,
};

// A snapshot or a clone that the history has declared.
struct RecordedCopy {
  uint32_t volume_index = 0;
  uint32_t label_index = 0;  // The volume index in its sectors, which all copies of one volume share.
};

// The methods block. Only request_large_write() and the const ones may be called concurrently with another.
class VolumeClient {
 public:
  VolumeClient(HistoryWriter& writer, ClientOptions options, std::string name);

  // Must succeed before the other methods are called.
  Status open_volume(InitialContent initial_content, std::stop_token stop_token = {});
  // Replaces open_volume() for the export of `copy`.
  Status open_copy(RecordedCopy copy, std::stop_token stop_token);
  uint32_t get_volume_index() const { return volume_index_.value(); }
  // Follows the confirmed creation of a snapshot or a clone of this volume.
  RecordedCopy record_copy(std::string name) const;
  Status fill_volume();
  void run_workload(std::stop_token stop_token);
  // An incomplete read-back is recorded as a violation, unless it was stopped.
  void read_back_volume(std::stop_token stop_token = {});
  void request_large_write() { is_large_write_due_ = true; }

 private:
  struct Connection {
    uint32_t address_index = 0;
    uint64_t id = 0;
    std::unique_ptr<NbdSession> session;
    TimePoint connect_time;    // Of the current attempt, or of the next one without a session.
    TimePoint reconnect_time;  // From then on the connection drains, and is closed.
    TimePoint last_submit_time;
    bool should_stall = false;                    // When it has drained.
    std::optional<Duration> stall_delay;          // Set once it stalls.
    std::optional<PlannedRequest> first_request;  // For the next session.
  };

  Status create_connections(std::stop_token stop_token);
  Status run_pass(SequentialPass& pass);
  void run_source(RequestSource& source);
  void maintain_connection(Connection& connection, TimePoint now);
  void plan_stall(TimePoint now);
  void end_connection(Connection& connection, TimePoint now);
  void abandon_connection(Connection& connection, const PlannedRequest& last_request, TimePoint now);
  Duration draw_interval(Duration mean_interval);
  void submit_due_requests(RequestSource& source, TimePoint now);
  void submit_request(Connection& connection, const PlannedRequest& planned_request, TimePoint now);
  void poll_connections();
  void record_replies(Connection& connection, RequestSource& source);
  SectorAddress get_sector_address(uint64_t offset) const;

  HistoryWriter& writer_;
  ClientOptions options_;
  const std::string name_;
  Random random_;
  std::vector<Connection> connections_;
  std::optional<uint32_t> volume_index_;  // Requests are recorded once it is set.
  uint32_t label_index_ = 0;
  uint64_t size_ = 0;
  bool supports_multiple_connections_ = false;  // Known once `size_` is.
  uint64_t last_connection_id_ = 0;
  size_t outstanding_count_ = 0;
  std::optional<PlannedRequest> stale_read_probe_;  // Set during the workload.
  TimePoint stall_time_ = TimePoint::max();
  std::multimap<TimePoint, PlannedRequest> delayed_reads_;  // By due time.
  std::string last_error_ = "no reply";
  std::atomic<bool> is_large_write_due_ = false;
};

}  // namespace ecvol::history
