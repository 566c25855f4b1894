#include "cli/offline_command.h"

#include <absl/strings/str_join.h>
#include <unistd.h>

#include "admin/disk_arguments.h"
#include "admin/health.h"
#include "base/task_group.h"
#include "base/units.h"
#include "cli/disk_content.h"
#include "cli/text.h"
#include "drivers/system/system_connector.h"
#include "engine/checkpoint/disk_handle.h"
#include "engine/controller/offline.h"
#include "io/event_loop.h"

namespace ecvol {
namespace {

using Clock = std::chrono::steady_clock;

struct OfflineOptions {
  std::vector<std::string> addresses;
  std::string psk_file;
  FormatOptions format;
  bool accepts_data_loss = false;
};

// Prints to standard error: one line that is redrawn on a terminal, and otherwise a line every 5 s.
class ProgressPrinter {
 public:
  ~ProgressPrinter() {
    if (is_terminal_ && has_printed_) fmt::print(stderr, "\r\x1b[K");
  }

  void print_progress(uint64_t completed_bytes, uint64_t total_bytes) {
    const TimePoint now = Clock::now();
    if (now < next_print_time_ || completed_bytes == 0) return;
    next_print_time_ = now + (is_terminal_ ? 200ms : 5s);
    has_printed_ = true;
    const double rate = static_cast<double>(completed_bytes) / to_seconds(now - start_time_);
    const auto remaining_bytes = static_cast<double>(total_bytes - std::min(completed_bytes, total_bytes));
    fmt::print(stderr, "{}{} of {}, {}, {} remaining{}", is_terminal_ ? "\r" : "",
               format_progress(completed_bytes, total_bytes), format_size(total_bytes),
               format_rate(static_cast<uint64_t>(rate)),
               format_duration(std::chrono::seconds(static_cast<int64_t>(remaining_bytes / rate))),
               is_terminal_ ? "\x1b[K" : "\n");
  }

 private:
  const bool is_terminal_ = isatty(STDERR_FILENO) != 0;
  const TimePoint start_time_ = Clock::now();
  TimePoint next_print_time_ = start_time_ + 500ms;
  bool has_printed_ = false;
};

// Awaits start_operation(connector, addresses, progress_handler) on an event loop. A timeout ends the process, because
// the operations cannot be cancelled.
template <typename Report, typename StartOperation>
Result<Report> run_disk_operation(const CommandContext& context, const OfflineOptions& options,
                                  StartOperation start_operation) {
  std::vector<std::string> addresses = options.addresses;
  for (std::string& address : addresses) address = resolve_disk_address(address);
  SystemDiskConnector connector;
  ECVOL_RETURN_IF_ERROR(connector.load_key(options.psk_file));
  ProgressPrinter printer;
  const Result<std::unique_ptr<EventLoopThread>> thread = EventLoopThread::start();
  ECVOL_RETURN_IF_ERROR(thread.status());
  const Duration timeout = context.timeout.value_or(kUnlimitedTimeout);
  const TimePoint deadline = Clock::now() + timeout;
  const auto run_task = [&](auto task) {
    auto future = start_with_future((*thread)->get_loop(), std::move(task));
    if (future.wait_until(deadline) == std::future_status::ready) return future.get();
    context.print_error(make_error(ErrorCode::kDeadlineExceeded, "timeout after {} s", to_seconds(timeout)));
    std::_Exit(kExitError);
  };
  run_task(wait_for_disks(connector, addresses));
  return run_task(start_operation(connector, addresses, std::bind_front(&ProgressPrinter::print_progress, &printer)));
}

Status run_format(const CommandContext& context, const OfflineOptions& options) {
  const Result<FormatReport> report = run_disk_operation<FormatReport>(
      context, options, [&](DiskConnector& connector, const auto& addresses, ProgressHandler handler) {
        return format_set(connector, addresses, options.format, std::move(handler));
      });
  ECVOL_RETURN_IF_ERROR(report.status());
  context.print_result(
      {{"set_uuid", report->set_uuid},
       {"data_count", options.format.data_count},
       {"parity_count", options.format.parity_count},
       {"capacity_bytes", report->capacity_bytes}},
      fmt::format("Created set {} ({}+{}) with {} for volumes.", report->set_uuid, options.format.data_count,
                  options.format.parity_count, format_size(report->capacity_bytes)));
  return {};
}

Task<Result<NewSet>> find_or_format_set(DiskConnector& connector, std::vector<std::string> addresses,
                                        FormatOptions options, ProgressHandler handler) {
  std::vector<Task<Result<Superblock>>> probes;
  probes.reserve(addresses.size());
  for (const std::string& address : addresses)
    probes.push_back(probe_superblock(connector, address, kOfflineConnectTimeout));
  std::map<Uuid, size_t> member_counts;
  for (const Result<Superblock>& superblock : co_await run_all(std::move(probes))) {
    if (!superblock.ok() || !superblock->has_checkpoint()) continue;
    // No controller has written to such a disk, and the first one needs k of them.
    const bool is_unused = superblock->checkpoint.id == kFormatCheckpointId;
    const size_t min_count = is_unused ? superblock->layout.data_count : addresses.size() / 2 + 1;
    if (++member_counts[superblock->set_uuid] >= min_count)
      co_return NewSet{.set_uuid = superblock->set_uuid.to_string()};
  }
  const Result<FormatReport> report = co_await format_set(connector, std::move(addresses), options, std::move(handler));
  ECVOL_CO_RETURN_IF_ERROR(report.status());
  co_return NewSet{.set_uuid = report->set_uuid, .is_created = true};
}

Status run_check(CommandContext& context, const OfflineOptions& options) {
  const Result<CheckReport> report = run_disk_operation<CheckReport>(context, options, check_set);
  ECVOL_RETURN_IF_ERROR(report.status());
  std::string text = fmt::format("Checked {}: ", format_count(report->checked_row_count, "row"));
  if (report->mismatched_row_count == 0 && report->bad_block_count != 0) {
    text += "no mismatch outside the bad blocks.";
  } else if (report->mismatched_row_count == 0) {
    text += report->unverified_row_count == 0 ? "every parity and every checksum matches its data."
                                              : "every parity matches its data.";
  } else {
    text += fmt::format("{} mismatched. First rows: {}. Start ecvold and run `ecvol scrub start --wait`.",
                        report->mismatched_row_count, absl::StrJoin(report->first_mismatched_rows, ", "));
    context.exit_code = kExitError;
  }
  for (size_t member = 0; member < report->corrupt_block_counts.size(); ++member) {
    if (const uint64_t count = report->corrupt_block_counts[member]; count != 0)
      text += fmt::format("\nMember {} has {} with a wrong checksum.", member, format_count(count, "data block"));
  }
  if (report->bad_block_count != 0) {
    text += fmt::format("\nThe set has {}. Start ecvold and run `ecvol bad-block list`.",
                        format_count(report->bad_block_count, "bad block"));
    context.exit_code = kExitError;
  }
  if (report->unverified_row_count != 0)
    text += fmt::format("\nNo checksums exist for {}.", format_count(report->unverified_row_count, "row"));
  if (!report->orphaned_clones.empty()) {
    text += fmt::format("\nThe catalog lacks the template of {}. Start ecvold and run `ecvol health`.",
                        absl::StrJoin(report->orphaned_clones, ", "));
    context.exit_code = kExitError;
  } else if (report->clone_count != 0) {
    text += fmt::format("\nFound the template of {}.", format_count(report->clone_count, "clone"));
  }
  if (!report->damaged_snapshots.empty()) {
    text += fmt::format("\nThe undo logs of {} are damaged, so some of their blocks read as errors. Delete them.",
                        absl::StrJoin(report->damaged_snapshots, ", "));
    context.exit_code = kExitError;
  } else if (report->snapshot_count != 0) {
    text += fmt::format("\nRead the keys of {}.", format_count(report->snapshot_count, "snapshot"));
  }
  for (const std::string& name : report->unfinished_rollbacks)
    text += fmt::format("\nA rollback is unfinished. Start ecvold and repeat `ecvol snapshot rollback {}`.", name);
  context.print_result({{"checked_row_count", report->checked_row_count},
                        {"mismatched_row_count", report->mismatched_row_count},
                        {"first_mismatched_rows", report->first_mismatched_rows},
                        {"corrupt_block_counts", report->corrupt_block_counts},
                        {"unverified_row_count", report->unverified_row_count},
                        {"bad_block_count", report->bad_block_count},
                        {"clone_count", report->clone_count},
                        {"orphaned_clones", report->orphaned_clones},
                        {"snapshot_count", report->snapshot_count},
                        {"damaged_snapshots", report->damaged_snapshots},
                        {"unfinished_rollbacks", report->unfinished_rollbacks}},
                       text);
  return {};
}

Status run_adopt(const CommandContext& context, const OfflineOptions& options) {
  const Result<AdoptionReport> report = run_disk_operation<AdoptionReport>(
      context, options, [&](DiskConnector& connector, const auto& addresses, const ProgressHandler&) {
        return adopt_set(connector, addresses, options.accepts_data_loss);
      });
  ECVOL_RETURN_IF_ERROR(report.status());
  context.print_result({{"set_uuid", report->set_uuid},
                        {"member_count", report->member_count},
                        {"found_member_count", report->found_member_count}},
                       fmt::format("The disks are now set {}, with {} of its {} members.", report->set_uuid,
                                   report->found_member_count, report->member_count));
  return {};
}

std::string describe_role(const DiskDescription& disk) {
  const uint32_t index = disk.member_index.value_or(0);
  switch (disk.role) {
    case DiskRole::kMember:
      return fmt::format("member {}", index);
    case DiskRole::kUnconfirmed:
      return fmt::format("member {} when it was last written; too few other members answer to confirm that", index);
    case DiskRole::kOutdated:
      return fmt::format("an outdated copy of member {}", index);
    case DiskRole::kAlternate:
      return fmt::format("still in use as the former disk or the waiting replacement of member {}", index);
    case DiskRole::kRetired:
      return "retired: the set no longer uses it";
    default:
      return "claimed by the set, and not a member: a spare, or a replacement that never started";
  }
}

Json encode_description(const DiskDescription& disk) {
  constexpr std::array kRoleNames = {"member", "unconfirmed", "outdated", "retired", "claimed", "alternate"};
  return {{"format_version", disk.format_version},
          {"role", kRoleNames.at(static_cast<size_t>(disk.role))},
          {"disk_uuid", disk.disk_uuid},
          {"member_index", disk.member_index ? Json(*disk.member_index) : Json()},
          {"promised_term", disk.promised_term},
          {"checkpoint_term", disk.checkpoint_term},
          {"checkpoint_sequence", disk.checkpoint_sequence},
          {"is_stopped_cleanly", disk.is_stopped_cleanly},
          {"strip_size", disk.strip_size},
          {"journal_offset", disk.journal_offset},
          {"journal_size", disk.journal_size},
          {"stripe_area_offset", disk.stripe_area_offset},
          {"stripe_area_size", disk.stripe_area_size},
          {"set", disk.set}};
}

std::string format_description(const DiskDescription& disk) {
  const SetStatus& set = disk.set;
  const TableRows fields = {
      {"format version:", std::to_string(disk.format_version)},
      {"set:", fmt::format("{} ({}+{})", set.set_uuid, set.data_count, set.parity_count)},
      {"disk:", disk.disk_uuid},
      {"role:", describe_role(disk)},
      {"checkpoint:", fmt::format("term {}, sequence {}", disk.checkpoint_term, disk.checkpoint_sequence)},
      {"promised term:", std::to_string(disk.promised_term)},
      {"clean stop:", disk.is_stopped_cleanly ? "yes" : "no"},
      {"strip size:", format_size(disk.strip_size)},
      {"journal:", fmt::format("{} at offset {}", format_size(disk.journal_size), disk.journal_offset)},
      {"stripe area:", fmt::format("{} at offset {}", format_size(disk.stripe_area_size), disk.stripe_area_offset)}};
  if (set.members.empty()) return format_table(fields);
  TableRows members = {{"INDEX", "DISK", "UUID", "STATE", ""}};
  for (const MemberStatus& member : set.members) {
    const std::string progress = member.rebuild ? "rebuilt to " + format_percentage(member.rebuild->checkpoint_bytes,
                                                                                    member.rebuild->total_bytes)
                                                : "";
    members.push_back(
        {std::to_string(member.index), member.address, member.disk_uuid, get_name(member.state), progress});
  }
  for (const std::string& address : set.spare_addresses) members.push_back({"-", address, "", "spare"});
  return format_table(fields) + "\n\n" + format_table(members, "  ");
}

// The error for a disk without a superblock names the disk's content.
Task<Result<DiskDescription>> examine_any_disk(DiskConnector& connector, std::string address) {
  Result<DiskDescription> disk = co_await examine_disk(connector, address);
  if (!absl::IsNotFound(disk.status())) co_return disk;
  const Result<std::string> content = co_await describe_disk_content(connector, address);
  co_return make_error(ErrorCode::kNotFound, "{}; {}", get_message(disk.status()),
                       content.ok() ? *content : "its content is unknown: " + get_message(content.status()));
}

Status run_examine(const CommandContext& context, const OfflineOptions& options) {
  const Result<DiskDescription> disk = run_disk_operation<DiskDescription>(
      context, options, [](DiskConnector& connector, const auto& addresses, const ProgressHandler&) {
        return examine_any_disk(connector, addresses.front());
      });
  ECVOL_RETURN_IF_ERROR(disk.status());
  context.print_result(encode_description(*disk), format_description(*disk));
  return {};
}

// Tests shrink the on-disk structures with these. The empty group hides them from the help.
void add_layout_options(CLI::App& command, FormatOptions& options) {
  const auto add_size = [&](const std::string& name, uint64_t& field) {
    add_size_option(command, name, [&field](uint64_t size) { field = size; }, "")->group("");
  };
  add_size("--strip-size", options.strip_size);
  add_size("--segment-size", options.segment_size);
  add_size("--state-log-size", options.state_log_size);
  add_size("--max-request-size", options.max_request_size);
  command.add_option("--extent-stripe-count", options.extent_stripe_count)->group("");
  command.add_option("--segment-count", options.segment_count)->group("");
  command.add_option("--max-volume-count", options.max_volume_count)->group("");
}

}  // namespace

Result<NewSet> format_blank_disks(const CommandContext& context, const std::vector<std::string>& addresses,
                                  const std::string& psk_file, const FormatOptions& format_options) {
  return run_disk_operation<NewSet>(context, {.addresses = addresses, .psk_file = psk_file},
                                    [&](DiskConnector& connector, const auto& disks, ProgressHandler handler) {
                                      return find_or_format_set(connector, disks, format_options, std::move(handler));
                                    });
}

void add_offline_commands(CLI::App& app, CommandContext& context) {
  const auto options = std::make_shared<OfflineOptions>();
  const auto add_disk_arguments = [&](CLI::App& command) {
    command.add_option("--disk-psk-file", options->psk_file, "The key of the disk servers")
        ->type_name("FILE")
        ->envname("ECVOL_DISK_PSK_FILE");
    return command.add_option("DISK", options->addresses, "nbd://HOST:PORT, or the path of a block device")->required();
  };

  CLI::App& format = add_command(app, context,
                                 {"format", "Create a set; member indexes follow the argument order",
                                  "ecvol format --data 10 --parity 2 /dev/nvme{1..12}n1"},
                                 [&context, options] { return run_format(context, *options); });
  add_disk_arguments(format);
  format.add_option("--data", options->format.data_count, "Data strips in a stripe (default: 10)");
  format.add_option("--parity", options->format.parity_count, "Parity strips, or tolerated disk failures (default: 2)");
  format.add_flag("--force", options->format.force,
                  "Overwrite disks that hold a file system or another set, and allow several on one drive and more "
                  "than p on one server");
  add_layout_options(format, options->format);

  add_disk_arguments(add_command(
      app, context,
      {"check", "Verify all parity and checksums, read-only, after a clean stop", "ecvol check /dev/nvme{1..12}n1"},
      [&context, options] { return run_check(context, *options); }));
  CLI::App& adopt = add_command(
      app, context, {"adopt", "Make copies of a set's disks a set of their own", "ecvol adopt /dev/nvme{13..24}n1"},
      [&context, options] { return run_adopt(context, *options); });
  add_disk_arguments(adopt);
  adopt.add_flag("--accept-data-loss", options->accepts_data_loss,
                 "Give up the rows that a listed former disk or replacement lacks");
  add_disk_arguments(
      add_command(app, context,
                  {"examine", "Print one disk's superblock, or name what else it holds", "ecvol examine /dev/nvme1n1"},
                  [&context, options] { return run_examine(context, *options); }))
      ->expected(1);
}

}  // namespace ecvol
