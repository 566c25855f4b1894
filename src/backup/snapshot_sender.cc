#include "backup/snapshot_sender.h"

#include <absl/time/clock.h>

#include <algorithm>

#include "admin/health.h"
#include "backup/block_transfer.h"
#include "backup/send_plan.h"
#include "base/units.h"

namespace ecvol {
namespace {

// What a block without a copy takes in an undo log. A key block has 509 keys, and each extent may have a partial one.
constexpr uint64_t kKeySize = kBlockSize / 128;
// Each record is a commit of the target's catalog.
constexpr Duration kProgressInterval = 1s;
// A window may take longer than another job waits for a change of the stored progress.
constexpr Duration kHeartbeatInterval = 5s;
// A target with this many bad blocks is compared in all blocks.
constexpr size_t kMaxListedBadBlockCount = 50'000;
constexpr size_t kMaxReportedRangeCount = 20;

// The controller's message does not say which of the two sets it is from.
Status describe_target_status(const Status& status) {
  if (!absl::IsResourceExhausted(status)) return status;
  return make_error(status.code(), "in the target's set: {}; then repeat the command", get_message(status));
}

Result<SendVolume> load_volume(const SendEndpoint& endpoint, const std::string& name) {
  const Result<Json> volume = endpoint.admin.send_request("volume/show", {{"name", name}});
  ECVOL_RETURN_IF_ERROR(volume.status());
  return parse_send_volume(*volume);
}

Status check_set_available(const SendEndpoint& endpoint, const char* side) {
  const Result<SetStatus> status = endpoint.admin.get_status();
  ECVOL_RETURN_IF_ERROR(status.status());
  if (is_serving(*status) && status->state != SetState::kUnavailable) return {};
  return make_error(ErrorCode::kUnavailable, "the {}'s set is {}", side, get_state_name(status->state));
}

// An export, and its blocks that may differ from the base. Without a base, those are the allocated ones.
struct ChangeReader {
  ExportClient content;
  std::optional<ExportClient> changes;  // Absent if the export is the base.
};

using WindowAction = std::function<Status(ByteRange)>;

class SnapshotSender {
 public:
  SnapshotSender(EventLoop& loop, const SendEndpoint& source, const SendEndpoint& target, const SendOptions& options)
      : loop_(loop),
        source_(source),
        target_(target),
        options_(options),
        request_{
            .snapshot_name = options.snapshot_name,
            .copy_name = options.target_snapshot_name.empty() ? options.snapshot_name : options.target_snapshot_name,
            .force = options.force,
            .is_backup = options.is_backup,
            .verifies_all = options.verifies_all} {}

  Result<SendReport> run() {
    Status status = claim_target();
    if (status.ok() && plan_.has_steps) status = run_steps();
    if (!status.ok()) {
      release_unchanged_target(status);
      return describe_target_status(status);
    }
    claim_ = nullptr;
    if (plan_.present_copy && options_.verifies_all && lost_ranges_.empty())
      ECVOL_RETURN_IF_ERROR(verify_present_copy());
    return report_;
  }

 private:
  const char* get_received_value() const {
    if (plan_.keeps_reservation) return "";
    if (options_.is_backup || (target_volume_.is_backup && !options_.force)) return kReceivedBackupValue;
    return plan_.snapshot.origin.empty() ? kReceivedCopyValue : kReceivedRestoreValue;
  }

  // Plans once before the claim, so that a refusal disturbs no other send, and once for the state that the claim fixes.
  Status claim_target() {
    const Result<SendVolume> source_volume = load_volume(source_, options_.source_volume);
    ECVOL_RETURN_IF_ERROR(source_volume.status());
    source_volume_ = *source_volume;
    const Result<ListedSnapshot> snapshot = find_sent_snapshot(source_volume_, request_);
    ECVOL_RETURN_IF_ERROR(snapshot.status());
    plan_.snapshot = *snapshot;
    Json arguments = {{"volume", options_.target_volume}};
    const Result<Json> volume = target_.admin.send_request("volume/show", {{"name", options_.target_volume}});
    const bool is_missing = absl::IsNotFound(volume.status());
    if (is_missing) {
      ECVOL_RETURN_IF_ERROR(options_.check_new_name(options_.target_volume));
      arguments.update({{"size_bytes", snapshot->size}, {"received", get_received_value()}});
    } else {
      ECVOL_RETURN_IF_ERROR(make_plan(volume));
      if (!plan_.has_steps) return {};
      arguments["volume"] = target_volume_.identity;
    }
    const Result<Json> claim = target_.admin.send_request("snapshot/begin-send", arguments);
    if (absl::IsUnimplemented(claim.status()))
      return absl::FailedPreconditionError("the target's controller is older than 6.0.0; upgrade it first");
    ECVOL_RETURN_IF_ERROR(claim.status());
    is_target_new_ = is_missing;
    claim_ = {{"volume", claim->at("identity")}, {"token", claim->at("token")}};
    target_export_name_ = claim->at("export_name");
    return make_plan(target_.admin.send_request("volume/show", {{"name", claim_.at("volume")}}));
  }

  Status make_plan(const Result<Json>& target_volume) {
    ECVOL_RETURN_IF_ERROR(target_volume.status());
    target_volume_ = parse_send_volume(*target_volume);
    ECVOL_RETURN_IF_ERROR(options_.check_target(*target_volume));
    const Result<SendPlan> plan = plan_send(source_volume_, target_volume_, request_);
    ECVOL_RETURN_IF_ERROR(plan.status());
    plan_ = *plan;
    progress_ = plan_.progress;
    report_ = {.base_name = plan_.source_base_name,
               .is_resumed = plan_.is_resumed,
               .was_present = plan_.present_copy.has_value()};
    return {};
  }

  // After a timeout, the claim keeps the progress. If this fails, the claim hinders no client either.
  void release_unchanged_target(const Status& error) {
    if (claim_.is_null() || absl::IsDeadlineExceeded(error) || absl::IsUnavailable(error)) return;
    if (!is_target_new_ && target_volume_.stage != SendStage::kChecking) return;
    target_reader_.reset();
    if (send_claim_request("snapshot/abandon-send").ok() && is_target_new_)
      target_.admin.delete_volume(claim_.at("volume")).IgnoreError();
  }

  Status run_steps() {
    const Result<ChangeReader> source =
        open_reader(source_, source_volume_, plan_.snapshot.export_name, plan_.source_base_name,
                    /*is_base=*/plan_.source_base_name == plan_.snapshot.name);
    ECVOL_RETURN_IF_ERROR(source.status());
    source_reader_ = *source;
    ECVOL_RETURN_IF_ERROR(open_target());
    if (progress_.step == SendStep::kCheck) ECVOL_RETURN_IF_ERROR(check_target_content());
    // A block of the target may become unreadable between the copy and the verification.
    Status status = copy_and_verify();
    if (absl::IsInternal(status)) status = copy_and_verify();
    ECVOL_RETURN_IF_ERROR(status);
    return finish_send();
  }

  Status copy_and_verify() {
    ECVOL_RETURN_IF_ERROR(load_bad_blocks());
    if (progress_.step == SendStep::kCount) ECVOL_RETURN_IF_ERROR(prepare_copy());
    if (progress_.step == SendStep::kCopy) ECVOL_RETURN_IF_ERROR(copy_changes());
    return verify_copy();
  }

  Status send_claim_request(const std::string& operation, Json arguments = Json::object()) const {
    arguments.update(claim_);
    return target_.admin.send_request(operation, arguments).status();
  }

  // The record of a send of 5.0.0 stays until the copy begins, because the check depends on it.
  Status store_progress(SendStage stage) {
    if (stage == SendStage::kUnknown) return {};
    // A heartbeat that has failed may still take effect, and would replace this record.
    ECVOL_RETURN_IF_ERROR(heartbeat_status_);
    ECVOL_RETURN_IF_ERROR(send_claim_request("snapshot/record-send", {{"stage", get_send_stage_name(stage)},
                                                                      {"received", get_received_value()},
                                                                      {"progress", format_json(progress_)}}));
    target_volume_.stage = stage;
    target_volume_.progress = progress_;
    heartbeat_time_ = std::chrono::steady_clock::now();
    return {};
  }

  // Stores the same progress with another time.
  void send_heartbeat() const {
    if (std::chrono::steady_clock::now() < heartbeat_time_ + kHeartbeatInterval || claim_.is_null() ||
        target_volume_.stage == SendStage::kUnknown || !heartbeat_status_.ok())
      return;
    Json progress = target_volume_.progress;
    progress["time"] = absl::ToUnixSeconds(absl::Now());
    heartbeat_status_ = send_claim_request(
        "snapshot/record-send",
        {{"stage", get_send_stage_name(target_volume_.stage)}, {"received", ""}, {"progress", format_json(progress)}});
    heartbeat_time_ = std::chrono::steady_clock::now();
  }

  void start_step(SendStep step) {
    progress_.step = step;
    progress_.offset = 0;
    progress_.saved_size = 0;
  }

  Result<ExportClient> open_export(const SendEndpoint& endpoint, const SendVolume& volume,
                                   const std::string& export_name, const std::string& bitmap_name = {}) const {
    const Result<HostPort> address = find_nbd_address(endpoint, volume.listen_address);
    ECVOL_RETURN_IF_ERROR(address.status());
    Result<ExportClient> client =
        ExportClient::connect(loop_, *address, export_name, options_.deadline,
                              {options_.get_queue_depth, [this] { send_heartbeat(); }}, bitmap_name);
    if (client.ok() || endpoint.nbd_address || !endpoint.admin.get_remote_host()) return client;
    return make_error(client.status().code(), "{}; a remote set may need {}, the socket of an agent that reaches it",
                      get_message(client.status()), &endpoint == &source_ ? "--address" : "--to-address");
  }

  Result<ChangeReader> open_reader(const SendEndpoint& endpoint, const SendVolume& volume,
                                   const std::string& export_name, const std::string& base_name,
                                   bool is_base = false) const {
    const Result<ExportClient> content = open_export(endpoint, volume, export_name);
    ECVOL_RETURN_IF_ERROR(content.status());
    if (is_base) return ChangeReader{*content, std::nullopt};
    const Result<ExportClient> changes =
        base_name.empty() ? content : open_export(endpoint, volume, export_name, base_name);
    ECVOL_RETURN_IF_ERROR(changes.status());
    return ChangeReader{*content, *changes};
  }

  Status open_target() {
    const Result<ChangeReader> target =
        open_reader(target_, target_volume_, target_export_name_, plan_.target_base_name);
    ECVOL_RETURN_IF_ERROR(target.status());
    target_reader_ = *target;
    return {};
  }

  Status check_availability() const {
    ECVOL_RETURN_IF_ERROR(check_set_available(source_, "source"));
    ECVOL_RETURN_IF_ERROR(check_set_available(target_, "target"));
    const Result<SendVolume> volume = load_volume(source_, source_volume_.identity);
    ECVOL_RETURN_IF_ERROR(volume.status());
    const ListedSnapshot* const snapshot = volume->find_snapshot(&ListedSnapshot::id, plan_.snapshot.id);
    if (snapshot != nullptr && snapshot->is_ready()) return {};
    return make_error(ErrorCode::kNotFound, "snapshot {}/{} was deleted or has expired during the send",
                      source_volume_.name, plan_.snapshot.name);
  }

  Status load_bad_blocks() {
    const auto blocks = decode_json<std::vector<BadBlock>>(
        target_.admin.send_request("bad-block/list", {{"max_count", kMaxListedBadBlockCount}}));
    ECVOL_RETURN_IF_ERROR(blocks.status());
    progress_.verifies_all |= blocks->size() >= kMaxListedBadBlockCount;
    bad_offsets_.clear();
    for (const BadBlock& block : *blocks) {
      if (block.volume_name == target_volume_.name) bad_offsets_.push_back(block.offset);
    }
    std::ranges::sort(bad_offsets_);
    return {};
  }

  // The blocks in which the two may differ, given that their bases are equal.
  Result<BlockMask> read_candidates(ByteRange window) const {
    if (progress_.verifies_all) return select_all_blocks(window);
    BlockMask candidates;
    for (const ChangeReader* const reader : {&*source_reader_, &*target_reader_}) {
      if (!reader->changes) continue;
      const Result<BlockMask> mask = reader->changes->read_mask(window, check_availability_);
      ECVOL_RETURN_IF_ERROR(mask.status());
      candidates |= *mask;
    }
    for (auto offset = std::ranges::lower_bound(bad_offsets_, window.offset);
         offset != bad_offsets_.end() && *offset < window.offset + window.length; ++offset)
      candidates.set((*offset - window.offset) / kBlockSize);
    return candidates;
  }

  // A backup's volume may be larger than the snapshot, after the restore of an older backup.
  uint64_t get_end() const { return std::max(plan_.snapshot.size, target_volume_.size); }

  Status process_windows(uint64_t begin, const WindowAction& action) const {
    for (uint64_t offset = begin; offset < get_end(); offset += kMaxWindowSize)
      ECVOL_RETURN_IF_ERROR(action({offset, static_cast<uint32_t>(std::min(kMaxWindowSize, get_end() - offset))}));
    return {};
  }

  // The stored progress stays before the first unreadable block, so that a repetition finds all of them again.
  Status run_step(const WindowAction& action) {
    TimePoint store_time = std::chrono::steady_clock::now() + kProgressInterval;
    lost_ranges_.clear();
    return process_windows(progress_.offset, [&](ByteRange window) -> Status {
      ECVOL_RETURN_IF_ERROR(action(window));
      if (!lost_ranges_.empty()) return {};
      progress_.offset = window.offset + window.length;
      if (std::chrono::steady_clock::now() < store_time) return {};
      ECVOL_RETURN_IF_ERROR(store_progress(target_volume_.stage));
      store_time = std::chrono::steady_clock::now() + kProgressInterval;
      return {};
    });
  }

  static uint64_t find_first_offset(ByteRange window, const BlockMask& mask) {
    return list_ranges(window, window.length, mask).front().offset;
  }

  // S2.
  Status check_target_content() {
    const std::string reference_name = plan_.reference ? plan_.reference->name : "";
    const Result<ChangeReader> target = open_reader(target_, target_volume_, target_export_name_, reference_name);
    ECVOL_RETURN_IF_ERROR(target.status());
    std::vector<std::optional<ExportClient>> accepted_contents;
    const auto add_content = [&](const Result<ExportClient>& client) {
      if (client.ok()) accepted_contents.emplace_back(*client);
      return client.status();
    };
    if (!plan_.reference) {
      accepted_contents.emplace_back();
    } else if (plan_.reference->is_ready()) {
      ECVOL_RETURN_IF_ERROR(add_content(open_export(target_, target_volume_, plan_.reference->export_name)));
    }
    ECVOL_RETURN_IF_ERROR(add_content(open_export(source_, source_volume_, plan_.accepted_snapshot.export_name)));
    ECVOL_RETURN_IF_ERROR(run_step([&](ByteRange window) -> Status {
      Result<BlockMask> changes = target->changes->read_mask(window, check_availability_);
      ECVOL_RETURN_IF_ERROR(changes.status());
      for (const std::optional<ExportClient>& content : accepted_contents) {
        const Result<BlockComparison> comparison =
            compare_blocks(content ? &*content : nullptr, target->content, window, *changes, check_availability_);
        ECVOL_RETURN_IF_ERROR(comparison.status());
        changes = comparison->different | comparison->unreadable;
      }
      if (changes->none()) return {};
      const std::string finding = plan_.reference ? "differs from its snapshot " + reference_name : "has other data";
      return make_other_data_error(target_volume_, request_,
                                   fmt::format("{} at offset={}", finding, find_first_offset(window, *changes)));
    }));
    start_step(SendStep::kCount);
    return {};
  }

  // What the target's newest log takes for the copy of `window`. Without `is_exact`, no data is read.
  Result<uint64_t> compute_saved_size(ByteRange window, bool is_exact) const {
    const auto has_entry = [this](ListedState state) {
      return std::ranges::any_of(target_volume_.snapshots, [state](const ListedSnapshot& entry) {
        return entry.state >= state && entry.name != kPendingSnapshotName;
      });
    };
    if (!has_entry(ListedState::kBookmark)) return 0;
    const Result<BlockMask> candidates = read_candidates(window);
    ECVOL_RETURN_IF_ERROR(candidates.status());
    if (candidates->none()) return 0;
    const Result<BlockMask> allocated = target_reader_->content.read_mask(window, check_availability_);
    ECVOL_RETURN_IF_ERROR(allocated.status());
    const Result<BlockMask> source_allocated = source_reader_->content.read_mask(window, check_availability_);
    ECVOL_RETURN_IF_ERROR(source_allocated.status());
    BlockMask copied = has_entry(ListedState::kReady) ? *candidates & *allocated : BlockMask();
    // The holes of either side are written without a comparison.
    const BlockMask keyed = (*candidates & (*allocated ^ *source_allocated)) | (*candidates & *allocated & ~copied);
    if (is_exact) {
      const Result<BlockComparison> comparison =
          compare_blocks(&source_reader_->content, target_reader_->content, window, copied, check_availability_);
      ECVOL_RETURN_IF_ERROR(comparison.status());
      const BlockMask changed = comparison->different | comparison->unreadable;
      // The log keeps no copy of zeros.
      const Result<BlockComparison> nonzero =
          compare_blocks(nullptr, target_reader_->content, window, changed, check_availability_);
      ECVOL_RETURN_IF_ERROR(nonzero.status());
      return nonzero->different.count() * kBlockSize + ((keyed | changed) & ~nonzero->different).count() * kKeySize;
    }
    return copied.count() * kBlockSize + (keyed & ~copied).count() * kKeySize;
  }

  // What a new snapshot reserves in a volume that clients write: a key for each block, and a copy of all data.
  Result<uint64_t> compute_snapshot_size() const {
    if (!plan_.keeps_reservation || !plan_.creates_snapshot || plan_.may_omit_snapshot) return 0;
    uint64_t size = get_end() / kBlockSize * kKeySize;
    ECVOL_RETURN_IF_ERROR(process_windows(0, [&](ByteRange window) -> Status {
      const Result<BlockMask> mask = source_reader_->content.read_mask(window, check_availability_);
      ECVOL_RETURN_IF_ERROR(mask.status());
      size += mask->count() * kBlockSize;
      return {};
    }));
    return size;
  }

  // Returns the bytes that are missing.
  Result<uint64_t> request_space(uint64_t saved_size) const {
    Json arguments = claim_;
    arguments["saved_block_count"] = divide_rounding_up(saved_size, kBlockSize);
    const Result<Json> response = target_.admin.send_request("snapshot/reserve-send", arguments);
    ECVOL_RETURN_IF_ERROR(response.status());
    return response->at("missing_bytes").get<uint64_t>();
  }

  // S3. The blocks are compared only if the set has no space for all that may differ.
  Status reserve_space() {
    const auto add_saved_size = [this](ByteRange window, bool is_exact, uint64_t& total_size) {
      const Result<uint64_t> size = compute_saved_size(window, is_exact);
      total_size += size.value_or(0);
      return size.status();
    };
    const Result<uint64_t> snapshot_size = compute_snapshot_size();
    ECVOL_RETURN_IF_ERROR(snapshot_size.status());
    uint64_t max_size = *snapshot_size;
    ECVOL_RETURN_IF_ERROR(
        process_windows(0, [&](ByteRange window) { return add_saved_size(window, false, max_size); }));
    Result<uint64_t> missing_size = request_space(max_size);
    if (!missing_size.ok() || *missing_size == 0) return missing_size.status();
    ECVOL_RETURN_IF_ERROR(
        run_step([&](ByteRange window) { return add_saved_size(window, true, progress_.saved_size); }));
    missing_size = request_space(*snapshot_size + progress_.saved_size);
    if (!missing_size.ok() || *missing_size == 0) return missing_size.status();
    if (options_.missing_bytes != nullptr) *options_.missing_bytes = *missing_size;
    return make_error(ErrorCode::kResourceExhausted,
                      "no space for the send: the snapshots of volume {} need {} more than is free; free that space",
                      target_volume_.name, format_size(*missing_size));
  }

  Status delete_target_snapshot(const std::string& name) const {
    const Status status =
        target_.admin.send_request("snapshot/delete", {{"name", name}, {"volumes", target_volume_.identity}}).status();
    return absl::IsNotFound(status) ? Status() : status;
  }

  // Finds a full list of snapshots before the first write. A volume that is not marked yet would be refused for space
  // that it will not need.
  Status check_snapshot_creation() const {
    if (!plan_.creates_snapshot || plan_.may_omit_snapshot || target_volume_.is_partial ||
        target_volume_.stage == SendStage::kCopying || !(target_volume_.is_received || plan_.keeps_reservation))
      return {};
    const Json arguments = {{"name", plan_.replaces_entry ? kPendingSnapshotName : request_.copy_name},
                            {"volumes", target_volume_.identity}};
    Status status = target_.admin.send_request("snapshot/check", arguments).status();
    if (absl::IsResourceExhausted(status) && options_.missing_bytes != nullptr) *options_.missing_bytes = 0;
    return status;
  }

  Status prepare_copy() {
    ECVOL_RETURN_IF_ERROR(delete_target_snapshot(kPendingSnapshotName));
    progress_.pending.clear();
    ECVOL_RETURN_IF_ERROR(reserve_space());
    ECVOL_RETURN_IF_ERROR(check_snapshot_creation());
    if (target_volume_.size < plan_.snapshot.size) {
      ECVOL_RETURN_IF_ERROR(target_.admin.resize_volume(target_volume_.identity, plan_.snapshot.size));
      target_volume_.size = plan_.snapshot.size;
      ECVOL_RETURN_IF_ERROR(open_target());
    }
    start_step(SendStep::kCopy);
    ECVOL_RETURN_IF_ERROR(store_progress(SendStage::kCopying));
    is_target_new_ = false;
    return {};
  }

  std::string format_lost_ranges() const {
    std::string text;
    for (const ByteRange range : std::span(lost_ranges_).first(std::min(lost_ranges_.size(), kMaxReportedRangeCount)))
      text += fmt::format("{}offset={} length={}", text.empty() ? "" : ", ", range.offset, range.length);
    return lost_ranges_.size() > kMaxReportedRangeCount ? text + " and later" : text;
  }

  Status make_lost_blocks_error() const {
    return make_error(ErrorCode::kDataLoss, "snapshot {}/{} has bad blocks at {}{}", source_volume_.name,
                      plan_.snapshot.name, format_lost_ranges(),
                      options_.is_backup ? ""
                                         : "; all others are copied, and repeating the command with "
                                           "--accept-data-loss writes zeros for these and opens the target");
  }

  void record_lost_blocks(ByteRange window, const BlockMask& blocks) {
    std::ranges::move(list_ranges(window, window.length, blocks), std::back_inserter(lost_ranges_));
  }

  // Overwriting a bad block makes its loss final for the target's snapshots, which needs an operator's consent.
  Status describe_write_error(const Status& status) {
    if (!absl::IsDataLoss(status)) return status;
    ECVOL_RETURN_IF_ERROR(check_availability());
    // The copy may have been the first to read them.
    ECVOL_RETURN_IF_ERROR(load_bad_blocks());
    if (bad_offsets_.empty())
      return make_error(ErrorCode::kUnavailable, "in the target's set: {}", get_message(status));
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the target volume {0} has bad blocks from offset={1} on; unless its disks will return them, run "
        "`ecvol bad-block discard {0} --accept-data-loss` in its set, so that the next send replaces them",
        target_volume_.name, bad_offsets_.front());
  }

  Status copy_changes() {
    ECVOL_RETURN_IF_ERROR(run_step([&](ByteRange window) -> Status {
      const Result<BlockMask> candidates = read_candidates(window);
      ECVOL_RETURN_IF_ERROR(candidates.status());
      const Result<BlockComparison> copy =
          copy_blocks(source_reader_->content, target_reader_->content, window, *candidates, check_availability_);
      ECVOL_RETURN_IF_ERROR(describe_write_error(copy.status()));
      report_.copied_bytes += copy->written_size;
      report_.was_present &= copy->different.none() && copy->unreadable.none();
      if (options_.accepts_data_loss)
        return describe_write_error(zero_blocks(target_reader_->content, window, copy->unreadable));
      record_lost_blocks(window, copy->unreadable);
      // Nobody uses a part of a backup.
      return options_.is_backup && !lost_ranges_.empty() ? make_lost_blocks_error() : Status();
    }));
    if (!lost_ranges_.empty()) return make_lost_blocks_error();
    start_step(SendStep::kVerify);
    return store_progress(SendStage::kVerifying);
  }

  // Returns `refusal` unless the send can end without the snapshot.
  Status omit_snapshot(const Status& refusal) {
    if (!absl::IsResourceExhausted(refusal) || !plan_.may_omit_snapshot) return refusal;
    report_.is_snapshot_omitted = true;
    return {};
  }

  Status create_pending_snapshot() {
    const ListedSnapshot* const stored = target_volume_.find_snapshot(&ListedSnapshot::id, progress_.pending);
    if (stored != nullptr && stored->is_ready()) return {};
    ECVOL_RETURN_IF_ERROR(delete_target_snapshot(kPendingSnapshotName));
    const Result<Json> snapshots = target_.admin.send_request(
        "snapshot/create", {{"name", kPendingSnapshotName}, {"volumes", target_volume_.identity}});
    if (!snapshots.ok()) return omit_snapshot(snapshots.status());
    progress_.pending = snapshots->at(0).at("id");
    return store_progress(SendStage::kVerifying);
  }

  Status make_difference_error(ByteRange window, const BlockMask& blocks) const {
    return make_error(ErrorCode::kInternal, "the copy in volume {} is unreadable or differs from {}/{} at offset={}",
                      target_volume_.name, source_volume_.name, plan_.snapshot.name, find_first_offset(window, blocks));
  }

  // S1. After a difference, the send starts again.
  Status verify_copy() {
    if (plan_.creates_snapshot) ECVOL_RETURN_IF_ERROR(create_pending_snapshot());
    Status status = run_step([&](ByteRange window) -> Status {
      const Result<BlockMask> candidates = read_candidates(window);
      ECVOL_RETURN_IF_ERROR(candidates.status());
      const Result<BlockComparison> comparison =
          compare_blocks(&source_reader_->content, target_reader_->content, window, *candidates, check_availability_);
      ECVOL_RETURN_IF_ERROR(comparison.status());
      const Result<BlockComparison> lost =
          compare_blocks(nullptr, target_reader_->content, window, comparison->unreadable, check_availability_);
      ECVOL_RETURN_IF_ERROR(lost.status());
      report_.verified_bytes += (candidates->count() - comparison->unreadable.count()) * kBlockSize;
      record_lost_blocks(window, comparison->unreadable);
      const BlockMask different = comparison->different | (options_.accepts_data_loss ? lost->different : BlockMask());
      return different.any() ? make_difference_error(window, different) : Status();
    });
    if (status.ok() && !lost_ranges_.empty() && !options_.accepts_data_loss) return make_lost_blocks_error();
    if (!absl::IsInternal(status)) return status;
    start_step(SendStep::kCount);
    ECVOL_RETURN_IF_ERROR(store_progress(SendStage::kCopying));
    return status;
  }

  // A copy with lost blocks gets no snapshot, which would claim the source's content.
  Status finish_send() {
    for (const ByteRange range : lost_ranges_) report_.lost_bytes += range.length;
    report_.lost_ranges = format_lost_ranges();
    if (plan_.creates_snapshot && lost_ranges_.empty() && !report_.is_snapshot_omitted) {
      if (plan_.replaces_entry) ECVOL_RETURN_IF_ERROR(delete_target_snapshot(request_.copy_name));
      Status status = send_claim_request("snapshot/finish-send", {{"id", progress_.pending},
                                                                  {"name", request_.copy_name},
                                                                  {"origin", plan_.snapshot.id},
                                                                  {"creator", options_.creator},
                                                                  {"size_bytes", plan_.snapshot.size}});
      if (status.ok()) return status;
      ECVOL_RETURN_IF_ERROR(omit_snapshot(status));
    }
    ECVOL_RETURN_IF_ERROR(delete_target_snapshot(kPendingSnapshotName));
    return send_claim_request("snapshot/abandon-send");
  }

  Status verify_present_copy() {
    const Result<ExportClient> source = open_export(source_, source_volume_, plan_.snapshot.export_name);
    ECVOL_RETURN_IF_ERROR(source.status());
    const Result<ExportClient> copy = open_export(target_, target_volume_, plan_.present_copy->export_name);
    ECVOL_RETURN_IF_ERROR(copy.status());
    return process_windows(0, [&](ByteRange window) -> Status {
      const Result<BlockComparison> comparison =
          compare_blocks(&*source, *copy, window, select_all_blocks(window), check_availability_);
      ECVOL_RETURN_IF_ERROR(comparison.status());
      record_lost_blocks(window, comparison->unreadable);
      if (!lost_ranges_.empty()) return make_lost_blocks_error();
      if (!plan_.has_steps) report_.verified_bytes += window.length;
      return comparison->different.any() ? make_difference_error(window, comparison->different) : Status();
    });
  }

  EventLoop& loop_;
  const SendEndpoint& source_;
  const SendEndpoint& target_;
  const SendOptions& options_;
  const SendRequest request_;
  const AvailabilityCheck check_availability_ = [this] { return check_availability(); };
  SendVolume source_volume_;
  SendVolume target_volume_;
  SendPlan plan_;
  Json claim_;  // The arguments that identify it. Null unless it is held.
  std::string target_export_name_;
  bool is_target_new_ = false;  // This call has created it, and written nothing.
  std::optional<ChangeReader> source_reader_;
  std::optional<ChangeReader> target_reader_;
  std::vector<uint64_t> bad_offsets_;   // Of the target, sorted.
  std::vector<ByteRange> lost_ranges_;  // What the running step could not read in the source.
  SendProgress progress_;
  mutable TimePoint heartbeat_time_ = std::chrono::steady_clock::now();  // Or that of the last stored progress.
  mutable Status heartbeat_status_;
  SendReport report_;
};

}  // namespace

// A listener on all interfaces is on the machine of the admin endpoint.
Result<HostPort> find_nbd_address(const SendEndpoint& endpoint, const std::string& listen_address) {
  if (endpoint.nbd_address) return *endpoint.nbd_address;
  Result<HostPort> address = parse_host_port(listen_address);
  if (!address.ok() || (address->host != "0.0.0.0" && address->host != "::")) return address;
  address->host = endpoint.admin.get_remote_host().value_or(address->host == "::" ? "::1" : "127.0.0.1");
  return address;
}

Result<SendReport> send_snapshot(const SendEndpoint& source, const SendEndpoint& target, const SendOptions& options) {
  const Result<std::unique_ptr<EventLoopThread>> thread = EventLoopThread::start({.loop = {.uses_io_uring = false}});
  ECVOL_RETURN_IF_ERROR(thread.status());
  return SnapshotSender((*thread)->get_loop(), source, target, options).run();
}

}  // namespace ecvol
