// Records the history of several volumes, with one thread per volume and per sampled controller.
#pragma once

#include <functional>
#include <thread>

#include "engine/controller/set_status.h"
#include "tools/checker/volume_client.h"

namespace ecvol::history {

StatusEvent convert_status(const SetStatus& status);

// Returns false if a stop was requested first.
bool sleep_unless_stopped(Duration duration, std::stop_token stop_token);

class Recorder {
 public:
  // `admin_endpoints` are admin socket paths or monitoring URLs. Their status is sampled until destruction.
  Recorder(HistoryWriter& writer, const ClientOptions& options, const std::vector<std::string>& volume_names,
           const std::vector<std::string>& admin_endpoints);

  Status open_volumes(InitialContent initial_content);
  // Fills the first `volume_count` volumes. In the others, the workload allocates extents.
  Status fill_volumes(size_t volume_count);
  void start_workload();
  // Returns when every request has its outcome.
  void stop_workload();
  void read_back_volumes();
  // `volume_index` is taken modulo the number of volumes.
  void request_large_write(size_t volume_index);

 private:
  Status run_in_parallel(size_t volume_count, const std::function<Status(VolumeClient&)>& function);

  std::vector<std::unique_ptr<VolumeClient>> clients_;
  std::vector<std::jthread> workload_threads_;
  std::vector<std::jthread> sampler_threads_;
};

}  // namespace ecvol::history
