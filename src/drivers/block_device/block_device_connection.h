// Requests to a local block device, on the event loop's io_uring.
#pragma once

#include <memory>

#include "drivers/block_device/open_device.h"
#include "engine/disk/disk.h"

namespace ecvol {

// The kernel cannot abort a request that the device has accepted, and may access its buffers until it ends. A request
// that is outstanding at close() therefore fails only when the kernel returns it, and keeps the device open until then.
class BlockDeviceConnection final : public DiskConnection {
 public:
  BlockDeviceConnection(std::shared_ptr<OpenDevice> device, uint64_t generation, bool is_writable);
  ~BlockDeviceConnection() override { close(); }

  uint64_t get_size() const override { return size_; }
  DriveIdentity get_drive_identity() const override { return identity_; }
  void submit(DiskRequest& request) override;
  void close() override { state_->device.reset(); }

 private:
  // Outlives the connection while requests are outstanding.
  struct State {
    std::shared_ptr<OpenDevice> device;  // Null once the connection is closed.
    uint64_t generation = 0;
    bool is_writable = false;
  };
  static Status admit_request(const State& state, const DiskRequest& request);
  static DetachedTask run_request(std::shared_ptr<State> state, DiskRequest* request);

  uint64_t size_;
  DriveIdentity identity_;
  std::shared_ptr<State> state_;
};

}  // namespace ecvol
