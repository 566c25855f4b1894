#include "daemon/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <limits>
#include <map>

#include "admin/health.h"

namespace ecvol {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;
using prometheus::MetricType;

// Samples are copied from one status, so no metric object outlives a scrape.
class MetricSnapshot {
 public:
  // Starts a family, to which the following samples belong. A name that ends in "_total" is a counter.
  void add_family(const std::string& name, std::string help, MetricType type = MetricType::Gauge) {
    families_.push_back({"ecvol_" + name, std::move(help), name.ends_with("_total") ? MetricType::Counter : type, {}});
  }

  prometheus::ClientMetric& add_sample(double value, Labels labels) {
    return families_.back().metric.emplace_back(
        prometheus::ClientMetric{.label = std::move(labels), .counter = {value}, .gauge = {value}});
  }

  void add_scalar(const std::string& name, std::string help, double value) {
    add_family(name, std::move(help));
    add_sample(value, {});
  }

  // One sample for each of `states`, which is 1 for `current_state`.
  template <typename State>
  void add_state_samples(State current_state, std::initializer_list<State> states, const Labels& common_labels = {}) {
    for (const State state : states) {
      Labels labels = common_labels;
      labels.push_back({"state", get_name(state)});
      add_sample(state == current_state, std::move(labels));
    }
  }

  std::string serialize_families() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_controller_metrics(MetricSnapshot& metrics, const SetStatus& status, const DaemonStatistics& statistics) {
  metrics.add_family("controller_info", "The controller's version and its set.");
  metrics.add_sample(1, {{"version", ECVOL_VERSION}, {"set_uuid", status.set_uuid}});
  metrics.add_scalar("controller_active", "1 if this controller owns the set.", status.is_active);
  metrics.add_scalar("controller_term", "The term, which rises with each takeover.", status.term);
  metrics.add_scalar("controller_start_timestamp_seconds", "When the process started.", statistics.start_unix_seconds);
  metrics.add_scalar("configuration_loaded", "0 if the last reload failed.", statistics.is_configuration_loaded);
  metrics.add_scalar("nbd_connections", "Client connections that have opened a volume.", statistics.connection_count);
  metrics.add_scalar("nbd_refusals_total", "Handshake requests that the access rules refused.",
                     statistics.refusal_count);
  metrics.add_family("set_state", "1 for the set's current state.");
  metrics.add_state_samples(status.state, {SetState::kHealthy, SetState::kDegraded, SetState::kRebuilding,
                                           SetState::kUnavailable, SetState::kRecovering, SetState::kStandby});
}

void add_set_metrics(MetricSnapshot& metrics, const SetStatus& status) {
  metrics.add_scalar("set_data_disks", "Data strips in a stripe.", status.data_count);
  metrics.add_scalar("set_parity_disks", "Parity strips in a stripe.", status.parity_count);
  metrics.add_scalar("set_spare_disks", "Hot spares.", status.spare_addresses.size());
  metrics.add_scalar("set_tolerated_failures", "Further disks that may fail.", status.tolerated_failure_count);
  metrics.add_scalar("set_tolerated_server_failures", "Further servers whose disks may fail.",
                     status.tolerated_server_failure_count);
  metrics.add_scalar("set_tolerated_rack_failures", "Further racks whose disks may fail.",
                     status.tolerated_rack_failure_count);
  metrics.add_scalar("set_no_redundancy_duration_seconds",
                     "For how long the set has had no redundancy; 0 if it has some.",
                     status.seconds_without_redundancy);
  metrics.add_scalar("set_no_redundancy_seconds_total", "Time without redundancy since the controller became active.",
                     status.total_seconds_without_redundancy);
  metrics.add_scalar("set_capacity_bytes", "Capacity for volumes.", status.capacity_bytes);
  metrics.add_scalar("set_free_bytes", "Capacity that new volumes can reserve.", status.free_bytes);
  metrics.add_scalar("set_freeing_bytes", "Capacity of deleted volumes that is being zeroed.", status.freeing_bytes);
  metrics.add_scalar("set_volumes", "Volumes in the set.", status.volume_count);
  metrics.add_scalar("set_templates", "Volumes that are frozen.", status.template_count);
  metrics.add_scalar("set_clones", "Volumes that depend on a template.", status.clone_count);
  metrics.add_scalar("set_snapshots", "Snapshots that can be read.", status.snapshot_count);
  metrics.add_scalar("set_expired_snapshots", "Snapshots that were given up.", status.expired_snapshot_count);
  metrics.add_scalar("set_snapshot_bytes", "Space that snapshots take.", status.snapshot_bytes);
  metrics.add_scalar("set_snapshot_space_bytes", "Space that snapshots take or reserve.", status.snapshot_space_bytes);
  metrics.add_scalar("set_unprotected_volumes", "Volumes whose snapshots lack reserved space.",
                     status.unprotected_volume_count);
  metrics.add_scalar("set_catalog_damaged", "1 if the catalog is damaged beyond repair.", status.is_catalog_damaged);
  metrics.add_scalar("set_duplicate_disks", "Attached copies of members.", status.duplicate_disks.size());
  metrics.add_scalar("set_bad_blocks", "Blocks that read as an error.",
                     status.bad_block_count + status.unreadable_block_count + status.lost_snapshot_block_count);
  metrics.add_scalar("destage_backlog_bytes", "Acknowledged data that is only in the journal.",
                     status.destage_backlog_bytes);
  metrics.add_family("engine_operations_total", "The engine's internal counters.");
  for (const auto& [name, value] : status.counters) metrics.add_sample(value, {{"name", name}});
}

void add_member_metrics(MetricSnapshot& metrics, const SetStatus& status) {
  const auto add_per_member = [&](const std::string& name, std::string help, auto get_value) {
    metrics.add_family(name, std::move(help));
    for (const MemberStatus& member : status.members) {
      metrics.add_sample(std::invoke(get_value, member), {{"index", std::to_string(member.index)}});
    }
  };
  const auto from_rebuild = [](uint64_t RebuildStatus::* field) {
    return [field](const MemberStatus& member) { return member.rebuild.value_or(RebuildStatus()).*field; };
  };
  metrics.add_family("member_info", "The disk at each index.");
  for (const MemberStatus& member : status.members) {
    metrics.add_sample(1, {{"index", std::to_string(member.index)},
                           {"address", member.address},
                           {"disk_uuid", member.disk_uuid},
                           {"model", member.model},
                           {"serial_number", member.serial_number},
                           {"slot", member.slot}});
  }
  metrics.add_family("spare_usable", "1 if the spare passed its last probe.");
  for (const SpareStatus& spare : status.spares) metrics.add_sample(spare.is_usable, {{"address", spare.address}});
  metrics.add_family("member_state", "1 for each member's current state.");
  for (const MemberStatus& member : status.members) {
    metrics.add_state_samples(member.state,
                              {MemberState::kInSync, MemberState::kAbsent, MemberState::kCatchingUp,
                               MemberState::kRebuilding, MemberState::kFailed},
                              {{"index", std::to_string(member.index)}});
  }
  add_per_member("member_reachable", "1 if the disk answers.", &MemberStatus::is_reachable);
  add_per_member("member_offline", "1 if the operator took the member offline.", &MemberStatus::is_offline);
  add_per_member("member_dirty_bytes", "Data that the member has missed.", &MemberStatus::dirty_bytes);
  add_per_member("member_read_bytes_total", "Bytes read from the member.", &MemberStatus::read_bytes);
  add_per_member("member_written_bytes_total", "Bytes written to the member.", &MemberStatus::written_bytes);
  add_per_member("member_media_errors_total", "Media errors of the member.", &MemberStatus::media_error_count);
  add_per_member("member_checksum_errors_total", "Blocks that the member returned with wrong content.",
                 &MemberStatus::checksum_error_count);
  add_per_member("member_latency_seconds", "Recent mean latency of small requests.", &MemberStatus::latency_seconds);
  add_per_member("member_slow", "1 if the member is far slower than the others.", &MemberStatus::is_slow);
  add_per_member("member_failing", "1 if the member answers but is failing.",
                 [](const MemberStatus& member) { return !member.failure_symptom.empty(); });
  add_per_member("member_disconnects_total", "Lost connections to the member.", &MemberStatus::disconnect_count);
  add_per_member("rebuild_size_bytes", "Size of the member's rebuild; 0 without one.",
                 from_rebuild(&RebuildStatus::total_bytes));
  add_per_member("rebuild_cursor_bytes", "Rebuilt bytes.", from_rebuild(&RebuildStatus::cursor_bytes));
  add_per_member("rebuild_checkpoint_bytes", "Rebuilt bytes that a restart keeps.",
                 from_rebuild(&RebuildStatus::checkpoint_bytes));
  add_per_member("rebuild_remaining_seconds", "Estimated time to the rebuild's end.",
                 from_rebuild(&RebuildStatus::eta_seconds));
}

void add_background_metrics(MetricSnapshot& metrics, const SetStatus& status) {
  metrics.add_scalar("rebuild_paused", "1 if the operator paused the rebuild.", status.is_rebuild_paused);
  metrics.add_family("rebuild_limit", "1 for what limits the rebuild rate.");
  for (const char* limit : {"disks", "latency", "backlog", "checksum_log", "share", "floor", "cap", "paused"}) {
    metrics.add_sample(status.pacer_limit == limit, {{"limit", limit}});
  }
  metrics.add_family("checksum_state", "1 for the current state of the checksums.");
  metrics.add_state_samples(status.checksums.state,
                            {ChecksumState::kComplete, ChecksumState::kLoading, ChecksumState::kComputing,
                             ChecksumState::kRecomputing, ChecksumState::kConverting, ChecksumState::kNoTable});
  metrics.add_scalar("checksum_uncovered_bytes", "Bytes of each member that have no checksums yet.",
                     status.checksums.uncovered_bytes);
  metrics.add_scalar("checksum_unconverted_bytes", "Bytes of each member that may still have CRCs of format version 2.",
                     status.checksums.unconverted_bytes);
  metrics.add_scalar("checksum_cached_bytes", "Memory of the checksum cache.", status.checksums.cached_bytes);
  const ScrubStatus& scrub = status.scrub;
  metrics.add_family("scrub_state", "1 for the scrub's current state.");
  metrics.add_state_samples(scrub.state, {ScrubState::kIdle, ScrubState::kRunning, ScrubState::kPaused});
  metrics.add_scalar("scrub_size_bytes", "Bytes of each member that a scrub checks.", scrub.total_bytes);
  metrics.add_scalar("scrub_cursor_bytes", "Bytes of each member that the scrub has checked.", scrub.cursor_bytes);
  metrics.add_scalar("scrub_completions_total", "Scrubs that finished in the set's life.", scrub.completed_count);
  metrics.add_scalar("scrub_start_timestamp_seconds", "When the last scrub started; 0 before the first.",
                     scrub.start_unix_seconds);
  metrics.add_scalar("scrub_repaired_blocks", "Blocks that the last scrub repaired.", scrub.repaired_block_count);
  metrics.add_scalar("scrub_corrupt_rows", "Corrupt rows that the last scrub found.", scrub.corrupt_row_count);
}

void add_latency_sample(MetricSnapshot& metrics, const std::string& operation, const LatencyHistogram& latencies) {
  constexpr Duration kBucketLimits[] = {100us, 250us, 500us, 750us, 1ms, 2ms, 5ms, 10ms, 50ms, 250ms, 1s, 5s};
  prometheus::ClientMetric::Histogram& histogram = metrics.add_sample(0, {{"operation", operation}}).histogram;
  histogram.sample_count = latencies.get_count();
  histogram.sample_sum = latencies.get_sum() / 1s;
  for (const Duration limit : kBucketLimits) {
    histogram.bucket.push_back({latencies.count_at_most(limit), to_seconds(limit)});
  }
  histogram.bucket.push_back({histogram.sample_count, std::numeric_limits<double>::infinity()});
}

void add_volume_latency_sample(MetricSnapshot& metrics, Labels labels, const RequestCounters& requests) {
  prometheus::ClientMetric::Histogram& histogram = metrics.add_sample(0, std::move(labels)).histogram;
  histogram.sample_sum = requests.get_latency_seconds();
  for (size_t index = 0; index < requests.latency_counts.size(); ++index) {
    histogram.sample_count += requests.latency_counts[index].get_value();
    histogram.bucket.push_back({histogram.sample_count, index < kVolumeLatencyBounds.size()
                                                            ? to_seconds(kVolumeLatencyBounds[index])
                                                            : std::numeric_limits<double>::infinity()});
  }
}

void add_volume_metrics(MetricSnapshot& metrics, const std::vector<std::shared_ptr<ExportedVolume>>& all_volumes) {
  // A deleted volume can be listed for a moment beside a new one of its name, and labels must be unique.
  std::map<std::string, const ExportedVolume*> volumes;
  for (const std::shared_ptr<ExportedVolume>& volume : all_volumes) volumes[volume->get_name()] = volume.get();
  const auto add_per_operation = [&](const std::string& name, std::string help,
                                     StatisticsCounter RequestCounters::* counter) {
    metrics.add_family(name, std::move(help));
    for (const auto& [volume_name, volume] : volumes) {
      for (size_t index = 0; index < kRequestKindNames.size(); ++index) {
        metrics.add_sample((volume->get_statistics().requests[index].*counter).get_value(),
                           {{"volume", volume_name}, {"operation", kRequestKindNames[index]}});
      }
    }
  };
  add_per_operation("volume_requests_total", "Finished requests.", &RequestCounters::request_count);
  add_per_operation("volume_bytes_total", "Bytes in the ranges of successful requests.", &RequestCounters::byte_count);
  add_per_operation("volume_errors_total", "Requests that failed in the engine.", &RequestCounters::error_count);
  metrics.add_family("volume_request_duration_seconds", "Latency after the admission.", MetricType::Histogram);
  for (const auto& [name, volume] : volumes) {
    for (const RequestKind kind : {RequestKind::kRead, RequestKind::kWrite}) {
      const auto index = static_cast<size_t>(kind);
      add_volume_latency_sample(metrics, {{"volume", name}, {"operation", kRequestKindNames[index]}},
                                volume->get_statistics().requests[index]);
    }
  }
  metrics.add_family("volume_throttled_seconds_total", "Time during which a request waited for admission.");
  for (const auto& [name, volume] : volumes) {
    const VolumeStatistics& statistics = volume->get_statistics();
    metrics.add_sample(to_seconds(Duration(statistics.limited_nanoseconds.get_value())),
                       {{"volume", name}, {"cause", "limit"}});
    metrics.add_sample(to_seconds(Duration(statistics.overloaded_nanoseconds.get_value())),
                       {{"volume", name}, {"cause", "overload"}});
  }
  metrics.add_family("volume_size_bytes", "Size of the volume.");
  for (const auto& [name, volume] : volumes) metrics.add_sample(volume->get_size(), {{"volume", name}});
  metrics.add_family("volume_snapshot_bytes", "Space that the volume's snapshots take.");
  for (const auto& [name, volume] : volumes) metrics.add_sample(volume->get_snapshot_bytes(), {{"volume", name}});
  std::map<std::string, BackupTimes> backup_times;
  for (const auto& [name, volume] : volumes) backup_times[name] = volume->get_backup_times();
  const auto add_per_label = [&](const std::string& name, std::string help, auto BackupTimes::* member) {
    metrics.add_family(name, std::move(help));
    for (const auto& [volume_name, times] : backup_times) {
      for (const auto& [label, time] : times.*member)
        metrics.add_sample(time, {{"volume", volume_name}, {"label", label}});
    }
  };
  add_per_label("backup_timestamp_seconds", "When the last backup's snapshot was taken.", &BackupTimes::snapshots);
  add_per_label("backup_failure_timestamp_seconds", "When the last backup failed, if it did.", &BackupTimes::failures);
  metrics.add_family("volume_connections", "Client connections.");
  for (const auto& [name, volume] : volumes) metrics.add_sample(volume->count_connections(), {{"volume", name}});
  metrics.add_family("volume_attachments", "Stored attachments.");
  for (const auto& [name, volume] : volumes) {
    const AttachmentList attachments = volume->get_access().list_attachments();
    const size_t active_count = std::ranges::count_if(attachments, &Attachment::is_active);
    metrics.add_sample(active_count, {{"volume", name}, {"state", "active"}});
    metrics.add_sample(attachments.size() - active_count, {{"volume", name}, {"state", "revoked"}});
  }
}

}  // namespace

std::string format_metrics(const SetStatus& status, const LatencyStatus& latencies,
                           const DaemonStatistics& statistics) {
  MetricSnapshot metrics;
  add_controller_metrics(metrics, status, statistics);
  // A standby knows the set only from an old checkpoint, and its figures would duplicate the active controller's.
  if (is_serving(status)) {
    add_set_metrics(metrics, status);
    add_member_metrics(metrics, status);
    add_background_metrics(metrics, status);
    add_volume_metrics(metrics, statistics.volumes);
  }
  metrics.add_family("request_duration_seconds", "Latency of tenant requests in the engine.", MetricType::Histogram);
  add_latency_sample(metrics, "read", latencies.reads);
  add_latency_sample(metrics, "write", latencies.writes);
  return metrics.serialize_families();
}

}  // namespace ecvol
