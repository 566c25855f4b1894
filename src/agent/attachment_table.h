// The attachments of one client process, from `attach` to `detach`.
#pragma once

#include <map>
#include <set>

#include "agent/client_process.h"
#include "agent/forwarded_volume.h"

namespace ecvol::agent {

// What one connection of the client process has done.
struct ConnectionUse {
  // A guest reconnects at its next request, unless it has sent NBD_CMD_DISC. Other programs need not send that: fio's
  // parent process does not.
  bool is_lost() const { return is_guest && is_closed && !has_disconnect_command; }
  // A reconnection has a request to repeat, and a short connection beside it, as that of `grow`, changes nothing.
  bool could_be_reconnection() const { return has_written || (is_read_only && has_sent_request); }

  bool is_guest = false;
  bool is_read_only = false;
  bool has_sent_request = false;
  bool has_written = false;
  bool is_closed = false;
  bool has_disconnect_command = false;
};

// Why an attachment exists. It ends when no reason is left.
class AttachmentUse {
 public:
  // An entry that is not new belongs to a connection that the process has lost with its worker.
  explicit AttachmentUse(bool is_new_entry) : has_lost_connection_(!is_new_entry) {}

  void add_handle() { ++handle_count_; }
  // `follows_loss` is has_lost_connection() at the connection's handshake.
  void record_close(const ConnectionUse& connection, bool follows_loss) {
    if (follows_loss && connection.could_be_reconnection()) has_lost_connection_ = false;
    has_lost_connection_ |= connection.is_lost();
  }
  void remove_handle() {
    ECVOL_CHECK(handle_count_ > 0);
    --handle_count_;
  }
  bool has_handle() const { return handle_count_ > 0; }
  bool has_lost_connection() const { return has_lost_connection_; }
  bool is_needed(bool has_process_ended) const { return has_handle() || (has_lost_connection_ && !has_process_ended); }

 private:
  bool has_lost_connection_;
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
