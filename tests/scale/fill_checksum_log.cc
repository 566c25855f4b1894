// Fills the checksum log of a stopped set without data as hours of uniform writes would: with entries of random blocks,
// up to its limit with a merge that is behind. The entries are those of zeros, so the set stays consistent.
#include <CLI/CLI.hpp>
#include <random>

#include "drivers/system/system_connector.h"
#include "engine/checksum_store/table_writes.h"
#include "engine/membership/disk_handle.h"
#include "io/event_loop.h"

namespace ecvol {
namespace {

Task<Status> write_log_row(const Context& context, const ChecksumGeometry& geometry, uint64_t sequence,
                           std::mt19937_64& random, std::vector<DiskHandle>& disks) {
  const Layout& layout = context.layout;
  const uint64_t first_row = layout.get_first_volume_extent() * layout.get_extent_row_count();
  std::uniform_int_distribution<uint64_t> rows(first_row, geometry.get_array_row(layout, 0) - 1);
  std::vector<LogRecord> records(layout.data_count * kLogBlockRecordCount);
  for (LogRecord& record : records)
    record = LogRecord::make_entry({rows(random), static_cast<uint32_t>(random() % layout.data_count)}, 0);
  const RowUpdate update =
      encode_table_row(context, geometry.get_array_row(layout, sequence), {1, sequence},
                       {reinterpret_cast<const uint8_t*>(records.data()), records.size() * kLogRecordSize},
                       kLogBlockRecordCount * kLogRecordSize);
  std::vector<Task<Status>> writes;
  for (const auto& [position, block] : update.blocks) {
    writes.push_back(disks[layout.get_member(update.row, position)].write_bytes(layout.get_row_offset(update.row),
                                                                                block.get_bytes()));
  }
  co_return co_await run_all_checked(std::move(writes));
}

Task<Status> fill_log(std::vector<std::string> addresses) {
  SystemDiskConnector connector;
  std::vector<DiskHandle> disks;
  std::vector<Superblock> superblocks;
  for (const std::string& address : addresses) {
    Result<DiskHandle> disk = co_await DiskHandle::reserve(connector, address, 10s);
    ECVOL_CO_RETURN_IF_ERROR(disk.status());
    const Result<Superblock> superblock = co_await disks.emplace_back(*std::move(disk)).read_superblock();
    ECVOL_CO_RETURN_IF_ERROR(superblock.status());
    superblocks.push_back(*superblock);
  }
  const Layout layout = superblocks.front().layout;
  ChecksumRecord record{.geometry = superblocks.front().checkpoint.checksums.geometry};
  const ChecksumGeometry& geometry = record.geometry;
  for (uint64_t step = 0; step + 1 < geometry.get_step_count(layout); ++step)
    record.advance_merge(
        layout, std::exchange(record.log_head, static_cast<double>(step + 1) * geometry.get_step_interval(layout)));
  record.log_head +=
      geometry.get_max_log_length() - record.predict_log_length(layout, geometry.get_step_log_row_count(layout));
  Counters counters;
  const Context context(layout, {}, 1, counters, nullptr);
  std::mt19937_64 random(1);
  for (uint64_t sequence = 0; sequence < record.log_head; ++sequence)
    ECVOL_CO_RETURN_IF_ERROR(co_await write_log_row(context, geometry, sequence, random, disks));
  for (size_t index = 0; index < disks.size(); ++index) {
    superblocks[index].checkpoint.checksums = record;
    ECVOL_CO_RETURN_IF_ERROR(co_await disks[index].write_superblock(superblocks[index]));
  }
  co_return Status{};
}

}  // namespace
}  // namespace ecvol

int main(int argc, char** argv) {
  CLI::App app("Fills the checksum log of a new, stopped set");
  std::vector<std::string> addresses;
  app.add_option("disks", addresses, "The members, in index order")->required();
  CLI11_PARSE(app, argc, argv);
  const auto thread = ecvol::EventLoopThread::start();
  const ecvol::Status status =
      thread.ok() ? ecvol::start_with_future((*thread)->get_loop(), ecvol::fill_log(addresses)).get() : thread.status();
  if (!status.ok()) fmt::print(stderr, "{}\n", ecvol::get_message(status));
  return status.ok() ? 0 : 1;
}
