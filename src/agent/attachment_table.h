// The attachments of one client process, from `attach` to `detach`.
#pragma once

#include <map>
#include <set>

#include "agent/client_process.h"
#include "agent/forwarded_volume.h"

namespace ecvol::agent {

// Why an attachment exists. It ends when no reason is left.
class AttachmentUse {
 public:
  // A guest that loses its connection, as when its worker is killed, reconnects at its next request. So it keeps its
  // attachment unless it sends NBD_CMD_DISC. Other programs need not send that: fio's parent process does not.
  // An entry that is not new may belong to such a connection.
  AttachmentUse(bool is_guest, bool is_new_entry) : is_guest_(is_guest), is_kept_(is_guest && !is_new_entry) {}

  void add_handle() { ++handle_count_; }
  void record_close(bool has_disconnect_command) { is_kept_ = is_guest_ && !has_disconnect_command; }
  void remove_handle() {
    ECVOL_CHECK(handle_count_ > 0);
    --handle_count_;
  }
  bool has_handle() const { return handle_count_ > 0; }
  bool is_needed(bool has_process_ended) const { return has_handle() || (is_kept_ && !has_process_ended); }

 private:
  bool is_guest_;
  bool is_kept_;
  size_t handle_count_ = 0;
};

struct Attachment {
  std::string set_key;
  nbd::AttachmentEntry entry;
  std::shared_ptr<ForwardedVolume> volume;
  AttachmentUse use;
};

// Belongs to one EventLoop, and lives until the worker exits.
class AttachmentTable {
 public:
  AttachmentTable(Controllers& controllers, const Process& process, std::filesystem::path marker_directory);

  // `volume` is NAME[@IDENTITY]. Retries a refusal for a few seconds. The result is valid until release_attachment().
  Task<Result<Attachment*>> acquire_attachment(std::string volume, bool is_read_only, TimePoint deadline);
  void release_attachment(Attachment& attachment);
  // A guest that has written is no longer the destination of a migration, for the disks that it adds later.
  void end_migration();
  void handle_process_exit();
  // Returns when no handle is left, and the attachments are detached or that has taken too long.
  Task<> wait_for_detachment();

 private:
  bool claim_incoming_marker() const;
  Task<Result<Attachment*>> try_attach(std::string set_name, nbd::AttachmentRequest request, TimePoint deadline);
  Attachment& add_entry(std::string set_key, const nbd::AttachmentRequest& request, const nbd::AttachmentEntry& entry);
  DetachedTask undo_attach(std::string set_name, std::string set_key, nbd::AttachmentRequest request);
  DetachedTask detach_unneeded(std::string set_key);
  Task<bool> lock_operations(std::string set_key, TimePoint deadline);
  void unlock_operations(const std::string& set_key);

  Controllers& controllers_;
  const nbd::ProcessIdentity process_;
  const GuestArguments guest_;
  const std::filesystem::path marker_directory_;
  bool may_be_incoming_ = guest_.has_incoming_option && !guest_.uuid.empty();
  bool has_process_ended_ = false;
  // By IDENTITY+ID, because a volume has several names, and the controller allows an id one connection.
  std::map<std::string, Attachment> attachments_;
  // One operation runs in each set, until its outcome is known. Otherwise `attach` could return an id that a `detach`
  // is removing.
  std::set<std::string> locked_set_keys_;
  Notifier changed_;
};

}  // namespace ecvol::agent
