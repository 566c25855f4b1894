// One stand-in disk: a sparse file served over NBD.
#pragma once

#include "disk_service/disk_service.h"
#include "tools/disk_server/control_server.h"
#include "tools/disk_server/disk_export.h"

namespace ecvol {

struct DiskServerOptions {
  std::string file_path;
  std::optional<uint64_t> size;        // Needed to create the file.
  std::optional<uint64_t> store_size;  // With it, the file has this size and holds a CompactStore of `size`.
  DiskProfile profile = DiskProfile::kNone;
  std::string link_file_path;  // Empty for no shared link.
  uint64_t link_bytes_per_second = 125'000'000;
  bool has_volatile_cache = false;
  bool preallocate = false;
  std::string control_socket_path;  // Empty for none.
  DiskServiceOptions service;
};

// Start and stop it on a thread that is not an event loop.
class DiskServer final : private NbdExportProvider {
 public:
  static Result<std::unique_ptr<DiskServer>> start(const DiskServerOptions& options);
  ~DiskServer() override { stop().IgnoreError(); }

  const SocketAddress& get_address() const { return service_->get_address(); }
  uint64_t get_size() const { return device_->file->get_size(); }
  // Answers the started requests, and makes all completed writes durable.
  Status stop();

 private:
  DiskServer() = default;
  Status open_device(const DiskServerOptions& options);
  Status start_serving(const DiskServerOptions& options);
  Result<std::optional<uint64_t>> acquire_access(const DiskConnectOptions& connection, bool is_query);
  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) override;
  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo client) override;

  std::unique_ptr<DiskDevice> device_;
  std::unique_ptr<DiskService> service_;
  std::unique_ptr<DiskControlServer> control_server_;
  bool is_serving_ = false;
};

}  // namespace ecvol
