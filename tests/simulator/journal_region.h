// Inspects the journal region of a simulated disk.
#pragma once

#include <vector>

#include "engine/journal/fragment.h"
#include "engine/journal/segment_map.h"
#include "simulator/test_set.h"

namespace ecvol::simulator {

struct StoredFragment {
  uint32_t member = 0;
  uint64_t header_block = 0;  // On the disk.
  FragmentHeader header;
};

// Every fragment on the member, trimmed or not, in the order of their blocks.
inline std::vector<StoredFragment> list_member_fragments(TestSet& set, uint32_t member) {
  std::vector<StoredFragment> fragments;
  const Superblock superblock = *read_superblock(set.get_disk(member));
  const Layout& layout = superblock.layout;
  const KeyedHash hash(superblock.checkpoint.hash_secret);
  const uint64_t end_offset = SegmentMap(layout, true).get_entry_offset(0);
  for (uint64_t offset = layout.get_segment_offset(0); offset < end_offset; offset += kBlockSize) {
    const Block& block = set.get_disk(member).get_media().get_block(offset / kBlockSize);
    std::optional<FragmentHeader> header =
        block ? decode_fragment_header(hash, block, superblock.disk_uuid, offset, layout) : std::nullopt;
    if (header) fragments.push_back({member, offset / kBlockSize, *std::move(header)});
  }
  return fragments;
}

// The fragments of the untrimmed data records of volumes, or of the catalog, by member and then in the order of their
// blocks.
inline std::vector<StoredFragment> list_data_fragments(TestSet& set, bool is_catalog = false) {
  std::vector<StoredFragment> fragments;
  for (uint32_t member = 0; member < set.get_cluster().get_member_count(); ++member) {
    const std::vector<JournalState> journals = read_superblock(set.get_disk(member))->checkpoint.journals;
    for (StoredFragment& fragment : list_member_fragments(set, member)) {
      const RecordHeader& record = fragment.header.records.front();
      // A start with empty journals may have removed the record's lane.
      if ((record.journal == 0) == is_catalog && record.journal % 2 == 0 && record.journal < journals.size() &&
          record.sequence >= journals[record.journal].tail) {
        fragments.push_back(std::move(fragment));
      }
    }
  }
  return fragments;
}

}  // namespace ecvol::simulator
