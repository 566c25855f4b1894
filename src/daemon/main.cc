// ecvold: the controller of one set.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#ifdef ECVOL_USE_MIMALLOC
#include <mimalloc.h>
#endif

#include "admin/disk_arguments.h"
#include "base/allocation_cache.h"
#include "daemon/daemon.h"
#include "daemon/memory_limit.h"
#include "drivers/system/system_connector.h"
#include "io/connection_log.h"
#include "nbd/tls.h"

#ifdef ECVOL_USE_MIMALLOC
// These are all forms whose results reach the sized `delete`. mimalloc supplies the others, and std::malloc().
// NOLINTBEGIN(misc-new-delete-overloads)
void* operator new(size_t size) {
  return ecvol::allocate_cached(size);
}

void* operator new(size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return ecvol::try_allocate_cached(size);
}

void operator delete(void* memory, size_t size) noexcept {
  ecvol::free_cached(memory, size);
}
// NOLINTEND(misc-new-delete-overloads)
#endif

namespace ecvol {
namespace {

constexpr int kExitError = 1;
constexpr int kExitUsage = 2;

int report_error(const Status& error, int exit_code) {
  fmt::print(stderr, "ecvold: {}\n", escape_control_characters(get_message(error)));
  return exit_code;
}

// Returning free pages interrupts every CPU of the process, and reusing them locks its address space, so one stalled
// thread then stalls the others. mimalloc's default delay of 25 ms causes hundreds of both in a second.
void delay_release_of_free_pages() {
#ifdef ECVOL_USE_MIMALLOC
  mi_option_set(mi_option_decommit_delay, 10s / 1ms);
#endif
}

void add_options(CLI::App& app, ConfigurationSource& source) {
  const auto add_setting_option = [&](const std::string& name, const std::string& key, const std::string& description) {
    const auto add_override = [&source, key](const std::string& value) {
      source.overrides.push_back(key + "=" + value);
    };
    return app.add_option_function<std::string>(name, add_override, description);
  };
  app.add_option("DISK", source.disks, "nbd://HOST:PORT or a block device; starting points, in any order");
  app.add_option("--config", source.file_path, "The TOML configuration; SIGHUP reloads it")->type_name("FILE");
  app.add_option("--set", source.overrides, "Override one key of the configuration; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  add_setting_option("--listen", "listen", "Serve the volumes over NBD (default: 127.0.0.1:10809)")
      ->type_name("HOST:PORT");
  add_setting_option("--socket", "socket", fmt::format("The admin socket (default: {})", kDefaultAdminSocketPath))
      ->type_name("PATH");
  add_setting_option("--http-listen", "http_listen", "Serve /health, /metrics and /v1/status over HTTP")
      ->type_name("HOST:PORT");
  add_setting_option("--disk-psk-file", "disk_psk_file", "The key of the disk servers")->type_name("FILE");
  app.add_flag_callback(
      "--allow-remote", [&source] { source.overrides.emplace_back("access.anonymous=all"); },
      "Give clients without credentials, from any address, access to every volume");
}

int run_program(int argument_count, char** arguments) {
  ConfigurationSource source{.default_resources = choose_resources_for_machine(), .memory_limit = read_memory_limit()};
  CLI::App app("Runs the controller of an erasure-coded set in the foreground, and serves its volumes over NBD.",
               "ecvold");
  app.set_version_flag("--version", "ecvold " ECVOL_VERSION);
  app.footer("Example:\n  ecvold --listen 127.0.0.1:10809 --socket /run/ecvol/ecvold.sock /dev/disk/by-id/nvme-*");
  add_options(app, source);
  bool is_printing = false;
  app.add_flag("--print-config", is_printing, "Validate and print the configuration, then exit");
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  }

  for (std::string& address : source.disks) address = resolve_disk_address(address);
  Result<Configuration> configuration = load_configuration(source);
  if (!configuration.ok()) return report_error(configuration.status(), kExitUsage);
  if (const Status status = nbd::load_tls_credentials(configuration->nbd.tls).status(); !status.ok())
    return report_error(status, kExitUsage);
  if (const Status status = SystemDiskConnector().load_key(configuration->disk_psk_file); !status.ok())
    return report_error(status, kExitUsage);
  // A failed name lookup may be transient, so it is no error of the configuration.
  if (const Status status = resolve_listen_address(*configuration).status(); absl::IsPermissionDenied(status))
    return report_error(status, kExitUsage);
  if (is_printing) {
    fmt::print("{}", format_configuration(*configuration));
    if (configuration->disks.empty()) fmt::print(stderr, "ecvold: warning: `disks` is empty, so it could not start\n");
    return 0;
  }
  if (configuration->disks.empty()) {
    return report_error({ErrorCode::kInvalidArgument, "no DISK argument, and no `disks` in the configuration"},
                        kExitUsage);
  }
  spdlog::set_default_logger(spdlog::stderr_logger_mt("ecvold"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  start_connection_log();
  delay_release_of_free_pages();
  const Status status = run_daemon(std::move(source), *std::move(configuration));
  return status.ok() ? 0 : report_error(status, kExitError);
}

}  // namespace
}  // namespace ecvol

int main(int argument_count, char** arguments) {
  return ecvol::run_program(argument_count, arguments);
}
