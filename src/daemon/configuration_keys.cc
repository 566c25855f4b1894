#include "daemon/configuration_keys.h"

#include <algorithm>

namespace ecvol {
namespace {

std::vector<Setting> bind_reloadable_settings(Configuration& configuration) {
  PacerOptions& pacer = configuration.engine.pacer;
  NbdTlsOptions& tls = configuration.nbd.tls;
  return {
      bind_setting("log_level", configuration.log_level,
                   make_choice_codec<spdlog::level::level_enum>({{"debug", spdlog::level::debug},
                                                                 {"info", spdlog::level::info},
                                                                 {"warning", spdlog::level::warn},
                                                                 {"error", spdlog::level::err}})),
      bind_setting("tls.psk_file", tls.psk_file, make_text_codec()),
      bind_setting("tls.certificate_file", tls.certificate_file, make_text_codec()),
      bind_setting("tls.key_file", tls.key_file, make_text_codec()),
      bind_setting("tls.ca_file", tls.ca_file, make_text_codec()),
      bind_setting("tls.required", tls.is_required, make_boolean_codec()),
      bind_list_setting("pod.drives", configuration.pod.drives),
      bind_list_setting("pod.controllers", configuration.pod.controllers),
      bind_setting("pod.server_timeout", configuration.pod.server_timeout, make_duration_codec(1ms, 8760h)),
      bind_setting("hook.program", configuration.hook.program, make_text_codec()),
      bind_setting("hook.timeout", configuration.hook.timeout, make_duration_codec(1ms, 1h)),
      bind_setting("pacer.min_bytes_per_second", pacer.min_bytes_per_second, make_rate_codec()),
      bind_setting("pacer.max_bytes_per_second", pacer.max_bytes_per_second, make_rate_codec()),
      bind_setting("pacer.latency_goal", pacer.latency_goal, make_short_duration_codec(1us, 1min)),
      bind_list_setting("access.revoked_identities", configuration.access.revoked_identities),
      bind_setting(std::string(kAnonymousKey), configuration.access.anonymous,
                   make_choice_codec<AnonymousAccess>({{"none", AnonymousAccess::kNone},
                                                       {"loopback", AnonymousAccess::kLoopback},
                                                       {"all", AnonymousAccess::kAll}})),
  };
}

}  // namespace

std::vector<Setting> bind_fixed_settings(Configuration& configuration) {
  EngineOptions& engine = configuration.engine;
  ResourceOptions& resources = configuration.resources;
  NbdServerOptions& nbd = configuration.nbd;
  const auto timeout = make_duration_codec(1ms, 1h);
  const auto delay = make_short_duration_codec(0s, 10s);
  const auto thread_count = make_count_codec(1, 64);
  const auto payload_limit = make_size_codec(kNbdMaxPayloadSize);
  return {
      bind_list_setting("disks", configuration.disks),
      bind_setting("disk_psk_file", configuration.disk_psk_file, make_text_codec()),
      bind_setting("remote_decoding", configuration.uses_remote_decoding, make_boolean_codec()),
      bind_setting("listen", configuration.listen_address, make_address_codec(/*is_empty_allowed=*/false)),
      bind_setting("congestion_control", configuration.congestion_control,
                   Codec<std::string>{parse_congestion_control, make_text_codec().format_value}),
      bind_setting("socket", configuration.socket_path, make_text_codec()),
      bind_setting("state_directory", configuration.state_directory, make_text_codec()),
      bind_setting("http_listen", configuration.http_address, make_address_codec(/*is_empty_allowed=*/true)),
      bind_setting("admin_listen", configuration.admin_address, make_address_codec(/*is_empty_allowed=*/true)),
      bind_list_setting("controllers", configuration.controllers),
      bind_setting("rank", engine.rank, make_count_codec(0, 255)),
      bind_setting("failback_delay", configuration.failback_delay, make_duration_codec(0s, 24h)),

      bind_setting("engine.io_timeout", engine.io_timeout, timeout),
      bind_setting("engine.absence_timeout", engine.absence_timeout, timeout),
      bind_setting("engine.reconnect_grace", engine.reconnect_grace, make_short_duration_codec(0s, 1h)),
      bind_setting("engine.spare_timeout", engine.spare_timeout, make_duration_codec(1ms, 8760h)),
      bind_setting("engine.lease_duration", engine.lease_duration, make_duration_codec(10ms, 1min)),
      bind_setting("engine.checkpoint_interval", engine.checkpoint_interval, make_short_duration_codec(1ms, 10s)),
      bind_setting("engine.min_hedge_delay", engine.min_hedge_delay, make_short_duration_codec(10us, 1h)),
      bind_setting("engine.group_commit_delay", engine.group_commit_delay, delay),
      bind_setting("engine.destage_delay", engine.destage_delay, make_short_duration_codec(0s, 1h)),
      bind_setting("engine.max_mirrored_block_count", engine.max_mirrored_block_count, make_count_codec(0, 8192)),
      bind_setting("engine.max_dirty_bytes", engine.max_dirty_bytes, make_size_codec(kMiB)),
      bind_setting("engine.checksum_cache_size", engine.checksum_cache_size, make_size_codec(0)),
      bind_setting("engine.max_journal_bytes", engine.max_journal_bytes, make_size_codec(kMiB)),
      bind_setting("engine.max_snapshot_index_bytes", engine.max_snapshot_index_bytes, make_size_codec(kMiB)),

      bind_setting("resources.foreground_thread_count", resources.foreground_thread_count, thread_count),
      bind_setting("resources.destage_thread_count", resources.destage_thread_count, thread_count),
      bind_setting("resources.rebuild_thread_count", resources.rebuild_thread_count, thread_count),
      bind_setting("resources.pin_threads", resources.pins_threads, make_boolean_codec()),
      bind_setting("resources.foreground_poll_duration", resources.foreground_poll_duration, delay),
      bind_setting(std::string(kBackgroundPollKey), resources.background_poll_duration, delay),
      bind_setting("resources.reserved_pool_bytes", resources.reserved_pool_bytes, make_size_codec(0, 16 * kGiB)),

      bind_setting("nbd.max_connection_count", nbd.max_connection_count, make_count_codec(1, 1'000'000)),
      bind_setting("nbd.handshake_timeout", nbd.handshake_timeout, timeout),
      bind_setting("nbd.transfer_timeout", nbd.transfer_timeout, timeout),
      bind_setting("nbd.max_requests_per_connection", nbd.max_requests_per_connection, make_count_codec(1, 65536)),
      bind_setting("nbd.max_bytes_per_connection", nbd.max_bytes_per_connection, payload_limit),
      bind_setting("nbd.max_bytes_per_export", nbd.max_bytes_per_export, payload_limit),
      bind_setting("nbd.max_total_bytes", nbd.max_total_bytes, payload_limit),
  };
}

std::vector<Setting> bind_all_settings(Configuration& configuration) {
  std::vector<Setting> settings = bind_fixed_settings(configuration);
  std::ranges::move(bind_reloadable_settings(configuration), std::back_inserter(settings));
  return settings;
}

std::vector<Setting> bind_rule_settings(const std::string& prefix, IdentityRule& rule) {
  return {bind_list_setting(prefix + "volumes", rule.volumes),
          bind_list_setting(prefix + "read_only_volumes", rule.read_only_volumes)};
}

std::vector<Setting> bind_rule_settings(const std::string& prefix, VolumeRule& rule) {
  return {bind_setting(prefix + "read_only", rule.read_only, make_boolean_codec()),
          bind_setting(prefix + "single_writer", rule.single_writer, make_boolean_codec()),
          bind_setting(prefix + "max_iops", rule.max_iops, make_count_codec(0, 1'000'000'000)),
          bind_setting(prefix + "max_bytes_per_second", rule.max_bytes_per_second, make_rate_codec())};
}

}  // namespace ecvol
