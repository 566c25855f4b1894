#include "cli/client_settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <unistd.h>

#include <climits>

#include "cli/text.h"
#include "nbd/export_name.h"

namespace ecvol {
namespace {

// Requests wait this long for a reconnection. After that, the error policy pauses the guest instead of failing its I/O.
constexpr int kReconnectDelaySeconds = 120;

std::string escape_qemu_value(const std::string& value) {
  return absl::StrReplaceAll(value, {{",", ",,"}});
}

std::string escape_xml(const std::string& value) {
  return absl::StrReplaceAll(value, {{"&", "&amp;"}, {"<", "&lt;"}, {"'", "&apos;"}});
}

std::string escape_uri_path(const std::string& path) {
  std::string escaped;
  for (const char letter : path) {
    const bool is_unreserved =
        absl::ascii_isalnum(letter) || std::string_view("/-._~").find(letter) != std::string_view::npos;
    escaped += is_unreserved ? std::string(1, letter) : fmt::format("%{:02X}", static_cast<uint8_t>(letter));
  }
  return escaped;
}

bool uses_tls(const ExportLocation& location) {
  return location.agent_socket_path.empty() && location.tls_mode != "none";
}

// QEMU's option syntax joins the keys of nested objects with dots.
std::string format_qemu_properties(const Json& object) {
  std::vector<std::string> properties;
  const Json leaves = object.flatten();
  for (const auto& [pointer, value] : leaves.items()) {
    std::string text = value.is_string() ? escape_qemu_value(value) : value.dump();
    if (value.is_boolean()) text = value ? "on" : "off";
    properties.push_back(absl::StrReplaceAll(pointer.substr(1), {{"/", "."}}) + "=" + text);
  }
  return absl::StrJoin(properties, ",");
}

std::vector<std::pair<std::string, std::string>> list_qemu_options(const ExportLocation& location) {
  std::vector<std::pair<std::string, std::string>> options;
  if (uses_tls(location)) {
    const std::string user = location.tls_mode == "psk" ? ",username=" + escape_qemu_value(location.identity) : "";
    options.emplace_back(
        "-object", fmt::format("tls-creds-{},id=tls0,endpoint=client,dir=/etc/pki/qemu{}", location.tls_mode, user));
  }
  options.emplace_back("-blockdev", format_qemu_properties(describe_qemu_blockdev(location)));
  Json device = {{"driver", "virtio-blk-pci"},
                 {"drive", location.node_name},
                 {"physical_block_size", 4096},
                 {"werror", "stop"},
                 {"rerror", "stop"}};
  if (location.boot_index) device["bootindex"] = *location.boot_index;
  // QEMU creates the devices in JSON syntax last. libvirt's are among them, and this one must not take their PCI slots.
  options.emplace_back("-device", format_json(device));
  return options;
}

}  // namespace

Result<ExportLocation> locate_export(const Json& volume, const std::string& address, const std::string& attachment_id) {
  Result<HostPort> host_port =
      parse_host_port(address.empty() ? volume.at("listen_address").get<std::string>() : address);
  ECVOL_RETURN_IF_ERROR(host_port.status());
  if (host_port->host == "0.0.0.0" || host_port->host == "::") {
    char host_name[HOST_NAME_MAX + 1] = {};
    gethostname(host_name, HOST_NAME_MAX);
    host_port->host = host_name;
  }
  if (!attachment_id.empty()) ECVOL_RETURN_IF_ERROR(check_attachment_id(attachment_id));
  // An identity that may write is preferred.
  const Json& identities = volume.at("identities");
  const auto identity =
      std::ranges::min_element(identities, {}, [](const Json& entry) { return entry["is_read_only"]; });
  const bool has_identity = identity != identities.end();
  return ExportLocation{.address = *host_port,
                        .export_name = format_export_name({volume.at("name"), volume.at("identity"), attachment_id}),
                        .tls_mode = volume.at("tls_mode"),
                        .identity = has_identity ? identity->at("name") : "IDENTITY",
                        .is_read_only = (has_identity ? *identity : volume).at("is_read_only")};
}

std::string format_export_uri(const ExportLocation& location) {
  if (!location.agent_socket_path.empty())
    return fmt::format("nbd+unix:///{}?socket={}", location.export_name, escape_uri_path(location.agent_socket_path));
  return fmt::format("{}://{}/{}", uses_tls(location) ? "nbds" : "nbd", format_host_port(location.address),
                     location.export_name);
}

Json describe_qemu_blockdev(const ExportLocation& location) {
  Json connection = {{"driver", "nbd"},
                     {"node-name", location.node_name + "-nbd"},
                     {"server",
                      {{"type", "inet"},
                       {"host", location.address.host},
                       {"port", std::to_string(location.address.port)},
                       {"keep-alive", true}}},
                     {"export", location.export_name},
                     {"reconnect-delay", kReconnectDelaySeconds}};
  if (!location.agent_socket_path.empty())
    connection["server"] = {{"type", "unix"}, {"path", location.agent_socket_path}};
  if (uses_tls(location)) connection["tls-creds"] = "tls0";
  const Json mode = location.is_read_only ? Json{{"read-only", true}} : Json{{"discard", "unmap"}};
  connection.update(mode);
  Json disk = {{"driver", "raw"}, {"node-name", location.node_name}, {"file", connection}};
  disk.update(mode);
  return disk;
}

std::string format_qemu_arguments(const ExportLocation& location) {
  std::vector<std::string> lines;
  for (const auto& [option, value] : list_qemu_options(location))
    lines.push_back(option + " " + quote_for_shell(value));
  return absl::StrJoin(lines, " \\\n");
}

std::string format_libvirt_disk(const ExportLocation& location) {
  // libvirt has only X.509 settings for NBD disks.
  const std::string note = uses_tls(location) && location.tls_mode == "psk"
                               ? "<!-- tls='yes' uses X.509; libvirt cannot use a pre-shared key. -->\n"
                               : "";
  const std::string source =
      location.agent_socket_path.empty()
          ? fmt::format("<host name='{}' port='{}'/>\n    <reconnect delay='{}'/>", escape_xml(location.address.host),
                        location.address.port, kReconnectDelaySeconds)
          : fmt::format("<host transport='unix' socket='{}'/>", escape_xml(location.agent_socket_path));
  return note + fmt::format(R"(<disk type='network' device='disk'>
  <driver name='qemu' type='raw' discard='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{}'{}>
    {}
  </source>
  <blockio physical_block_size='4096'/>
  <target dev='vda' bus='virtio'/>{}
</disk>)",
                            location.export_name, uses_tls(location) ? " tls='yes'" : "", source,
                            location.is_read_only ? "\n  <readonly/>" : "");
}

}  // namespace ecvol
