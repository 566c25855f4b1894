#include "fleet/fleet.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

namespace ecvol {
namespace {

constexpr size_t kMaxNameLength = 64;
constexpr size_t kMaxTableCount = 1000;  // Of servers, and of sets.
// A set's name is that of its configuration file.
constexpr std::array<std::string_view, 3> kReservedSetNames = {"agent", "diskd", "fleet"};

template <typename... Arguments>
Status make_file_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidArgument, format, std::forward<Arguments>(arguments)...);
}

Status check_fleet_name(const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
  };
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name[0]) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return make_file_error(
      "'{:.80}' is not a name of up to {} letters, digits, '.', '_' and '-' that begins with a letter or digit", name,
      kMaxNameLength);
}

Result<uint32_t> parse_number(const std::string& text, uint32_t minimum, uint32_t maximum, std::string_view noun) {
  uint32_t number = 0;
  if (absl::SimpleAtoi(text, &number) && number >= minimum && number <= maximum) return number;
  return make_file_error("'{:.80}' is not a {} from {} to {}", text, noun, minimum, maximum);
}

template <typename Items>
auto* find_by_name(Items& items, const std::string& name) {
  const auto item =
      std::ranges::find_if(items, [&](const auto& other) { return absl::EqualsIgnoreCase(other.name, name); });
  return item == items.end() ? nullptr : &*item;
}

template <typename Item>
Result<const Item*> find_listed_item(const std::vector<Item>& items, const std::string& name, std::string_view noun) {
  if (const Item* const item = find_by_name(items, name)) return item;
  return make_error(ErrorCode::kNotFound, "the fleet has no {0} '{1:.80}'; its {0}s are: {2:.1000}", noun, name,
                    absl::StrJoin(items, ", ", [](std::string* text, const Item& item) { *text += item.name; }));
}

class FleetLoader {
 public:
  explicit FleetLoader(const TomlFile& file)
      : file_(file), directory_(std::filesystem::absolute(file.path).parent_path()) {}

  Result<Fleet> load_fleet() {
    for (const TomlEntry& table : file_.tables) ECVOL_RETURN_IF_ERROR(table.add_origin(add_table(table)));
    // A set may precede the servers that it names.
    for (const bool is_set_pass : {false, true}) {
      for (const TomlEntry& entry : file_.entries) {
        if ((!entry.tables.empty() && entry.tables[0] == "sets") == is_set_pass)
          ECVOL_RETURN_IF_ERROR(entry.add_origin(store_entry(entry)));
      }
    }
    for (const TomlEntry& table : file_.tables) {
      if (table.tables.size() == 1 && table.tables[0] == "sets")
        ECVOL_RETURN_IF_ERROR(table.add_origin(check_set(*find_by_name(fleet_.sets, table.key))));
      if (table.tables.size() == 1 && table.tables[0] == "servers")
        ECVOL_RETURN_IF_ERROR(table.add_origin(reserve_drives(*find_by_name(fleet_.servers, table.key))));
    }
    if (fleet_.servers.empty()) return make_file_error("{} has no table [servers.NAME]", file_.path);
    return std::move(fleet_);
  }

 private:
  Status add_table(const TomlEntry& table) {
    std::vector<std::string> names = table.tables;
    names.push_back(table.key);
    const bool is_server = names[0] == "servers";
    if (names[0] == "controller" || (names[0] == "sets" && names.size() > 2 && names[2] == "controller") ||
        (is_server && names.size() == 3 && names[2] == "drives")) {
      return {};
    }
    if ((!is_server && names[0] != "sets") || names.size() > 2) {
      return make_file_error(
          "unknown table; expected [servers.NAME], [servers.NAME.drives], [sets.NAME], [sets.NAME.controller] or "
          "[controller], with quotes around a NAME that has a dot");
    }
    if (names.size() == 1) return {};
    ECVOL_RETURN_IF_ERROR(check_fleet_name(table.key));
    if (is_server ? find_by_name(fleet_.servers, table.key) != nullptr
                  : find_by_name(fleet_.sets, table.key) != nullptr)
      return make_file_error("another name differs from this one only in case");
    if (!is_server && std::ranges::count(kReservedSetNames, table.key) != 0)
      return make_file_error("a set cannot have the name of the file {}.toml", table.key);
    if (is_server) fleet_.servers.push_back({.name = table.key, .address = table.key});
    if (!is_server) fleet_.sets.push_back({.name = table.key});
    if (std::max(fleet_.servers.size(), fleet_.sets.size()) <= kMaxTableCount) return {};
    return make_file_error("a fleet has at most {} {}", kMaxTableCount, names[0]);
  }

  static Status store_setting(const TomlEntry& entry, size_t depth, ControllerSettings& settings) {
    std::vector<std::string> parts(entry.tables.begin() + static_cast<std::ptrdiff_t>(depth), entry.tables.end());
    parts.push_back(entry.key);
    settings[absl::StrJoin(parts, ".")] = entry.value;
    return {};
  }

  Status store_entry(const TomlEntry& entry) {
    const std::vector<std::string>& tables = entry.tables;
    if (tables.empty()) {
      if (entry.key != "credentials" && entry.key != "disk_psk_file")
        return make_file_error("unknown key; expected credentials or disk_psk_file before the first table");
      const Result<std::string> text = entry.get_text();
      ECVOL_RETURN_IF_ERROR(text.status());
      (entry.key == "credentials" ? fleet_.credentials_root : fleet_.disk_psk_file) = directory_ / *text;
      return {};
    }
    if (tables[0] == "controller") return store_setting(entry, 1, fleet_.settings);
    if (tables.size() == 1) return make_file_error("expected a table [{}.NAME]", tables[0]);
    if (tables[0] == "servers") return store_server_entry(entry, *find_by_name(fleet_.servers, tables[1]));
    FleetSet& set = *find_by_name(fleet_.sets, tables[1]);
    return tables.size() > 2 ? store_setting(entry, 3, set.settings) : store_set_entry(entry, set);
  }

  static Status store_server_entry(const TomlEntry& entry, FleetServer& server) {
    if (entry.tables.size() == 2 && entry.key != "address" && entry.key != "pod" && entry.key != "rack")
      return make_file_error(
          "unknown key; expected address, pod, rack, or a table drives with entries PORT = \"DEVICE\"");
    const Result<std::string> value = entry.get_text();
    ECVOL_RETURN_IF_ERROR(value.status());
    const std::string text(absl::StripAsciiWhitespace(*value));
    if (entry.tables.size() == 3) {
      const Result<uint32_t> port = parse_number(entry.key, 1, UINT16_MAX, "port");
      ECVOL_RETURN_IF_ERROR(port.status());
      if (!text.starts_with('/')) return make_file_error("'{:.200}' is not an absolute path", text);
      if (server.drives.emplace(*port, text).second) return {};
      return make_file_error("port {} is listed twice", *port);
    }
    if (entry.key != "address") {
      (entry.key == "pod" ? server.pod : server.rack) = absl::AsciiStrToLower(text);
      return check_fleet_name(text);
    }
    server.address = text;
    if (is_host(text)) return {};
    return make_file_error("'{:.300}' is not a host name or an IP address; it takes no port and no brackets", text);
  }

  static bool is_host(const std::string& text) {
    const auto is_allowed = [](char character) {
      return absl::ascii_isalnum(character) || std::string_view(".-_:").find(character) != std::string_view::npos;
    };
    return !text.empty() && std::ranges::all_of(text, is_allowed) && std::ranges::count(text, ':') != 1;
  }

  Status store_set_entry(const TomlEntry& entry, FleetSet& set) {
    if (entry.key == "data" || entry.key == "parity") {
      const Result<std::string> text = entry.get_text();
      const Result<uint32_t> count = text.ok() ? parse_number(*text, 1, 64, "count") : text.status();
      if (count.ok()) (entry.key == "data" ? set.data_count : set.parity_count) = *count;
      return count.status();
    }
    if (entry.key != "disks" && entry.key != "controllers")
      return make_file_error("unknown key; expected data, parity, disks, controllers, or a table controller");
    const Result<std::vector<std::string>> texts = entry.get_texts();
    ECVOL_RETURN_IF_ERROR(texts.status());
    for (const std::string& text : *texts) {
      const std::string element(absl::StripAsciiWhitespace(text));
      ECVOL_RETURN_IF_ERROR(entry.key == "disks" ? add_disk(element, set) : add_controller(element, set));
    }
    return {};
  }

  Result<std::pair<const FleetServer*, uint16_t>> parse_server_port(const std::string& text, uint32_t min_port) const {
    const size_t separator_index = text.rfind(':');
    if (separator_index == std::string::npos) return make_file_error("'{:.80}' is not SERVER:PORT", text);
    const Result<const FleetServer*> server = fleet_.find_server(text.substr(0, separator_index));
    if (!server.ok()) return make_file_error("{}", get_message(server.status()));
    const Result<uint32_t> port = parse_number(text.substr(separator_index + 1), min_port, UINT16_MAX, "port");
    ECVOL_RETURN_IF_ERROR(port.status());
    return std::pair(*server, static_cast<uint16_t>(*port));
  }

  Status add_disk(const std::string& text, FleetSet& set) {
    std::string address = text;
    std::string pod;
    if (!text.starts_with('/')) {
      const auto drive = parse_server_port(text, 1);
      ECVOL_RETURN_IF_ERROR(drive.status());
      const auto [server, port] = *drive;
      if (!server->drives.contains(port)) return make_file_error("server {} has no drive {}", server->name, port);
      address = server->format_disk_address(port);
      pod = server->pod;
      ECVOL_RETURN_IF_ERROR(reserve_resource("drive " + address, "set " + set.name));
    }
    if (!set.disks.empty() && pod != set.pod)
      return make_file_error("{:.200} is not of the same pod as the first disk, or only one of them is local", text);
    set.pod = pod;
    set.disks.push_back(address);
    return {};
  }

  Status add_controller(const std::string& text, FleetSet& set) {
    const auto location = parse_server_port(text, FleetController::kAdminPortOffset + 1);
    ECVOL_RETURN_IF_ERROR(location.status());
    const FleetController& controller =
        set.controllers.emplace_back(location->first->name, HostPort{location->first->address, location->second});
    for (const HostPort& address : {controller.address, controller.get_http_address(), controller.get_admin_address()})
      ECVOL_RETURN_IF_ERROR(reserve_resource(format_host_port(address), "a controller of set " + set.name));
    return {};
  }

  Status check_set(const FleetSet& set) {
    if (set.controllers.empty()) return make_file_error("the set needs controllers = [\"SERVER:PORT\", ...]");
    if (!set.disks.empty() && set.disks.size() != set.data_count + set.parity_count)
      return make_file_error("it has {} disks, but data={} and parity={}", set.disks.size(), set.data_count,
                             set.parity_count);
    if (set.disks.empty() || !set.pod.empty()) return {};
    const std::string& server = set.controllers[0].server;
    if (std::ranges::count(set.controllers, server, &FleetController::server) != std::ssize(set.controllers))
      return make_file_error("its disks are local, so all its controllers must be on one server");
    for (const std::string& device : set.disks)
      ECVOL_RETURN_IF_ERROR(reserve_resource(fmt::format("{} of server {}", device, server), "set " + set.name));
    return {};
  }

  Status reserve_drives(const FleetServer& server) {
    for (const auto& [port, device] : server.drives) {
      const std::string user = fmt::format("drive {}:{}", server.name, port);
      ECVOL_RETURN_IF_ERROR(reserve_resource(format_host_port({server.address, port}), user));
      ECVOL_RETURN_IF_ERROR(reserve_resource(fmt::format("{} of server {}", device, server.name), user));
    }
    return {};
  }

  Status reserve_resource(const std::string& resource, const std::string& user) {
    const auto [entry, is_new] = resource_users_.emplace(resource, user);
    return is_new ? Status() : make_file_error("{} is used by {} and by {}", resource, entry->second, user);
  }

  const TomlFile& file_;
  const std::filesystem::path directory_;
  Fleet fleet_;
  std::map<std::string, std::string> resource_users_;
};

}  // namespace

bool FleetServer::has_disk(const std::string& disk_address) const {
  return std::ranges::any_of(drives,
                             [&](const auto& drive) { return format_disk_address(drive.first) == disk_address; });
}

Result<const FleetServer*> Fleet::find_server(const std::string& name) const {
  return find_listed_item(servers, name, "server");
}

Result<const FleetSet*> Fleet::find_set(const std::string& name) const {
  return find_listed_item(sets, name, "set");
}

Result<Fleet> load_fleet(const std::string& path) {
  const Result<TomlFile> file = read_toml_file(path);
  ECVOL_RETURN_IF_ERROR(file.status());
  return FleetLoader(*file).load_fleet();
}

std::string format_server_table(const FleetServer& server) {
  std::string text =
      fmt::format("\n[servers.{}]\naddress = {}\n", format_toml_key(server.name), format_toml_value(server.address));
  for (const auto& [port, device] : server.drives)
    text += fmt::format("drives.{} = {}\n", port, format_toml_value(device));
  return text;
}

std::string format_set_table(const Fleet& fleet, const FleetSet& set) {
  std::vector<std::string> disks;
  for (const std::string& address : set.disks) {
    const auto server =
        std::ranges::find_if(fleet.servers, [&](const FleetServer& other) { return other.has_disk(address); });
    disks.push_back(server == fleet.servers.end() ? address : server->name + address.substr(address.rfind(':')));
  }
  std::vector<std::string> controllers;
  controllers.reserve(set.controllers.size());
  for (const FleetController& controller : set.controllers)
    controllers.push_back(fmt::format("{}:{}", controller.server, controller.address.port));
  return fmt::format("\n[sets.{}]\ndata = {}\nparity = {}\ndisks = {}\ncontrollers = {}\n", format_toml_key(set.name),
                     set.data_count, set.parity_count, format_toml_value(disks), format_toml_value(controllers));
}

}  // namespace ecvol
