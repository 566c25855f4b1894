#include "engine/format/checksum_geometry.h"

#include <algorithm>

namespace ecvol {
namespace {

// A longer log makes merges rarer. This length costs about 1 GiB of memory (journal/checksums.md).
constexpr uint64_t kMaxLogSize = kGiB;
constexpr uint32_t kMinLogRowCount = 32;

uint64_t count_run_extents(std::span<const ExtentRun> runs) {
  uint64_t count = 0;
  for (const ExtentRun& run : runs) count += run.count;
  return count;
}

// Whether the runs are in ascending order, and within the extents of the volumes.
bool are_runs_valid(const Layout& layout, std::span<const ExtentRun> runs) {
  uint64_t next_extent = layout.get_first_volume_extent();
  for (const ExtentRun& run : runs) {
    if (run.first < next_extent || run.count == 0) return false;
    next_extent = uint64_t{run.first} + run.count;
  }
  return next_extent <= layout.extent_count;
}

bool are_replicas_valid(const Layout& layout, const ChecksumGeometry& geometry) {
  std::vector<ExtentRun> runs = geometry.list_all_extents();
  std::ranges::sort(runs, {}, &ExtentRun::first);
  return geometry.replica_extents.empty() ||
         (runs.size() <= kMaxChecksumRunCount && are_runs_valid(layout, geometry.replica_extents) &&
          are_runs_valid(layout, runs) &&
          count_run_extents(geometry.replica_extents) == geometry.get_required_replica_extent_count(layout));
}

}  // namespace

uint64_t ChecksumGeometry::count_extents() const {
  return count_run_extents(extents);
}

std::vector<ExtentRun> ChecksumGeometry::list_all_extents() const {
  std::vector<ExtentRun> runs = extents;
  runs.insert(runs.end(), replica_extents.begin(), replica_extents.end());
  return runs;
}

uint64_t ChecksumGeometry::get_remaining_capacity(const Layout& layout) const {
  return layout.get_capacity() - count_run_extents(list_all_extents()) * layout.get_extent_size();
}

uint64_t ChecksumGeometry::get_array_row(const Layout& layout, uint64_t table_row) const {
  for (const std::vector<ExtentRun>* runs : {&extents, &replica_extents}) {
    for (const ExtentRun& run : *runs) {
      const uint64_t row_count = run.count * layout.get_extent_row_count();
      if (table_row < row_count) return run.first * layout.get_extent_row_count() + table_row;
      table_row -= row_count;
    }
  }
  ECVOL_CHECK(false, table_row);
}

std::optional<uint64_t> ChecksumGeometry::find_table_row(const Layout& layout, uint64_t array_row) const {
  uint64_t earlier_count = 0;
  for (const std::vector<ExtentRun>* runs : {&extents, &replica_extents}) {
    for (const ExtentRun& run : *runs) {
      const uint64_t offset = array_row - run.first * layout.get_extent_row_count();
      const uint64_t row_count = run.count * layout.get_extent_row_count();
      if (offset < row_count) return earlier_count + offset;
      earlier_count += row_count;
    }
  }
  return std::nullopt;
}

uint32_t find_header_mask(std::span<const HeaderMask> masks, uint32_t term) {
  const auto later = std::ranges::upper_bound(masks, term, {}, &HeaderMask::first_term);
  return later == masks.begin() ? 0 : std::prev(later)->mask;
}

void ChecksumRecord::set_header_mask(uint32_t term, uint32_t mask) {
  if (!header_masks.empty() && header_masks.back().mask == mask) return;
  if (header_masks.size() == kMaxHeaderMaskCount) {
    // The first mask may be in use until the pass for the last one has ended. A later start then adds `mask`.
    if (has_earlier_headers) return;
    header_masks.erase(header_masks.begin());
  }
  header_masks.push_back({term, mask});
  has_earlier_headers = log_head != 0;
}

bool ChecksumRecord::is_valid(const Layout& layout) const {
  if (!geometry.exists()) return true;
  uint64_t next_row = uncovered_rows.end;
  for (const RowRange rows : later_uncovered_rows) {
    if (uncovered_rows.get_count() == 0 || rows.begin < next_row || rows.end <= rows.begin) return false;
    next_row = rows.end;
  }
  const auto is_in_range = [](uint64_t value, uint64_t maximum) { return value >= 1 && value <= maximum; };
  return are_runs_valid(layout, geometry.extents) && geometry.extents.size() <= kMaxChecksumRunCount &&
         is_in_range(geometry.block_row_count, kMaxTableBlockEntryCount / layout.data_count) &&
         is_in_range(geometry.region_row_count, 256) && is_in_range(geometry.step_region_count, kLogBlockRecordCount) &&
         geometry.log_row_count >= kMinLogRowCount && geometry.get_step_log_row_count(layout) != 0 &&
         geometry.count_extents() == geometry.get_required_extent_count(layout) && log_tail <= log_head &&
         log_head - log_tail <= geometry.get_max_log_length() &&
         is_in_range(pass_heads.size(), geometry.get_section_count(layout)) &&
         std::ranges::max(pass_heads) <= log_head && next_region % geometry.step_region_count == 0 &&
         next_region < geometry.get_region_count(layout) && uncovered_rows.begin <= uncovered_rows.end &&
         next_row <= layout.get_row_count() &&
         std::max(unconverted_row_count, uncomputed_row_count) <= layout.get_row_count() &&
         header_masks.size() <= kMaxHeaderMaskCount &&
         std::ranges::is_sorted(header_masks, {}, &HeaderMask::first_term) && are_replicas_valid(layout, geometry) &&
         log_terms.size() <= kMaxLogTermCount && std::ranges::is_sorted(log_terms, {}, &LogTerm::first_sequence);
}

void ChecksumRecord::append_log_row(uint32_t term) {
  if (log_terms.empty() || log_terms.back().term != term) log_terms.push_back({log_head, term});
  while (log_terms.size() > kMaxLogTermCount || (log_terms.size() > 1 && log_terms[1].first_sequence <= log_tail))
    log_terms.erase(log_terms.begin());
  ++log_head;
}

uint32_t ChecksumRecord::find_log_term(uint64_t sequence) const {
  const auto later = std::ranges::upper_bound(log_terms, sequence, {}, &LogTerm::first_sequence);
  return later == log_terms.begin() ? 0 : std::prev(later)->term;
}

uint64_t ChecksumRecord::count_uncovered_rows() const {
  uint64_t count = uncovered_rows.get_count();
  for (const RowRange rows : later_uncovered_rows) count += rows.get_count();
  return count;
}

void ChecksumRecord::advance_merge(const Layout& layout, uint64_t start_sequence) {
  const uint64_t section_region_count = geometry.get_section_region_count(layout);
  pass_heads.resize(geometry.get_section_count(layout));
  if (next_region % section_region_count == 0) pass_heads[next_region / section_region_count] = start_sequence;
  next_region += geometry.step_region_count;
  if (next_region >= geometry.get_region_count(layout)) next_region = 0;
  if (next_region % section_region_count == 0)
    log_tail = std::max(log_tail, pass_heads[next_region / section_region_count]);
}

std::vector<uint64_t> ChecksumRecord::list_section_tails(const Layout& layout) const {
  std::vector<uint64_t> tails(geometry.get_section_count(layout), log_tail);
  // The merge may have begun this section without finishing it.
  const uint64_t current_section = next_region / geometry.get_section_region_count(layout);
  for (size_t section = 0; section < pass_heads.size(); ++section) {
    if (section != current_section) tails[section] = std::max(log_tail, pass_heads[section]);
  }
  return tails;
}

uint64_t ChecksumRecord::predict_log_length(const Layout& layout, double step_row_count) const {
  const uint64_t step_count = geometry.get_step_count(layout);
  const uint64_t section_step_count = geometry.get_section_step_count(layout);
  uint64_t step = next_region / geometry.step_region_count;
  uint64_t tail = log_tail;
  uint64_t max_length = 0;
  for (uint64_t elapsed_count = 0; elapsed_count < step_count;) {
    const uint64_t section_end = std::min(step_count, (step / section_step_count + 1) * section_step_count);
    elapsed_count += section_end - std::exchange(step, section_end % step_count);
    max_length = std::max(max_length,
                          log_head + static_cast<uint64_t>(static_cast<double>(elapsed_count) * step_row_count) - tail);
    if (const uint64_t section = step / section_step_count; section < pass_heads.size())
      tail = std::max(tail, pass_heads[section]);
  }
  return max_length;
}

ChecksumGeometry compute_checksum_geometry(const Layout& layout, const ChecksumTableOptions& options) {
  ChecksumGeometry geometry{
      .block_row_count = std::min<uint32_t>(options.block_row_count, kMaxTableBlockEntryCount / layout.data_count),
      .step_region_count = options.step_region_count};
  const uint64_t table_row_count =
      divide_rounding_up(layout.get_row_count(), uint64_t{geometry.block_row_count} * layout.data_count);
  geometry.region_row_count = std::min<uint64_t>(options.region_row_count, table_row_count);
  // The log is as large as the table. A small set gets more, because the log's window bounds the write rate.
  const uint64_t small_set_row_count = layout.get_row_count() / (options.has_replica_extents ? 256 : 64);
  const uint64_t preferred_row_count = std::max(table_row_count, std::min<uint64_t>(small_set_row_count, 512));
  geometry.log_row_count =
      std::max<uint64_t>({std::min(preferred_row_count, kMaxLogSize / kBlockSize / layout.data_count),
                          4 * geometry.get_step_count(layout), kMinLogRowCount});
  return geometry;
}

Result<ChecksumGeometry> place_checksum_table(const Layout& layout, const FormatOptions& options) {
  if (!options.checksum_table) return ChecksumGeometry{};
  ChecksumGeometry geometry = compute_checksum_geometry(layout, *options.checksum_table);
  const auto count = static_cast<uint32_t>(geometry.get_required_extent_count(layout));
  const auto replica_count = static_cast<uint32_t>(
      options.checksum_table->has_replica_extents ? geometry.get_required_replica_extent_count(layout) : 0);
  if (layout.get_first_volume_extent() + count + replica_count >= layout.extent_count) {
    Layout smallest = layout;
    smallest.extent_count = layout.get_first_volume_extent() + count + replica_count + 1;
    return make_error(ErrorCode::kInvalidArgument, "the disk is too small: a {}+{} set needs at least {} bytes",
                      layout.data_count, layout.parity_count, smallest.get_required_disk_size());
  }
  const auto first = static_cast<uint32_t>(options.is_checksum_table_last ? layout.extent_count - count
                                                                          : layout.get_first_volume_extent());
  geometry.extents = {{first, count}};
  const uint32_t replica_end = options.is_checksum_table_last ? first : layout.extent_count;
  if (replica_count != 0) geometry.replica_extents = {{replica_end - replica_count, replica_count}};
  return geometry;
}

}  // namespace ecvol
