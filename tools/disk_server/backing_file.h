// The sparse file that holds a disk's content.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/buffer.h"
#include "io/file_descriptor.h"
#include "nbd/export.h"
#include "tools/disk_server/compact_store.h"

namespace ecvol {

// Thread-safe and blocking. A full file system is kResourceExhausted, and any other I/O error is kDataLoss.
class BackingFile {
 public:
  // Locks the file against other ecvol-disk processes. A missing or empty file gets `size`; any other must have it
  // already. Without `size`, the file must exist.
  static Result<std::unique_ptr<BackingFile>> open_file(const std::string& path, std::optional<uint64_t> size);

  ~BackingFile();

  uint64_t get_size() const { return compact_store_ ? compact_store_->get_disk_size() : size_; }
  int get_descriptor() const { return descriptor_.get(); }
  // True if open_file() found no content.
  bool is_new() const { return is_new_; }
  bool is_on_tmpfs() const { return is_on_tmpfs_; }

  // The result has no parts if the range has to be copied with read_bytes().
  NbdDirectRead locate_read(uint64_t offset, uint64_t length) const;
  Status read_bytes(uint64_t offset, MutableBytes buffer) const;
  Status write_bytes(uint64_t offset, Bytes data) const;
  Status sync_data() const;
  // The first offset at or after `offset` that is not in a hole, or one of at least `end`.
  uint64_t find_data(uint64_t offset, uint64_t end) const;
  // Allocates the holes without changing the content. On tmpfs, later I/O goes through a mapping of huge pages, which
  // needs neither system calls nor the inode lock. Call it before any other thread uses the file.
  Status preallocate();
  // Allocates and maps the file, which then holds a CompactStore of `disk_size` bytes. Call it instead of
  // preallocate().
  Status open_compact_store(uint64_t disk_size);
  // Null unless open_compact_store() has succeeded.
  const CompactStore* get_compact_store() const { return compact_store_.get(); }

 private:
  BackingFile() = default;
  Status initialize_size(std::optional<uint64_t> size);
  Status map_content();
  NbdDirectRead locate_compact_read(uint64_t offset, uint64_t length) const;
  Status make_io_error(std::string_view operation, uint64_t offset) const;

  std::string path_;
  FileDescriptor descriptor_;
  uint64_t size_ = 0;
  bool is_new_ = false;
  bool is_on_tmpfs_ = false;
  MutableBytes mapped_area_;
  uint8_t* mapped_content_ = nullptr;
  std::unique_ptr<CompactStore> compact_store_;
  uint64_t zero_area_size_ = 0;  // The end of the file, which the compact store never writes.
};

// Makes the directory entry of `path` durable.
Status sync_parent_directory(const std::string& path);

}  // namespace ecvol
