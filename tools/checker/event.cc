#include "tools/checker/event.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <span>

namespace ecvol::history {
namespace {

constexpr std::array<std::string_view, 4> kRequestNames = {"read", "write", "zero", "trim"};
constexpr std::array<std::string_view, 4> kOutcomeNames = {"ok", "error", "disconnected", "abandoned"};
constexpr std::array<std::string_view, 4> kConditionNames = {"excess_loss", "excess_unreachable", "controller_down",
                                                             "path_fault"};

template <typename Enum>
std::optional<Enum> find_enum(std::span<const std::string_view> names, std::string_view name) {
  const auto position = std::find(names.begin(), names.end(), name);
  if (position == names.end()) return std::nullopt;
  return static_cast<Enum>(position - names.begin());
}

struct EventFormatter {
  std::string operator()(const VolumeEvent& event) const {
    return fmt::format("volume {} {} {}", event.volume_index, event.size, absl::CEscape(event.name));
  }
  std::string operator()(const SnapshotStartEvent& event) const {
    return fmt::format("snapshot_start {}", event.volume_index);
  }
  std::string operator()(const CopyEvent& event) const {
    return fmt::format("copy {} {}", event.volume_index, event.source_index);
  }
  std::string operator()(const LoadEvent& event) const {
    return fmt::format("load {} {:d}", event.volume_index, event.is_running);
  }
  std::string operator()(const ConnectEvent& event) const {
    return fmt::format("connect {} {}", event.volume_index, event.connection_id);
  }
  std::string operator()(const PauseEvent& event) const {
    return fmt::format("paused {} {:d}", event.address_index, event.is_paused);
  }
  std::string operator()(const RequestEvent& event) const {
    return fmt::format("{} {} {} {} {} {} {}", kRequestNames[static_cast<size_t>(event.type)], event.request_id,
                       event.volume_index, event.offset, event.length, event.address_index, event.connection_id);
  }
  std::string operator()(const ReplyEvent& event) const {
    std::string line = fmt::format("{} {}", kOutcomeNames[static_cast<size_t>(event.outcome)], event.request_id);
    for (const SectorRun& run : event.runs) {
      fmt::format_to(std::back_inserter(line), " {} {}", run.sector_count, run.value);
    }
    return line;
  }
  std::string operator()(const ReadBackEvent& event) const {
    return fmt::format("read_back {} {}", event.volume_index, event.unreadable_bytes);
  }
  std::string operator()(const ConditionEvent& event) const {
    return fmt::format("{} {:d} {}", kConditionNames[static_cast<size_t>(event.condition)], event.is_present,
                       event.age.count());
  }
  std::string operator()(const DiskResetEvent& event) const { return fmt::format("disk_reset {}", event.member_index); }
  std::string operator()(const StatusEvent& event) const {
    std::string line = fmt::format("status {} {:d} {}", event.term, event.has_excess_loss, event.in_sync_mask);
    for (const RebuildSample& sample : event.rebuilds) {
      line += fmt::format(" {} {} {} {}", sample.member_index, sample.disk_id, sample.checkpoint_bytes,
                          sample.copy_address_hash);
    }
    return line;
  }
  std::string operator()(const NoteEvent& event) const { return "note " + absl::CEscape(event.text); }
};

// Reads space-separated fields. A missing or malformed field clears is_valid().
class FieldReader {
 public:
  explicit FieldReader(std::string_view line) : remainder_(line) {}

  bool is_valid() const { return is_valid_; }
  bool has_field() const { return is_valid_ && !remainder_.empty(); }

  std::string_view read_word() {
    const std::string_view word = remainder_.substr(0, remainder_.find(' '));
    remainder_.remove_prefix(std::min(word.size() + 1, remainder_.size()));
    is_valid_ = is_valid_ && !word.empty();
    return word;
  }

  template <typename Integer>
  Integer read_integer() {
    const std::string_view word = read_word();
    Integer value = 0;
    const auto [end, error] = std::from_chars(word.begin(), word.end(), value);
    is_valid_ = is_valid_ && error == std::errc{} && end == word.end();
    return value;
  }

  bool read_flag() { return read_integer<uint32_t>() != 0; }
  std::string read_remainder() { return std::string(std::exchange(remainder_, {})); }

 private:
  std::string_view remainder_;
  bool is_valid_ = true;
};

RequestEvent parse_request(RequestType type, FieldReader& fields) {
  return {.request_id = fields.read_integer<int64_t>(),
          .type = type,
          .volume_index = fields.read_integer<uint32_t>(),
          .offset = fields.read_integer<uint64_t>(),
          .length = fields.read_integer<uint64_t>(),
          .address_index = fields.read_integer<uint32_t>(),
          .connection_id = fields.read_integer<uint64_t>()};
}

ReplyEvent parse_reply(Outcome outcome, FieldReader& fields) {
  ReplyEvent event{.request_id = fields.read_integer<int64_t>(), .outcome = outcome};
  while (fields.has_field()) {
    event.runs.push_back({fields.read_integer<uint32_t>(), fields.read_integer<SectorValue>()});
  }
  return event;
}

StatusEvent parse_status(FieldReader& fields) {
  StatusEvent event{.term = fields.read_integer<uint64_t>(),
                    .has_excess_loss = fields.read_flag(),
                    .in_sync_mask = fields.read_integer<uint32_t>()};
  while (fields.has_field()) {
    event.rebuilds.push_back({fields.read_integer<uint32_t>(), std::string(fields.read_word()),
                              fields.read_integer<uint64_t>(), fields.read_integer<uint64_t>()});
  }
  return event;
}

std::optional<EventBody> parse_body(FieldReader& fields) {
  const std::string_view name = fields.read_word();
  if (const auto type = find_enum<RequestType>(kRequestNames, name)) return parse_request(*type, fields);
  if (const auto outcome = find_enum<Outcome>(kOutcomeNames, name)) return parse_reply(*outcome, fields);
  if (const auto condition = find_enum<Condition>(kConditionNames, name)) {
    return ConditionEvent{*condition, fields.read_flag(),
                          Duration(fields.has_field() ? fields.read_integer<int64_t>() : 0)};
  }
  if (name == "volume") {
    return VolumeEvent{fields.read_integer<uint32_t>(), fields.read_integer<uint64_t>(), fields.read_remainder()};
  }
  if (name == "snapshot_start") return SnapshotStartEvent{fields.read_integer<uint32_t>()};
  if (name == "copy") return CopyEvent{fields.read_integer<uint32_t>(), fields.read_integer<uint32_t>()};
  if (name == "load") return LoadEvent{fields.read_integer<uint32_t>(), fields.read_flag()};
  if (name == "connect") return ConnectEvent{fields.read_integer<uint32_t>(), fields.read_integer<uint64_t>()};
  if (name == "paused") return PauseEvent{fields.read_integer<uint32_t>(), fields.read_flag()};
  if (name == "read_back") return ReadBackEvent{fields.read_integer<uint32_t>(), fields.read_integer<uint64_t>()};
  if (name == "disk_reset") return DiskResetEvent{fields.read_integer<uint32_t>()};
  if (name == "status") return parse_status(fields);
  if (name == "note") return NoteEvent{fields.read_remainder()};
  return std::nullopt;
}

}  // namespace

std::string format_event_body(const EventBody& body) {
  return std::visit(EventFormatter{}, body);
}

Result<HistoryEvent> parse_event(std::string_view line) {
  FieldReader fields(line);
  const Timestamp time = std::chrono::nanoseconds(fields.read_integer<int64_t>());
  std::optional<EventBody> body = parse_body(fields);
  if (!body || !fields.is_valid() || fields.has_field()) {
    return make_error(ErrorCode::kInvalidArgument, "malformed event \"{}\"",
                      absl::CEscape(std::string(line.substr(0, 100))));
  }
  return HistoryEvent{time, *std::move(body)};
}

std::string format_timestamp(Timestamp time) {
  return fmt::format("{:.6f} s", std::chrono::duration<double>(time).count());
}

}  // namespace ecvol::history
