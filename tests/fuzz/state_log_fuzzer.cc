// Feeds state logs to Validity, and checks that the marks of an accepted log behave as sets. The first byte
// selects the valid log that the rest modifies.
#include "engine/metadata/validity.h"
#include "fuzz/fuzz_input.h"
#include "unit/format/example_set.h"
#include "unit/metadata/snapshot.h"

namespace ecvol {
namespace {

constexpr size_t kMaxListedRowCount = 6000;
// Its rows span two parts of a RowSet.
const Layout kLayout = make_layout(2, 1, 70 * kGiB);

// A snapshot with `row_count` marks, `stride` rows apart, and then one change.
std::vector<uint8_t> make_log(uint64_t row_count, uint64_t stride) {
  Validity validity(kLayout);
  Checkpoint checkpoint;
  for (uint64_t index = 0; index < row_count; ++index) validity.add_mark(0, RowMark::kDirty, index * stride);
  validity.add_mark(1, RowMark::kLost, kLayout.get_row_count() - 1);
  StateLog log = make_snapshot(kLayout, validity);
  validity.add_mark(0, RowMark::kDirty, 70);
  log.append_bytes(validity.take_changes(checkpoint));
  return std::move(log.bytes);
}

std::vector<uint64_t> list_checked_marks(const Validity& validity, uint32_t slot, RowMark mark) {
  std::vector<uint64_t> rows = validity.list_marks(slot, mark, {0, kLayout.get_row_count()}, kMaxListedRowCount);
  ECVOL_CHECK(rows.size() == std::min<uint64_t>(validity.count_marks(slot, mark), kMaxListedRowCount));
  ECVOL_CHECK(std::ranges::adjacent_find(rows, std::greater_equal<>()) == rows.end());
  for (size_t index = 0; index < rows.size(); index += 1 + rows.size() / 16) {
    ECVOL_CHECK(validity.has_mark(slot, mark, rows[index]));
  }
  return rows;
}

void use_log(Bytes log) {
  Checkpoint checkpoint;
  Validity validity(kLayout);
  if (!validity.decode_state(checkpoint, log)) return;
  Validity copy(kLayout);
  ECVOL_CHECK(copy.decode_state(checkpoint, make_snapshot(kLayout, validity).bytes));
  for (uint32_t slot = 0; slot < kLayout.get_slot_count(); ++slot) {
    for (const RowMark mark : kRowMarks) {
      ECVOL_CHECK(list_checked_marks(validity, slot, mark) == list_checked_marks(copy, slot, mark));
    }
    validity.reset_slot(slot, 0);
    validity.clear_damage(slot, {0, kLayout.get_row_count()});
    for (const RowMark mark : kRowMarks) ECVOL_CHECK(list_checked_marks(validity, slot, mark).empty());
  }
}

}  // namespace
}  // namespace ecvol

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using ecvol::make_log;
  // No log, then array, several array, run, run with offsets, and bitset containers.
  static const std::vector<std::vector<uint8_t>> logs = {
      {}, make_log(3, 2), make_log(6, 30'000), make_log(50, 1), make_log(4 * 65536 + 9, 1), make_log(4200, 2)};
  if (size == 0) return -1;
  ecvol::use_log(ecvol::apply_difference(logs[data[0] % logs.size()], {data + 1, size - 1}));
  return 0;
}
