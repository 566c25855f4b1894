#include "tools/bench/chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace ecvol {
namespace {

constexpr double kWidth = 960;
constexpr double kLeft = 60;
constexpr double kRight = kWidth - 20;
constexpr const char* kShadeColor = "#fdf0dc";

struct Series {
  const char* label;
  const char* color;
  std::vector<std::pair<double, double>> points;  // Seconds and value.
};

struct Panel {
  const char* title;
  double top = 0;
  double height = 0;
  std::vector<double> ticks;  // Ascending. The first and the last are the limits of the axis.
  bool is_logarithmic = false;
  std::vector<Series> series;

  double get_y(double value) const {
    const auto scale = [this](double input) { return is_logarithmic ? std::log(input) : input; };
    const double offset = scale(std::clamp(value, ticks.front(), ticks.back())) - scale(ticks.front());
    return top + height * (1 - offset / (scale(ticks.back()) - scale(ticks.front())));
  }
};

template <typename Sample>
Series make_series(const char* label, const char* color, const std::vector<Sample>& samples, double Sample::* field,
                   double factor = 1) {
  Series series{.label = label, .color = color};
  for (const Sample& sample : samples) series.points.emplace_back(sample.seconds, sample.*field * factor);
  return series;
}

template <typename Sample>
double find_maximum(const std::vector<Sample>& samples, double Sample::* field) {
  return samples.empty() ? 0 : std::ranges::max(samples, {}, field).*field;
}

// The smallest of 1, 2 or 5 times a power of ten that divides `range` into at most `max_count` steps.
double choose_step(double range, int max_count) {
  const double magnitude = std::pow(10, std::floor(std::log10(range / max_count)));
  for (const double factor : {1, 2, 5}) {
    if (range / (factor * magnitude) <= max_count) return factor * magnitude;
  }
  return 10 * magnitude;
}

std::vector<double> make_linear_ticks(double max_value) {
  const double step = choose_step(max_value, 4);
  std::vector<double> ticks = {0};
  while (ticks.back() < max_value) ticks.push_back(ticks.back() + step);
  return ticks;
}

std::vector<double> make_latency_ticks(double max_ms) {
  std::vector<double> ticks = {0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10};
  while (ticks.back() < max_ms) ticks.push_back(ticks.back() * 10);
  return ticks;
}

using TimeRange = std::pair<double, double>;  // In seconds.

std::vector<TimeRange> list_unhealthy_ranges(const std::vector<ProgressSample>& samples) {
  std::vector<TimeRange> ranges;
  for (auto first = samples.begin(); first != samples.end();) {
    const auto last = std::ranges::find(first, samples.end(), !first->is_healthy, &ProgressSample::is_healthy);
    if (!first->is_healthy) ranges.emplace_back(first->seconds, (last - 1)->seconds);
    first = last;
  }
  return ranges;
}

class Chart {
 public:
  Chart(double end_seconds, std::vector<TimeRange> shaded_ranges)
      : end_seconds_(std::max(0.1, end_seconds)), shaded_ranges_(std::move(shaded_ranges)) {}

  double get_x(double seconds) const { return kLeft + (kRight - kLeft) * std::min(seconds / end_seconds_, 1.0); }

  void draw_text(double x, double y, std::string_view text, std::string_view attributes = "") {
    body_ += fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", x, y, attributes,
                         absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}}));
  }

  void draw_panel(const Panel& panel) {
    draw_shaded_ranges(panel);
    draw_text(kLeft, panel.top - 8, panel.title, "font-weight='bold'");
    for (const double tick : panel.ticks) {
      const double y = panel.get_y(tick);
      body_ += fmt::format("<path d='M{} {:.1f}H{}' stroke='#ddd'/>\n", kLeft, y, kRight);
      draw_text(kLeft - 6, y + 4, fmt::format("{:g}", tick), "text-anchor='end'");
    }
    double legend_x = kRight - 105.0 * panel.series.size();
    for (const Series& series : panel.series) {
      body_ +=
          fmt::format("<path d='M{} {}h18' stroke='{}' stroke-width='3'/>\n", legend_x, panel.top - 12, series.color);
      draw_text(legend_x + 23, panel.top - 8, series.label);
      legend_x += 105;
      body_ += fmt::format("<polyline fill='none' stroke='{}' stroke-width='1.2' points='", series.color);
      for (const auto& [seconds, value] : series.points) {
        // An interval in which nothing completed has no latency.
        if (value > 0 || !panel.is_logarithmic)
          body_ += fmt::format("{:.1f},{:.1f} ", get_x(seconds), panel.get_y(value));
      }
      body_ += "'/>\n";
    }
  }

  void draw_time_axis(double y, std::string_view caption) {
    const double step = choose_step(end_seconds_, 12);
    for (int index = 0; index * step <= end_seconds_; ++index) {
      draw_text(get_x(index * step), y, fmt::format("{:g}", index * step), "text-anchor='middle'");
    }
    draw_text((kLeft + kRight) / 2, y + 20, caption, "text-anchor='middle'");
  }

  std::string format_document(double height) const {
    return fmt::format(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{0}' height='{1}' viewBox='0 0 {0} {1}' "
        "font-family='sans-serif' font-size='12' fill='#222'>\n<rect width='{0}' height='{1}' "
        "fill='#fff'/>\n{2}</svg>\n",
        kWidth, height, body_);
  }

 private:
  void draw_shaded_ranges(const Panel& panel) {
    for (const auto& [begin, end] : shaded_ranges_) {
      body_ += fmt::format("<rect x='{:.1f}' y='{}' width='{:.1f}' height='{}' fill='{}'/>\n", get_x(begin), panel.top,
                           get_x(end) - get_x(begin), panel.height, kShadeColor);
    }
  }

  double end_seconds_;
  std::vector<TimeRange> shaded_ranges_;
  std::string body_;
};

}  // namespace

std::string draw_timeline_chart(std::string_view title, const Timeline& timeline) {
  const std::vector<LatencySample>& latencies = timeline.latencies;
  const std::vector<ProgressSample>& progress = timeline.progress;
  Chart chart(find_maximum(latencies, &LatencySample::seconds), list_unhealthy_ranges(progress));
  chart.draw_text(kLeft, 24, title, "font-size='15' font-weight='bold'");
  chart.draw_panel({.title = "Latency in each 100 ms (ms)",
                    .top = 60,
                    .height = 250,
                    .ticks = make_latency_ticks(find_maximum(latencies, &LatencySample::max_ms)),
                    .is_logarithmic = true,
                    .series = {make_series("maximum", "#bbb", latencies, &LatencySample::max_ms),
                               make_series("read p99", "#009e73", latencies, &LatencySample::read_p99_ms),
                               make_series("write p50", "#56b4e9", latencies, &LatencySample::write_p50_ms),
                               make_series("write p99", "#0b4f9e", latencies, &LatencySample::write_p99_ms)}});
  chart.draw_panel({.title = "Rebuild progress (%)",
                    .top = 350,
                    .height = 100,
                    .ticks = {0, 50, 100},
                    .series = {make_series("checkpoint", "#999", progress, &ProgressSample::checkpoint_fraction, 100),
                               make_series("cursor", "#d55e00", progress, &ProgressSample::cursor_fraction, 100)}});
  chart.draw_panel({.title = "Destage backlog (MiB)",
                    .top = 490,
                    .height = 80,
                    .ticks = make_linear_ticks(std::max(1.0, find_maximum(progress, &ProgressSample::backlog_mib))),
                    .series = {make_series("backlog", "#8e44ad", progress, &ProgressSample::backlog_mib)}});
  chart.draw_time_axis(588, "Seconds. Shaded: a disk is lost or rebuilding.");
  return chart.format_document(620);
}

std::string draw_interval_chart(std::string_view title, const std::vector<IntervalSample>& intervals) {
  std::vector<std::pair<std::string_view, TimeRange>> phases;
  double end_seconds = 0;
  for (const IntervalSample& sample : intervals) {
    if (phases.empty() || phases.back().first != sample.phase)
      phases.emplace_back(sample.phase, TimeRange(end_seconds, 0));
    end_seconds = phases.back().second.second = sample.seconds;
  }
  std::vector<TimeRange> shaded_ranges;
  for (size_t index = 1; index < phases.size(); index += 2) shaded_ranges.push_back(phases[index].second);
  Chart chart(end_seconds, shaded_ranges);
  chart.draw_text(kLeft, 24, title, "font-size='15' font-weight='bold'");
  for (size_t index = 0; index < phases.size(); ++index) {
    const auto& [name, range] = phases[index];
    chart.draw_text(chart.get_x((range.first + range.second) / 2), index % 2 == 0 ? 46 : 60, name,
                    "text-anchor='middle'");
  }
  const auto select_field = [&](const char* label, const char* color, double IntervalSample::* field) {
    return make_series(label, color, intervals, field);
  };
  chart.draw_panel({.title = "Latency (ms)",
                    .top = 90,
                    .height = 200,
                    .ticks = make_latency_ticks(find_maximum(intervals, &IntervalSample::max_ms)),
                    .is_logarithmic = true,
                    .series = {select_field("maximum", "#bbb", &IntervalSample::max_ms),
                               select_field("read p99", "#009e73", &IntervalSample::read_p99_ms),
                               select_field("write p99", "#0b4f9e", &IntervalSample::write_p99_ms)}});
  double top = 330;
  for (const auto& [panel_title, label, field] :
       {std::tuple("Tenant writes per second", "mean", &IntervalSample::writes_per_second),
        {"Rebuild, catch-up or scrub (GB/s)", "mean", &IntervalSample::gb_per_second},
        {"Checksum log (% full)", "maximum", &IntervalSample::log_percent},
        {"Destage backlog (MiB)", "maximum", &IntervalSample::backlog_mib},
        {"Controller memory without the checksum cache (GiB)", "maximum", &IntervalSample::memory_gib},
        {"Bytes written per tenant byte", "mean", &IntervalSample::write_amplification}}) {
    chart.draw_panel({.title = panel_title,
                      .top = std::exchange(top, top + 110),
                      .height = 70,
                      .ticks = make_linear_ticks(std::max(1.0, find_maximum(intervals, field))),
                      .series = {select_field(label, "#d55e00", field)}});
  }
  chart.draw_time_axis(top - 22, "Seconds. Every second phase is shaded.");
  return chart.format_document(top + 10);
}

}  // namespace ecvol
