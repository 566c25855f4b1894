#include "cli/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "admin/json.h"

namespace ecvol {
namespace {

double get_fraction(uint64_t completed_bytes, uint64_t total_bytes) {
  return total_bytes == 0 ? 0 : std::min(1.0, static_cast<double>(completed_bytes) / static_cast<double>(total_bytes));
}

}  // namespace

std::string format_table(const TableRows& rows, const std::string& indent) {
  std::vector<size_t> widths;
  for (const std::vector<std::string>& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    // A row's last cell may extend over the following columns.
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      widths[column] = std::max(widths[column], escape_control_characters(row[column]).size());
    }
  }
  std::vector<std::string> lines;
  for (const std::vector<std::string>& row : rows) {
    std::string& line = lines.emplace_back(indent);
    for (size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:<{}}  ", escape_control_characters(row[column]), widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&line);
  }
  return absl::StrJoin(lines, "\n");
}

std::string format_progress(uint64_t completed_bytes, uint64_t total_bytes) {
  constexpr size_t kBarWidth = 30;
  const auto filled_width = static_cast<size_t>(get_fraction(completed_bytes, total_bytes) * kBarWidth);
  return fmt::format("[{:-<{}}] {}", std::string(filled_width, '#'), kBarWidth,
                     format_percentage(completed_bytes, total_bytes));
}

std::string format_percentage(uint64_t completed_bytes, uint64_t total_bytes) {
  return fmt::format("{:.1f}%", std::floor(get_fraction(completed_bytes, total_bytes) * 1000) / 10);
}

std::string format_rate(uint64_t bytes_per_second) {
  const auto rate = static_cast<double>(bytes_per_second);
  if (rate >= 1e9) return fmt::format("{:.2f} GB/s", rate / 1e9);
  return rate >= 1e6 ? fmt::format("{:.1f} MB/s", rate / 1e6) : fmt::format("{:.1f} kB/s", rate / 1e3);
}

std::string format_duration(Duration duration) {
  return duration == Duration::zero() ? "0s" : absl::FormatDuration(absl::FromChrono(duration));
}

std::string quote_for_shell(const std::string& word) {
  const auto is_literal = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("_-./:,=+@%").find(character) != std::string_view::npos;
  };
  if (!word.empty() && std::ranges::all_of(word, is_literal)) return word;
  return fmt::format("'{}'", absl::StrReplaceAll(word, {{"'", R"('\'')"}}));
}

}  // namespace ecvol
