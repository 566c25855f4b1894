#include "simulator/disk_media.h"

#include <algorithm>
#include <cstring>

namespace ecvol::simulator {
namespace {
constexpr uint64_t kSectorSize = 512;
}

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
  entries_[index].volatile_versions.push_back({write_serial, std::move(content)});
}

void DiskMedia::flush_block(uint64_t index, uint64_t write_serial) {
  Entry& entry = entries_[index];
  const auto version = std::ranges::find(entry.volatile_versions, write_serial, &Version::write_serial);
  if (version == entry.volatile_versions.end()) return;
  entry.durable_content = std::move(version->content);
  entry.volatile_versions.erase(entry.volatile_versions.begin(), version + 1);
}

void DiskMedia::lose_power() {
  const auto survival_percent = random_.draw_choice<uint64_t>({0, 0, 50, 50, 90});
  for (Entry& entry : entries_) {
    random_.shuffle_elements(entry.volatile_versions);
    for (Version& version : entry.volatile_versions) {
      if (random_.draw_below(100) >= survival_percent) continue;
      entry.durable_content =
          random_.draw_one_in(3) ? mix_sectors(entry.durable_content, version.content) : std::move(version.content);
    }
    entry.volatile_versions.clear();
  }
}

void DiskMedia::discard_volatile_writes() {
  for (Entry& entry : entries_) entry.volatile_versions.clear();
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
  entries_[index] = {.durable_content = std::move(content)};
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
}

Block DiskMedia::mix_sectors(const Block& first, const Block& second) {
  Block mixed = Block::allocate();
  for (uint64_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    std::memcpy(mixed.data() + offset, get_content(random_.draw_one_in(2) ? first : second) + offset, kSectorSize);
  }
  return mixed;
}

}  // namespace ecvol::simulator
