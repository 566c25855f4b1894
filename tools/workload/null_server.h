// An NBD server that does nothing, which shows the latency floor of the machine and the generator.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "nbd/server.h"

namespace ecvol {

// Listens on a free loopback port. Every name is an export that discards writes and reads as zeros.
class NullServer final : private NbdExportProvider {
 public:
  // The threads may run on any of `cpus`, or on the inherited mask if it is empty.
  static Result<std::unique_ptr<NullServer>> start(uint64_t export_size, uint32_t thread_count,
                                                   const std::vector<int>& cpus);
  ~NullServer() override;

  const std::string& get_address() const { return address_; }

 private:
  explicit NullServer(uint64_t export_size) : export_size_(export_size) {}
  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) override;
  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo client) override;

  uint64_t export_size_;
  std::string address_;
  std::vector<std::unique_ptr<EventLoopThread>> threads_;
  size_t opened_count_ = 0;
  std::unique_ptr<NbdServer> server_;
};

}  // namespace ecvol
