#include "simulator/disk_media.h"

#include <algorithm>
#include <cstring>

#include "base/status.h"

namespace ecvol::simulator {
namespace {
constexpr uint64_t kSectorSize = 512;

bool has_equal_content(const Block& first, const Block& second) {
  return std::memcmp(get_content(first), get_content(second), kBlockSize) == 0;
}
}  // namespace

const Block& DiskMedia::get_block(uint64_t index) const {
  const Entry& entry = entries_[index];
  return entry.volatile_versions.empty() ? entry.durable_content : entry.volatile_versions.back().content;
}

void DiskMedia::write_block(uint64_t index, Block content, uint64_t write_serial, bool is_torn) {
  if (is_torn) {
    if (random_.draw_one_in(3)) return;
    if (random_.draw_one_in(2)) content = mix_sectors(get_block(index), content);
  } else {
    entries_[index].has_media_error = false;
  }
  entries_[index].volatile_versions.push_back({write_serial, std::move(content), is_torn && is_content_damaged(index)});
}

void DiskMedia::lose_block_write(uint64_t index, const Block& content, uint64_t write_serial) {
  Block old_content = get_block(index);
  const bool is_damaged = !has_equal_content(old_content, content);
  entries_[index].volatile_versions.push_back({write_serial, std::move(old_content), is_damaged});
  update_damage(index);
}

void DiskMedia::flush_block(uint64_t index, uint64_t write_serial) {
  Entry& entry = entries_[index];
  const auto version = std::ranges::find(entry.volatile_versions, write_serial, &Version::write_serial);
  if (version == entry.volatile_versions.end()) return;
  entry.durable_content = std::move(version->content);
  entry.is_durable_content_damaged = version->is_damaged;
  entry.volatile_versions.erase(entry.volatile_versions.begin(), version + 1);
  if (is_damaged(index)) update_damage(index);
}

void DiskMedia::flush_writes_before(uint64_t end_serial) {
  for (uint64_t index = 0; index < entries_.size(); ++index) {
    const std::vector<Version>& versions = entries_[index].volatile_versions;
    while (!versions.empty() && versions.front().write_serial < end_serial)
      flush_block(index, versions.front().write_serial);
  }
}

void DiskMedia::lose_power() {
  const auto survival_percent = random_.draw_choice<uint64_t>({0, 0, 50, 50, 90});
  for (Entry& entry : entries_) {
    random_.shuffle_elements(entry.volatile_versions);
    for (Version& version : entry.volatile_versions) {
      if (random_.draw_below(100) >= survival_percent) continue;
      const bool is_torn = random_.draw_one_in(3);
      entry.durable_content =
          is_torn ? mix_sectors(entry.durable_content, version.content) : std::move(version.content);
      entry.is_durable_content_damaged = version.is_damaged || (is_torn && entry.is_durable_content_damaged);
    }
    entry.volatile_versions.clear();
  }
  update_damaged_blocks();
}

void DiskMedia::discard_volatile_writes() {
  for (Entry& entry : entries_) entry.volatile_versions.clear();
  update_damaged_blocks();
}

uint64_t DiskMedia::count_media_errors() const {
  return std::ranges::count(entries_, true, &Entry::has_media_error);
}

void DiskMedia::clear_media_errors() {
  for (Entry& entry : entries_) entry.has_media_error = false;
}

void DiskMedia::corrupt_block(uint64_t index) {
  Block content = Block::copy_from(get_content(get_block(index)));
  for (uint64_t offset = random_.draw_below(kBlockSize); offset < kBlockSize; offset += random_.draw_between(1, 999)) {
    content.data()[offset] ^= random_.draw_between(1, 255);
  }
  overwrite_block(index, std::move(content));
}

void DiskMedia::flip_bits(uint64_t index, uint64_t bit_count) {
  ECVOL_CHECK(bit_count <= kBlockSize * 8);
  std::set<uint64_t> bits;
  while (bits.size() < bit_count) bits.insert(random_.draw_below(kBlockSize * 8));
  Block content = Block::copy_from(get_content(get_block(index)));
  for (const uint64_t bit : bits) content.data()[bit / 8] ^= 1U << (bit % 8);
  overwrite_block(index, std::move(content));
}

void DiskMedia::overwrite_block(uint64_t index, Block content) {
  const bool is_damaged = is_content_damaged(index) || !has_equal_content(get_block(index), content);
  entries_[index] = {.durable_content = std::move(content), .is_durable_content_damaged = is_damaged};
  update_damage(index);
}

bool DiskMedia::is_content_damaged(uint64_t index) const {
  const Entry& entry = entries_[index];
  return entry.volatile_versions.empty() ? entry.is_durable_content_damaged : entry.volatile_versions.back().is_damaged;
}

void DiskMedia::update_damage(uint64_t index) {
  const Entry& entry = entries_[index];
  const bool is_damaged =
      entry.is_durable_content_damaged || std::ranges::any_of(entry.volatile_versions, &Version::is_damaged);
  const bool has_changed = is_damaged ? damaged_blocks_.insert(index).second : damaged_blocks_.erase(index) != 0;
  if (has_changed && damage_observer_) damage_observer_(index, is_damaged);
}

void DiskMedia::update_damaged_blocks() {
  for (const uint64_t index : std::set(damaged_blocks_)) update_damage(index);
}

DiskImage DiskMedia::copy_image() const {
  DiskImage image;
  image.reserve(entries_.size());
  for (const Entry& entry : entries_) image.push_back(entry.durable_content);
  return image;
}

void DiskMedia::restore_image(const DiskImage& image) {
  for (size_t index = 0; index < entries_.size(); ++index) {
    entries_[index] = {.durable_content = image.empty() ? Block() : image[index]};
  }
  update_damaged_blocks();
}

Block DiskMedia::mix_sectors(const Block& first, const Block& second) {
  Block mixed = Block::allocate();
  for (uint64_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    std::memcpy(mixed.data() + offset, get_content(random_.draw_one_in(2) ? first : second) + offset, kSectorSize);
  }
  return mixed;
}

}  // namespace ecvol::simulator
