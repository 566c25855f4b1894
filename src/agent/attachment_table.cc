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

Task<Result<Attachment*>> AttachmentTable::acquire_attachment(std::string volume, bool is_read_only,
                                                              TimePoint deadline) {
  const Result<std::string> set_name = co_await controllers_.find_set(
      {.volume = volume, .deadline = deadline, .is_cancelled = [this] { return has_process_ended_; }});
  if (!set_name.ok()) co_return set_name.status();
  const nbd::AttachmentRequest request{.operation = nbd::AttachmentOperation::kAttach,
                                       .volume = std::move(volume),
                                       .id = generate_attachment_id(),
                                       .process = process_,
                                       .guest = guest_.uuid,
                                       .is_incoming = claim_incoming_marker(),
                                       .is_read_only = is_read_only};
  Result<Attachment*> attachment = co_await try_attach(*set_name, request, deadline);
  if (!absl::IsPermissionDenied(attachment.status()) || is_read_only) co_return attachment;
  const TimePoint retry_deadline = std::min(get_time() + kRefusalRetryDuration, deadline);
  // The holder may be a process of this host whose worker was killed.
  (co_await sweep_attachments(controllers_, *set_name, retry_deadline)).IgnoreError();
  for (Duration delay = kMinRefusalRetryDelay;
       absl::IsPermissionDenied(attachment.status()) && get_time() + delay < retry_deadline && !has_process_ended_;
       delay = std::min(2 * delay, kMaxRefusalRetryDelay)) {
    co_await sleep_for(delay);
    attachment = co_await try_attach(*set_name, request, deadline);
  }
  co_return attachment;
}

Task<Result<Attachment*>> AttachmentTable::try_attach(std::string set_name, nbd::AttachmentRequest request,
                                                      TimePoint deadline) {
  const std::string set_key = controllers_.get_set_key(set_name);
  if (!co_await lock_operations(set_key, deadline))
    co_return Status(ErrorCode::kDeadlineExceeded, "no active controller answers an earlier operation of this process");
  const Result<std::vector<nbd::AttachmentEntry>> entries = co_await controllers_.run_operation(
      {.deadline = deadline, .is_cancelled = [this] { return has_process_ended_; }, .set_name = set_name}, request);
  if (absl::IsDeadlineExceeded(entries.status())) {
    undo_attach(std::move(set_name), set_key, std::move(request));
    co_return entries.status();
  }
  unlock_operations(set_key);
  if (!entries.ok()) co_return entries.status();
  Attachment& attachment = add_entry(set_key, request, entries->front());
  attachment.use.add_handle();
  co_return &attachment;
}

Attachment& AttachmentTable::add_entry(std::string set_key, const nbd::AttachmentRequest& request,
                                       const nbd::AttachmentEntry& entry) {
  const std::string key = entry.volume.substr(entry.volume.find('@') + 1) + "+" + entry.id;
  if (const auto existing = attachments_.find(key); existing != attachments_.end()) return existing->second;
  const bool is_stored = entry.id != nbd::kReadOnlyAttachmentId;
  if (is_stored) spdlog::info("{}: attached as {}", entry.volume, entry.id);
  const std::string export_id = entry.is_read_only ? std::string(nbd::kReadOnlyAttachmentId) : entry.id;
  Attachment attachment{
      .set_key = std::move(set_key),
      .entry = entry,
      .volume = std::make_shared<ForwardedVolume>(controllers_, entry.volume, export_id),
      .use = AttachmentUse(is_stored && !guest_.uuid.empty(), /*is_new_entry=*/request.id.starts_with(entry.id))};
  return attachments_.emplace(key, std::move(attachment)).first->second;
}

// The caller has locked the operations. Only a repetition tells whether an unanswered `attach` has stored an entry.
DetachedTask AttachmentTable::undo_attach(std::string set_name, std::string set_key, nbd::AttachmentRequest request) {
  const Result<std::vector<nbd::AttachmentEntry>> entries = co_await controllers_.run_operation(
      {.is_cancelled = [this] { return has_process_ended_; }, .set_name = set_name}, request);
  if (entries.ok()) add_entry(set_key, request, entries->front());
  unlock_operations(set_key);
  detach_unneeded(set_key);
}

void AttachmentTable::release_attachment(Attachment& attachment) {
  attachment.use.remove_handle();
  changed_.notify_all();
  if (!attachment.use.is_needed(has_process_ended_)) detach_unneeded(attachment.set_key);
}

void AttachmentTable::handle_process_exit() {
  has_process_ended_ = true;
  end_migration();
  std::set<std::string> set_keys;
  for (const auto& [key, attachment] : attachments_) set_keys.insert(attachment.set_key);
  for (const std::string& set_key : set_keys) detach_unneeded(set_key);
}

DetachedTask AttachmentTable::detach_unneeded(std::string set_key) {
  co_await lock_operations(set_key, kNoDeadline);
  const auto is_unneeded = [&](const auto& item) {
    return item.second.set_key == set_key && !item.second.use.is_needed(has_process_ended_);
  };
  for (auto item = attachments_.end();
       (item = std::ranges::find_if(attachments_, is_unneeded)) != attachments_.end();) {
    const nbd::AttachmentEntry entry = std::move(item->second.entry);
    attachments_.erase(item);
    if (entry.id == nbd::kReadOnlyAttachmentId) continue;
    const nbd::AttachmentRequest request{
        .operation = nbd::AttachmentOperation::kDetach, .volume = entry.volume, .id = entry.id};
    Status status;
    // Each search reads the configuration again.
    do {
      if (!status.ok()) co_await sleep_for(kMaxRefusalRetryDelay);
      status = (co_await controllers_.run_operation({.deadline = get_time() + kDetachTimeout}, request)).status();
    } while (absl::IsDeadlineExceeded(status) || absl::IsUnauthenticated(status));
    if (status.ok()) {
      spdlog::info("{}: detached {}", entry.volume, entry.id);
    } else {
      spdlog::warn("{}: cannot detach {}: {}", entry.volume, entry.id, get_message(status));
    }
  }
  unlock_operations(set_key);
}

Task<> AttachmentTable::wait_for_detachment() {
  co_await changed_.wait_until([this] {
    return std::ranges::none_of(attachments_, [](const auto& item) { return item.second.use.has_handle(); });
  });
  co_await changed_.wait_until([this] { return attachments_.empty() && locked_set_keys_.empty(); },
                               get_time() + kDetachTimeout);
}

Task<bool> AttachmentTable::lock_operations(std::string set_key, TimePoint deadline) {
  if (!co_await changed_.wait_until([&] { return !locked_set_keys_.contains(set_key); }, deadline)) co_return false;
  locked_set_keys_.insert(set_key);
  co_return true;
}

void AttachmentTable::unlock_operations(const std::string& set_key) {
  locked_set_keys_.erase(set_key);
  changed_.notify_all();
}

}  // namespace ecvol::agent
