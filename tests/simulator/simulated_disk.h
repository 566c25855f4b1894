// A disk that uses every freedom of the contract in disk/disk.h, and fails the run when its user breaks the contract.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "engine/disk/decoded_disk.h"
#include "simulator/disk_media.h"
#include "simulator/read_faults.h"
#include "simulator/scheduler.h"

namespace ecvol::simulator {

// Identifies a process that opens connections.
using HostId = uint32_t;

// Messages over a blocked direction are held until it opens, as TCP retransmits them.
enum class LinkState : uint8_t { kOpen, kCutOff, kRepliesBlocked };

struct OperationInfo {
  HostId host = 0;
  TrafficClass traffic_class = TrafficClass::kForeground;
  DiskOperation operation = DiskOperation::kRead;
  uint64_t first_block = 0;
  uint64_t block_count = 0;

  bool is_write() const { return operation == DiskOperation::kWrite || operation == DiskOperation::kWriteZeroes; }
};

// What silently happens to one block of a write that the disk acknowledges. DiskMedia tracks the damaged blocks.
struct WriteFault {
  enum class Kind : uint8_t { kNone, kLost, kMisdirected };
  Kind kind = Kind::kNone;
  uint64_t target_block = 0;  // For kMisdirected: the block that is overwritten instead.
};

// Steps in the life of a reserving connection, at the instant at which its host takes them.
enum class ReservationEvent : uint8_t {
  kSessionStart,  // Its first write beyond the superblock slots: every session starts by writing the state log.
  kSessionEnd,
  kEndWithoutSession,
};

class SimulatedDisk {
 public:
  using ReservationObserver = std::function<void(SimulatedDisk&, uint64_t reservation_key, ReservationEvent)>;
  // Called after an operation has executed and before its reply is sent. It may inject faults.
  using Observer = std::function<void(SimulatedDisk&, const OperationInfo&)>;
  // Returns the time by which an operation is delayed before it executes.
  using DelayFunction = std::function<Duration(const OperationInfo&)>;
  // Called for each block of a write or a zeroing that executes without an error, in ascending order of `block_index`.
  using WriteFaultFunction = std::function<WriteFault(const OperationInfo&, uint64_t block_index)>;

  SimulatedDisk(Scheduler& scheduler, std::string name, uint64_t size, Duration latency);
  ~SimulatedDisk();

  const std::string& get_name() const { return name_; }
  DiskMedia& get_media() { return media_; }
  bool is_reserved_by(HostId host) const { return reservation_key_ != 0 && reservation_host_ == host; }
  Task<Result<std::unique_ptr<DiskConnection>>> connect_host(HostId host, DiskConnectOptions options);

  // Drops the connections, and keeps, drops or tears each volatile write. Connections are refused until power_on().
  void power_off();
  // Drops the writes that are in transit. A power loss would complete or tear some of them.
  void discard_pending_writes();
  bool is_powered() const { return is_powered_; }
  void power_on() { is_powered_ = true; }
  // Restarts the disk with the content of `image`, which is blank if `image` is empty, and with no reservation.
  void restore_image(const DiskImage& image);
  // Drops each connection with probability 1 / `one_in`. Its writes may execute later.
  void reset_connections(uint64_t one_in = 1);
  // Drops the connections of `host` and refuses new ones.
  void ban_host(HostId host);
  // Connection attempts that are in transit no longer reach the disk.
  void change_address() { ++address_serial_; }
  void set_local(bool is_local) { is_local_ = is_local; }
  // If one disk can, all decode for the terms that start later.
  void enable_decoding() { can_decode_ = true; }
  bool can_decode() const { return can_decode_; }
  void set_location(std::string server, std::string rack) {
    server_ = std::move(server);
    rack_ = std::move(rack);
  }
  void set_serial_number(std::string serial_number) { serial_number_ = std::move(serial_number); }
  void set_paused(bool is_paused);
  // Hangs like a local drive: it accepts connections, and holds each request with probability 1 / `one_in` until
  // release_held_requests(), also past close(). While it holds a request of a closed connection, that host cannot
  // connect anew, and nobody can reserve while it holds one of a reserving connection.
  void hold_requests(uint64_t one_in = 1) { hold_one_in_ = one_in; }
  // The held requests execute in random order, the writes of closed connections too.
  void release_held_requests();
  void set_link_state(HostId host, LinkState state);
  // While the disk is full, writes to unallocated blocks fail with kResourceExhausted. With `tears_writes` they store
  // some of their blocks, so that a repeated write succeeds in the end.
  void set_full(bool is_full, bool tears_writes = true) {
    is_full_ = is_full;
    tears_refused_writes_ = tears_writes;
  }
  bool is_full() const { return is_full_; }
  // Every write fails, as on a worn-out drive.
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  // The error of a full disk. A block device reports EIO as kUnavailable.
  void set_write_error_code(ErrorCode code) { write_error_code_ = code; }
  // A read fails with the fault of its first unreadable block. Faults survive power_off(), but not restore_image().
  void add_read_fault(uint64_t first_block, uint64_t block_count, const ReadFault& fault) {
    read_faults_.add_fault(first_block, block_count, fault, scheduler_.get_time());
  }
  bool has_read_fault(uint64_t block_index) const {
    return read_faults_.find_fault(block_index, scheduler_.get_time()) != nullptr;
  }
  // Ends the faults of add_read_fault(). Reads that have already started to fail still fail.
  void clear_read_faults() { read_faults_.clear_faults(); }
  void set_delay_function(DelayFunction function) { delay_function_ = std::move(function); }
  bool has_delay_function() const { return delay_function_ != nullptr; }
  void set_write_fault_function(WriteFaultFunction function) { write_fault_function_ = std::move(function); }
  // Applies `fault` once, to the next write of `block_index`.
  void set_next_write_fault(uint64_t block_index, WriteFault fault) { next_write_faults_[block_index] = fault; }
  // Loses every block of the next write.
  void lose_next_write() { loses_next_write_ = true; }
  void set_observer(Observer observer) { observer_ = std::move(observer); }
  void set_reservation_observer(ReservationObserver observer) { reservation_observer_ = std::move(observer); }

 private:
  class Connection;
  struct ConnectAttempt;
  struct Session;
  struct Operation;
  using OperationPointer = std::shared_ptr<Operation>;
  enum class Direction : uint8_t { kRequest, kReply };
  struct Link {
    LinkState state = LinkState::kOpen;
    bool is_banned = false;
  };

  void send_message(HostId host, Direction direction, Duration delay, Callback callback);
  void release_held_messages();
  Result<std::shared_ptr<Session>> open_session(HostId host, const DiskConnectOptions& options, Executor& executor);
  void submit_request(const std::shared_ptr<Session>& session, DiskRequest& request);
  void validate_request(const Session& session, const DiskRequest& request);
  void mark_write_outstanding(const OperationPointer& operation);
  void receive_operation(const OperationPointer& operation);
  void answer_operation(const OperationPointer& operation);
  void send_reply(const OperationPointer& operation, Status status, Duration delay = {});
  void fail_read(const OperationPointer& operation, Status status);
  bool is_preempted(const Session& session) const;
  Status check_held_requests(HostId host, DiskAccess access) const;
  Status execute_operation(Operation& operation);
  Status execute_read(Operation& operation);
  Status execute_write(Operation& operation);
  void execute_flush(const Operation& operation);
  void apply_write(Operation& operation, bool is_torn);
  WriteFault take_write_fault(const Operation& operation, uint64_t block_index);
  void post_completion(const OperationPointer& operation, Status status);
  void complete_operation(Operation& operation, const Status& status);
  void stream_blocks(std::span<const Block> blocks, DiskRequest& request);
  void close_session(Session& session);
  void break_session(const std::shared_ptr<Session>& session);
  void abort_pending_writes();
  void replace_reservation(uint64_t key);

  Scheduler& scheduler_;
  Random& random_;
  const std::string name_;
  const Duration latency_;
  DiskMedia media_;
  std::string serial_number_;
  std::string server_;
  std::string rack_;
  bool is_local_ = false;
  bool can_decode_ = false;
  bool is_powered_ = true;
  bool is_paused_ = false;
  uint64_t hold_one_in_ = 0;  // Zero holds nothing.
  std::vector<OperationPointer> held_operations_;
  ReadFaults read_faults_;
  std::vector<OperationPointer> timed_out_reads_;  // Held until their ReadFault::delay has elapsed.
  ErrorCode write_error_code_ = ErrorCode::kResourceExhausted;
  bool is_full_ = false;
  bool is_read_only_ = false;
  bool tears_refused_writes_ = true;
  uint64_t reservation_key_ = 0;
  HostId reservation_host_ = 0;
  uint64_t reservation_serial_ = 0;
  uint64_t power_cycle_count_ = 0;
  uint64_t address_serial_ = 0;
  uint64_t next_write_serial_ = 1;
  std::optional<uint64_t> reservation_write_serial_;  // The reservation's first, until its first flush.
  std::map<HostId, Link> links_;
  std::vector<Callback> held_messages_;
  std::vector<std::shared_ptr<Session>> sessions_;
  std::vector<OperationPointer> pending_writes_;  // Submitted under the current reservation and not yet executed.
  std::vector<bool> has_outstanding_write_;       // By block, as far as the writer can know (invariant A4).
  DelayFunction delay_function_;
  WriteFaultFunction write_fault_function_;
  std::map<uint64_t, WriteFault> next_write_faults_;
  bool loses_next_write_ = false;
  Observer observer_;
  ReservationObserver reservation_observer_;
};

// The disks by address.
using AddressMap = std::map<std::string, SimulatedDisk*>;

class SimulatedConnector final : public DiskConnector, public DecoderConnector {
 public:
  SimulatedConnector(const AddressMap& disks, HostId host) : disks_(disks), host_(host) {}
  Task<Result<std::unique_ptr<DiskConnection>>> connect_disk(std::string address, DiskConnectOptions options) override;
  bool is_decoding_enabled() const override;
  // The decoder runs in the controller's process, on read-only connections.
  Task<Result<std::unique_ptr<DiskConnection>>> connect_decoder(std::string /*address*/, DecodedMember member,
                                                                Duration timeout) override {
    return connect_decoded_disk(*this, std::move(member), timeout);
  }

 private:
  const AddressMap& disks_;
  const HostId host_;
};

}  // namespace ecvol::simulator
