#include "tools/checker/report.h"

#include <array>
#include <nlohmann/json.hpp>

namespace ecvol::history {

std::string_view get_violation_name(ViolationKind kind) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"P1 lost_write", "P1 unreadable_data", "P2 torn_write", "P2 mixed_writes", "P2 changed_outcome", "P2 late_write",
       "P2 unexpected_zeros", "P2 foreign_data", "P2 corrupt_data", "P3 stale_read", "P4 late_reply",
       "P7 unexpected_error", "P4 write_without_quorum", "P4 service_not_resumed", "P5 checkpoint_regression"});
  return kNames.at(static_cast<size_t>(kind));
}

void HistoryReport::add_violation(Violation violation) {
  if (++violation_counts[violation.kind] <= kMaxExamplesPerKind) examples.push_back(std::move(violation));
}

std::string format_report(const HistoryReport& report) {
  std::string text;
  for (const auto& [name, value] : report.statistics) text += fmt::format("{:<36}{:>16}\n", name, value);
  for (const Violation& violation : report.examples) {
    text += fmt::format("{} at {}: {}\n", get_violation_name(violation.kind), format_timestamp(violation.time),
                        violation.description);
  }
  for (const auto& [kind, count] : report.violation_counts) {
    text += fmt::format("VIOLATED {}: {} times\n", get_violation_name(kind), count);
  }
  return report.is_clean() ? text + "The history has no violation.\n" : text;
}

nlohmann::json convert_to_json(const HistoryReport& report) {
  nlohmann::json json = {{"statistics", report.statistics},
                         {"violation_counts", nlohmann::json::object()},
                         {"examples", nlohmann::json::array()}};
  for (const auto& [kind, count] : report.violation_counts) {
    json["violation_counts"][std::string(get_violation_name(kind))] = count;
  }
  for (const Violation& violation : report.examples) {
    json["examples"].push_back({{"kind", get_violation_name(violation.kind)},
                                {"seconds", std::chrono::duration<double>(violation.time).count()},
                                {"description", violation.description}});
  }
  return json;
}

}  // namespace ecvol::history
