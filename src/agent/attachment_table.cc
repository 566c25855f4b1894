#include "agent/attachment_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/sweep.h"

namespace ecvol::agent {
namespace {

// The holder may have ended, and its worker may be detaching it.
constexpr Duration kRefusalRetryDuration = 5s;
constexpr Duration kMinRefusalRetryDelay = 10ms;
constexpr Duration kMaxRefusalRetryDelay = 500ms;
// After this time the worker of an ended process exits, and leaves its attachments to the listener's sweep.
constexpr Duration kDetachTimeout = 10s;

std::string generate_attachment_id() {
  uint64_t bits = 0;
  Executor::get_current().fill_secret({reinterpret_cast<uint8_t*>(&bits), sizeof(bits)});
  return fmt::format("{:0{}x}", bits, nbd::kAttachmentIdLength);
}

}  // namespace

AttachmentTable::AttachmentTable(Controllers& controllers, const Process& process,
                                 std::filesystem::path marker_directory)
    : controllers_(controllers),
      process_(get_process_identity(process)),
      guest_(parse_guest_arguments(read_command_line(process.get_id()))),
      marker_directory_(std::move(marker_directory)) {}

bool AttachmentTable::claim_incoming_marker() const {
  if (!may_be_incoming_) return false;
  const std::filesystem::path claimed_path =
      get_incoming_marker_path(marker_directory_, guest_.uuid, format_process_key(process_));
  std::error_code error;
  if (!std::filesystem::exists(claimed_path, error))
    std::filesystem::rename(get_incoming_marker_path(marker_directory_, guest_.uuid), claimed_path, error);
  return std::filesystem::exists(claimed_path, error);
}

void AttachmentTable::end_migration() {
  if (std::exchange(may_be_incoming_, false))
    unlink(get_incoming_marker_path(marker_directory_, guest_.uuid, format_process_key(process_)).c_str());
}

SearchOptions AttachmentTable::make_open_search(TimePoint deadline) const {
  return {.deadline = deadline, .is_cancelled = [this] { return has_process_ended_; }, .may_be_unknown = true};
}

Task<Result<Attachment*>> AttachmentTable::acquire_attachment(std::string volume, nbd::NameUse name_use,
                                                              bool is_read_only, TimePoint deadline) {
  const nbd::AttachmentRequest request{.operation = nbd::AttachmentOperation::kAttach,
                                       .volume = std::move(volume),
                                       .id = generate_attachment_id(),
                                       .process = process_,
                                       .guest = guest_.uuid,
                                       .is_incoming = claim_incoming_marker(),
                                       .is_read_only = is_read_only,
                                       .name_use = name_use};
  Result<Attachment*> attachment = co_await try_attach(request, deadline);
  if (!absl::IsPermissionDenied(attachment.status()) || is_read_only) co_return attachment;
  const TimePoint retry_deadline = std::min(get_time() + kRefusalRetryDuration, deadline);
  // The holder may be a process of this host whose worker was killed.
  const SearchOptions sweep_search{.set_uuid = get_set_uuid(request.volume), .deadline = retry_deadline};
  (co_await sweep_attachments(controllers_, sweep_search)).IgnoreError();
  for (Duration delay = kMinRefusalRetryDelay;
       absl::IsPermissionDenied(attachment.status()) && get_time() + delay < retry_deadline && !has_process_ended_;
       delay = std::min(2 * delay, kMaxRefusalRetryDelay)) {
    co_await sleep_for(delay);
    attachment = co_await try_attach(request, deadline);
  }
  co_return attachment;
}

Task<Result<Attachment*>> AttachmentTable::try_attach(nbd::AttachmentRequest request, TimePoint deadline) {
  const std::string set_uuid = get_set_uuid(request.volume);
  if (!co_await lock_operations(set_uuid, deadline))
    co_return Status(ErrorCode::kDeadlineExceeded, "no active controller answers an earlier operation of this process");
  const Result<std::vector<nbd::AttachmentEntry>> entries =
      co_await controllers_.run_operation(make_open_search(deadline), request);
  if (absl::IsDeadlineExceeded(entries.status())) {
    undo_attach(std::move(request));
    co_return entries.status();
  }
  unlock_operations(set_uuid);
  if (!entries.ok()) co_return entries.status();
  Attachment& attachment = add_entry(entries->front(), request.id.starts_with(entries->front().id));
  attachment.use.add_handle();
  co_return &attachment;
}

Attachment& AttachmentTable::add_entry(const nbd::AttachmentEntry& entry, bool is_new_entry) {
  const std::string key = entry.volume.substr(entry.volume.find('@') + 1) + "+" + entry.id;
  if (const auto existing = attachments_.find(key); existing != attachments_.end()) return existing->second;
  const bool is_stored = entry.id != nbd::kReadOnlyAttachmentId;
  if (is_stored)
    spdlog::info("{}: {} {}", entry.volume, entry.is_revoked ? "keeping the revoked" : "attached as", entry.id);
  const std::string export_id = entry.is_read_only ? std::string(nbd::kReadOnlyAttachmentId) : entry.id;
  Attachment attachment{.entry = entry,
                        .volume = std::make_shared<ForwardedVolume>(controllers_, entry.volume, export_id),
                        .use = AttachmentUse(is_new_entry || !is_stored)};
  return attachments_.emplace(key, std::move(attachment)).first->second;
}

// The caller has locked the operations. Only a repetition tells whether an unanswered `attach` has stored an entry.
DetachedTask AttachmentTable::undo_attach(nbd::AttachmentRequest request) {
  const std::string set_uuid = get_set_uuid(request.volume);
  const Result<std::vector<nbd::AttachmentEntry>> entries =
      co_await controllers_.run_operation(make_open_search(kNoDeadline), request);
  if (entries.ok()) add_entry(entries->front(), request.id.starts_with(entries->front().id));
  unlock_operations(set_uuid);
  detach_unneeded(set_uuid);
}

void AttachmentTable::release_attachment(Attachment& attachment) {
  attachment.use.remove_handle();
  changed_.notify_all();
  if (!attachment.use.is_needed(has_process_ended_)) detach_unneeded(get_set_uuid(attachment.entry.volume));
}

void AttachmentTable::remove_export() {
  --export_count_;
  changed_.notify_all();
}

void AttachmentTable::handle_process_exit() {
  has_process_ended_ = true;
  end_migration();
  std::set<std::string> set_uuids;
  for (const auto& [key, attachment] : attachments_) set_uuids.insert(get_set_uuid(attachment.entry.volume));
  for (const std::string& set_uuid : set_uuids) detach_unneeded(set_uuid);
}

DetachedTask AttachmentTable::detach_unneeded(std::string set_uuid) {
  co_await lock_operations(set_uuid, kNoDeadline);
  const auto is_unneeded = [&](const auto& item) {
    return get_set_uuid(item.second.entry.volume) == set_uuid && !item.second.use.is_needed(has_process_ended_);
  };
  for (auto item = attachments_.end();
       (item = std::ranges::find_if(attachments_, is_unneeded)) != attachments_.end();) {
    const nbd::AttachmentEntry entry = std::move(item->second.entry);
    attachments_.erase(item);
    if (entry.id == nbd::kReadOnlyAttachmentId) continue;
    const nbd::AttachmentRequest request{.operation = nbd::AttachmentOperation::kDetach,
                                         .volume = entry.volume,
                                         .id = entry.id,
                                         .keeps_revoked = !has_process_ended_};
    Result<std::vector<nbd::AttachmentEntry>> kept_entries;
    // Each search reads the configuration again.
    while (true) {
      kept_entries = co_await controllers_.run_operation({.deadline = get_time() + kDetachTimeout}, request);
      if (!absl::IsDeadlineExceeded(kept_entries.status()) && !absl::IsUnauthenticated(kept_entries.status())) break;
      co_await sleep_for(kMaxRefusalRetryDelay);
    }
    if (!kept_entries.ok()) {
      spdlog::warn("{}: cannot detach {}: {}", entry.volume, entry.id, get_message(kept_entries.status()));
    } else if (kept_entries->empty()) {
      spdlog::info("{}: detached {}", entry.volume, entry.id);
    } else {
      add_entry(kept_entries->front(), /*is_new_entry=*/false);
    }
  }
  unlock_operations(set_uuid);
}

Task<> AttachmentTable::wait_for_detachment() {
  co_await changed_.wait_until([this] {
    return export_count_ == 0 &&
           std::ranges::none_of(attachments_, [](const auto& item) { return item.second.use.has_handle(); });
  });
  co_await changed_.wait_until([this] { return attachments_.empty() && locked_set_uuids_.empty(); },
                               get_time() + kDetachTimeout);
}

Task<bool> AttachmentTable::lock_operations(std::string set_uuid, TimePoint deadline) {
  if (!co_await changed_.wait_until([&] { return !locked_set_uuids_.contains(set_uuid); }, deadline)) co_return false;
  locked_set_uuids_.insert(set_uuid);
  co_return true;
}

void AttachmentTable::unlock_operations(const std::string& set_uuid) {
  locked_set_uuids_.erase(set_uuid);
  changed_.notify_all();
}

}  // namespace ecvol::agent
