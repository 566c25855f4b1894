#include "engine/controller/active_set.h"

#include <algorithm>

#include "engine/catalog/catalog_recheck.h"
#include "engine/controller/dropped_writes.h"
#include "engine/rebuild/remote_decoders.h"

namespace ecvol {
namespace {

constexpr uint64_t kMaxShortStateLogLength = 64 * kKiB;

template <typename T>
std::vector<T> concatenate(std::vector<T> first, const std::vector<T>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

// Four threads encode and send more than the destage can take, and more would sleep between their parts.
std::vector<Executor*> get_large_write_executors(const ControllerExecutors& executors) {
  return {executors.rebuild.begin(), executors.rebuild.begin() + std::min<size_t>(executors.rebuild.size(), 4)};
}

// Gives each member's home writer to the destage thread that has the least work, besides its lanes. The writers of the
// mirrors continue that order.
std::vector<Channels*> assign_home_writers(const Layout& layout, size_t lane_count,
                                           const std::vector<Channels*>& channels) {
  // The intents of all lanes cost about half as much as all writers. The batches go to any thread.
  const size_t lane_cost = layout.get_member_count() / 2;
  std::vector<size_t> costs(channels.size());
  for (size_t lane = 1; lane <= lane_count; ++lane) costs[lane % costs.size()] += lane_cost;
  std::vector<Channels*> assigned;
  while (assigned.size() < layout.get_slot_count()) {
    const auto least = std::ranges::min_element(costs);
    *least += lane_count;
    assigned.push_back(channels[least - costs.begin()]);
  }
  return assigned;
}

}  // namespace

ActiveSet::ActiveSet(ControllerResources& resources, TakeoverResult& takeover, EventHandler event_handler,
                     std::function<void()> status_handler)
    : resources_(resources),
      status_handler_(std::move(status_handler)),
      set_uuid_(takeover.newest.set_uuid),
      context_(takeover.newest.layout, resources.options, takeover.term, resources.counters, std::move(event_handler),
               takeover.newest.checkpoint.ensure_hash_secret()),
      validity_(context_.layout),
      sessions_(context_, validity_),
      checkpointer_(context_, sessions_, validity_),
      space_(context_, sessions_, takeover.newest.checkpoint),
      membership_(context_, sessions_, validity_, checkpointer_, space_, resources.connector, takeover,
                  status_handler_),
      control_channels_(add_channels({resources.executors.control}, TrafficClass::kForeground)),
      foreground_channels_(
          add_channels(resources.executors.lane.empty() ? resources.executors.foreground : resources.executors.lane,
                       TrafficClass::kForeground)),
      destage_channels_(add_channels(resources.executors.destage, TrafficClass::kDestage)),
      helper_channels_(add_channels(resources.executors.rebuild, TrafficClass::kDestage)),
      large_write_channels_(add_channels(get_large_write_executors(resources.executors), TrafficClass::kForeground)),
      bulk_channels_(add_channels(concatenate(concatenate(resources.executors.rebuild, resources.executors.destage),
                                              resources.executors.foreground),
                                  TrafficClass::kBulk)),
      recovery_(context_, sessions_, space_, bulk_channels_, takeover.newest.checkpoint.is_stopped),
      journal_maintenance_(context_, sessions_, space_, checkpointer_, bulk_channels_),
      array_(context_, sessions_, validity_, checkpointer_,
             assign_home_writers(context_.layout, foreground_channels_.size(), destage_channels_)),
      checksum_store_(array_, helper_channels_, concatenate(helper_channels_, destage_channels_),
                      membership_.get_checksum_record(), set_uuid_),
      pacer_(
          context_, resources.pacer_settings, bulk_channels_.size() - foreground_channels_.size(),
          [this] { return read_pacer_inputs(); }, [this] { return count_requests(); }),
      walker_(
          array_, membership_, pacer_, make_window_workers(), [this](uint64_t row) { return describe_row(row); },
          [this](std::function<bool()> can_continue) {
            return journal_maintenance_.scrub_regions(std::move(can_continue));
          }) {
  for (size_t lane = 0; lane < resources.executors.lane.size(); ++lane)
    foreground_channels_[lane]->set_thread_channels(std::span(bulk_channels_).last(foreground_channels_.size()));
}

std::vector<std::unique_ptr<WindowWorker>> ActiveSet::make_window_workers() {
  const ControllerExecutors& executors = resources_.executors;
  std::vector<ThreadRole> roles(executors.rebuild.size(), ThreadRole::kRebuild);
  roles.insert(roles.end(), executors.destage.size(), ThreadRole::kDestage);
  roles.insert(roles.end(), executors.foreground.size(), ThreadRole::kForeground);
  std::shared_ptr<RemoteDecoders> decoders;
  if (auto* const connector = dynamic_cast<DecoderConnector*>(&resources_.connector);
      connector != nullptr && connector->is_decoding_enabled()) {
    decoders = std::make_shared<RemoteDecoders>(array_, *connector, executors.rebuild);
  }
  std::vector<std::unique_ptr<WindowWorker>> workers;
  workers.reserve(roles.size());
  for (size_t index = 0; index < roles.size(); ++index)
    workers.push_back(std::make_unique<WindowWorker>(array_, *bulk_channels_[index], roles[index], decoders));
  return workers;
}

std::vector<Channels*> ActiveSet::add_channels(const std::vector<Executor*>& executors, TrafficClass traffic_class) {
  std::vector<Channels*> added;
  added.reserve(executors.size());
  for (Executor* executor : executors) {
    added.push_back(&channels_.emplace_back(context_, sessions_, resources_.connector, *executor, traffic_class));
  }
  return added;
}

// A long log is decoded on another thread, so that the takeover's heartbeats go on.
Task<> ActiveSet::load_state_log(TakeoverResult& takeover) {
  const auto decode_log = [&] {
    is_state_log_valid_ = validity_.decode_state(takeover.newest.checkpoint, takeover.state_log);
  };
  if (takeover.state_log.size() <= kMaxShortStateLogLength) co_return decode_log();
  co_await call_on(*resources_.executors.destage.front(), decode_log);
}

Task<> ActiveSet::run(TakeoverResult takeover) {
  const Status status = co_await recover(std::move(takeover));
  if (!status.ok() && !context_.scope.is_stopped()) {
    set_recovery_problem(get_message(status));
    co_await context_.scope.sleep_for(context_.options.io_timeout);
    context_.scope.stop();
  }
  co_await context_.scope.wait_until_stopped();
  co_await context_.scope.get_tasks().join();
}

Task<Status> ActiveSet::recover(TakeoverResult takeover) {
  if (!is_state_log_valid_) {
    co_return absl::DataLossError("the state log has a valid checksum and malformed content");
  }
  TaskGroup& tasks = context_.scope.get_tasks();
  for (Channels& channels : channels_) tasks.spawn_on(channels.get_executor(), channels.run());
  array_.start();
  checkpointer_.continue_log(takeover.newest.checkpoint, std::move(takeover.state_log));
  for (const auto& [member, errors] : takeover.errors_by_member) checkpointer_.record_errors(member, errors);
  if (validity_.has_omitted_marks()) {
    ScrubRecord& scrub = membership_.get_scrub_record();
    scrub = {
        .is_started = true, .completed_count = scrub.completed_count, .start_unix_seconds = scrub.start_unix_seconds};
  }
  takeover.reservations->stop_heartbeats();
  sessions_.awaits_late_members =
      takeover.newest.checkpoint.can_serve || takeover.newest.checkpoint.awaits_late_members;
  membership_.start();
  Result<std::vector<RecoveredJournal>> journals = co_await read_journals(takeover.slow_members);
  if (!journals.ok()) co_return journals.status();
  takeover.reservations.reset();
  // Until then the previous controller may answer reads, so nothing may change (M4).
  if (takeover.old_lease_end_time > get_time())
    co_await context_.scope.sleep_for(takeover.old_lease_end_time - get_time());
  std::vector<std::vector<uint8_t>> dropped_descriptors;
  for (RecoveredJournal& journal : *journals)
    std::ranges::move(journal.dropped_descriptors, std::back_inserter(dropped_descriptors));
  checksum_store_.open_table();
  ECVOL_CO_RETURN_IF_ERROR(co_await start_lanes(*std::move(journals)));
  checksum_store_.start(takeover.newest.checkpoint.is_stopped);
  membership_.start_service([this] {
    return budget_.journal_bytes > context_.options.max_journal_bytes / 2 ||
           space_.is_half_full(JournalFloors(lanes_.size()).tenant_admission);
  });
  journal_maintenance_.start();
  tasks.spawn(pacer_.run());
  ECVOL_CO_RETURN_IF_ERROR(co_await load_checksums());
  for (Lane& lane : lanes_) {
    if (lane.has_half_written_rows()) co_await run_on(lane.get_executor(), lane.repair_half_written_rows());
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await load_catalog(!takeover.slow_members.is_empty()));
  report_dropped_writes(context_, *catalog_, dropped_descriptors);
  if (sessions_.awaits_late_members) ECVOL_CO_RETURN_IF_ERROR(co_await wait_for_late_members());
  sessions_.awaits_late_members = false;
  if (context_.options.added_checksum_table) tasks.spawn(add_checksum_extents());
  is_serving_ = true;
  status_handler_();
  co_return Status{};
}

// A member that is left out counts as one of the p losses, so recovery waits for those that may still connect. The
// sessions of `slow_members` take seconds to start, and are awaited only if the set cannot serve without them.
bool ActiveSet::is_ready_to_scan(BitMask slow_members) const {
  const bool can_serve = membership_.get_lost_members().get_count() <= context_.layout.parity_count;
  return (can_serve ? slow_members : BitMask{}).contains_all(membership_.get_undecided_members());
}

Task<Result<std::vector<RecoveredJournal>>> ActiveSet::read_journals(BitMask slow_members) {
  // The first checkpoint repeats the journal states that were read. It voids any newer, uncommitted one, whose segments
  // recovery is about to reuse. It also commits a new hash secret before its first use.
  while (!(co_await checkpointer_.commit_checkpoint(get_time() + context_.timeouts.first_checkpoint_timeout)).ok()) {
    if (context_.scope.is_stopped()) co_return context_.make_wait_error("the journals");
    // Members that are connected or still connecting are only slow, and would be as slow for a standby.
    const BitMask members = sessions_.get_connected_members() | membership_.get_undecided_members();
    if (members.get_count() < context_.layout.data_count) set_recovery_problem("too few members confirm a checkpoint");
  }
  while (true) {
    while (!is_ready_to_scan(slow_members) && !context_.scope.is_stopped()) {
      co_await sessions_.changed.wait(sessions_.changed.get_ticket(),
                                      get_time() + context_.options.checkpoint_interval);
    }
    const uint64_t ticket = sessions_.changed.get_ticket();
    Result<std::vector<RecoveredJournal>> journals = co_await recovery_.read_journals(membership_);
    if (context_.scope.is_stopped()) co_return context_.make_wait_error("the journals");
    // No problem is reported yet, because a standby would take over and repeat the same attempt.
    if (!journals.ok() && !std::exchange(slow_members, {}).is_empty()) continue;
    set_recovery_problem(get_message(journals.status()));
    if (journals.ok()) co_return journals;
    context_.counters.recovery_waits.add();
    co_await sessions_.changed.wait(ticket, get_time() + context_.options.io_timeout);
    co_await context_.scope.sleep_for(context_.options.reconnect_grace);
  }
}

Task<Status> ActiveSet::start_lanes(std::vector<RecoveredJournal> journals) {
  const std::vector<JournalState> stored = space_.get_states();
  // An extent is used only after a checkpoint has recorded the commit of its allocation (V1).
  const bool has_lost_catalog_record =
      !stored.empty() && journals.front().state.complete_sequence < stored.front().complete_sequence;
  if (has_lost_catalog_record) space_.set_catalog_record_lost(true);
  const bool has_catalog_loss =
      has_lost_catalog_record || (!journals.empty() && !journals.front().lost_sequences.empty());
  LaneLoss lane_loss{.term = context_.term, .rotates_lanes = space_.get_region_state().rotates_lanes};
  for (size_t index = 2; index < journals.size(); index += 2, ++lane_loss.volume_lane_count)
    lane_loss.lane_mask |= journals[index].lost_sequences.empty() ? 0U : 1U << lane_loss.volume_lane_count;
  if (std::ranges::all_of(journals, [](const RecoveredJournal& journal) { return journal.records.empty(); })) {
    // One lane for each foreground thread gives the largest group commits.
    const size_t lane_count = std::min<size_t>(1 + foreground_channels_.size(), context_.layout.get_max_lane_count());
    journals.resize(2 * lane_count, {.state = {.term = context_.term, .oldest_term = context_.term}});
  }
  std::vector<JournalState> states;
  for (const RecoveredJournal& journal : journals) {
    space_.set_head(states.size(), journal.state.complete_sequence);
    states.push_back(journal.state);
  }
  for (const uint32_t member : context_.layout.get_all_members())
    context_.scope.get_tasks().spawn(recovery_.follow_member(member, states));

  const auto lane_count = static_cast<uint32_t>(journals.size() / 2);
  std::vector<VolumeLane> volume_lanes;
  std::vector<Task<Status>> recoveries;
  for (uint32_t index = 0; index < lane_count; ++index) {
    const size_t thread = (index + foreground_channels_.size() - 1) % foreground_channels_.size();
    const LaneSetup setup{index,
                          lane_count,
                          index == 0 ? control_channels_.front() : foreground_channels_[thread],
                          foreground_channels_,
                          index == 0 ? nullptr : &read_balancer_,
                          thread,
                          destage_channels_[index % destage_channels_.size()],
                          &destage_thread_selector_,
                          large_write_channels_,
                          {bulk_channels_.begin(), bulk_channels_.begin() + std::ssize(resources_.executors.rebuild)}};
    Lane& lane = lanes_.emplace_back(array_, space_, budget_, setup, states[2 * index], states[2 * index + 1]);
    if (index != 0) volume_lanes.push_back({&lane, &resources_.latencies[thread]});
    recoveries.push_back(
        run_on(lane.get_executor(), lane.recover(std::move(journals[2 * index]), std::move(journals[2 * index + 1]))));
  }
  ECVOL_CO_RETURN_IF_ERROR(co_await run_all_checked(std::move(recoveries)));
  validity_.convert_legacy_marks();
  // The checkpoint that cuts the catalog's journals also says that its entries are outdated (J16).
  checksum_store_.record_coverage();
  if (lane_loss.lane_mask != 0) space_.add_lane_loss(lane_loss);
  if (has_catalog_loss) space_.start_snapshot_epoch();
  space_.set_states(states);
  ECVOL_CO_RETURN_IF_ERROR(co_await checkpointer_.commit_checkpoint(kNoDeadline));

  TaskGroup starts;
  for (Lane& lane : lanes_) starts.spawn(call_on(lane.get_executor(), [&lane] { lane.start(); }));
  co_await starts.join();
  catalog_ = std::make_unique<Catalog>(array_, space_, lanes_.front(), std::move(volume_lanes), set_uuid_);
  catalog_->set_system_extents(membership_.get_checksum_record().geometry.list_all_extents());
  co_return Status{};
}

// The catalog is verified by its checksums, so nothing is served before them (V4).
Task<Status> ActiveSet::load_checksums() {
  while (!co_await checksum_store_.wait_until_loaded(get_time() + context_.options.absence_timeout)) {
    if (context_.scope.is_stopped()) co_return context_.make_wait_error("the checksum log");
    set_recovery_problem(checksum_store_.describe_log_wait(membership_.get_undecided_members()));
  }
  set_recovery_problem("");
  co_return Status{};
}

Task<Status> ActiveSet::load_catalog(bool has_slow_members) {
  // After a media error the catalog may need a slow member, which takes several round trips to connect and answer.
  Status status =
      co_await catalog_->load_catalog(get_time() + (has_slow_members ? 10 : 2) * context_.options.absence_timeout);
  // The walker waits for the first attempt, which tells it the free extents. It may be what makes the catalog readable.
  context_.scope.get_tasks().spawn(scrub_estimate_.sample_progress(membership_.get_scrub_record()));
  if (!context_.scope.is_stopped()) walker_.start();
  while (!status.ok() && !context_.scope.is_stopped()) {
    set_recovery_problem("the catalog is unreadable: " + get_message(status));
    co_await context_.scope.sleep_for(context_.timeouts.redundant_read_timeout);
    status = co_await catalog_->load_catalog(context_.get_io_deadline());
  }
  context_.scope.get_tasks().spawn(end_term_if_catalog_recovers(
      array_, lanes_.front(), [this]() -> bool { return catalog_->get_totals().is_damaged; }));
  set_recovery_problem("");
  co_return status;
}

// Members that have left together with the previous controller are probably drives of a server that is starting. A
// takeover needs only k disks, of which some may be out of sync, and a client that is admitted would get errors (P7).
Task<Status> ActiveSet::wait_for_late_members() {
  const TimePoint deadline = get_time() + context_.options.spare_timeout;
  const auto can_serve = [this] { return !sessions_.has_excess_loss(); };
  if (can_serve()) co_return Status{};
  // Members that are still connecting are no problem for which a standby should take over.
  if (!co_await context_.scope.wait_until(sessions_.changed, can_serve,
                                          std::min(deadline, get_time() + context_.options.absence_timeout))) {
    set_recovery_problem(fmt::format("more than {} members are lost, and clients wait for them for up to {} s",
                                     context_.layout.parity_count, to_seconds(context_.options.spare_timeout)));
    co_await context_.scope.wait_until(sessions_.changed, can_serve, deadline);
    set_recovery_problem("");
  }
  co_return context_.scope.is_stopped() ? context_.make_wait_error("late members") : Status{};
}

// As soon as it has the space, a set of format version 1 gets its table, and one before version 5 its replica extents.
Task<> ActiveSet::add_checksum_extents() {
  const Layout& layout = context_.layout;
  const ChecksumTableOptions& options = context_.options.added_checksum_table.value();
  if (!array_.checksums.exists()) {
    ChecksumGeometry geometry = compute_checksum_geometry(layout, options);
    geometry.extents = co_await wait_for_system_extents(geometry.get_required_extent_count(layout),
                                                        kMaxChecksumRunCount, "blocks have no checksums yet");
    if (!geometry.exists() || !(co_await checksum_store_.create_table(std::move(geometry))).ok()) co_return;
    sessions_.changed.notify_all();
  }
  const ChecksumGeometry& geometry = array_.checksums.get_geometry();
  if (!options.has_replica_extents || !geometry.replica_extents.empty()) co_return;
  std::vector<ExtentRun> runs = co_await wait_for_system_extents(geometry.get_required_replica_extent_count(layout),
                                                                 kMaxChecksumRunCount - geometry.extents.size(),
                                                                 "the checksum log has no replicas yet");
  if (!runs.empty()) co_await checksum_store_.add_replica_extents(std::move(runs));
}

Task<std::vector<ExtentRun>> ActiveSet::wait_for_system_extents(uint64_t extent_count, size_t max_run_count,
                                                                std::string_view consequence) {
  const Layout& layout = context_.layout;
  do {
    Result<std::vector<ExtentRun>> runs = catalog_->take_system_extents(extent_count, max_run_count);
    if (runs.ok()) {
      missing_table_bytes_ = 0;
      co_return *std::move(runs);
    }
    const auto& totals = catalog_->get_totals();
    if (totals.freeing_bytes != 0 &&
        totals.free_bytes + totals.freeing_bytes >= extent_count * layout.get_extent_size()) {
      missing_table_bytes_ = 0;
      continue;
    }
    // Free extents that are too scattered count as one missing extent.
    const uint64_t free_count = std::min(totals.free_bytes / layout.get_extent_size(), extent_count - 1);
    if (missing_table_bytes_.exchange((extent_count - free_count) * layout.get_extent_size()) == 0) {
      context_.emit_event(EventSeverity::kWarning, "checksums_need_space", "{}: {}", consequence,
                          get_message(runs.status()));
    }
  } while (co_await context_.scope.sleep_for(context_.options.absence_timeout));
  co_return {};
}

void ActiveSet::set_recovery_problem(std::string problem) {
  membership_.set_recovery_blocked(!problem.empty());
  {
    const std::lock_guard lock(problem_mutex_);
    recovery_problem_ = std::move(problem);
  }
  status_handler_();
}

bool ActiveSet::try_accept_losses() {
  if (!context_.loss_consent.accept_requested_losses()) return has_unapplied_loss();
  // A standby would displace a controller that reports a problem, and wait for the same loss.
  set_recovery_problem("");
  sessions_.changed.notify_all();
  return true;
}

// Whether a takeover from the next checkpoint would still wait for a loss that this term has accepted.
bool ActiveSet::has_unapplied_loss() const {
  const LossConsent& consent = context_.loss_consent;
  return (consent.has_accepted_loss(LossKind::kJournalRecord) &&
          (!catalog_ || std::ranges::any_of(lanes_, &Lane::has_lost_records))) ||
         (consent.has_accepted_loss(LossKind::kChecksumLogRow) && !checksum_store_.is_load_recorded()) ||
         (consent.has_accepted_loss(LossKind::kCatalogBlock) && (!is_serving() || catalog_->has_outdated_rows()));
}

Task<Status> ActiveSet::commit_accepted_losses(TimePoint deadline) {
  while (has_unapplied_loss()) {
    // A recovery that waits for another consent may be unable to apply this one.
    if (context_.loss_consent.has_request())
      deadline = std::min(deadline, get_time() + context_.timeouts.commit_allowance);
    if (get_time() > deadline) {
      const std::string reason = get_status().reason;
      co_return make_error(
          ErrorCode::kUnavailable,
          "the loss is accepted but not committed yet, so another controller would wait for it again{}{}",
          reason.empty() ? "" : "; ", reason);
    }
    if (!co_await context_.scope.sleep_for(context_.options.checkpoint_interval))
      co_return context_.make_wait_error("the commit of the accepted loss");
  }
  co_return co_await checkpointer_.commit_checkpoint(deadline + context_.timeouts.outage_margin);
}

// Nobody serves during a drain, so one that needs a lost member leaves the journal to the next controller (P7).
Task<> ActiveSet::abort_blocked_drain() {
  TimePoint unblocked_time = get_time();
  while (co_await context_.scope.sleep_for(context_.options.checkpoint_interval)) {
    if (!sessions_.has_excess_loss() && budget_.undestageable_bytes == 0 && array_.undetermined_rows.is_empty() &&
        array_.checksums.get_blocking_rows().empty() && std::ranges::none_of(lanes_, &Lane::has_held_row)) {
      unblocked_time = get_time();
    }
    if (get_time() < unblocked_time + context_.timeouts.max_reconnect_delay) continue;
    context_.emit_event(EventSeverity::kWarning, "daemon_stopping",
                        "the destage needs a lost member, so the next controller has to recover the journal");
    context_.scope.stop();
  }
}

Task<Status> ActiveSet::drain() {
  if (!is_serving() || !sessions_.has_quorum()) {
    co_return absl::UnavailableError("the set is not in service, so the next start has to recover it");
  }
  context_.scope.get_tasks().spawn(abort_blocked_drain());
  const TimePoint deadline = get_time() + context_.timeouts.drain_timeout;
  ECVOL_CO_RETURN_IF_ERROR(co_await catalog_->drain(deadline));
  if (!co_await checksum_store_.drain(deadline)) co_return context_.make_wait_error("the checksum log");
  co_return co_await membership_.record_clean_stop();
}

uint64_t ActiveSet::count_requests() const {
  uint64_t count = 0;
  for (const LatencyRecorders& latencies : resources_.latencies)
    count += latencies.reads.get_count() + latencies.small_writes.get_count() + latencies.large_writes.get_count();
  return count;
}

PacerInputs ActiveSet::read_pacer_inputs() const {
  PacerInputs inputs;
  for (const LatencyRecorders& latencies : resources_.latencies) {
    latencies.reads.add_to(inputs.latencies[0]);
    latencies.small_writes.add_to(inputs.latencies[1]);
    latencies.large_writes.add_to(inputs.latencies[2]);
  }
  for (const Channels& channels : channels_) {
    if (std::ranges::count(bulk_channels_, &channels) == 0)
      inputs.tenant_disk_bytes += channels.get_transferred_bytes();
  }
  for (uint32_t slot = 0; slot < context_.layout.get_slot_count(); ++slot) {
    const SlotStatistics& statistics = sessions_.get_statistics(slot);
    inputs.slot_bytes.push_back(statistics.read_bytes + statistics.written_bytes);
  }
  inputs.survivors = context_.layout.get_all_members() - membership_.get_lost_members();
  // A blocked merge gains nothing from a slower rebuild.
  inputs.is_checksum_log_nearly_full =
      array_.checksum_queue.is_log_nearly_full && array_.checksums.get_blocking_rows().empty();
  // A destage that keeps up only without its delay holds the backlog at the lower thresholds of CacheBudget.
  inputs.is_destage_behind = budget_.dirty_bytes > context_.options.max_dirty_bytes * 2 / 5 ||
                             budget_.journal_bytes > context_.options.max_journal_bytes * 3 / 5;
  inputs.has_redundancy = sessions_.has_redundancy();
  // A local drive takes 40 us for this, during which the tenants' requests wait. Packets make it too small for a
  // socket.
  if (bulk_channels_.front()->are_members_local()) inputs.max_read_size = 256 * kKiB;
  return inputs;
}

}  // namespace ecvol
