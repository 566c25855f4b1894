// ecvol-diskd: serves one drive to the controllers of a set that is spread over servers.
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <climits>
#include <filesystem>

#include "disk_service/disk_program.h"
#include "diskd/configuration_file.h"
#include "diskd/drive_server.h"
#include "drivers/nbd_disk/disk_description.h"
#include "io/connection_log.h"

namespace ecvol {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

struct Arguments {
  std::string configuration_path;
  std::string disk_name;
  std::string device_path;
  DiskServiceOptions service;
};

int report_error(const Status& error, int exit_code) {
  fmt::print(stderr, "ecvol-diskd: {}\n", get_message(error));
  return exit_code;
}

Status complete_arguments(CLI::App& app, Arguments& arguments) {
  if (app.count("--config") != 0)
    ECVOL_RETURN_IF_ERROR(apply_configuration_file(arguments.configuration_path, arguments.disk_name, app));
  DiskServiceOptions& service = arguments.service;
  for (const auto& [name, value] : {std::pair{"--device", arguments.device_path},
                                    {"--listen", service.listen_address},
                                    {"--psk-file", service.psk_file}}) {
    if (value.empty()) return make_error(ErrorCode::kInvalidArgument, "{} or its configuration key is required", name);
  }
  arguments.device_path = std::filesystem::absolute(arguments.device_path);
  ECVOL_RETURN_IF_ERROR(parse_host_port(service.listen_address).status());
  ECVOL_RETURN_IF_ERROR(nbd::load_tls_credentials({.psk_file = service.psk_file}).status());
  if (!service.server_name.empty()) return {};
  char host_name[HOST_NAME_MAX + 1] = "";
  gethostname(host_name, HOST_NAME_MAX);
  const Result<std::string> server_name = parse_domain_name(host_name);
  if (!server_name.ok())
    return make_error(ErrorCode::kInvalidArgument, "host name: {}; set --server", get_message(server_name.status()));
  service.server_name = *server_name;
  return {};
}

Status serve_drive(const Arguments& arguments) {
  prepare_disk_process("ecvol-diskd");
  start_connection_log();
  const Result<std::unique_ptr<DriveServer>> server = DriveServer::start(arguments.device_path, arguments.service);
  ECVOL_RETURN_IF_ERROR(server.status());
  spdlog::info("serving {} of server {} on nbd://{}", arguments.device_path, arguments.service.server_name,
               format_address((*server)->get_address()));
  sd_notify(/*unset_environment=*/0, "READY=1");
  wait_for_stop_signal();
  return {};
}

int run_program(int word_count, char** words) {
  CLI::App app("Serves one block device to the controllers of a set that is spread over servers.", "ecvol-diskd");
  app.set_version_flag("--version", "ecvol-diskd " ECVOL_VERSION);
  app.footer("Example:\n  ecvol-diskd --device /dev/nvme1n1 --listen 10.0.0.3:7001 --psk-file /etc/ecvol/disks.psk");
  Arguments arguments;
  CLI::Option* const configuration =
      app.add_option("--config", arguments.configuration_path, "A TOML file with defaults for the other options");
  CLI::Option* const disk = app.add_option("--disk", arguments.disk_name, "Selects that file's table [disks.NAME]");
  configuration->type_name("FILE")->configurable(false)->needs(disk);
  disk->type_name("NAME")->configurable(false)->needs(configuration);
  bool is_checking = false;
  app.add_flag("--check-config", is_checking, "Validate the options, then exit")->configurable(false);
  app.add_option("--device", arguments.device_path, "The block device")->type_name("PATH");
  add_service_options(app, arguments.service);
  try {
    app.parse(word_count, words);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  }
  if (const Status status = complete_arguments(app, arguments); !status.ok()) return report_error(status, kExitUsage);
  const Status status = is_checking ? Status() : serve_drive(arguments);
  return status.ok() ? 0 : report_error(status, kExitFailure);
}

}  // namespace
}  // namespace ecvol

int main(int word_count, char** words) {
  return ecvol::run_program(word_count, words);
}
