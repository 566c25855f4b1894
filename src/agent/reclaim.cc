#include "agent/reclaim.h"

#include "agent/client_process.h"
#include "agent/controllers.h"
#include "agent/local_exports.h"
#include "agent/process_record.h"
#include "agent/worker.h"

namespace ecvol::agent {
namespace {

// One of the sockets that the process uses.
struct SocketVolumes {
  std::unique_ptr<Controllers> controllers;
  std::vector<nbd::AttachmentRequest> requests;
};

Result<std::vector<SocketVolumes>> load_socket_volumes(const ReclaimOptions& options) {
  const Result<Process> process = Process::open_process(options.process_id);
  ECVOL_RETURN_IF_ERROR(process.status());
  const std::string key = format_process_key(get_process_identity(*process));
  std::vector<SocketVolumes> sockets;
  try {
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(options.directory)) {
      // The socket itself is absent while its unit is stopped.
      const std::string socket_path = options.directory / path.stem();
      if (path != get_worker_directory(socket_path)) continue;
      const std::filesystem::path record_path = path / (key + kRecordExtension);
      if (!std::filesystem::exists(record_path)) {
        if (!std::filesystem::exists(path / key)) continue;
        return make_error(ErrorCode::kFailedPrecondition, "the worker of process {} on {} is older than release 6.0.0",
                          options.process_id, socket_path);
      }
      const ConfigurationSource source{.socket_path = socket_path, .file_path = options.configuration_path};
      Result<Configuration> configuration = load_configuration(source);
      ECVOL_RETURN_IF_ERROR(configuration.status());
      const Result<ProcessRecord> record = ProcessRecord::load(record_path, configuration->host);
      ECVOL_RETURN_IF_ERROR(record.status());
      sockets.push_back({.controllers = std::make_unique<Controllers>(source, *std::move(configuration))});
      for (const auto& [id, volume] : record->get_attached_volumes())
        sockets.back().requests.push_back(
            {.operation = nbd::AttachmentOperation::kReclaim, .volume = volume, .id = id});
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return Status(ErrorCode::kUnavailable, error.what());
  }
  return sockets;
}

// Stores the ids of the destinations in `request`, so that its repetition revokes them.
Task<Status> send_reclaim_request(Controllers& controllers, nbd::AttachmentRequest& request,
                                  const ReclaimOptions& options) {
  const Duration timeout = options.is_checking ? kOpenTimeout : controllers.get_configuration().request_timeout;
  const Result<std::vector<nbd::AttachmentEntry>> destinations =
      co_await controllers.run_operation({.deadline = get_time() + timeout}, request);
  ECVOL_CO_RETURN_IF_ERROR(destinations.status());
  for (const nbd::AttachmentEntry& destination : *destinations) request.destination_ids.push_back(destination.id);
  co_return Status();
}

}  // namespace

Task<Status> reclaim_volumes(ReclaimOptions options) {
  Result<std::vector<SocketVolumes>> sockets = load_socket_volumes(options);
  ECVOL_CO_RETURN_IF_ERROR(sockets.status());
  if (options.is_checking && sockets->empty())
    co_return make_error(ErrorCode::kNotFound, "process {} uses no socket in {}", options.process_id,
                         options.directory);
  for (SocketVolumes& socket : *sockets) {
    for (nbd::AttachmentRequest& request : socket.requests)
      ECVOL_CO_RETURN_IF_ERROR(co_await send_reclaim_request(*socket.controllers, request, options));
  }
  if (options.is_checking) co_return Status();
  // M2: the requests above have only listed the destinations.
  for (SocketVolumes& socket : *sockets) {
    for (nbd::AttachmentRequest& request : socket.requests) {
      if (!request.destination_ids.empty())
        ECVOL_CO_RETURN_IF_ERROR(co_await send_reclaim_request(*socket.controllers, request, options));
    }
  }
  co_return Status();
}

}  // namespace ecvol::agent
