#include "cli/certificate_command.h"

#include <absl/time/time.h>

#include "credentials/certificate_authority.h"

namespace ecvol {
namespace {

struct CertificateOptions {
  std::string authority_directory;
  std::string output_directory;
  std::string role_name;
  CertificateRequest request;
};

Status run_authority_creation(const CommandContext& context, const std::string& directory) {
  ECVOL_RETURN_IF_ERROR(create_authority(directory));
  context.print_result(
      {{"directory", directory}},
      fmt::format("Created an authority in {}. Keep it off the servers and hosts, and keep a copy.", directory));
  return {};
}

Status run_certificate_issue(const CommandContext& context, CertificateOptions options) {
  options.request.role = parse_role(options.role_name).value_or(Role::kViewer);
  const Result<int64_t> end_time =
      issue_certificate(options.authority_directory, options.request, options.output_directory);
  ECVOL_RETURN_IF_ERROR(end_time.status());
  const std::string end_date = absl::FormatTime("%Y-%m-%d", absl::FromUnixSeconds(*end_time), absl::UTCTimeZone());
  context.print_result({{"name", options.request.name},
                        {"role", options.role_name},
                        {"directory", options.output_directory},
                        {"valid_until", end_date}},
                       fmt::format("Wrote the credentials of {} {} to {}. They are valid until {}.", options.role_name,
                                   options.request.name, options.output_directory, end_date));
  return {};
}

}  // namespace

void add_certificate_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "certificate", "Create a fleet's authority, and issue certificates");
  const auto options = std::make_shared<CertificateOptions>();
  add_command(group, context,
              {"create-authority", "Create a certificate authority", "ecvol certificate create-authority ~/authority"},
              [&context, options] { return run_authority_creation(context, options->authority_directory); })
      .add_option("DIRECTORY", options->authority_directory, "Gets the authority's certificate and key")
      ->required();

  CLI::App& issue =
      add_command(group, context,
                  {"issue", "Write a new key and its certificate to a directory",
                   "ecvol certificate issue alice --role operator --authority ~/authority --output alice"},
                  [&context, options] { return run_certificate_issue(context, *options); });
  issue.add_option("NAME", options->request.name, "The holder's identity; for a server, its host name")->required();
  issue.add_option("--role", options->role_name, "What the holder may do")
      ->required()
      ->check(CLI::IsMember(std::vector<std::string>(kRoleNames.begin(), kRoleNames.end())));
  issue.add_option("--authority", options->authority_directory, "The directory of the authority")
      ->type_name("DIRECTORY")
      ->required();
  issue.add_option("--output", options->output_directory, "Gets ca-cert.pem, cert.pem and key.pem")
      ->type_name("DIRECTORY")
      ->required();
  issue
      .add_option("--address", options->request.addresses, "A further name or IP address of a server; may be repeated")
      ->allow_extra_args(false);
  issue.add_option("--days", options->request.valid_day_count, "The validity")
      ->check(CLI::Range(1, 36500))
      ->capture_default_str();
}

}  // namespace ecvol
