// The content of the catalog's blocks. docs/format.md specifies the bytes.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "engine/catalog/snapshot_list.h"
#include "engine/format/layout.h"
#include "engine/volume/name_holders.h"
#include "engine/volume/stored_trim.h"

namespace ecvol {

inline constexpr size_t kMaxVolumeNameLength = 128;
inline constexpr size_t kMaxVolumeAttributesSize = 3 * kKiB;
// The rest of a block is for the volume's attributes and its other attachments.
inline constexpr size_t kMaxListedReadersSize = 2 * kKiB;
// What remains of a block after its block header: a magic, a checksum, a generation and the block's index.
inline constexpr size_t kCatalogBodySize = kBlockSize - 28;

static_assert(kMaxFormerNameHoldersSize + 7 <= kCatalogBodySize, "the header's other fields take up to 7 bytes");

struct CatalogHeader {
  uint32_t last_volume_id = 0;
  bool have_all_blocks_headers = false;  // No block of format version 1 is left.
  bool is_being_restored = false;        // The catalog counts as damaged.
  std::vector<FormerNameHolder> former_name_holders;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.last_volume_id, self.have_all_blocks_headers, self.is_being_restored, self.former_name_holders);
  }
};

struct VolumeEntry {
  uint32_t id = 0;  // Positive, and never reused.
  uint64_t size = 0;
  std::string name;
  VolumeAttributes attributes;
  StoredTrim trim{};  // Without blocks, unless one is in progress.
  // Random, and a part of the identity, because an older copy of the set gives `id` out again. 0 before format 4.
  uint32_t nonce = 0;
  AttachmentList attachments{};
  uint32_t template_id = 0;  // Positive for a clone.
  SnapshotList snapshots{};
  // The operator's consent to the expiry of snapshots beyond it.
  std::optional<uint32_t> snapshot_reserve_extent_count{};
  StoredRollback rollback{};
  // The extents that have had data at the last cut. Unset if the set has reserved no space for their copies.
  std::optional<uint32_t> data_extent_count{};
  uint32_t send_reserve_extent_count = 0;  // The logs need at most these until a send has ended.

  bool is_rolling_back() const { return rollback.snapshot_id != 0; }
  bool is_template() const { return attributes.contains(kTemplateAttribute); }
};

// The owner is a volume or an undo log. An extent whose owner does not exist is being freed (V2).
struct ExtentOwner {
  static constexpr uint32_t kFree = 0;
  static constexpr uint32_t kUnknown =
      UINT32_MAX;  // The extent was trimmed, or its owner was lost. No volume gets this id.
  uint32_t volume_id = kFree;
  uint32_t volume_extent = 0;
};

using VolumeTableBlock = std::vector<VolumeEntry>;
using ExtentMapBlock = std::vector<ExtentOwner>;  // kExtentEntriesPerBlock entries.
using CatalogBlock = std::variant<CatalogHeader, VolumeTableBlock, ExtentMapBlock>;

size_t get_encoded_size(const VolumeAttributes& attributes);
size_t get_encoded_size(const VolumeEntry& entry);
// Of the read-only attachments other than kUnlistedReadersId.
size_t get_listed_readers_size(AttachmentList attachments);
// The bytes that are left for further entries.
size_t get_remaining_size(const VolumeTableBlock& entries);

// The clones among `volumes` whose template is not among them. A consistent table has none (V14).
std::vector<VolumeEntry> list_orphaned_clones(const std::vector<VolumeEntry>& volumes);

// `index` counts from the start of a copy.
Block encode_catalog_block(uint64_t index, uint64_t generation, const CatalogBlock& content);
// Nothing unless `block` has an intact block header for `index`.
std::optional<uint64_t> verify_block_header(uint64_t index, const Block& block);
// A block without an intact block header is read as format version 1, in which zeros are empty. Nothing if it is
// malformed.
std::optional<CatalogBlock> decode_catalog_block(uint64_t index, const Block& block, const Layout& layout);

}  // namespace ecvol
