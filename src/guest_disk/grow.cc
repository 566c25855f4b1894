// QEMU learns the size of an NBD export only when it opens a node, and libvirt finds a disk's nodes by their names. So
// the disk moves to a temporary node, and from there to a new node with libvirt's name.
#include "guest_disk/grow.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/buffer.h"
#include "base/units.h"
#include "process/process.h"

namespace ecvol::agent {
namespace {

using nlohmann::json;

// Throws json::exception for an unexpected answer of QEMU.
class DiskGrower {
 public:
  explicit DiskGrower(const GrowOptions& options) : options_(options) {}

  Result<uint64_t> grow_disk() {
    ECVOL_RETURN_IF_ERROR(find_node_names());
    ECVOL_RETURN_IF_ERROR(load_nodes());
    // An interrupted run may have left the temporary node, in use or not, and alone or beside libvirt's.
    const auto old_node = nodes_.find(nodes_.contains(storage_name_) ? storage_name_ : temporary_name_);
    if (old_node == nodes_.end() || !nodes_.contains(format_name_))
      return make_error(ErrorCode::kFailedPrecondition, "QEMU lacks the node {} or {}", storage_name_, format_name_);
    ECVOL_RETURN_IF_ERROR(read_node_options(old_node->second));
    ECVOL_RETURN_IF_ERROR(check_active_image());
    ECVOL_RETURN_IF_ERROR(replace_node(storage_name_, temporary_name_));
    ECVOL_RETURN_IF_ERROR(replace_node(temporary_name_, storage_name_));
    Result<uint64_t> size = choose_size();
    ECVOL_RETURN_IF_ERROR(size.status());
    ECVOL_RETURN_IF_ERROR(
        run_virsh("blockresize", {"--path", options_.target, "--size", fmt::format("{}B", *size)}).status());
    return size;
  }

 private:
  Result<std::string> run_virsh(const std::string& command, const std::vector<std::string>& arguments) const {
    std::vector<std::string> words = {"/usr/bin/env", "virsh", "--quiet"};
    if (!options_.libvirt_uri.empty()) words.insert(words.end(), {"--connect", options_.libvirt_uri});
    words.insert(words.end(), {command, "--domain", options_.domain});
    words.insert(words.end(), arguments.begin(), arguments.end());
    Result<std::string> output = run_command(words);
    if (output.ok()) return output;
    return make_error(output.status().code(), "virsh {}: {}", command, get_message(output.status()));
  }

  Result<json> run_qmp(const std::string& command, const json& arguments) const {
    const Result<std::string> output =
        run_virsh("qemu-monitor-command", {json{{"execute", command}, {"arguments", arguments}}.dump()});
    ECVOL_RETURN_IF_ERROR(output.status());
    const json reply = json::parse(*output);
    if (reply.contains("return")) return reply["return"];
    return make_error(ErrorCode::kFailedPrecondition, "QEMU refused {}: {}", command,
                      reply.at("error").value("desc", ""));
  }

  // Returns the error message, which is empty on success.
  Result<std::string> run_qemu_io(std::string_view command) const {
    const Result<json> output =
        run_qmp("human-monitor-command", {{"command-line", fmt::format(R"(qemu-io {} "{}")", format_name_, command)}});
    ECVOL_RETURN_IF_ERROR(output.status());
    return std::string(absl::StripAsciiWhitespace(output->get<std::string>()));
  }

  // A migration leaves the images inactive until the guest runs, and resizing such an image aborts QEMU 7.2. No query
  // reports that state, but QEMU then refuses the permission to write with another message than for a disk in use.
  Status check_active_image() const {
    const Result<std::string> message = run_qemu_io("discard -q 0 0");
    ECVOL_RETURN_IF_ERROR(message.status());
    if (!message->starts_with("Block node is read-only")) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "guest '{0}' has not run since its migration; use `virsh resume {0}` first", options_.domain);
  }

  Status find_node_names() {
    if (options_.target.empty() || !std::ranges::all_of(options_.target, absl::ascii_isalnum))
      return make_error(ErrorCode::kInvalidArgument, "'{}' is not a target such as vda", options_.target);
    const Result<std::string> source = run_virsh(
        "dumpxml", {"--xpath", fmt::format("/domain/devices/disk[target/@dev='{}']/source", options_.target)});
    ECVOL_RETURN_IF_ERROR(source.status());
    std::smatch match;
    if (!std::regex_search(*source, match, std::regex(R"re(<source protocol="nbd"[^>]* index="(\d+)")re"))) {
      return make_error(ErrorCode::kFailedPrecondition, "guest '{}' is not running, or has no NBD disk '{}'",
                        options_.domain, options_.target);
    }
    storage_name_ = fmt::format("libvirt-{}-storage", match.str(1));
    format_name_ = fmt::format("libvirt-{}-format", match.str(1));
    temporary_name_ = fmt::format("ecvol-{}-grow", match.str(1));
    if (std::regex_search(*source, match, std::regex(R"re(<reconnect delay="(\d{1,9})")re")))
      node_options_["reconnect-delay"] = std::stoi(match.str(1));
    return {};
  }

  Status load_nodes() {
    const Result<json> nodes = run_qmp("query-named-block-nodes", {{"flat", true}});
    ECVOL_RETURN_IF_ERROR(nodes.status());
    nodes_.clear();
    for (const json& node : *nodes) nodes_[node.at("node-name")] = node;
    return {};
  }

  Status read_node_options(const json& node) {
    const std::string uri = node.at("file");
    std::smatch match;
    if (!std::regex_match(uri, match, std::regex(R"(nbd\+unix:///([^?]+)\?socket=(.+))")))
      return make_error(ErrorCode::kFailedPrecondition, "{} is not on a socket of the agent", uri);
    if (nodes_[format_name_].at("ro") == true)
      return make_error(ErrorCode::kFailedPrecondition, "the disk '{}' is read-only", options_.target);
    const json& cache = node.at("cache");
    node_options_.update({{"driver", "nbd"},
                          {"export", match.str(1)},
                          {"server", {{"type", "unix"}, {"path", match.str(2)}}},
                          {"cache", {{"direct", cache.at("direct")}, {"no-flush", cache.at("no-flush")}}},
                          {"discard", "unmap"}});
    return {};
  }

  Status replace_node(const std::string& old_name, const std::string& new_name) {
    if (!nodes_.contains(old_name)) return {};
    if (nodes_.contains(new_name)) {
      ECVOL_RETURN_IF_ERROR(select_file_node(old_name));
      ECVOL_RETURN_IF_ERROR(run_qmp("blockdev-del", {{"node-name", new_name}}).status());
    }
    node_options_["node-name"] = new_name;
    ECVOL_RETURN_IF_ERROR(add_node());
    if (const Status status = select_file_node(new_name); !status.ok()) {
      run_qmp("blockdev-del", {{"node-name", new_name}}).IgnoreError();
      return status;
    }
    ECVOL_RETURN_IF_ERROR(run_qmp("blockdev-del", {{"node-name", old_name}}).status());
    return load_nodes();
  }

  // The agent refuses a plain name that the guest's volume has lost. The label comes second, because the worker of a
  // guest that has run since release 5.0.0 refuses that.
  Status add_node() {
    Status status = run_qmp("blockdev-add", node_options_).status();
    const std::string export_name = node_options_.at("export");
    if (status.ok() || export_name.find_first_of("@+") != std::string::npos) return status;
    node_options_["export"] = export_name + "+" + kSameVolumeLabel;
    return run_qmp("blockdev-add", node_options_).ok() ? Status() : status;
  }

  // This command keeps the format node's other options. blockdev-reopen needs them all, and QEMU does not report them.
  Status select_file_node(const std::string& name) const {
    const Result<std::string> message = run_qemu_io("reopen -o file=" + name);
    if (!message.ok() || message->empty()) return message.status();
    return make_error(ErrorCode::kFailedPrecondition, "QEMU cannot reopen the disk '{}': {}", options_.target,
                      *message);
  }

  Result<uint64_t> choose_size() {
    const uint64_t volume_size = nodes_[storage_name_].at("image").at("virtual-size");
    const json& image = nodes_[format_name_].at("image");
    const std::string format = image.at("format");
    if (format == "qcow2") {
      const uint64_t current_size = image.at("virtual-size");
      const uint64_t capacity =
          compute_qcow2_capacity(volume_size, image.at("cluster-size"), image.value("encrypted", false));
      const uint64_t size = options_.size.value_or(std::max(capacity, current_size));
      if (size >= current_size) return size;
      return make_error(ErrorCode::kInvalidArgument, "--size is below the disk's {}",
                        format_size_with_bytes(current_size));
    }
    if (format != "raw" && format != "luks")
      return make_error(ErrorCode::kFailedPrecondition, "the format '{}' is not raw, qcow2 or luks", format);
    const uint64_t header_size =
        format == "luks" ? image.at("format-specific").at("data").value("payload-offset", 0UL) : 0;
    const uint64_t size = volume_size - header_size;
    if (options_.size.value_or(size) == size) return size;
    return make_error(ErrorCode::kInvalidArgument,
                      "a {} disk fills its volume, which gives {}; omit --size, or run `ecvol volume resize` first",
                      format, format_size_with_bytes(size));
  }

  const GrowOptions& options_;
  std::string storage_name_;
  std::string format_name_;
  std::string temporary_name_;
  json node_options_ = json::object();
  std::map<std::string, json> nodes_;
};

}  // namespace

Result<uint64_t> grow_disk(const GrowOptions& options) {
  try {
    return DiskGrower(options).grow_disk();
  } catch (const json::exception& exception) {
    return make_error(ErrorCode::kInternal, "unexpected answer from QEMU: {}", exception.what());
  }
}

uint64_t compute_qcow2_capacity(uint64_t volume_size, uint64_t cluster_size, bool is_encrypted) {
  // An extended L2 entry has 16 bytes, and a reference count up to 8. The rest covers their tables and dirty bitmaps.
  constexpr uint64_t kMetadataBytesPerCluster = 32;
  constexpr uint64_t kFixedClusterCount = 32;
  constexpr uint64_t kEncryptionHeaderSize = 4 * kMiB;
  const uint64_t metadata_size = volume_size / cluster_size * kMetadataBytesPerCluster +
                                 kFixedClusterCount * cluster_size + (is_encrypted ? kEncryptionHeaderSize : 0);
  return (volume_size - std::min(metadata_size, volume_size)) / kMiB * kMiB;
}

}  // namespace ecvol::agent
