// One NBD connection's use of a volume, or of one of its snapshots.
#pragma once

#include "daemon/exported_volume.h"

namespace ecvol {

// Every write is durable when it completes, so FLUSH and FUA need no work.
class VolumeExport final : public NbdExport {
 public:
  VolumeExport(std::shared_ptr<Volume> volume, std::shared_ptr<ExportedVolume> exported_volume,
               std::shared_ptr<AccessGrant> grant, ExportedVolume::RequestPath request_path,
               std::string description = {})
      : volume_(std::move(volume)),
        exported_volume_(std::move(exported_volume)),
        grant_(std::move(grant)),
        request_path_(std::move(request_path)),
        description_(std::move(description)) {}
  ~VolumeExport() override { exported_volume_->remove_grant(grant_, close_cause_, volume_); }

  uint64_t get_size() const override { return volume_->get_size(); }
  Executor& get_executor() const override { return *request_path_.executor; }
  NbdExportProperties get_properties() const override { return grant_->properties; }
  std::optional<std::string> get_canonical_name() const override { return exported_volume_->get_identity(); }
  std::string get_description() const override { return description_; }
  bool is_revoked() const override { return grant_->access->is_closed(); }

  std::shared_ptr<RequestOrder> handle_open(PeerTransport& transport) override;
  void handle_close(NbdCloseCause cause) override;
  void cancel_long_requests() override { volume_->cancel_trims(); }
  bool is_rate_limited() const override { return request_path_.admission->has_limits(); }
  bool try_admit_request(RequestDemand demand) override;
  Task<Status> wait_for_admission(RequestDemand demand) override;
  void cancel_admission() override;

  void record_order_wait(Duration duration) override { request_path_.admission->record_delay(duration); }
  void set_arrival_time(TimePoint time) override {
    queue_duration_ = request_path_.admission->get_queue_duration(time);
  }
  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer) override;
  Task<Status> write_bytes(uint64_t offset, Bytes data, bool force_unit_access) override;
  Task<Status> write_block(uint64_t offset, const Block& block, bool force_unit_access) override;
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, bool force_unit_access) override;
  Task<Status> flush_writes() override;
  Task<Result<std::vector<NbdExtent>>> get_allocation(uint64_t offset, uint64_t length) override;
  Task<Result<std::vector<NbdBitmapExtent>>> read_bitmap(std::string name, uint64_t offset, uint64_t length) override;
  Result<std::vector<NbdOverwriteExtent>> list_overwrites(uint64_t offset, uint64_t length) override;

 private:
  // Returns the time.
  TimePoint start_request(RequestDemand demand);
  // For a request that does not modify the volume.
  template <typename T>
  Task<T> run_request(RequestDemand demand, Task<T> request);
  Task<Status> run_write(RequestDemand demand, uint64_t offset, Task<Status> write);
  Task<Status> run_tracked_write(uint64_t offset, uint64_t length, Task<Status> write);
  void start_confirmation();
  Status check_grant() const;
  // Only a snapshot's requests have no order.
  bool reads_snapshot() const { return request_path_.order == nullptr; }
  bool is_background() const { return grant_->content != GrantedContent::kVolume; }

  const std::shared_ptr<Volume> volume_;
  const std::shared_ptr<ExportedVolume> exported_volume_;
  const std::shared_ptr<AccessGrant> grant_;
  const ExportedVolume::RequestPath request_path_;
  const std::string description_;  // A snapshot's export name with its identity and its nonce.
  ReadScheduler& read_scheduler_ = request_path_.admission->get_read_scheduler();
  OverwriteGuard& overwrite_guard_ = exported_volume_->get_access().get_overwrite_guard();
  const std::shared_ptr<ConfirmationChannel> channel_ = std::make_shared<ConfirmationChannel>();
  std::optional<NbdCloseCause> close_cause_;
  bool may_write_ = false;
  Duration queue_duration_{};  // Of the request that starts next.
};

}  // namespace ecvol
