#include "cli/client_settings.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "admin/volume_address.h"
#include "cli/text.h"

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
  if (location.tls_mode != "none") {
    const std::string user = location.tls_mode == "psk" ? ",username=" + escape_qemu_value(location.identity) : "";
    options.emplace_back(
        "-object", fmt::format("tls-creds-{},id=tls0,endpoint=client,dir=/etc/pki/qemu{}", location.tls_mode, user));
  }
  options.emplace_back("-blockdev", format_qemu_properties(describe_qemu_blockdev(location)));
  if (!location.is_read_only) {
    // QEMU opens this node when it starts. No device uses it, so it never reconnects.
    Json notification = describe_qemu_blockdev(location).at("file");
    for (const char* key : {"reconnect-delay", "discard"}) notification.erase(key);
    notification.at("server").erase("keep-alive");
    notification.update({{"node-name", location.node_name + "-new"},
                         {"export", location.export_name + std::string(kStartSuffix)},
                         {"read-only", true}});
    options.emplace_back("-blockdev", format_qemu_properties(notification));
  }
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

std::string format_export_uri(const ExportLocation& location) {
  return fmt::format("{}://{}/{}", location.tls_mode == "none" ? "nbd" : "nbds", format_host_port(location.address),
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
  if (location.tls_mode != "none") connection["tls-creds"] = "tls0";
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

std::string format_libvirt_command_line(const ExportLocation& location) {
  std::string text = "<qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>\n";
  for (const auto& [option, value] : list_qemu_options(location))
    text += fmt::format("  <qemu:arg value='{}'/>\n  <qemu:arg value='{}'/>\n", option, escape_xml(value));
  return text + "</qemu:commandline>";
}

std::string format_libvirt_disk(const ExportLocation& location) {
  // libvirt has only X.509 settings for NBD disks.
  const std::string note =
      location.tls_mode == "psk" ? "<!-- tls='yes' uses X.509; libvirt cannot use a pre-shared key. -->\n" : "";
  return note + fmt::format(R"(<disk type='network' device='disk'>
  <driver name='qemu' type='raw' discard='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{}'{}>
    <host name='{}' port='{}'/>
    <reconnect delay='{}'/>
  </source>
  <blockio physical_block_size='4096'/>
  <target dev='vda' bus='virtio'/>{}
</disk>)",
                            location.export_name, location.tls_mode != "none" ? " tls='yes'" : "",
                            escape_xml(location.address.host), location.address.port, kReconnectDelaySeconds,
                            location.is_read_only ? "\n  <readonly/>" : "");
}

}  // namespace ecvol
