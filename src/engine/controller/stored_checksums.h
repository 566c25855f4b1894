// Reads the checksums of a stopped set, whose members are all present.
#pragma once

#include <functional>

#include "base/task.h"
#include "engine/checksum/checksum_table.h"
#include "engine/checksum/row_solver.h"

namespace ecvol {

class StoredChecksums {
 public:
  // Returns the blocks of a row by position. They stay valid until the next call.
  using RowSource = std::function<Task<Result<CodewordBuffers>>(uint64_t row)>;

  StoredChecksums(const Layout& layout, Bytes hash_secret, Validity& validity, RowSource read_row);
  // Does nothing for a set without a table.
  Task<Status> load_log(ChecksumRecord record);
  // Rows are requested in ascending order. A row whose table row is beyond repair gets a result that cannot verify.
  Task<Result<RowChecksums>> read_checksums(uint64_t row);

 private:
  // Returns the data blocks of a row of the table or the log, or nothing if it has more than p wrong blocks.
  Task<Result<std::vector<Block>>> read_table_row(uint64_t row);

  const Layout& layout_;
  const ErasureCode code_;
  const KeyedHash hash_;
  const RowSource read_row_;
  ChecksumTable table_;
  TableBlocks blocks_;  // Of one table row.
};

}  // namespace ecvol
