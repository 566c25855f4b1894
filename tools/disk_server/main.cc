// ecvol-disk: serves one sparse file as a stand-in for an NVMe drive.
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/units.h"
#include "command_line/choice_option.h"
#include "command_line/parsed_option.h"
#include "disk_service/disk_program.h"
#include "tools/disk_server/control_client.h"
#include "tools/disk_server/disk_server.h"

namespace ecvol {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitUsage = 2;

int report_status(const Status& status) {
  if (status.ok()) return 0;
  fmt::print(stderr, "ecvol-disk: {}\n", get_message(status));
  return kExitFailure;
}

void add_disk_options(CLI::App& app, DiskServerOptions& options) {
  app.add_option("--file", options.file_path, "The disk's content; created as a sparse file if it is missing")
      ->type_name("PATH");
  bind_parsed_option(app, "--size", parse_size, options.size,
                     "The disk's size, such as 4GiB; needed to create the file")
      ->type_name("SIZE");
  bind_parsed_option(app, "--store-size", parse_size, options.store_size,
                     "Compress periodic and sparse blocks into a file of this size, to test disks of several TB")
      ->type_name("SIZE");
  app.add_flag(
      "--allow-remote", options.service.allow_remote,
      "Listen on an address other than loopback without a key; whoever can connect can read and write the disk");
  add_choice_option(app, "--profile", options.profile,
                    {{"none", DiskProfile::kNone}, {"nvme", DiskProfile::kNvme}, {"sata", DiskProfile::kSata}},
                    "Latency and throughput limits to inject (default: none)");
  app.add_option("--link-file", options.link_file_path, "The disks that name this file share one modelled network link")
      ->type_name("PATH");
  bind_parsed_option(app, "--link-rate", parse_size, options.link_bytes_per_second,
                     "Bytes per second of each direction of that link (default: 125MB, which is 1 Gbit/s)")
      ->type_name("SIZE");
  app.add_flag("--volatile-cache", options.has_volatile_cache,
               "Killing the process loses or tears unflushed writes, as a power cut does");
  app.add_flag("--preallocate", options.preallocate, "Allocate the whole file before serving it");
  app.add_option("--control", options.control_socket_path, "Unix socket for fault injection")->type_name("SOCKET");
}

Status serve_disk(const DiskServerOptions& options) {
  prepare_disk_process("ecvol-disk");
  std::signal(SIGXFSZ, SIG_IGN);  // A file size limit is then an error like a full file system.
  const Result<std::unique_ptr<DiskServer>> server = DiskServer::start(options);
  if (!server.ok()) return server.status();
  spdlog::info("serving {} ({}) on nbd://{}", options.file_path, format_size((*server)->get_size()),
               format_address((*server)->get_address()));
  wait_for_stop_signal();
  return (*server)->stop();
}

Status send_control_command(const std::string& socket_path, const std::vector<std::string>& words) {
  const Result<std::string> reply = DiskControlClient(socket_path).send_command(absl::StrJoin(words, " "));
  if (reply.ok() && !reply->empty()) fmt::print("{}\n", *reply);
  return reply.status();
}

}  // namespace
}  // namespace ecvol

int main(int argument_count, char** arguments) {
  using namespace ecvol;
  CLI::App app("Serves one sparse file over NBD, as a stand-in for an NVMe drive.", "ecvol-disk");
  app.set_version_flag("--version", "ecvol-disk " ECVOL_VERSION);
  DiskServerOptions options;
  add_disk_options(app, options);
  add_service_options(app, options.service);

  std::string socket_path;
  std::vector<std::string> words;
  CLI::App& control = *app.add_subcommand("control", "Inject or remove a fault of a running disk");
  control.add_option("socket", socket_path, "The disk's --control socket")->required();
  control.add_option("command", words, kDiskControlSyntax)->required();
  control.footer("Example:\n  ecvol-disk control disk0.sock media-error 1MiB 4KiB");
  app.footer("Example:\n  ecvol-disk --file disk0.img --size 4GiB --listen 127.0.0.1:7010");

  try {
    app.parse(argument_count, arguments);
    if (!control.parsed() && options.file_path.empty()) throw CLI::RequiredError("--file");
    if (!control.parsed() && options.service.listen_address.empty()) throw CLI::RequiredError("--listen");
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitUsage;
  }
  return report_status(control.parsed() ? send_control_command(socket_path, words) : serve_disk(options));
}
