#include "tools/local/cluster_command.h"

#include <fmt/ranges.h>

#include "cli/application.h"
#include "tools/cluster/local_cluster.h"

namespace ecvol {

NLOHMANN_JSON_SERIALIZE_ENUM(NodeState, {{NodeState::kStopped, "stopped"},
                                         {NodeState::kRunning, "running"},
                                         {NodeState::kPaused, "paused"}})

namespace {

struct ClusterArguments {
  std::string directory;
  std::string node_name;
  ClusterOptions options;
  const CLI::App* creation_options = nullptr;
  bool is_deleting = false;
};

using ClusterAction = std::function<Status(const LocalCluster&, const ClusterArguments&)>;

struct NodeVerb {
  const char* name;
  const char* summary;
  Status (LocalCluster::*apply_to_node)(const ClusterNode&) const;
  Status (LocalCluster::*apply_to_server_node)(const ClusterNode&) const = apply_to_node;
};

constexpr NodeVerb kNodeVerbs[] = {
    {"kill", "Kill a node with SIGKILL", &LocalCluster::kill_node},
    {"stop", "Stop a node cleanly with SIGTERM", &LocalCluster::stop_node},
    {"pause", "Pause a node with SIGSTOP", &LocalCluster::pause_node},
    {"resume", "Resume a paused node", &LocalCluster::resume_node},
    {"cut", "Drop the traffic between a node and the other nodes", &LocalCluster::cut_node},
    {"heal", "Restore the traffic of a node that is cut off", &LocalCluster::heal_node},
    {"restart", "Kill a node if it runs, and start it again", &LocalCluster::restart_node},
    {"erase", "Kill a disk and delete its content, so that it restarts blank", &LocalCluster::erase_disk,
     &LocalCluster::erase_node},
};

Json encode_node(const LocalCluster& cluster, const ClusterNode& node) {
  const NodeStatus status = cluster.get_node_status(node);
  Json document = {{"name", node.name},       {"uri", node.get_uri()},      {"state", status.state},
                   {"is_cut", status.is_cut}, {"socket", node.socket_path}, {"process_id", status.process_id},
                   {"log", node.log_path}};
  if (!node.server.empty()) document["server"] = node.server;
  if (!node.server.empty() && node.kind == NodeKind::kController)
    document["set"] = fmt::format("set{}", node.set_index);
  if (node.kind == NodeKind::kDisk) document["file"] = node.file_path;
  if (node.kind == NodeKind::kController) document["http_url"] = "http://" + node.http_address;
  return document;
}

std::string format_node(const LocalCluster& cluster, const ClusterNode& node) {
  const NodeStatus status = cluster.get_node_status(node);
  return fmt::format("{:<12} {:<28} {}{}{}", node.name, node.get_uri(),
                     node.server.empty() ? "" : fmt::format("{:<9}", node.server), get_name(status.state),
                     status.is_cut ? ", cut off" : "");
}

void print_cluster(const CommandContext& context, const LocalCluster& cluster) {
  const ClusterNode controller = *cluster.find_node("controller");
  Json document = {
      {"directory", cluster.get_directory()}, {"socket", controller.socket_path}, {"uri", controller.get_uri()}};
  std::string text;
  for (const ClusterNode& node : cluster.list_nodes()) {
    document[node.kind == NodeKind::kDisk ? "disks" : "controllers"].push_back(encode_node(cluster, node));
    text += format_node(cluster, node) + "\n";
  }
  text +=
      fmt::format("\nAdmin socket: {}\nVolumes:      {}/NAME", controller.socket_path.string(), controller.get_uri());
  if (cluster.get_options().server_count != 0) {
    document["disk_psk_file"] = cluster.get_key_path();
    document["fleet_file"] = cluster.get_fleet_path();
    text += fmt::format("\nDisk key:     {}\nFleet:        {}", cluster.get_key_path().string(),
                        cluster.get_fleet_path().string());
  }
  context.print_result(document, text);
}

Status apply_verb(const CommandContext& context, const NodeVerb& verb, const LocalCluster& cluster,
                  const std::string& name) {
  if (const std::vector<ClusterNode> nodes = cluster.list_server_nodes(name); !nodes.empty()) {
    Json document = {{"name", name}};
    std::vector<std::string> lines;
    for (const ClusterNode& node : nodes) ECVOL_RETURN_IF_ERROR((cluster.*verb.apply_to_server_node)(node));
    for (const ClusterNode& node : nodes) {
      document["nodes"].push_back(encode_node(cluster, node));
      lines.push_back(format_node(cluster, node));
    }
    context.print_result(document, fmt::format("{}", fmt::join(lines, "\n")));
    return {};
  }
  const Result<ClusterNode> node = cluster.find_node(name);
  if (!node.ok()) return node.status();
  ECVOL_RETURN_IF_ERROR((cluster.*verb.apply_to_node)(*node));
  context.print_result(encode_node(cluster, *node), format_node(cluster, *node));
  return {};
}

Result<LocalCluster> create_or_start_cluster(const ClusterArguments& arguments) {
  Result<LocalCluster> cluster = LocalCluster::open_cluster(arguments.directory);
  if (absl::IsNotFound(cluster.status())) return LocalCluster::create_cluster(arguments.directory, arguments.options);
  if (!cluster.ok()) return cluster;
  if (arguments.creation_options->count_all() > 0 && cluster->get_options() != arguments.options) {
    return make_error(ErrorCode::kAlreadyExists,
                      "'{}' holds a cluster with other options; omit the options to start it, or remove it with "
                      "`ecvol cluster down --delete`",
                      arguments.directory);
  }
  ECVOL_RETURN_IF_ERROR(cluster->start_cluster());
  return cluster;
}

void add_creation_options(CLI::App& group, ClusterOptions& options) {
  group.add_option("--data", options.data_count, "Data disks")->capture_default_str();
  group.add_option("--parity", options.parity_count, "Parity disks")->capture_default_str();
  group.add_option("--extra-disks", options.extra_disk_count, "Blank disks for replacement")->capture_default_str();
  add_size_option(
      group, "--disk-size", [&options](uint64_t size) { options.disk_size = size; },
      "Size of each sparse disk file (default: 1GiB)");
  group.add_option("--profile", options.disk_profile, "Latency and throughput model of the disks")
      ->check(CLI::IsMember({"none", "nvme", "sata"}))
      ->capture_default_str();
  group.add_flag("--volatile-cache", options.has_volatile_cache, "Killing a disk loses or tears its unflushed writes");
  group.add_flag("--standby", options.has_standby, "Also run a standby controller");
  CLI::Option* const servers = group
                                   .add_option("--servers", options.server_count,
                                               "Spread the disks and p + 1 controllers over this many servers")
                                   ->check(CLI::Range(1, 64));
  group.add_option("--sets", options.set_count, "Sets on those servers")->check(CLI::Range(1, 32))->needs(servers);
  group.add_option("--listen", options.listen_address, "NBD address of controller0 (default: a free loopback address)")
      ->type_name("HOST:PORT")
      ->excludes(servers);
  group.add_option("--disk-argument", options.disk_arguments, "Argument for ecvol-disk")->allow_extra_args(false);
  group.add_option("--format-argument", options.format_arguments, "Argument for `ecvol format`")
      ->allow_extra_args(false);
  group.add_option("--controller-argument", options.controller_arguments, "Argument for ecvold")
      ->allow_extra_args(false);
}

void add_directory_option(CLI::App& command, ClusterArguments& arguments) {
  command.add_option("DIRECTORY", arguments.directory, "Holds the disk files, sockets and logs")->required();
}

void add_up_command(CLI::App& group, CommandContext& context, const std::shared_ptr<ClusterArguments>& arguments) {
  const CommandDescription description = {"up", "Create and start a set, or start the stopped nodes of an existing one",
                                          "ecvol cluster up /tmp/set --data 4 --parity 2 --disk-size 1GiB"};
  CLI::App& command = add_command(group, context, description, [&context, arguments] {
    const Result<LocalCluster> cluster = create_or_start_cluster(*arguments);
    if (cluster.ok()) print_cluster(context, *cluster);
    return cluster.status();
  });
  add_directory_option(command, *arguments);
  CLI::App* creation_options = command.add_option_group("New cluster");
  add_creation_options(*creation_options, arguments->options);
  arguments->creation_options = creation_options;
}

}  // namespace

void add_cluster_commands(CLI::App& app, CommandContext& context) {
  CLI::App& group = add_command_group(app, "cluster", kClusterSummary);
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto add_existing_cluster_command = [&](const CommandDescription& description,
                                                const ClusterAction& action) -> CLI::App& {
    CLI::App& command = add_command(group, context, description, [arguments, action] {
      const Result<LocalCluster> cluster = LocalCluster::open_cluster(arguments->directory);
      return cluster.ok() ? action(*cluster, *arguments) : cluster.status();
    });
    add_directory_option(command, *arguments);
    return command;
  };

  add_up_command(group, context, arguments);
  add_existing_cluster_command({"down", "Stop every node cleanly; the data remains", "ecvol cluster down /tmp/set"},
                               [&context](const LocalCluster& cluster, const ClusterArguments& values) {
                                 Status status =
                                     values.is_deleting ? cluster.destroy_cluster() : cluster.stop_cluster();
                                 if (status.ok()) context.print_result(Json::object(), "");
                                 return status;
                               })
      .add_flag("--delete", arguments->is_deleting, "Kill the nodes and delete the cluster's files");
  add_existing_cluster_command({"status", "List the nodes and their addresses", "ecvol cluster status /tmp/set"},
                               [&context](const LocalCluster& cluster, const ClusterArguments&) {
                                 print_cluster(context, cluster);
                                 return Status();
                               });
  for (const NodeVerb& verb : kNodeVerbs) {
    const auto action = [&context, &verb](const LocalCluster& cluster, const ClusterArguments& values) {
      return apply_verb(context, verb, cluster, values.node_name);
    };
    const std::string example = fmt::format("ecvol cluster {} /tmp/set disk3", verb.name);
    add_existing_cluster_command({verb.name, verb.summary, example}, action)
        .add_option("NODE", arguments->node_name,
                    "diskN, controllerN, `controller` for the active one, or serverN for all its nodes")
        ->required();
  }
}

}  // namespace ecvol
