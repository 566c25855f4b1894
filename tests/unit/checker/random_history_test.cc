// Runs the checker on random histories of a reference volume, with and without a defect.
#include <gtest/gtest.h>

#include <random>
#include <sstream>

#include "tools/checker/history_checker.h"

namespace ecvol::history {
namespace {

enum class Defect : uint8_t {
  kNone,
  kDropsWrite,
  kTearsFailedWrite,
  kAppliesFailedWriteLate,
  kAppliesAbandonedWriteLate
};

class ReferenceVolume {
 public:
  ReferenceVolume(uint64_t seed, Defect defect) : random_(seed), defect_(defect) {
    add_event(VolumeEvent{0, kSectorCount * kHistorySectorSize, "a"});
  }

  std::string generate_history() {
    for (int step = 0; step < 3000; ++step) {
      const size_t index = random_() % 6;
      if (index >= operations_.size()) {
        start_operation();
      } else if (advance_operation(operations_[index])) {
        operations_.erase(operations_.begin() + index);
      }
    }
    return text_;
  }

 private:
  static constexpr uint64_t kSectorCount = 64;

  struct Operation {
    RequestEvent request;
    ReplyEvent reply;
    bool is_executed = false;
    bool is_answered = false;
    uint64_t first_later_connection_id = UINT64_MAX;
  };

  void add_event(const EventBody& body) { text_ += fmt::format("{} {}\n", ++time_, format_event_body(body)); }

  void start_operation() {
    const uint64_t sector_count = 1 + random_() % 24;
    const uint64_t draw = random_() % 10;
    const RequestType type = draw < 6 ? RequestType::kRead : draw < 9 ? RequestType::kWrite : RequestType::kWriteZeroes;
    const RequestEvent request{++last_id_,
                               type,
                               0,
                               random_() % (kSectorCount - sector_count + 1) * kHistorySectorSize,
                               sector_count * kHistorySectorSize,
                               0,
                               last_connection_id_ - random_() % 2};
    const bool fails = type != RequestType::kRead && random_() % 4 == 0;
    const Outcome outcome = fails ? static_cast<Outcome>(1 + random_() % 3) : Outcome::kSuccess;
    operations_.push_back({request, {last_id_, outcome}});
    add_event(request);
  }

  // Returns true when the operation is complete.
  bool advance_operation(Operation& operation) {
    const Outcome outcome = operation.reply.outcome;
    const bool is_late =
        outcome == Outcome::kAbandoned || (outcome != Outcome::kSuccess && defect_ == Defect::kAppliesFailedWriteLate);
    if (!operation.is_answered && (operation.is_executed || is_late)) {
      add_event(operation.reply);
      operation.is_answered = true;
      if (outcome == Outcome::kAbandoned) {
        add_event(ConnectEvent{0, ++last_connection_id_});
        operation.first_later_connection_id = last_connection_id_;
      }
    } else if (!operation.is_executed && (!is_late || random_() % 4 == 0)) {
      execute_operation(operation);
      operation.is_executed = true;
    }
    return operation.is_executed && operation.is_answered;
  }

  void execute_operation(Operation& operation) {
    const RequestEvent& request = operation.request;
    std::span<SectorValue> sectors =
        std::span(sectors_).subspan(request.offset / kHistorySectorSize, request.length / kHistorySectorSize);
    // A request of a later connection discards the abandoned writes that have not arrived.
    for (Operation& other : operations_) {
      other.is_executed |=
          request.connection_id >= other.first_later_connection_id && defect_ != Defect::kAppliesAbandonedWriteLate;
    }
    if (request.type == RequestType::kRead) {
      for (const SectorValue value : sectors) operation.reply.runs.push_back({1, value});
      return;
    }
    const bool has_failed = operation.reply.outcome != Outcome::kSuccess;
    if (has_failed ? random_() % 2 == 0 : defect_ == Defect::kDropsWrite && random_() % 10 == 0) return;
    if (has_failed && defect_ == Defect::kTearsFailedWrite) sectors = sectors.first(sectors.size() / 2);
    std::fill(sectors.begin(), sectors.end(), request.type == RequestType::kWrite ? request.request_id : kZeroSector);
  }

  std::mt19937_64 random_;
  Defect defect_;
  std::array<SectorValue, kSectorCount> sectors_{};
  std::vector<Operation> operations_;
  int64_t last_id_ = 0;
  uint64_t last_connection_id_ = 1;
  int64_t time_ = 0;
  std::string text_;
};

HistoryReport check_reference_volume(uint64_t seed, Defect defect) {
  std::istringstream input(ReferenceVolume(seed, defect).generate_history());
  return check_history(input, {}).value();
}

TEST(RandomHistoryTest, AcceptsEveryHistoryOfCorrectVolume) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const HistoryReport report = check_reference_volume(seed, Defect::kNone);
    ASSERT_TRUE(report.is_clean()) << "seed=" << seed << '\n' << format_report(report);
  }
}

TEST(RandomHistoryTest, RejectsEveryHistoryOfDefectiveVolume) {
  for (const Defect defect : {Defect::kDropsWrite, Defect::kTearsFailedWrite, Defect::kAppliesFailedWriteLate,
                              Defect::kAppliesAbandonedWriteLate}) {
    for (uint64_t seed = 0; seed < 20; ++seed) {
      EXPECT_FALSE(check_reference_volume(seed, defect).is_clean())
          << "seed=" << seed << " defect=" << static_cast<int>(defect);
    }
  }
}

}  // namespace
}  // namespace ecvol::history
