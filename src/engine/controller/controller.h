// The engine's entry point: a controller that waits as a standby, takes the set over and serves its volumes.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/event.h"
#include "engine/controller/set_status.h"
#include "engine/disk/disk.h"
#include "engine/membership/replace_options.h"
#include "engine/rebuild/discard_progress.h"
#include "engine/volume/volume.h"

namespace ecvol {

// Each list except `lane` has at least one executor, and an executor may appear in several roles.
struct ControllerExecutors {
  Executor* control = nullptr;        // Membership, checkpoints and the pacer.
  std::vector<Executor*> foreground;  // Tenant requests, and windows in the time left.
  std::vector<Executor*> destage;
  std::vector<Executor*> rebuild;
  // For the volumes, data journals and caches. One for each of `foreground`, or empty if those run them.
  std::vector<Executor*> lane{};
};

enum class StopMode : uint8_t {
  kDrain,      // Destages everything and records a clean stop, if the disks allow it.
  kImmediate,  // Leaves the disks as a crash would.
};

enum class HandOverCause : uint8_t {
  kOperator,  // The controller then follows the other standbys, until its next term.
  kFailback,
};

// Every method is thread-safe, and a returned task may be awaited on any executor. Operations fail with kAborted unless
// the controller is active, and with kUnavailable after the I/O timeout.
class Controller {
 public:
  // `addresses` are starting points, in any order.
  Controller(EngineOptions options, ControllerExecutors executors, DiskConnector& connector,
             std::vector<std::string> addresses, EventHandler event_handler);
  ~Controller();

  // Starts as a standby. A deposed controller becomes a standby again.
  void start(KnownSet known_set = {});
  // Must complete before the controller is destroyed. Outstanding requests fail with kAborted. Returns an error if
  // kDrain could not record a clean stop.
  Task<Status> stop(StopMode mode);

  // Ends the term as stop(kDrain) does, and becomes a standby. Returns once another controller runs. If none takes over
  // within four leases, it fails and this one serves again. The standby of `successor_rank` precedes the others.
  Task<Status> hand_over(HandOverCause cause, std::optional<uint32_t> successor_rank = std::nullopt);
  // An admitted client has begun a handshake, or one with a connection has sent a packet.
  void record_client_contact();

  // These three need no executor and answer from memory. The status reflects every completed operation.
  SetStatus get_status() const;
  LatencyStatus get_latencies() const;
  // For start() of the next process. Empty until this controller has seen the set in service.
  KnownSet get_known_set() const;

  // An existing volume is addressed by its name or by its identity.
  // Waits up to the I/O timeout while the controller starts or recovers.
  Task<Result<std::shared_ptr<Volume>>> open_volume(std::string name);
  // In the order of their names. `filter` is null, or is called on the control thread for each volume.
  Task<Result<std::vector<VolumeInfo>>> list_volumes(VolumeFilter filter = nullptr);
  Task<Result<std::vector<std::string>>> list_volume_names(VolumeFilter filter);
  Task<Result<VolumeInfo>> get_volume_info(std::string name);
  // For a name that no volume has (V6). The result is kAnyNameHolder if the catalog has lost the list.
  Task<Result<std::vector<std::string>>> list_former_name_holders(std::string name);
  // A name has 1 to 128 letters, digits, '.', '_' and '-'. A size is a positive multiple of 4 KiB.
  Task<Status> create_volume(std::string name, uint64_t size, VolumeAttributes attributes = {},
                             std::optional<uint64_t> snapshot_reserve = std::nullopt);
  // Open handles stay usable.
  Task<Status> rename_volume(std::string name, std::string new_name);
  // Calls `editor` on the control thread, between other changes of volumes, and commits the attributes that it leaves.
  Task<Status> update_volume_attributes(std::string name, AttributeEditor editor);
  // Refuses to shrink.
  Task<Status> resize_volume(std::string name, uint64_t size);
  // Refuses while the volume is open, attached or protected, or has clones. Without `deletes_snapshots`, it also
  // refuses a volume that lists snapshots.
  Task<Status> delete_volume(std::string name, bool deletes_snapshots = false);
  // Makes the volume a template, whose content and size never change. Refuses a clone, and a volume that is open or
  // attached. Succeeds for a template.
  Task<Status> freeze_volume(std::string name);
  // Creates all of the clones or none. Each has the template's content, and reserves its size.
  Task<Status> clone_volume(std::string template_name, std::vector<std::string> names, VolumeAttributes attributes = {},
                            std::optional<uint64_t> snapshot_reserve = std::nullopt);
  // Copies blocks of a clone's template for a quarter of the I/O timeout, and returns the bytes that remain for further
  // calls. With 0, the volume has no template. Tenants keep using it meanwhile.
  Task<Result<uint64_t>> flatten_volume(std::string name);
  // Creates the snapshot `name` of all `volume_names` at one point in time, or of none. `name` follows the rules of a
  // volume's name. Fails with kAlreadyExists if one of the volumes lists it, and with kResourceExhausted without space.
  // The volumes record `request_hash` with the change, here and in delete_snapshots() (request_record.h).
  Task<Status> create_snapshots(std::string name, std::vector<std::string> volume_names, uint64_t unix_seconds,
                                uint32_t creator = kOperatorCreator, std::string request_hash = {});
  // Returns the refusal that create_snapshots() would give now.
  Task<Status> check_snapshot_creation(std::string name, std::vector<std::string> volume_names);
  // Fails with kNotFound, and deletes nothing, unless each volume lists `name`. Open handles fail afterwards. Space is
  // freed once no older snapshot of the volume remains.
  // With `keeps_bookmarks`, the snapshots that are available become bookmarks instead.
  Task<Status> delete_snapshots(std::string name, std::vector<std::string> volume_names, bool keeps_bookmarks = false,
                                std::string request_hash = {});
  // Makes the volume's snapshot with `nonce` a verified copy, and releases the send's space.
  Task<Status> name_received_snapshot(std::string volume_name, uint64_t nonce, ReceivedSnapshot received);
  // Gives the volumes the content of their snapshots `name`, and keeps their sizes and all snapshots. Refuses a volume
  // that is open or attached. Works for a quarter of the I/O timeout, and returns the bytes that remain for further
  // calls. Until one returns 0, also after a crash, none of the volumes can be opened.
  Task<Result<uint64_t>> roll_back_volumes(std::string name, std::vector<std::string> volume_names,
                                           RollbackOptions options = {});
  // A read-only handle, which does not count in the volume's `open_count`. Its identity is "<volume's>/<name>@<nonce>".
  // Fails with kNotFound if the snapshot is missing or expired, or if `nonce` is neither 0 nor the snapshot's.
  Task<Result<std::shared_ptr<Volume>>> open_snapshot(std::string volume_name, std::string name, uint64_t nonce = 0);
  // Sets `size` aside for the volume's snapshots, rounded up to whole extents, and lets them expire beyond it. Without
  // a size, the volume reserves all that they may need.
  Task<Status> set_snapshot_reserve(std::string volume_name, std::optional<uint64_t> size);
  // Durably reserves the space for the old content of `saved_block_count` blocks, and for the next snapshot's first
  // extent, in place of an earlier such reservation. Returns 0, or the missing bytes after no change. The reservation
  // also ends with name_received_snapshot(), a rollback, and the removal of kReceivedAttribute.
  Task<Result<uint64_t>> reserve_send_space(std::string volume_name, uint64_t saved_block_count);
  Task<Status> release_send_space(std::string volume_name);
  // Gives up the damaged parts of the catalog. Extents whose volume's entry is lost become volumes "recovered-ID".
  Task<Status> restore_catalog();

  using ReplaceOptions = ecvol::ReplaceOptions;
  // Returns once the rebuild is durably started. A member that is in sync stays in service until its copy is complete.
  Task<Status> replace_disk(uint32_t index, std::string address, ReplaceOptions options);
  // Ends the member's copy, or releases the disk onto which it is being rebuilt and leaves it without one.
  // With `needs_confirmation`, refuses to end a rebuild while the set has no redundancy.
  Task<Status> cancel_replacement(uint32_t index, bool needs_confirmation = false);
  // With `needs_confirmation`, refuses to give up the last redundancy.
  Task<Status> set_disk_offline(uint32_t index, bool needs_confirmation = false);
  // `address` is empty, or a further address at which to look for the member.
  Task<Status> set_disk_online(uint32_t index, std::string address);
  // Resets the member's media and checksum error counts, once its damaged blocks are repaired.
  Task<Status> clear_disk_errors(uint32_t index);
  // `force` overwrites a disk that is not blank. No other member gets the spare while `member` needs and may take it.
  Task<Status> add_spare(std::string address, bool force = false, std::optional<uint32_t> member = std::nullopt);
  Task<Status> remove_spare(std::string address);

  // Accepts the loss that the takeover or the recovery waits for (J16). Succeeds once its effect is committed.
  Task<Status> accept_journal_loss();

  Task<Status> set_rebuild_paused(bool is_paused);
  Status set_pacer_options(PacerOptions options);
  Task<Status> start_scrub(uint64_t unix_seconds);
  Task<Status> cancel_scrub();
  Task<Status> set_scrub_paused(bool is_paused);

  Task<Result<std::vector<BadBlock>>> list_bad_blocks(size_t max_count);
  Task<Status> resolve_bad_block(std::string volume_name, uint64_t offset, BadBlockChoice choice);
  // Makes the loss of the bad blocks of one volume final, or of all if `volume_name` is empty, so that their rows are
  // redundant and writable again. The first call has `first_row` 0, and each further one the `next_row` of the last.
  Task<Result<DiscardProgress>> discard_bad_blocks(
      std::string volume_name, uint64_t first_row,
      DistrustedBlockChoice distrusted_choice = DistrustedBlockChoice::kKeep);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ecvol
