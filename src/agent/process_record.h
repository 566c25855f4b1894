// What a worker must know from the earlier workers of its client. A file holds it until that process has ended.
//
//   N2  A name keeps its meaning while a connection that it has opened is open or may come back.
#pragma once

#include <filesystem>
#include <map>

#include "nbd/attachment_option.h"

namespace ecvol::agent {

// The extension of the file, whose stem is the client's key.
inline constexpr char kRecordExtension[] = ".json";

// The identity of a volume's name, or the nonce of IDENTITY/SNAPSHOT.
struct NameBinding {
  // Otherwise the next connection may be meant for another volume of that name.
  bool expects_reconnection() const { return lost_count != 0; }

  std::string value;
  uint32_t open_count = 0;
  uint32_t lost_count = 0;  // Of the connections that the process has not closed, and has not replaced.
};

class ProcessRecord {
 public:
  using Resolutions = std::map<std::string, std::string>;  // The values, by their names.

  // Creates the file with `host` unless it exists. The connections that it lists as open are lost.
  static Result<ProcessRecord> load(std::filesystem::path path, nbd::HostIdentity host);

  // The host under which the process's attachments are stored, even if it has been renamed since.
  const nbd::HostIdentity& get_host() const { return host_; }
  // Null if the name is not in use.
  const NameBinding* find_binding(const std::string& name) const;
  // Precedes the end of the handshake. Fails without a change if a name has another value, or cannot be stored.
  Status add_connection(const Resolutions& resolutions);
  void remove_connection(const Resolutions& resolutions, bool may_reconnect);

 private:
  using Bindings = std::map<std::string, NameBinding>;

  ProcessRecord(std::filesystem::path path, nbd::HostIdentity host) : path_(std::move(path)), host_(std::move(host)) {}
  Status store_file(const Bindings& bindings) const;

  std::filesystem::path path_;
  nbd::HostIdentity host_;
  Bindings bindings_;  // By name.
};

}  // namespace ecvol::agent
