#include "engine/catalog/catalog_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <set>

#include "base/archive.h"
#include "engine/catalog/packed_snapshots.h"

namespace ecvol {
namespace {

constexpr std::array<char, 8> kMagic = {'E', 'V', 'O', 'L', 'C', 'T', 'L', 'G'};
// An extent index has 24 bits, so a block with a block header omits the last byte of each entry.
constexpr size_t kPackedOwnerSize = 7;
static_assert(sizeof(ExtentOwner) == sizeof(uint64_t));
static_assert(kPackedOwnerSize * kExtentEntriesPerBlock <= kCatalogBodySize);
// The longest encoding of a table block's entry count.
constexpr size_t kMaxEntryCountSize = 2;
// Holds VolumeEntry::trim on disk.
constexpr char kTrimAttribute[] = "trim";
// The same for VolumeEntry::nonce.
constexpr char kNonceAttribute[] = "nonce";

struct [[gnu::packed]] BlockHeader {
  std::array<char, 8> magic;
  uint64_t checksum;
  uint64_t generation;
  uint32_t index;
};
static_assert(sizeof(BlockHeader) + kCatalogBodySize == kBlockSize);

// A CRC is linear, like the erasure code, so a block decoded from stale inputs could have a valid one. The product is
// not linear over GF(2).
uint64_t compute_checksum(const Block& block) {
  return compute_crc32c(block.get_bytes().subspan(offsetof(BlockHeader, generation))) * 0x9e37'79b9'7f4a'7c15;
}

struct StoredAttribute {
  std::string key;
  std::string value;
  static void visit_fields(auto& self, auto& archive) { archive(self.key, self.value); }
};

struct StoredEntry {
  uint32_t id = 0;
  uint64_t size = 0;
  std::string name;
  std::vector<StoredAttribute> attributes;
  static void visit_fields(auto& self, auto& archive) {
    archive(self.id, self.size, self.name);
    if (archive.has_version(2)) archive(self.attributes);
  }
};

// The volume table has 254 bytes for each volume, so ids in lower-case hexadecimal are stored as bytes, after a marker.
constexpr char kHexadecimalMarker = 1;
constexpr char kUuidMarker = 2;
constexpr size_t kUuidSize = 16;

std::string unpack_text(const std::string& packed) {
  if (!packed.starts_with(kHexadecimalMarker) && !packed.starts_with(kUuidMarker)) return packed;
  std::string text = absl::BytesToHexString(packed.substr(1));
  if (packed.front() == kUuidMarker && packed.size() == 1 + kUuidSize) {
    for (const size_t index : {8, 13, 18, 23}) text.insert(index, "-");
  }
  return text;
}

std::string pack_text(const std::string& text) {
  const std::string digits = absl::StrReplaceAll(text, {{"-", ""}});
  if (digits.empty() || !std::ranges::all_of(digits, absl::ascii_isxdigit)) return text;
  const std::string packed = (digits == text ? kHexadecimalMarker : kUuidMarker) + absl::HexStringToBytes(digits);
  return unpack_text(packed) == text ? packed : text;
}

// Visits `text` in its packed form.
template <typename String>
struct PackedText {
  static void visit_fields(auto& self, auto& archive) {
    std::string packed = pack_text(self.text);
    archive(packed);
    if constexpr (!std::is_const_v<String>) self.text = unpack_text(packed);
  }

  String& text;
};

struct StoredAttachment : Attachment {
  static void visit_tagged_fields(auto& self, auto& archive) {
    PackedText packed_id{self.id};
    PackedText machine_id{self.process.machine_id};
    PackedText boot_id{self.process.boot_id};
    PackedText packed_guest{self.guest};
    archive.visit_required(1, packed_id, self.state);
    archive.visit_required(2, self.process.host_name, machine_id, boot_id, self.process.pid, self.process.start_time);
    archive.visit_required(3, packed_guest);
    archive.visit_required(4, self.addresses);
    archive.visit_required(5, self.is_name_holder);
    archive.visit_ignorable(6, self.is_repeatable);
  }
};

struct StoredReader {
  static void visit_fields(auto& self, auto& archive) {
    PackedText packed_id{self.id};
    archive(packed_id, self.pid, self.start_time, self.is_name_holder);
  }

  std::string id;
  uint32_t pid = 0;
  uint64_t start_time = 0;
  bool is_name_holder = false;
};

// A template has many readers on each host, so they share the host's fields.
struct StoredReaderHost {
  static void visit_fields(auto& self, auto& archive) {
    PackedText packed_machine_id{self.machine_id};
    PackedText packed_boot_id{self.boot_id};
    archive(self.host_name, packed_machine_id, packed_boot_id, self.readers);
  }

  std::string host_name;
  std::string machine_id;
  std::string boot_id;
  std::vector<StoredReader> readers{};
};

std::vector<StoredReaderHost> group_readers(const AttachmentList& attachments) {
  std::vector<StoredReaderHost> hosts;
  for (const Attachment& attachment : attachments) {
    if (!attachment.is_read_only) continue;
    const AttachedProcess& process = attachment.process;
    auto host = std::ranges::find_if(hosts, [&](const StoredReaderHost& other) {
      return other.host_name == process.host_name && other.machine_id == process.machine_id &&
             other.boot_id == process.boot_id;
    });
    if (host == hosts.end()) host = hosts.insert(host, {process.host_name, process.machine_id, process.boot_id});
    host->readers.push_back({attachment.id, process.pid, process.start_time, attachment.is_name_holder});
  }
  return hosts;
}

// Follows the entries of a table block, after its volume's id. Earlier format versions have only zeros there.
struct EntryExtension {
  static void visit_tagged_fields(auto& self, auto& archive) {
    archive.visit_required(1, self.attachments);
    archive.visit_required(2, self.reader_hosts);
    archive.visit_required(3, self.template_id);
    archive.visit_required(4, self.snapshots);
    archive.visit_required(5, self.snapshot_reserve_extent_count);
    archive.visit_required(6, self.rollback);
    archive.visit_ignorable(7, self.has_zero_reserve);
    archive.visit_ignorable(8, self.has_data_extent_count, self.data_extent_count);
    archive.visit_ignorable(9, self.send_reserve_extent_count);
    archive.visit_required(10, self.packed_snapshots);
  }

  std::vector<StoredAttachment> attachments;  // Those that may write.
  std::vector<StoredReaderHost> reader_hosts;
  uint32_t template_id = 0;
  SnapshotList snapshots;
  uint32_t snapshot_reserve_extent_count = 0;
  StoredRollback rollback;
  bool has_zero_reserve = false;
  bool has_data_extent_count = false;
  uint32_t data_extent_count = 0;
  uint32_t send_reserve_extent_count = 0;
  std::vector<uint8_t> packed_snapshots;  // In place of the entries of `snapshots`.
};

void encode_extension(const VolumeEntry& entry, Encoder& encoder) {
  if (entry.attachments.empty() && entry.template_id == 0 && entry.snapshots.entries.empty() &&
      !entry.snapshot_reserve_extent_count && entry.send_reserve_extent_count == 0) {
    return;
  }
  EntryExtension extension;
  extension.template_id = entry.template_id;
  extension.snapshots.epoch = entry.snapshots.epoch;
  if (entry.snapshots.is_packed) {
    extension.packed_snapshots = pack_snapshots(entry.snapshots.entries);
  } else {
    extension.snapshots.entries = entry.snapshots.entries;
  }
  extension.rollback = entry.rollback;
  extension.snapshot_reserve_extent_count = entry.snapshot_reserve_extent_count.value_or(0);
  extension.has_zero_reserve = entry.snapshot_reserve_extent_count == 0U;
  extension.has_data_extent_count = entry.data_extent_count && entry.snapshots.find_first_log() != nullptr;
  if (extension.has_data_extent_count) extension.data_extent_count = entry.data_extent_count.value_or(0);
  extension.send_reserve_extent_count = entry.send_reserve_extent_count;
  for (const Attachment& attachment : entry.attachments) {
    if (!attachment.is_read_only) extension.attachments.push_back({attachment});
  }
  extension.reader_hosts = group_readers(entry.attachments);
  encoder(entry.id, extension);
}

// Consumes the rest of the block.
bool decode_extensions(Decoder& decoder, VolumeTableBlock& entries) {
  while (decoder.is_ok() && !decoder.is_at_end()) {
    uint32_t volume_id = 0;
    decoder(volume_id);
    if (volume_id == 0) continue;
    EntryExtension extension;
    decoder(extension);
    const auto entry = std::ranges::find(entries, volume_id, &VolumeEntry::id);
    if (entry == entries.end() || (extension.template_id != 0 && entry->is_template())) return false;
    if (!extension.packed_snapshots.empty()) {
      std::optional<std::vector<SnapshotEntry>> snapshots = unpack_snapshots(extension.packed_snapshots);
      if (!snapshots || !extension.snapshots.entries.empty()) return false;
      extension.snapshots.entries = *std::move(snapshots);
      extension.snapshots.is_packed = true;
    }
    if (!extension.snapshots.is_valid()) return false;
    entry->template_id = extension.template_id;
    entry->rollback = extension.rollback;
    entry->snapshots = std::move(extension.snapshots);
    if (extension.snapshot_reserve_extent_count != 0 || extension.has_zero_reserve)
      entry->snapshot_reserve_extent_count = extension.snapshot_reserve_extent_count;
    if (extension.has_data_extent_count) entry->data_extent_count = extension.data_extent_count;
    entry->send_reserve_extent_count = extension.send_reserve_extent_count;
    for (const Attachment& attachment : extension.attachments) {
      if (attachment.id.empty() || (!attachment.is_active() && attachment.state != AttachmentState::kRevoked))
        return false;
      entry->attachments.push_back(attachment);
    }
    for (const StoredReaderHost& host : extension.reader_hosts) {
      for (const StoredReader& reader : host.readers) {
        if (reader.id.empty()) return false;
        entry->attachments.push_back(
            {.id = reader.id,
             .process = {host.host_name, host.machine_id, host.boot_id, reader.pid, reader.start_time},
             .is_name_holder = reader.is_name_holder,
             .is_read_only = true});
      }
    }
  }
  return decoder.is_ok();
}

std::vector<StoredAttribute> to_stored(const VolumeAttributes& attributes) {
  std::vector<StoredAttribute> stored;
  for (const auto& [key, value] : attributes) stored.push_back({key, value});
  return stored;
}

StoredEntry to_stored(const VolumeEntry& entry) {
  StoredEntry stored{entry.id, entry.size, entry.name, to_stored(entry.attributes)};
  if (const StoredTrim& trim = entry.trim; trim.blocks.get_count() != 0) {
    stored.attributes.push_back({kTrimAttribute, fmt::format("{} {}", trim.blocks.begin, trim.blocks.end)});
    if (trim.has_partial_blocks())
      stored.attributes.back().value += fmt::format(" {} {}", trim.head_size, trim.tail_size);
    if (trim.old_entries) stored.attributes.back().value += fmt::format(" {}", *trim.old_entries);
    if (trim.stage == TrimStage::kCommitted) stored.attributes.back().value += " all";
    if (trim.stage == TrimStage::kPartialBlocks) stored.attributes.back().value += " ends";
  }
  if (entry.nonce != 0) stored.attributes.push_back({kNonceAttribute, std::to_string(entry.nonce)});
  return stored;
}

bool extract_trim(VolumeEntry& entry) {
  const auto attribute = entry.attributes.extract(kTrimAttribute);
  if (attribute.empty()) return true;
  std::vector<std::string> numbers = absl::StrSplit(attribute.mapped(), ' ');
  StoredTrim& trim = entry.trim;
  const std::array fields = {&trim.blocks.begin, &trim.blocks.end, &trim.head_size, &trim.tail_size};
  if (numbers.size() == fields.size() + 1) {
    if (numbers.back() == "all") {
      trim.stage = TrimStage::kCommitted;
    } else if (numbers.back() == "ends") {
      trim.stage = TrimStage::kPartialBlocks;
    } else if (!absl::SimpleAtoi(numbers.back(), &trim.old_entries.emplace())) {
      return false;
    }
    numbers.pop_back();
  }
  if (numbers.size() != 2 && numbers.size() != fields.size()) return false;
  for (size_t index = 0; index < numbers.size(); ++index) {
    if (!absl::SimpleAtoi(numbers[index], fields[index])) return false;
  }
  const VolumeBlockRange touched = trim.get_touched_blocks();
  return trim.blocks.begin < trim.blocks.end && std::max(trim.head_size, trim.tail_size) < kBlockSize &&
         touched.begin <= trim.blocks.begin && std::max(touched.end, trim.blocks.end) <= entry.size / kBlockSize;
}

bool extract_nonce(VolumeEntry& entry) {
  const auto attribute = entry.attributes.extract(kNonceAttribute);
  return attribute.empty() || absl::SimpleAtoi(attribute.mapped(), &entry.nonce);
}

std::vector<uint8_t> encode_body(const CatalogHeader& header) {
  return encode_value(header);
}

std::vector<uint8_t> encode_body(const VolumeTableBlock& entries) {
  std::vector<StoredEntry> stored;
  for (const VolumeEntry& entry : entries) stored.push_back(to_stored(entry));
  Encoder encoder;
  encoder(stored);
  for (const VolumeEntry& entry : entries) encode_extension(entry, encoder);
  return std::move(encoder.get_bytes());
}

std::vector<uint8_t> encode_body(const ExtentMapBlock& owners) {
  std::vector<uint8_t> body(owners.size() * kPackedOwnerSize);
  for (size_t index = 0; index < owners.size(); ++index)
    std::memcpy(&body[index * kPackedOwnerSize], &owners[index], kPackedOwnerSize);
  return body;
}

// `decode_value` ignores trailing bytes, and the format fills them with zeros.
template <typename T>
bool decode_padded_value(Bytes bytes, T& value, uint32_t format_version) {
  if (!decode_value(bytes, value, format_version)) return false;
  const size_t size = std::min(bytes.size(), encode_value(value).size());
  return std::ranges::all_of(bytes.subspan(size), [](uint8_t byte) { return byte == 0; });
}

std::optional<CatalogBlock> decode_header(Bytes body, bool has_block_header) {
  CatalogHeader header;
  if (!(has_block_header ? decode_padded_value(body, header, 2) : decode_padded_value(body, header.last_volume_id, 1)))
    return std::nullopt;
  return header;
}

std::optional<CatalogBlock> decode_volume_table(Bytes body, bool has_block_header, const Layout& layout) {
  std::vector<StoredEntry> stored;
  Decoder decoder(body);
  if (has_block_header) decoder(stored);
  if (!decoder.is_ok()) return std::nullopt;
  for (size_t offset = 0; !has_block_header && offset < kBlockSize; offset += kVolumeEntrySize) {
    if (!decode_padded_value(body.subspan(offset, kVolumeEntrySize), stored.emplace_back(), 1)) return std::nullopt;
    if (stored.back().id == 0 && stored.back().size == 0 && stored.back().name.empty()) stored.pop_back();
  }
  VolumeTableBlock entries;
  for (StoredEntry& entry : stored) {
    if (entry.id == 0 || entry.id == ExtentOwner::kUnknown || entry.size == 0 || entry.size % kBlockSize != 0 ||
        entry.size > layout.get_capacity() || entry.name.empty() || entry.name.size() > kMaxVolumeNameLength) {
      return std::nullopt;
    }
    entries.push_back({entry.id, entry.size, std::move(entry.name), {}});
    for (StoredAttribute& attribute : entry.attributes)
      entries.back().attributes[std::move(attribute.key)] = std::move(attribute.value);
    if (!extract_trim(entries.back()) || !extract_nonce(entries.back())) return std::nullopt;
  }
  if (has_block_header && !decode_extensions(decoder, entries)) return std::nullopt;
  return entries;
}

std::optional<CatalogBlock> decode_extent_map(Bytes body, bool has_block_header, const Layout& layout) {
  const size_t owner_size = has_block_header ? kPackedOwnerSize : sizeof(ExtentOwner);
  ExtentMapBlock owners(kExtentEntriesPerBlock);
  for (size_t index = 0; index < owners.size(); ++index) {
    ExtentOwner& owner = owners[index];
    std::memcpy(static_cast<void*>(&owner), &body[index * owner_size], owner_size);
    if (owner.volume_extent >= (owner.volume_id == ExtentOwner::kFree ? 1 : layout.extent_count)) return std::nullopt;
  }
  return owners;
}

}  // namespace

size_t get_encoded_size(const VolumeAttributes& attributes) {
  return encode_value(to_stored(attributes)).size();
}

size_t get_encoded_size(const VolumeEntry& entry) {
  Encoder encoder;
  encoder(to_stored(entry));
  encode_extension(entry, encoder);
  return encoder.get_bytes().size();
}

size_t get_listed_readers_size(AttachmentList attachments) {
  std::erase_if(attachments, std::mem_fn(&Attachment::is_unlisted_readers));
  return encode_value(group_readers(attachments)).size();
}

size_t get_remaining_size(const VolumeTableBlock& entries) {
  size_t size = kMaxEntryCountSize;
  for (const VolumeEntry& entry : entries) size += get_encoded_size(entry);
  return kCatalogBodySize - std::min(size, kCatalogBodySize);
}

std::vector<VolumeEntry> list_orphaned_clones(const std::vector<VolumeEntry>& volumes) {
  std::set<uint32_t> template_ids;
  for (const VolumeEntry& volume : volumes) {
    if (volume.is_template()) template_ids.insert(volume.id);
  }
  std::vector<VolumeEntry> clones;
  std::ranges::copy_if(volumes, std::back_inserter(clones), [&](const VolumeEntry& volume) {
    return volume.template_id != 0 && !template_ids.contains(volume.template_id);
  });
  return clones;
}

Block encode_catalog_block(uint64_t index, uint64_t generation, const CatalogBlock& content) {
  const std::vector<uint8_t> body = std::visit([](const auto& value) { return encode_body(value); }, content);
  ECVOL_CHECK(body.size() <= kCatalogBodySize);
  Block block = Block::copy_from(Block::get_zero_block().data());
  std::ranges::copy(body, block.data() + sizeof(BlockHeader));
  BlockHeader block_header{kMagic, 0, generation, static_cast<uint32_t>(index)};
  std::memcpy(block.data(), &block_header, sizeof(block_header));
  block_header.checksum = compute_checksum(block);
  std::memcpy(block.data(), &block_header, sizeof(block_header));
  return block;
}

std::optional<uint64_t> verify_block_header(uint64_t index, const Block& block) {
  BlockHeader block_header;
  std::memcpy(&block_header, block.data(), sizeof(block_header));
  if (block_header.magic != kMagic || block_header.index != index || block_header.checksum != compute_checksum(block))
    return std::nullopt;
  return uint64_t{block_header.generation};
}

std::optional<CatalogBlock> decode_catalog_block(uint64_t index, const Block& block, const Layout& layout) {
  const bool has_block_header = verify_block_header(index, block).has_value();
  const Bytes body = block.get_bytes().subspan(has_block_header ? sizeof(BlockHeader) : 0);
  if (index == 0) return decode_header(body, has_block_header);
  if (index < layout.get_extent_map_block()) return decode_volume_table(body, has_block_header, layout);
  return decode_extent_map(body, has_block_header, layout);
}

}  // namespace ecvol
