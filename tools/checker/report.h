// The result of checking a history.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "tools/checker/event.h"

namespace ecvol::history {

enum class ViolationKind : uint8_t {
  kLostWrite,             // P1: an acknowledged write is missing after a fault.
  kUnreadableData,        // P1: the read-back could not read a range.
  kTornWrite,             // P2: only a part of a write took effect.
  kMixedWrites,           // P2: no order of concurrent writes explains the reads.
  kChangedOutcome,        // P2: a failed write was read as old, and later as new.
  kLateWrite,             // P2: a write of a lost connection took effect after a request of a later connection.
  kUnexpectedZeros,       // P2
  kForeignData,           // P2
  kCorruptData,           // P2
  kStaleRead,             // P3: a read missed a write that was acknowledged or read before it began.
  kLateReply,             // P4
  kUnexpectedError,       // P7: an error while at most p members were lost.
  kWriteWithoutQuorum,    // P4: a write succeeded while more than p members were unreachable.
  kServiceNotResumed,     // P4
  kCheckpointRegression,  // P5
};

// For example "P1 lost_write".
std::string_view get_violation_name(ViolationKind kind);

struct Violation {
  ViolationKind kind = ViolationKind::kLostWrite;
  Timestamp time{};
  std::string description;
};

struct HistoryReport {
  static constexpr uint64_t kMaxExamplesPerKind = 10;

  void add_violation(Violation violation);
  bool is_clean() const { return violation_counts.empty(); }

  std::map<ViolationKind, uint64_t> violation_counts;
  std::vector<Violation> examples;
  // What the history exercised, by name.
  std::map<std::string, uint64_t, std::less<>> statistics;
};

std::string format_report(const HistoryReport& report);
nlohmann::json convert_to_json(const HistoryReport& report);

}  // namespace ecvol::history
