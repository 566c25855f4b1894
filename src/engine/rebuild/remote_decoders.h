// The survivors' disk servers, which take turns to decode a lost member (journal/spread-rebuild.md).
//
// A decoder has no reservation and no state, and its answers are not trusted. Its failures blame no disk.
#pragma once

#include <deque>

#include "engine/array/array.h"
#include "engine/disk/decoded_disk.h"

namespace ecvol {

// Thread-safe.
class RemoteDecoders {
 public:
  // What a decoder is connected for.
  struct Plan {
    bool operator==(const Plan&) const = default;

    uint32_t member = 0;
    BitMask sources;
  };

  // The decoders' connections are distributed among `executors`.
  RemoteDecoders(Array& array, DecoderConnector& connector, const std::vector<Executor*>& executors);

  // Returns the next survivor that is ready to decode `member`, and starts to connect the others.
  std::optional<uint32_t> select_decoder(uint32_t member);
  // Reads `runs` into `buffer`, whose first block is that of `first_row`. Returns false if that fails or takes
  // `timeout`, and the decoder is then suspended.
  Task<bool> read_rows(uint32_t survivor, uint32_t member, std::vector<RowRange> runs, uint64_t first_row,
                       uint8_t* buffer, Duration timeout);
  // For a decoder whose blocks are all wrong.
  void suspend_decoder(uint32_t survivor);

 private:
  struct Decoder {
    explicit Decoder(Executor& owner) : executor(owner) {}

    Executor& executor;
    // Guarded by the mutex.
    bool is_running = false;
    std::optional<Plan> ready_plan;
    // These belong to the executor.
    std::unique_ptr<DiskConnection> connection;
    Plan plan;
    uint64_t read_count = 0;
    Duration suspension{};
  };

  std::optional<Plan> make_plan(uint32_t survivor, uint32_t member) const;
  // Keeps the connection while it is used.
  Task<> run_decoder(uint32_t survivor, Plan plan);
  Task<bool> execute_reads(Decoder& decoder, uint32_t member, std::vector<RowRange> runs, uint64_t first_row,
                           uint8_t* buffer, Duration timeout);
  void disconnect_decoder(Decoder& decoder);

  Array& array_;
  const Layout& layout_;
  DecoderConnector& connector_;
  std::mutex mutex_;
  std::deque<Decoder> decoders_;  // By member.
  uint32_t last_survivor_ = 0;
};

}  // namespace ecvol
