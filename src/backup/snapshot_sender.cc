#include "backup/snapshot_sender.h"

#include <algorithm>

#include "backup/export_client.h"
#include "base/units.h"
#include "nbd/export_name.h"

namespace ecvol {
namespace {

// An undo log's key block has 509 keys. The rest covers the partial one of each extent.
constexpr uint64_t kCopiesPerKeyBlock = 128;
// Each record is a commit of the target's catalog.
constexpr Duration kProgressInterval = 1s;
// The target's snapshot that is not verified yet, or that shows what has changed since the base.
constexpr char kPendingName[] = "send.incomplete";

// Stored with the target while it holds a partial copy.
struct SendProgress {
  std::string source;   // The identity of the source volume.
  std::string origin;   // The id of the source's snapshot.
  std::string base;     // The id of the target's base. Empty for a full copy.
  std::string pending;  // The id of the snapshot that is being verified. Empty during the copy.
  bool verifies_all = false;
  uint64_t offset = 0;  // Of the copy or of the verification.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SendProgress, source, origin, base, pending, verifies_all, offset)

// Null if no snapshot of `volume`, a response to volume/show, has `value` in the field `key`.
Json find_snapshot(const Json& volume, const char* key, const Json& value) {
  const Json& snapshots = volume.at("snapshots");
  const auto snapshot = std::ranges::find(snapshots, value, [key](const Json& entry) { return entry.at(key); });
  return snapshot == snapshots.end() ? Json() : *snapshot;
}

bool is_readable(const Json& snapshot) {
  return !snapshot.is_null() && snapshot.at("state") == "ready";
}

Result<HostPort> find_nbd_address(const SendEndpoint& endpoint, const Json& volume) {
  if (endpoint.nbd_address) return *endpoint.nbd_address;
  Result<HostPort> address = parse_host_port(volume.at("listen_address").get<std::string>());
  if (address.ok() && address->host == "0.0.0.0") address->host = "127.0.0.1";
  if (address.ok() && address->host == "::") address->host = "::1";
  return address;
}

// The controller's message does not say which of the two sets it is from.
Status describe_target_status(const Status& status) {
  if (!absl::IsResourceExhausted(status)) return status;
  return make_error(status.code(), "in the target's set: {}; then repeat the command", get_message(status));
}

// A snapshot, and its blocks that may differ from the base. Without a base, those are the allocated ones.
struct SnapshotReader {
  ExportClient content;
  ExportClient changes;
};

class SnapshotSender {
 public:
  SnapshotSender(EventLoop& loop, const SendEndpoint& source, const SendEndpoint& target, const SendOptions& options)
      : loop_(loop), source_(source), target_(target), options_(options) {}

  Result<SendReport> run() {
    ECVOL_RETURN_IF_ERROR(load_source());
    ECVOL_RETURN_IF_ERROR(load_target());
    if (const Json copy = find_snapshot(target_volume_, "origin", snapshot_.at("id")); is_readable(copy)) {
      report_.was_present = true;
      if (const std::optional<SendProgress> stored = read_progress(); stored && snapshot_.at("id") == stored->origin)
        ECVOL_RETURN_IF_ERROR(record_progress(""));
      if (options_.verifies_all) ECVOL_RETURN_IF_ERROR(verify_earlier_copy(copy));
      return report_;
    }
    ECVOL_RETURN_IF_ERROR(check_target());
    choose_base();
    const Result<SnapshotReader> source = open_snapshot(source_, source_volume_, snapshot_, report_.base_name);
    ECVOL_RETURN_IF_ERROR(source.status());
    const bool has_partial_copy = load_progress();
    Json pending = find_snapshot(target_volume_, "id", progress_.pending);
    if (!is_readable(pending)) {
      ECVOL_RETURN_IF_ERROR(copy_changes(*source, /*may_overwrite=*/has_partial_copy || options_.force));
      ECVOL_RETURN_IF_ERROR(store_progress(get_size()));
      const Result<Json> created = replace_pending_snapshot();
      ECVOL_RETURN_IF_ERROR(created.status());
      pending = *created;
      progress_.pending = pending.at("id");
      ECVOL_RETURN_IF_ERROR(store_progress(0));
    }
    ECVOL_RETURN_IF_ERROR(verify_copy(*source, pending));
    ECVOL_RETURN_IF_ERROR(target_.admin
                              .send_request("snapshot/finish-send", {{"volume", target_volume_.at("identity")},
                                                                     {"id", pending.at("id")},
                                                                     {"name", get_copy_name()},
                                                                     {"creator", options_.creator},
                                                                     {"origin", snapshot_.at("id")}})
                              .status());
    ECVOL_RETURN_IF_ERROR(record_progress(""));
    return report_;
  }

 private:
  uint64_t get_size() const { return snapshot_.at("size_bytes"); }

  const std::string& get_copy_name() const {
    return options_.target_snapshot_name.empty() ? options_.snapshot_name : options_.target_snapshot_name;
  }

  Status load_source() {
    const Result<Json> volume = source_.admin.send_request("volume/show", {{"name", options_.source_volume}});
    ECVOL_RETURN_IF_ERROR(volume.status());
    source_volume_ = *volume;
    snapshot_ = find_snapshot(source_volume_, "name", options_.snapshot_name);
    if (is_readable(snapshot_)) return {};
    return make_error(ErrorCode::kNotFound, "snapshot {}/{} {}", options_.source_volume, options_.snapshot_name,
                      snapshot_.is_null() ? "does not exist" : "has no content any more");
  }

  Status load_target() {
    Result<Json> volume = target_.admin.send_request("volume/show", {{"name", options_.target_volume}});
    if (absl::IsNotFound(volume.status())) {
      ECVOL_RETURN_IF_ERROR(options_.check_new_name(options_.target_volume));
      ECVOL_RETURN_IF_ERROR(describe_target_status(target_.admin.create_volume(options_.target_volume, get_size())));
      volume = target_.admin.send_request("volume/show", {{"name", options_.target_volume}});
    }
    ECVOL_RETURN_IF_ERROR(volume.status());
    target_volume_ = *std::move(volume);
    return {};
  }

  Status make_target_error(const std::string& text) const {
    return make_error(ErrorCode::kFailedPrecondition, "the target volume {} {}", options_.target_volume, text);
  }

  Status check_target() const {
    if (target_volume_.at("identity") == source_volume_.at("identity"))
      return make_target_error("is the source; name another one with --volume, or another set with --to");
    if (!find_snapshot(target_volume_, "name", get_copy_name()).is_null())
      return make_target_error(fmt::format("has another snapshot {}; delete that first", get_copy_name()));
    if (target_volume_.at("size_bytes") > get_size())
      return make_target_error(fmt::format("is larger than the snapshot's {}", format_size_with_bytes(get_size())));
    if (target_volume_.at("is_read_only")) return make_target_error("is read-only");
    if (!target_volume_.at("rollback").is_null()) return make_target_error("is being rolled back");
    if (!target_volume_.at("hosts").empty())
      return make_target_error("is attached for writing on " + target_volume_.at("hosts")[0].get<std::string>());
    return {};
  }

  // The latest earlier mark of the source of which the target has a readable copy, or that is a copy of the target's.
  void choose_base() {
    for (const Json& mark : source_volume_.at("snapshots")) {
      if (mark.at("id") == snapshot_.at("id")) break;
      Json copy = find_snapshot(target_volume_, "origin", mark.at("id"));
      if (copy.is_null()) copy = find_snapshot(target_volume_, "id", mark.at("origin"));
      if (!is_readable(copy)) continue;
      last_copy_ = std::move(copy);
      if (mark.at("state") == "expired") continue;
      report_.base_name = mark.at("name");
      target_base_ = last_copy_;
    }
  }

  std::string get_target_base_name() const { return target_base_.is_null() ? "" : target_base_.at("name"); }

  std::optional<SendProgress> read_progress() const {
    const Json& text = target_volume_.at("send_progress");
    if (text.is_null()) return std::nullopt;
    const auto progress =
        decode_json<SendProgress>(Json::parse(text.get<std::string>(), nullptr, /*allow_exceptions=*/false));
    return progress.ok() ? std::optional(*progress) : std::nullopt;
  }

  // Returns whether a send has left the target with a partial copy of this source volume.
  bool load_progress() {
    progress_ = {.source = source_volume_.at("identity"),
                 .origin = snapshot_.at("id"),
                 .base = target_base_.is_null() ? "" : target_base_.at("id"),
                 .verifies_all = options_.verifies_all};
    const std::optional<SendProgress> stored = read_progress();
    // A send that was interrupted just after it had named its snapshot has left no partial copy.
    if (!stored || stored->source != progress_.source ||
        !find_snapshot(target_volume_, "origin", stored->origin).is_null())
      return false;
    report_.is_resumed = stored->origin == progress_.origin && stored->base == progress_.base;
    if (!report_.is_resumed) return true;
    progress_.pending = stored->pending;
    // A verification starts again if its snapshot is gone, or if it now covers more blocks.
    const bool has_pending = is_readable(find_snapshot(target_volume_, "id", stored->pending));
    if (stored->pending.empty() || (has_pending && (stored->verifies_all || !options_.verifies_all)))
      progress_.offset = stored->offset;
    if (!has_pending) progress_.pending.clear();
    return true;
  }

  Status store_progress(uint64_t offset) {
    progress_.offset = offset;
    return record_progress(format_json(progress_));
  }

  Status record_progress(const std::string& text) const {
    const Json arguments = {{"volume", target_volume_.at("identity")}, {"progress", text}};
    return target_.admin.send_request("snapshot/record-send", arguments).status();
  }

  Result<ExportClient> open_export(const SendEndpoint& endpoint, const Json& volume, const std::string& export_name,
                                   const std::string& bitmap_name = {}) const {
    const Result<HostPort> address = find_nbd_address(endpoint, volume);
    ECVOL_RETURN_IF_ERROR(address.status());
    return ExportClient::connect(loop_, *address, export_name, options_.deadline, bitmap_name);
  }

  Result<SnapshotReader> open_snapshot(const SendEndpoint& endpoint, const Json& volume, const Json& snapshot,
                                       const std::string& base_name) const {
    const Result<ExportClient> content = open_export(endpoint, volume, snapshot.at("export_name"));
    ECVOL_RETURN_IF_ERROR(content.status());
    const Result<ExportClient> changes =
        base_name.empty() ? content : open_export(endpoint, volume, snapshot.at("export_name"), base_name);
    ECVOL_RETURN_IF_ERROR(changes.status());
    return SnapshotReader{*content, *changes};
  }

  Status delete_pending_snapshot() const {
    const Json arguments = {{"name", kPendingName}, {"volumes", target_volume_.at("identity")}};
    const Status status = target_.admin.send_request("snapshot/delete", arguments).status();
    return absl::IsNotFound(status) ? Status() : status;
  }

  Result<Json> replace_pending_snapshot() const {
    ECVOL_RETURN_IF_ERROR(delete_pending_snapshot());
    const Result<Json> snapshots = target_.admin.send_request(
        "snapshot/create", {{"name", kPendingName}, {"volumes", target_volume_.at("identity")}});
    ECVOL_RETURN_IF_ERROR(describe_target_status(snapshots.status()));
    return snapshots->at(0);
  }

  // Calls `action` for the windows from `begin` to `end`.
  Status process_windows(uint64_t begin, uint64_t end, bool stores_progress,
                         const std::function<Status(ByteRange)>& action) {
    TimePoint store_time = std::chrono::steady_clock::now() + kProgressInterval;
    for (uint64_t offset = begin; offset < end;) {
      if (std::chrono::steady_clock::now() >= options_.deadline)
        return absl::DeadlineExceededError("the timeout has expired; repeat the command to continue the send");
      const ByteRange window{offset, static_cast<uint32_t>(std::min(kMaxWindowSize, end - offset))};
      ECVOL_RETURN_IF_ERROR(action(window));
      offset += window.length;
      if (!stores_progress || std::chrono::steady_clock::now() < store_time) continue;
      ECVOL_RETURN_IF_ERROR(store_progress(offset));
      store_time = std::chrono::steady_clock::now() + kProgressInterval;
    }
    return {};
  }

  // The blocks in which the two may differ, given that their bases are equal.
  static Result<BlockMask> read_changes(const SnapshotReader& source, const SnapshotReader& target, ByteRange window) {
    const Result<BlockMask> mask = source.changes.read_mask(window);
    ECVOL_RETURN_IF_ERROR(mask.status());
    const Result<BlockMask> target_mask = target.changes.read_mask(window);
    ECVOL_RETURN_IF_ERROR(target_mask.status());
    return *mask | *target_mask;
  }

  // S2. Compares the target's present content with its last copy of the source.
  Status check_target_unchanged() {
    constexpr char kAdvice[] = "; --force overwrites it, and keeps its snapshots";
    if (last_copy_.is_null()) {
      if (target_volume_.at("allocated_bytes") == 0 && target_volume_.at("template").is_null()) return {};
      return make_target_error(fmt::format("has data, and no snapshot in common with the source{}", kAdvice));
    }
    const Result<Json> pending = replace_pending_snapshot();
    ECVOL_RETURN_IF_ERROR(pending.status());
    const Result<SnapshotReader> current =
        open_snapshot(target_, target_volume_, *pending, last_copy_.at("name").get<std::string>());
    ECVOL_RETURN_IF_ERROR(current.status());
    const Result<ExportClient> base = open_export(target_, target_volume_, last_copy_.at("export_name"));
    ECVOL_RETURN_IF_ERROR(base.status());
    const uint64_t base_size = last_copy_.at("size_bytes");
    const auto make_change_error = [&](uint64_t offset) {
      return make_target_error(fmt::format("differs from its snapshot {} at offset={}{}",
                                           last_copy_.at("name").get<std::string>(), offset, kAdvice));
    };
    Status status = process_windows(0, base_size, /*stores_progress=*/false, [&](ByteRange window) -> Status {
      const Result<BlockMask> changes = current->changes.read_mask(window);
      ECVOL_RETURN_IF_ERROR(changes.status());
      const Result<std::optional<uint64_t>> offset = current->content.find_difference(*base, window, *changes);
      return offset.ok() && offset->has_value() ? make_change_error(**offset) : offset.status();
    });
    if (status.ok() && pending->at("size_bytes") != base_size) status = make_change_error(base_size);
    status.Update(delete_pending_snapshot());
    return status;
  }

  // In a full set, the copy would make snapshots expire, which may be the only complete backups.
  Status check_target_space(const ExportClient& writer,
                            const std::function<Result<BlockMask>(ByteRange)>& read_copy_mask) {
    const Result<SetStatus> status = target_.admin.get_status();
    ECVOL_RETURN_IF_ERROR(status.status());
    const Result<Json> volume = target_.admin.send_request("volume/show", {{"name", target_volume_.at("identity")}});
    ECVOL_RETURN_IF_ERROR(volume.status());
    const uint64_t reserve_size = volume->at("snapshot_reserve_bytes");
    const uint64_t available_size =
        status->free_bytes + reserve_size - std::min<uint64_t>(reserve_size, volume->at("snapshot_bytes"));
    // The copies, their keys, and the first extent of the new snapshot.
    const auto compute_needed_size = [&](uint64_t saved_size) {
      return round_up(saved_size + saved_size / kCopiesPerKeyBlock, status->extent_bytes) + status->extent_bytes;
    };
    if (compute_needed_size(get_size()) <= available_size) return {};
    uint64_t saved_size = 0;
    const auto count_saved_blocks = [&](ByteRange window) -> Status {
      const Result<BlockMask> mask = read_copy_mask(window);
      if (!mask.ok() || mask->none()) return mask.status();
      const Result<BlockMask> allocated = writer.read_mask(window);
      ECVOL_RETURN_IF_ERROR(allocated.status());
      saved_size += (*mask & *allocated).count() * kBlockSize;
      return {};
    };
    if (!find_snapshot(*volume, "state", "ready").is_null())
      ECVOL_RETURN_IF_ERROR(process_windows(progress_.offset, get_size(), false, count_saved_blocks));
    if (compute_needed_size(saved_size) <= available_size) return {};
    return describe_target_status(make_error(ErrorCode::kResourceExhausted,
                                             "no space for the send: the snapshots of volume {} need up to {} more, "
                                             "and {} are free; delete snapshots or volumes",
                                             options_.target_volume, format_size(compute_needed_size(saved_size)),
                                             format_size(available_size)));
  }

  Status copy_changes(const SnapshotReader& source, bool may_overwrite) {
    if (!may_overwrite) ECVOL_RETURN_IF_ERROR(check_target_unchanged());
    const bool has_own_changes = may_overwrite || last_copy_ != target_base_;
    ECVOL_RETURN_IF_ERROR(store_progress(progress_.offset));
    if (target_volume_.at("size_bytes") < get_size())
      ECVOL_RETURN_IF_ERROR(
          describe_target_status(target_.admin.resize_volume(target_volume_.at("identity"), get_size())));
    // The masks are read first, so that no write of the copy is saved for a temporary snapshot.
    std::map<uint64_t, BlockMask> target_changes;
    if (has_own_changes) {
      const Result<Json> pending = replace_pending_snapshot();
      ECVOL_RETURN_IF_ERROR(pending.status());
      const Result<SnapshotReader> current = open_snapshot(target_, target_volume_, *pending, get_target_base_name());
      ECVOL_RETURN_IF_ERROR(current.status());
      ECVOL_RETURN_IF_ERROR(process_windows(progress_.offset, get_size(), false, [&](ByteRange window) {
        const Result<BlockMask> mask = read_changes(source, *current, window);
        if (mask.ok()) target_changes[window.offset] = *mask;
        return mask.status();
      }));
      ECVOL_RETURN_IF_ERROR(delete_pending_snapshot());
    }
    const Result<ExportClient> writer =
        open_export(target_, target_volume_,
                    format_export_name({.name = target_volume_.at("name"), .identity = target_volume_.at("identity")}));
    ECVOL_RETURN_IF_ERROR(writer.status());
    const auto read_copy_mask = [&](ByteRange window) -> Result<BlockMask> {
      return has_own_changes ? target_changes.at(window.offset) : source.changes.read_mask(window);
    };
    ECVOL_RETURN_IF_ERROR(check_target_space(*writer, read_copy_mask));
    return process_windows(progress_.offset, get_size(), /*stores_progress=*/true, [&](ByteRange window) -> Status {
      const Result<BlockMask> mask = read_copy_mask(window);
      ECVOL_RETURN_IF_ERROR(mask.status());
      const Result<uint64_t> size = writer->copy_blocks(source.content, window, *mask);
      report_.copied_bytes += size.value_or(0);
      return size.status();
    });
  }

  // Fails with kInternal if a block differs.
  Status compare_snapshots(const SnapshotReader& source, const SnapshotReader& copy, bool stores_progress) {
    return process_windows(progress_.offset, get_size(), stores_progress, [&](ByteRange window) -> Status {
      const Result<BlockMask> mask = options_.verifies_all
                                         ? ~BlockMask() >> (kMaxWindowSize - window.length) / kBlockSize
                                         : read_changes(source, copy, window);
      ECVOL_RETURN_IF_ERROR(mask.status());
      report_.verified_bytes += mask->count() * kBlockSize;
      const Result<std::optional<uint64_t>> offset = source.content.find_difference(copy.content, window, *mask);
      if (!offset.ok() || !offset->has_value()) return offset.status();
      return make_error(ErrorCode::kInternal, "the copy in volume {} differs from {}/{} at offset={}",
                        options_.target_volume, options_.source_volume, options_.snapshot_name, **offset);
    });
  }

  // S1.
  Status verify_copy(const SnapshotReader& source, const Json& pending) {
    const Result<SnapshotReader> copy = open_snapshot(target_, target_volume_, pending, get_target_base_name());
    ECVOL_RETURN_IF_ERROR(copy.status());
    if (pending.at("size_bytes") != get_size()) return make_target_error("was resized during the send");
    Status status = compare_snapshots(source, *copy, /*stores_progress=*/true);
    if (!absl::IsInternal(status)) return status;
    progress_.pending.clear();
    ECVOL_RETURN_IF_ERROR(store_progress(0));
    ECVOL_RETURN_IF_ERROR(delete_pending_snapshot());
    return make_error(ErrorCode::kDataLoss,
                      "{}, and is not kept; stop other writers of the target, and repeat the command",
                      get_message(status));
  }

  Status verify_earlier_copy(const Json& copy) {
    const Result<SnapshotReader> source = open_snapshot(source_, source_volume_, snapshot_, "");
    ECVOL_RETURN_IF_ERROR(source.status());
    const Result<SnapshotReader> target = open_snapshot(target_, target_volume_, copy, "");
    ECVOL_RETURN_IF_ERROR(target.status());
    return compare_snapshots(*source, *target, /*stores_progress=*/false);
  }

  EventLoop& loop_;
  const SendEndpoint& source_;
  const SendEndpoint& target_;
  const SendOptions& options_;
  Json source_volume_;  // These two are responses to volume/show.
  Json target_volume_;
  Json snapshot_;
  Json target_base_;  // Null for a full copy.
  Json last_copy_;    // The same, unless the source's mark has expired.
  SendProgress progress_;
  SendReport report_;
};

}  // namespace

Result<SendReport> send_snapshot(const SendEndpoint& source, const SendEndpoint& target, const SendOptions& options) {
  const Result<std::unique_ptr<EventLoopThread>> thread = EventLoopThread::start();
  ECVOL_RETURN_IF_ERROR(thread.status());
  return SnapshotSender((*thread)->get_loop(), source, target, options).run();
}

}  // namespace ecvol
