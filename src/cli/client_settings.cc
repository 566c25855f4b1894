#include "cli/client_settings.h"

#include <absl/strings/str_replace.h>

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

}  // namespace

std::string format_export_uri(const ExportLocation& location) {
  return fmt::format("{}://{}/{}", location.tls_mode == "none" ? "nbd" : "nbds", format_host_port(location.address),
                     location.export_name);
}

std::string format_qemu_arguments(const ExportLocation& location) {
  std::string arguments;
  if (location.tls_mode != "none") {
    const std::string user = location.tls_mode == "psk" ? ",username=" + escape_qemu_value(location.identity) : "";
    arguments = fmt::format("-object {} \\\n",
                            quote_for_shell(fmt::format("tls-creds-{},id=tls0,endpoint=client,dir=/etc/pki/qemu{}",
                                                        location.tls_mode, user)));
  }
  const std::string block_device = fmt::format(
      "driver=nbd,node-name=disk0,server.type=inet,server.host={},server.port={},server.keep-alive=on,export={},"
      "reconnect-delay={},{}{}",
      escape_qemu_value(location.address.host), location.address.port, location.export_name, kReconnectDelaySeconds,
      location.is_read_only ? "read-only=on" : "discard=unmap", location.tls_mode != "none" ? ",tls-creds=tls0" : "");
  return fmt::format(
      "{}-blockdev {} \\\n-device virtio-blk-pci,drive=disk0,physical_block_size=4096,werror=stop,rerror=stop",
      arguments, quote_for_shell(block_device));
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
