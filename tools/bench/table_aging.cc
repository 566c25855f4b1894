#include "tools/bench/table_aging.h"

#include <future>

#include "engine/checksum_store/table_writes.h"
#include "engine/format/metadata_layout.h"
#include "io/event_loop.h"
#include "tools/disk_server/backing_file.h"
#include "tools/test_data/random.h"

namespace ecvol {
namespace {

using MemberFiles = std::vector<std::unique_ptr<BackingFile>>;

constexpr uint32_t kTerm = 1;  // That of `ecvol format`.
constexpr WriteVersion kRegionWriteVersion{.term = kTerm, .serial = 2};
// The mean at 150,000 writes/s.
constexpr size_t kRecordsPerLogBlock = 300;

// The write versions are spread over the log in region order, as merges at a constant rate leave them.
std::vector<LogRecord> make_log_records(const Layout& layout, const ChecksumRecord& record, uint64_t sequence) {
  const uint64_t region_count = record.geometry.get_region_count(layout);
  std::vector<LogRecord> records;
  for (uint64_t region = region_count * sequence / record.log_head;
       region < region_count * (sequence + 1) / record.log_head; ++region) {
    records.push_back(LogRecord::make_region_write_version(region, kRegionWriteVersion));
  }
  for (Random random(sequence); records.size() < layout.data_count * kRecordsPerLogBlock;) {
    const BlockLocation location = layout.locate_block(random.draw_below(layout.get_block_count()));
    if (!record.geometry.find_table_row(layout, location.row)) records.push_back(LogRecord::make_entry(location, 0));
  }
  return records;
}

// Writes the regions and the log rows whose index is `thread_index` modulo `thread_count`.
Status write_table_rows(const Context& context, const ChecksumRecord& record, const MemberFiles& files,
                        uint64_t thread_index, uint64_t thread_count) {
  const Layout& layout = context.layout;
  const ChecksumGeometry& geometry = record.geometry;
  const auto write_row = [&](uint64_t table_row, WriteVersion write_version, std::span<const LogRecord> records) {
    const RowUpdate update =
        encode_table_row(context, geometry.get_array_row(layout, table_row), write_version, record.header_masks,
                         {reinterpret_cast<const uint8_t*>(records.data()), records.size_bytes()},
                         kLogBlockRecordCount * kLogRecordSize);
    Status status;
    for (const auto& [position, block] : update.blocks) {
      const BackingFile& file = *files[layout.get_member(update.row, position)];
      status.Update(file.write_bytes(layout.get_row_offset(update.row), block.get_bytes()));
    }
    return status;
  };
  for (uint64_t region = thread_index; region < geometry.get_region_count(layout); region += thread_count) {
    const uint64_t first_row = geometry.get_copy_table_row(layout, region, kRegionWriteVersion.get_copy());
    for (uint64_t index = 0; index < geometry.region_row_count; ++index)
      ECVOL_RETURN_IF_ERROR(write_row(first_row + index, kRegionWriteVersion, {}));
  }
  for (uint64_t sequence = thread_index; sequence < record.log_head; sequence += thread_count)
    ECVOL_RETURN_IF_ERROR(write_row(sequence, {kTerm, sequence}, make_log_records(layout, record, sequence)));
  return {};
}

Result<Superblock> set_log_head(const BackingFile& file, double log_fraction) {
  const AlignedBuffer slots(kSuperblockPairSize);
  ECVOL_RETURN_IF_ERROR(file.read_bytes(0, slots.get_bytes()));
  Result<Superblock> superblock = decode_superblock_slots(slots.get_bytes());
  if (!superblock.ok()) return superblock;
  ChecksumRecord& record = superblock->checkpoint.checksums;
  record.set_header_mask(kTerm, static_cast<uint32_t>(superblock->set_uuid.low));
  record.log_head = static_cast<uint64_t>(std::ceil(record.geometry.get_max_log_length() * log_fraction));
  // These rows have no replica rows, which no takeover without damage reads.
  record.geometry.first_replicated_sequence = record.log_head;
  do {
    const uint64_t region_count = record.geometry.get_region_count(superblock->layout);
    record.advance_merge(superblock->layout, record.log_head * record.next_region / region_count);
  } while (record.next_region != 0);
  ++superblock->write_count;
  for (const uint64_t offset : {uint64_t{0}, kBackupSuperblockOffset}) {
    const AlignedBuffer bytes = offset == 0 ? encode_superblock(*superblock) : encode_backup_superblock(*superblock);
    ECVOL_RETURN_IF_ERROR(file.write_bytes(offset + superblock->get_slot_offset(), bytes.get_bytes()));
  }
  return superblock;
}

}  // namespace

Result<uint64_t> age_checksum_table(const LocalCluster& cluster, double log_fraction) {
  const ClusterOptions& options = cluster.get_options();
  MemberFiles files;
  Result<Superblock> superblock;
  // Writing to the files saves sending 90 GB through the disk servers.
  for (const ClusterNode& disk : std::span(cluster.get_disks()).first(options.data_count + options.parity_count)) {
    ECVOL_RETURN_IF_ERROR(cluster.stop_node(disk));
    Result<std::unique_ptr<BackingFile>> file = BackingFile::open_file(disk.file_path, std::nullopt);
    if (!file.ok()) return file.status();
    ECVOL_RETURN_IF_ERROR(files.emplace_back(*std::move(file))->open_compact_store(options.disk_size));
    superblock = set_log_head(*files.back(), log_fraction);
    if (!superblock.ok()) return superblock.status();
  }
  const ChecksumRecord& record = superblock->checkpoint.checksums;
  Counters counters;
  const Context context(superblock->layout, {}, kTerm, counters, nullptr);
  std::vector<std::future<Status>> results(get_allowed_cpus().size());
  for (size_t index = 0; index < results.size(); ++index) {
    results[index] = std::async(std::launch::async, write_table_rows, std::cref(context), std::cref(record),
                                std::cref(files), index, results.size());
  }
  for (std::future<Status>& result : results) ECVOL_RETURN_IF_ERROR(result.get());
  return record.geometry.get_max_log_length() * kBlockSize * options.data_count;
}

}  // namespace ecvol
