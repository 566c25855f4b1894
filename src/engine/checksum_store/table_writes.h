// Writes whole rows of the checksum table or its log. They need no intent, because nothing reads a row until a
// checkpoint says that it is written (K3).
#pragma once

#include <memory>
#include <vector>

#include "engine/array/array.h"

namespace ecvol {

// Takes the k `data_blocks`, which are not shared, writes their headers, and adds the parity.
RowUpdate complete_table_row(const Context& context, uint64_t row, WriteVersion write_version,
                             std::span<const HeaderMask> masks, std::span<Block> data_blocks);
// `payload` is divided among the row's data blocks, `block_payload_size` bytes for each, and padded with zeros.
RowUpdate encode_table_row(const Context& context, uint64_t row, WriteVersion write_version,
                           std::span<const HeaderMask> masks, Bytes payload, size_t block_payload_size);
// Every data block gets `records`, of which there are at most kReplicaRecordCount.
RowUpdate encode_replicated_row(const Context& context, uint64_t row, WriteVersion write_version,
                                std::span<const HeaderMask> masks, std::span<const LogRecord> records);
RowUpdate make_zero_row(const Layout& layout, uint64_t row);

// Belongs to one executor. Its rows are in the overlay until it is destroyed.
class TableWrites {
 public:
  explicit TableWrites(Array& array) : array_(array) {}
  TableWrites(const TableWrites&) = delete;
  TableWrites& operator=(const TableWrites&) = delete;
  ~TableWrites();

  // Waits until no fence holds the rows, and starts their writes.
  Task<> publish_rows(std::vector<RowUpdate> updates);
  bool is_settled() const;
  // Returns false if the scope stops.
  Task<bool> wait_until_settled();

 private:
  struct Batch {
    std::vector<RowUpdate> updates;
    uint64_t id = 0;
    std::atomic<bool> is_settled = false;
  };

  Array& array_;
  std::vector<std::shared_ptr<Batch>> batches_;
};

}  // namespace ecvol
