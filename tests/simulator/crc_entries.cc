#include "simulator/crc_entries.h"

#include "engine/checkpoint/disk_handle.h"
#include "engine/checksum_store/table_writes.h"

namespace ecvol::simulator {
namespace {

std::vector<LogRecord> list_crc_entries(TestSet& set, const Layout& layout, const ChecksumGeometry& geometry) {
  std::vector<LogRecord> records;
  for (uint64_t row = 0; row < layout.get_row_count(); ++row) {
    if (geometry.find_table_row(layout, row)) continue;
    for (const uint32_t position : layout.get_data_positions()) {
      const DiskMedia& media = set.get_disk(layout.get_member(row, position)).get_media();
      const uint32_t entry = compute_crc_entry(get_content(media.get_block(layout.get_row_offset(row) / kBlockSize)));
      records.push_back(LogRecord::make_entry({row, position}, entry));
    }
  }
  return records;
}

Task<Status> append_log_rows(TestSet& set, uint32_t member, const std::vector<RowUpdate>& log_rows) {
  Cluster& cluster = set.get_cluster();
  Result<DiskHandle> disk =
      co_await DiskHandle::reserve(cluster.get_connector(), cluster.get_address(set.get_disk(member)), 1s);
  if (!disk.ok()) co_return disk.status();
  Superblock superblock = *read_superblock(set.get_disk(member));
  const Layout& layout = superblock.layout;
  for (const RowUpdate& update : log_rows) {
    const Block& block = update.blocks[layout.get_position(update.row, member)].block;
    ECVOL_CO_RETURN_IF_ERROR(co_await disk->write_bytes(layout.get_row_offset(update.row), block.get_bytes()));
  }
  ChecksumRecord& record = superblock.checkpoint.checksums;
  record.log_head += log_rows.size();
  record.unconverted_row_count = layout.get_row_count();
  ECVOL_CHECK(record.is_valid(layout));
  co_return co_await disk->write_superblock(superblock);
}

}  // namespace

void stop_and_store_crc_entries(TestSet& set) {
  Scheduler& scheduler = set.get_scheduler();
  set.require_ok(scheduler.run_task(set.get_cluster().stop_controller(set.get_node(), StopMode::kDrain)));
  const Superblock superblock = *read_superblock(set.get_disk(0));
  const Layout& layout = superblock.layout;
  const ChecksumRecord& record = superblock.checkpoint.checksums;
  const std::vector<LogRecord> records = list_crc_entries(set, layout, record.geometry);
  const Bytes payload(reinterpret_cast<const uint8_t*>(records.data()), records.size() * kLogRecordSize);
  ecvol::Counters counters;
  const Context context(layout, {}, superblock.checkpoint.id.term, counters, nullptr);
  constexpr size_t kBlockPayloadSize = kLogBlockRecordCount * kLogRecordSize;
  std::vector<RowUpdate> log_rows;
  for (size_t offset = 0; offset < payload.size(); offset += layout.data_count * kBlockPayloadSize) {
    const uint64_t sequence = record.log_head + log_rows.size();
    log_rows.push_back(encode_table_row(context,
                                        record.geometry.get_array_row(layout, sequence % record.geometry.log_row_count),
                                        {static_cast<uint32_t>(context.term), sequence}, record.header_masks,
                                        payload.subspan(offset), kBlockPayloadSize));
  }
  for (const uint32_t member : layout.get_all_members())
    set.require_ok(scheduler.run_task(append_log_rows(set, member, log_rows)));
}

}  // namespace ecvol::simulator
