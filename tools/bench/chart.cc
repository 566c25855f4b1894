#include "tools/bench/chart.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace ecvol {
namespace {

constexpr double kWidth = 960;
constexpr double kHeight = 620;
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

class Chart {
 public:
  explicit Chart(const Timeline& timeline)
      : timeline_(timeline), end_seconds_(std::max(0.1, find_maximum(timeline.latencies, &LatencySample::seconds))) {}

  void draw_text(double x, double y, std::string_view text, std::string_view attributes = "") {
    body_ += fmt::format("<text x='{:.1f}' y='{:.1f}' {}>{}</text>\n", x, y, attributes,
                         absl::StrReplaceAll(std::string(text), {{"&", "&amp;"}, {"<", "&lt;"}}));
  }

  void draw_panel(const Panel& panel) {
    draw_unhealthy_intervals(panel);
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

  void draw_time_axis(double y) {
    const double step = choose_step(end_seconds_, 12);
    for (int index = 0; index * step <= end_seconds_; ++index) {
      draw_text(get_x(index * step), y, fmt::format("{:g}", index * step), "text-anchor='middle'");
    }
    draw_text((kLeft + kRight) / 2, y + 20, "Seconds. Shaded: a disk is lost or rebuilding.", "text-anchor='middle'");
  }

  std::string format_document() const {
    return fmt::format(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{0}' height='{1}' viewBox='0 0 {0} {1}' "
        "font-family='sans-serif' font-size='12' fill='#222'>\n<rect width='{0}' height='{1}' "
        "fill='#fff'/>\n{2}</svg>\n",
        kWidth, kHeight, body_);
  }

 private:
  double get_x(double seconds) const { return kLeft + (kRight - kLeft) * std::min(seconds / end_seconds_, 1.0); }

  void draw_unhealthy_intervals(const Panel& panel) {
    const std::vector<ProgressSample>& samples = timeline_.progress;
    for (auto first = samples.begin(); first != samples.end();) {
      const auto last = std::ranges::find(first, samples.end(), !first->is_healthy, &ProgressSample::is_healthy);
      if (!first->is_healthy) {
        const double x = get_x(first->seconds);
        body_ += fmt::format("<rect x='{:.1f}' y='{}' width='{:.1f}' height='{}' fill='{}'/>\n", x, panel.top,
                             get_x((last - 1)->seconds) - x, panel.height, kShadeColor);
      }
      first = last;
    }
  }

  const Timeline& timeline_;
  double end_seconds_;
  std::string body_;
};

}  // namespace

std::string draw_timeline_chart(std::string_view title, const Timeline& timeline) {
  const std::vector<LatencySample>& latencies = timeline.latencies;
  const std::vector<ProgressSample>& progress = timeline.progress;
  Chart chart(timeline);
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
  chart.draw_time_axis(588);
  return chart.format_document();
}

}  // namespace ecvol
