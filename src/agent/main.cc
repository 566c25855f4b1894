// ecvol-agent: gives the guests and programs of one host access to the volumes of a set.
#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <charconv>

#include "agent/client_process.h"
#include "agent/listener.h"
#include "agent/worker.h"
#include "base/units.h"
#include "command_line/parsed_option.h"
#include "guest_disk/grow.h"
#include "io/event_loop.h"
#include "process/child_process.h"

namespace ecvol::agent {
namespace {

constexpr int kExitError = 1;
constexpr int kExitUsage = 2;

struct Arguments {
  ListenerOptions listener;
  bool is_checking = false;
  std::string client_key;  // Of a worker.
  std::string guest_uuid;
  std::string marker_directory = "/run/ecvol-agent";
  bool is_cancelling = false;
  GrowOptions grow;
};

int report_error(const Status& error, int exit_code) {
  fmt::print(stderr, "ecvol-agent: {}\n", get_message(error));
  return exit_code;
}

Result<mode_t> parse_mode(std::string_view text) {
  mode_t mode = 0;
  const std::from_chars_result parsed = std::from_chars(text.begin(), text.end(), mode, 8);
  if (parsed.ec == std::errc() && parsed.ptr == text.end() && mode <= ACCESSPERMS) return mode;
  return make_error(ErrorCode::kInvalidArgument, "'{}' is not an octal mode such as 0660", text);
}

void add_listener_options(CLI::App& app, Arguments& arguments) {
  ConfigurationSource& source = arguments.listener.source;
  const auto add_setting = [&](const std::string& name, const std::string& key, const std::string& type_name,
                               const std::string& description) {
    const auto add_override = [&source, key](const std::vector<std::string>& values) {
      source.overrides[key] = values;
    };
    app.add_option_function<std::vector<std::string>>(name, add_override, description)
        ->type_name(type_name)
        ->allow_extra_args(key == "controllers");
  };
  app.add_option("--listen", source.socket_path, "The Unix socket for the clients")->type_name("SOCKET");
  add_setting("--controller", "controllers", "HOST:PORT",
              "The NBD address of a controller of the set; may be repeated");
  add_setting("--fleet", "fleet", "FILE", "Serve the volumes of all sets in this fleet.toml instead");
  app.add_option("--config", source.file_path,
                 fmt::format("The TOML configuration (default without --controller and --fleet: {})",
                             kDefaultConfigurationPath))
      ->type_name("FILE");
  add_setting("--host-name", "host_name", "NAME", "This host's name in attachments (default: its host name)");
  add_setting("--request-timeout", "request_timeout", "DURATION",
              "Answer EIO when no controller has answered for this long (default: 120s)");
  add_setting("--congestion-control", "congestion_control", "NAME", "The TCP congestion control (default: reno)");
  add_setting("--tls-psk-file", "tls_psk_file", "FILE", "Use TLS with a pre-shared key, from lines of USER:HEX_KEY");
  add_setting("--tls-user", "tls_user", "USER", "Selects the key, if the file has several");
  add_setting("--tls-ca-file", "tls_ca_file", "FILE", "Use TLS, and verify the controllers with this authority");
  add_setting("--tls-certificate-file", "tls_certificate_file", "FILE", "This host's certificate");
  add_setting("--tls-key-file", "tls_key_file", "FILE", "The key of that certificate");
  bind_parsed_option(app, "--socket-mode", parse_mode, arguments.listener.socket_mode,
                     "The socket's permissions (default: 0600)")
      ->type_name("MODE");
  app.add_flag("--check-config", arguments.is_checking, "Validate and print the configuration, then exit");
  app.add_option(std::string(kWorkerOption), arguments.client_key)->group("");
}

CLI::App* add_expect_command(CLI::App& app, Arguments& arguments) {
  CLI::App* const command = app.add_subcommand(
      "expect", "Let the next QEMU with this -uuid and -incoming open the volumes of its migration's source");
  bind_parsed_option(*command, "UUID", parse_guest_uuid, arguments.guest_uuid, "The guest's UUID")->required();
  command->add_flag("--cancel", arguments.is_cancelling, "Withdraw that permission, unless a guest has used it");
  command->add_option("--directory", arguments.marker_directory, "The directory of the agent's sockets")
      ->type_name("DIRECTORY")
      ->envname("ECVOL_AGENT_DIRECTORY")
      ->capture_default_str();
  return command;
}

CLI::App* add_grow_command(CLI::App& app, GrowOptions& options) {
  CLI::App* const command =
      app.add_subcommand("grow", "Grow a running libvirt guest's disk to fill its volume, after `ecvol volume resize`");
  command->add_option("DOMAIN", options.domain, "The guest's name")->required();
  command->add_option("TARGET", options.target, "The disk, such as vda")->required();
  bind_parsed_option(*command, "--size", parse_size, options.size,
                     "The virtual size of a qcow2 image (default: the largest that fits the volume)")
      ->type_name("SIZE");
  command->add_option("-c,--connect", options.libvirt_uri, "libvirt's URI, as for virsh")->type_name("URI");
  return command;
}

int run_expect_command(const Arguments& arguments) {
  const std::string path = get_incoming_marker_path(arguments.marker_directory, arguments.guest_uuid);
  const bool has_succeeded = arguments.is_cancelling
                                 ? unlink(path.c_str()) == 0 || errno == ENOENT
                                 : bool(FileDescriptor(open(path.c_str(), O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644)));
  if (has_succeeded) return 0;
  return report_error(make_system_error(ErrorCode::kUnavailable, errno, "cannot change " + path), kExitError);
}

int run_grow_command(const GrowOptions& options) {
  const Result<uint64_t> size = grow_disk(options);
  if (!size.ok()) return report_error(size.status(), kExitError);
  fmt::print("{} of {} has {}\n", options.target, options.domain, format_size_with_bytes(*size));
  return 0;
}

void print_configuration(const Configuration& configuration) {
  fmt::print("host: {} (machine id {})\n", configuration.host.name, configuration.host.machine_id);
  for (const auto& [name, controllers] : configuration.sets) {
    for (const HostPort& address : controllers)
      fmt::print("controller: {}{}\n", format_host_port(address), name.empty() ? "" : " of set " + name);
  }
  fmt::print("TLS: {}\nrequest timeout: {} s\n", configuration.tls_credentials != nullptr ? "yes" : "no",
             to_seconds(configuration.request_timeout));
}

DetachedTask run_until_error(EventLoop& loop, Task<Status> task) {
  co_await switch_to(loop);
  std::_Exit(report_error(co_await task, kExitError));
}

int run_service(Arguments arguments) {
  ConfigurationSource& source = arguments.listener.source;
  if (source.socket_path.empty())
    return report_error({ErrorCode::kInvalidArgument, "--listen is required"}, kExitUsage);
  if (source.file_path.empty() && !source.overrides.contains("controllers") && !source.overrides.contains("fleet"))
    source.file_path = kDefaultConfigurationPath;
  Result<Configuration> configuration = load_configuration(source);
  if (!configuration.ok()) return report_error(configuration.status(), kExitUsage);
  if (arguments.is_checking) {
    print_configuration(*configuration);
    return 0;
  }
  const Result<std::unique_ptr<EventLoop>> loop = EventLoop::create({.uses_io_uring = false});
  if (!loop.ok()) return report_error(loop.status(), kExitError);
  prctl(PR_SET_DUMPABLE, 0);  // A core dump would contain keys and a guest's data.
  raise_descriptor_limit();
  set_congestion_control(configuration->congestion_control);
  const std::string& key = arguments.client_key;
  spdlog::set_default_logger(
      spdlog::stderr_logger_mt(key.empty() ? "listener" : "process " + key.substr(0, key.find('-'))));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %n: %v", spdlog::pattern_time_type::utc);
  if (key.empty()) {
    run_until_error(**loop, run_listener(arguments.listener, *std::move(configuration)));
  } else {
    prctl(PR_SET_NAME, "ecvol-worker");
    run_until_error(**loop, run_worker(source, *std::move(configuration), key, FileDescriptor(kPassedDescriptor)));
  }
  (*loop)->run();
  return kExitError;
}

int run_program(int argument_count, char** argument_values) {
  Arguments arguments{.listener = {.command_line = {argument_values, argument_values + argument_count}}};
  CLI::App app("Serves the volumes of a set or a fleet to this host's guests and programs, and hides failovers.",
               "ecvol-agent");
  app.set_version_flag("--version", "ecvol-agent " ECVOL_VERSION);
  app.footer(
      "Example:\n  ecvol-agent --listen /tmp/agent.sock --controller 10.0.0.1:10809 --controller 10.0.0.2:10809 &\n"
      "  qemu-img info 'nbd+unix:///vm1-root+ro?socket=/tmp/agent.sock'");
  add_listener_options(app, arguments);
  const CLI::App* const expect_command = add_expect_command(app, arguments);
  const CLI::App* const grow_command = add_grow_command(app, arguments.grow);
  app.require_subcommand(0, 1);
  try {
    app.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  }
  if (expect_command->parsed()) return run_expect_command(arguments);
  if (grow_command->parsed()) return run_grow_command(arguments.grow);
  return run_service(std::move(arguments));
}

}  // namespace
}  // namespace ecvol::agent

int main(int argument_count, char** arguments) {
  return ecvol::agent::run_program(argument_count, arguments);
}
