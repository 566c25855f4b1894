#include "attachment/overwrite_tracker.h"

#include <algorithm>

namespace ecvol {
namespace {

bool has_overlap(const auto& first, const auto& second) {
  return first.begin < second.end && second.begin < first.end;
}

bool can_repeat_writes(const Attachment& attachment) {
  return attachment.is_active_writer() && !attachment.is_manual();
}

}  // namespace

bool OverwriteTracker::TrackedAttachment::has_contested_write() const {
  return std::ranges::any_of(writes, &UnconfirmedWrite::is_contested);
}

void OverwriteTracker::TrackedAttachment::add_overwrite(const Overwrite& overwrite) {
  for (auto item = overwrites.upper_bound(overwrite.begin);
       item != overwrites.end() && item->second.begin < overwrite.end; item = overwrites.upper_bound(overwrite.begin)) {
    const Overwrite old = item->second;
    overwrites.erase(item);
    if (old.begin < overwrite.begin)
      overwrites[overwrite.begin] = {old.begin, overwrite.begin, old.cutoff_time, old.is_certain};
    if (old.end > overwrite.end) overwrites[old.end] = {overwrite.end, old.end, old.cutoff_time, old.is_certain};
  }
  overwrites[overwrite.end] = overwrite;
  if (overwrites.size() <= kMaxOverwriteCount) return;
  Overwrite summary{0, UINT64_MAX, overwrite.cutoff_time, /*is_certain=*/false};
  for (const auto& [end, other] : overwrites) summary.cutoff_time = std::max(summary.cutoff_time, other.cutoff_time);
  overwrites = {{summary.end, summary}};
}

void OverwriteTracker::load_attachments(const AttachmentList& attachments, bool is_shared, TimePoint now) {
  const bool was_shared = std::exchange(is_shared_, is_shared);
  std::erase_if(attachments_, [&](const auto& item) {
    const auto attachment = std::ranges::find(attachments, item.first, &Attachment::id);
    return attachment == attachments.end() || !can_repeat_writes(*attachment) ||
           (!is_shared && item.second.writes.empty());
  });
  if (!is_shared) return;
  for (const Attachment& attachment : attachments) {
    if (!can_repeat_writes(attachment) || attachments_.contains(attachment.id)) continue;
    TrackedAttachment& tracked = attachments_[attachment.id];
    tracked.stored_flag = attachment.is_repeatable;
    if (was_shared) continue;
    const uint64_t serial = ++last_serial_;
    tracked.writes.push_back({0, UINT64_MAX, now, serial, serial, /*is_contested=*/!attachment.is_repeatable});
    if (!attachment.is_repeatable) tracked.add_overwrite({0, UINT64_MAX, now, /*is_certain=*/false});
  }
}

void OverwriteTracker::end_term() {
  attachments_.clear();
  storing_flags_.clear();
  is_shared_ = false;
}

OverwriteTracker::StartDecision OverwriteTracker::try_start_write(TrackedWrite& write, TimePoint now) {
  using Action = StartDecision::Action;
  if (std::ranges::count(waiting_writes_, &write) == 0) waiting_writes_.push_back(&write);
  for (auto earlier = waiting_writes_.begin(); *earlier != &write; ++earlier) {
    if (has_overlap(**earlier, write)) return {Action::kWait};
  }
  write.cutoff_times.clear();
  for (const auto& [id, attachment] : attachments_) {
    if (id == write.attachment_id) continue;
    const auto last = std::find_if(attachment.writes.rbegin(), attachment.writes.rend(),
                                   [&](const UnconfirmedWrite& other) { return has_overlap(other, write); });
    if (last == attachment.writes.rend()) continue;
    if (now < last->start_time + kConfirmationTimeout) return {Action::kWait, last->start_time + kConfirmationTimeout};
    write.cutoff_times.emplace_back(id, last->start_time);
  }
  bool needs_store = false;
  for (const auto& [id, cutoff_time] : write.cutoff_times) {
    TrackedAttachment& attachment = attachments_.at(id);
    for (UnconfirmedWrite& other : attachment.writes) other.is_contested |= has_overlap(other, write);
    needs_store |= attachment.stored_flag != false;
  }
  if (needs_store) return {Action::kStoreFlags};
  cancel_write(write);
  write.serial = ++last_serial_;
  if (const auto own = attachments_.find(write.attachment_id); own != attachments_.end())
    own->second.writes.push_back({write.begin, write.end, now, write.serial});
  return {Action::kStart};
}

void OverwriteTracker::cancel_write(const TrackedWrite& write) {
  std::erase(waiting_writes_, &write);
}

void OverwriteTracker::finish_write(const TrackedWrite& write, bool has_succeeded) {
  for (const auto& [id, cutoff_time] : write.cutoff_times) {
    const auto other = attachments_.find(id);
    if (other != attachments_.end() && other->second.has_contested_write())
      other->second.add_overwrite({write.begin, write.end, cutoff_time, has_succeeded});
  }
  const auto own = attachments_.find(write.attachment_id);
  if (own == attachments_.end()) return;
  std::vector<UnconfirmedWrite>& writes = own->second.writes;
  const auto entry = std::ranges::lower_bound(writes, write.serial, {}, &UnconfirmedWrite::serial);
  if (entry != writes.end() && entry->serial == write.serial) entry->finish_serial = ++last_serial_;
}

std::optional<uint64_t> OverwriteTracker::get_confirmation_point(const std::string& attachment_id) const {
  const auto attachment = attachments_.find(attachment_id);
  const auto has_ended = [](const UnconfirmedWrite& write) { return write.finish_serial != UINT64_MAX; };
  if (attachment == attachments_.end() || std::ranges::none_of(attachment->second.writes, has_ended))
    return std::nullopt;
  return last_serial_;
}

void OverwriteTracker::confirm_writes(const std::string& attachment_id, uint64_t confirmation_point) {
  const auto item = attachments_.find(attachment_id);
  if (item == attachments_.end()) return;
  TrackedAttachment& attachment = item->second;
  std::erase_if(attachment.writes,
                [&](const UnconfirmedWrite& write) { return write.finish_serial <= confirmation_point; });
  if (!attachment.has_contested_write()) attachment.overwrites.clear();
  if (!is_shared_ && attachment.writes.empty()) attachments_.erase(item);
}

std::optional<std::vector<Overwrite>> OverwriteTracker::list_overwrites(const std::string& attachment_id,
                                                                        uint64_t begin, uint64_t end,
                                                                        size_t max_count) const {
  const auto attachment = attachments_.find(attachment_id);
  if (attachment == attachments_.end()) return std::nullopt;
  const auto& overwrites = attachment->second.overwrites;
  std::vector<Overwrite> result;
  for (auto item = overwrites.upper_bound(begin);
       item != overwrites.end() && item->second.begin < end && result.size() < max_count; ++item) {
    const Overwrite& overwrite = item->second;
    result.push_back(
        {std::max(overwrite.begin, begin), std::min(overwrite.end, end), overwrite.cutoff_time, overwrite.is_certain});
  }
  return result;
}

bool OverwriteTracker::is_flag_outdated(const std::string& attachment_id) const {
  const auto item = attachments_.find(attachment_id);
  return item != attachments_.end() && item->second.stored_flag != true && !item->second.has_contested_write();
}

OverwriteTracker::RepeatableFlags OverwriteTracker::begin_store(const std::string& outdated_id) {
  storing_flags_.clear();
  for (auto& [id, attachment] : attachments_) {
    const bool flag = !attachment.has_contested_write();
    if (attachment.stored_flag == flag || (flag && id != outdated_id)) continue;
    storing_flags_[id] = flag;
    attachment.stored_flag.reset();
  }
  return storing_flags_;
}

void OverwriteTracker::finish_store() {
  for (const auto& [id, flag] : std::exchange(storing_flags_, {})) {
    if (const auto item = attachments_.find(id); item != attachments_.end()) item->second.stored_flag = flag;
  }
}

}  // namespace ecvol
