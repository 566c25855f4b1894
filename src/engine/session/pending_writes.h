// Tells when the home writes that started before some moment have been settled.
#pragma once

#include <array>
#include <atomic>
#include <memory>

namespace ecvol {

// Thread-safe. One thread starts the epochs.
class PendingWrites {
  using Counter = std::atomic<uint64_t>;
  struct Decrement {
    void operator()(Counter* counter) const { --*counter; }
  };

 public:
  // The write is pending until this is destroyed.
  using Token = std::unique_ptr<Counter, Decrement>;

  Token add_write() { return make_token(counters_[epoch_ % 2]); }
  // Adds a write to the epoch of `token`.
  static Token copy_token(const Token& token) { return make_token(*token); }
  // Requires is_previous_epoch_settled().
  void start_epoch() { ++epoch_; }
  bool is_previous_epoch_settled() const { return counters_[(epoch_ + 1) % 2] == 0; }

 private:
  static Token make_token(Counter& counter) {
    ++counter;
    return Token(&counter);
  }

  std::atomic<uint32_t> epoch_ = 0;
  std::array<Counter, 2> counters_{};
};

}  // namespace ecvol
