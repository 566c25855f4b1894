// The attachments of one client process, from `attach` to `detach`.
#pragma once

#include <map>
#include <set>

#include "agent/client_process.h"
#include "agent/forwarded_volume.h"

namespace ecvol::agent {

// A guest that loses its connection reconnects at its next request, unless it has sent NBD_CMD_DISC. Other programs
// need not send that: fio's parent process does not.
inline bool may_reconnect(bool is_guest, bool has_disconnect_command) {
  return is_guest && !has_disconnect_command;
}

// Why an attachment exists. It ends when no reason is left.
class AttachmentUse {
 public:
  // An entry that is not new belongs to a connection that any process may have lost with its worker.
  AttachmentUse(bool is_guest, bool is_new_entry) : is_guest_(is_guest), is_kept_(!is_new_entry) {}

  void add_handle() { ++handle_count_; }
  void record_close(bool has_disconnect_command) { is_kept_ = may_reconnect(is_guest_, has_disconnect_command); }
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
  nbd::AttachmentEntry entry;
  std::shared_ptr<ForwardedVolume> volume;
  AttachmentUse use;
};

// Belongs to one EventLoop, and lives until the worker exits.
class AttachmentTable {
 public:
  AttachmentTable(Controllers& controllers, const Process& process, std::filesystem::path marker_directory);

  const nbd::ProcessIdentity& get_process() const { return process_; }
  bool is_guest() const { return !guest_.uuid.empty(); }
  // Empty unless the process may be continuing an earlier process of that guest.
  std::string get_incoming_guest() const { return may_be_incoming_ ? guest_.uuid : ""; }
  // Whether `ecvol-agent expect` has announced the process as the destination of a migration.
  bool claim_incoming_marker() const;
  SearchOptions make_open_search(TimePoint deadline) const;

  // `volume` is NAME@IDENTITY. Retries a refusal for a few seconds. The result is valid until release_attachment().
  Task<Result<Attachment*>> acquire_attachment(std::string volume, nbd::NameUse name_use, bool is_read_only,
                                               TimePoint deadline);
  void release_attachment(Attachment& attachment);
  // Counts the exports of the client's connections, also those without an attachment.
  void add_export() { ++export_count_; }
  void remove_export();
  // A guest that has written is no longer the destination of a migration, for the disks that it adds later.
  void end_migration();
  void handle_process_exit();
  // Returns when no export is left, and the attachments are detached or that has taken too long.
  Task<> wait_for_detachment();

 private:
  Task<Result<Attachment*>> try_attach(nbd::AttachmentRequest request, TimePoint deadline);
  Attachment& add_entry(const nbd::AttachmentEntry& entry, bool is_new_entry);
  DetachedTask undo_attach(nbd::AttachmentRequest request);
  DetachedTask detach_unneeded(std::string set_uuid);
  Task<bool> lock_operations(std::string set_uuid, TimePoint deadline);
  void unlock_operations(const std::string& set_uuid);

  Controllers& controllers_;
  const nbd::ProcessIdentity process_;
  const GuestArguments guest_;
  const std::filesystem::path marker_directory_;
  bool may_be_incoming_ = guest_.has_incoming_option && !guest_.uuid.empty();
  bool has_process_ended_ = false;
  size_t export_count_ = 0;
  // By IDENTITY+ID, because a volume has several names, and the controller allows an id one connection.
  std::map<std::string, Attachment> attachments_;
  // One operation runs in each set, until its outcome is known. Otherwise `attach` could return an id that a `detach`
  // is removing.
  std::set<std::string> locked_set_uuids_;
  Notifier changed_;
};

}  // namespace ecvol::agent
