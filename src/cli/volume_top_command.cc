#include "cli/volume_top_command.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/buffer.h"
#include "cli/text.h"

namespace ecvol {
namespace {

constexpr uint16_t kDefaultTerminalRowCount = 24;

struct TopOptions {
  Duration interval = 1s;
  uint64_t report_count = UINT64_MAX;
  std::string sort_key = "iops";
  StatisticsReader read_statistics;
};

struct Sample {
  TimePoint time;
  std::map<std::string, Json> volumes;  // By identity.
};

Result<Sample> take_sample(const CommandContext& context, const TopOptions& options) {
  const Result<Json> volumes = options.read_statistics(context);
  ECVOL_RETURN_IF_ERROR(volumes.status());
  Sample sample{.time = std::chrono::steady_clock::now()};
  for (const Json& volume : *volumes) sample.volumes[volume.at("identity")] = volume;
  return sample;
}

// `previous` is an empty object for a new volume.
Json compute_rates(const Json& previous, const Json& current, double seconds) {
  const auto get_increase = [&](const std::string& path) {
    const Json::json_pointer pointer(path);
    const double value = current.value(pointer, 0.0);
    const double previous_value = previous.value(pointer, 0.0);
    // The counters start from zero when the controller restarts.
    return value >= previous_value ? value - previous_value : value;
  };
  Json rates = {{"name", current.at("name")},
                {"connection_count", current.at("connection_count")},
                {"limited_fraction", std::min(get_increase("/limited_seconds") / seconds, 1.0)},
                {"overloaded_fraction", std::min(get_increase("/overloaded_seconds") / seconds, 1.0)}};
  if (current.contains("set")) rates["set"] = current["set"];
  double error_count = 0;
  for (const std::string kind : {"read", "write", "zero", "block_status"}) {
    const double request_count = get_increase("/" + kind + "/request_count");
    rates[kind + "_iops"] = request_count / seconds;
    rates[kind + "_bytes_per_second"] = get_increase("/" + kind + "/byte_count") / seconds;
    const double total_seconds =
        get_increase("/" + kind + "/wait_seconds") + get_increase("/" + kind + "/latency_seconds");
    rates[kind + "_latency_seconds"] = request_count == 0 ? 0 : total_seconds / request_count;
    error_count += get_increase("/" + kind + "/error_count");
  }
  rates["error_count"] = static_cast<uint64_t>(error_count);
  return rates;
}

double get_sort_value(const Json& rates, const std::string& sort_key) {
  const auto get_rate = [&](const char* key) { return rates.at(key).get<double>(); };
  if (sort_key == "bytes")
    return get_rate("read_bytes_per_second") + get_rate("write_bytes_per_second") + get_rate("zero_bytes_per_second");
  if (sort_key == "latency")
    return std::max(
        {get_rate("read_latency_seconds"), get_rate("write_latency_seconds"), get_rate("zero_latency_seconds")});
  return get_rate("read_iops") + get_rate("write_iops") + get_rate("zero_iops");
}

std::string format_rates(const Json& volumes, size_t max_row_count) {
  TableRows rows = {{"NAME", "CONNECTIONS", "READS/S", "WRITES/S", "TRIMS/S", "READ", "WRITE", "TRIM", "READ MS",
                     "WRITE MS", "TRIM MS", "LIMITED", "OVERLOADED", "ERRORS"}};
  for (const Json& rates : volumes) {
    if (rows.size() > max_row_count) break;
    const auto get_rate = [&](const char* key) { return rates.at(key).get<double>(); };
    const auto format_count = [&](const char* key) { return fmt::format("{:.0f}", get_rate(key)); };
    const auto format_latency = [&](const char* key) {
      return get_rate(key) == 0 ? "-" : fmt::format("{:.2f}", get_rate(key) * 1000);
    };
    const auto format_fraction = [&](const char* key) { return fmt::format("{:.0f}%", get_rate(key) * 100); };
    rows.push_back({rates.at("name"), format_count("connection_count"), format_count("read_iops"),
                    format_count("write_iops"), format_count("zero_iops"),
                    format_rate(rates.at("read_bytes_per_second")), format_rate(rates.at("write_bytes_per_second")),
                    format_rate(rates.at("zero_bytes_per_second")), format_latency("read_latency_seconds"),
                    format_latency("write_latency_seconds"), format_latency("zero_latency_seconds"),
                    format_fraction("limited_fraction"), format_fraction("overloaded_fraction"),
                    format_count("error_count")});
  }
  add_set_column(volumes, rows);
  return format_table(rows);
}

// Shows the first volumes that fit on the terminal, with lines that may wrap.
std::string format_screen(const Json& volumes, const winsize& window) {
  const size_t table_width = format_rates(volumes, window.ws_row).find('\n');
  const size_t lines_per_row =
      window.ws_col == 0 || volumes.empty() ? 1 : divide_rounding_up(table_width, window.ws_col);
  // The count of omitted volumes, a blank line and the cursor take three lines, and the heading takes one row.
  const size_t row_count = std::max<size_t>((window.ws_row - 3) / lines_per_row, 2) - 1;
  std::string table = format_rates(volumes, row_count);
  if (volumes.size() > row_count) table += fmt::format("\n... and {} more", volumes.size() - row_count);
  return table;
}

Status run_top(const CommandContext& context, const TopOptions& options) {
  Result<Sample> previous = take_sample(context, options);
  ECVOL_RETURN_IF_ERROR(previous.status());
  for (uint64_t index = 0; index < options.report_count; ++index) {
    std::this_thread::sleep_for(options.interval);
    Result<Sample> current = take_sample(context, options);
    ECVOL_RETURN_IF_ERROR(current.status());
    std::vector<Json> volumes;
    for (const auto& [identity, volume] : current->volumes) {
      // In a fleet, the volume may be an old one whose set was down.
      const Json& previous_volume =
          previous->volumes.try_emplace(identity, volume.contains("set") ? volume : Json::object()).first->second;
      volumes.push_back(compute_rates(previous_volume, volume, to_seconds(current->time - previous->time)));
    }
    std::ranges::sort(volumes, {}, [&](const Json& rates) {
      return std::pair(-get_sort_value(rates, options.sort_key), rates.at("name").get<std::string>());
    });
    winsize window{};
    const bool is_terminal = ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0;
    if (window.ws_row < 3) window.ws_row = kDefaultTerminalRowCount;  // A serial console reports no size.
    std::string text = is_terminal ? format_screen(volumes, window) : format_rates(volumes, SIZE_MAX);
    if (is_terminal && options.report_count == UINT64_MAX) {
      text.insert(0, "\x1b[H\x1b[2J");
    } else {
      text += "\n";
    }
    CommandContext().print_result({}, context.is_json ? format_json(volumes) : text);
    previous = std::move(current);
  }
  return {};
}

}  // namespace

void add_set_column(const Json& volumes, TableRows& rows) {
  if (volumes.empty() || !volumes[0].contains("set")) return;
  for (size_t index = 0; index < rows.size(); ++index)
    rows[index].insert(rows[index].begin() + 1, index == 0 ? "SET" : volumes[index - 1].value("set", ""));
}

void add_volume_top_command(CLI::App& volume_group, CommandContext& context) {
  add_volume_top_command(volume_group, context, add_admin_command, [](const CommandContext& current_context) {
    return current_context.make_client().send_request("volume/statistics");
  });
}

CLI::App& add_volume_top_command(CLI::App& volume_group, CommandContext& context, decltype(add_command) add_subcommand,
                                 const StatisticsReader& read_statistics) {
  const auto options = std::make_shared<TopOptions>(TopOptions{.read_statistics = read_statistics});
  CLI::App& top =
      add_subcommand(volume_group, context,
                     {"top", "Show each volume's IOPS, bandwidth, latency and throttling, the busiest first",
                      "ecvol volume top --sort bytes"},
                     [&context, options] { return run_top(context, *options); });
  add_duration_option(
      top, "--interval", [=](Duration interval) { options->interval = std::max<Duration>(interval, 10ms); },
      "Time between reports (default: 1s)");
  top.add_option("-n,--count", options->report_count, "Number of reports (default: until interrupted)")
      ->check(CLI::Range(1, 1'000'000'000));
  top.add_option("--sort", options->sort_key, "The order of the volumes (default: iops)")
      ->check(CLI::IsMember({"iops", "bytes", "latency"}));
  return top;
}

}  // namespace ecvol
