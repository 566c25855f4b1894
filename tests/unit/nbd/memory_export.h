// Exports in memory, whose requests a test can hold and fail.
#pragma once

#include <algorithm>
#include <map>

#include "base/notifier.h"
#include "nbd/export.h"

namespace ecvol {

class MemoryExport final : public NbdExport {
 public:
  MemoryExport(Executor& executor, size_t size, NbdExportProperties properties)
      : executor_(executor), properties_(properties), content_(size) {}

  uint64_t get_size() const override { return content_.size(); }
  Executor& get_executor() const override { return executor_; }
  NbdExportProperties get_properties() const override { return properties_; }
  bool is_revoked() const override { return has_lost_access; }
  std::shared_ptr<RequestOrder> handle_open(PeerTransport& /*transport*/) override { return order_; }
  bool try_admit_request(RequestDemand demand) override { return demand.is_write() || admits_reads_; }
  Task<Status> wait_for_admission(RequestDemand demand) override {
    co_await released_.wait_until([&] { return try_admit_request(demand); });
    co_return Status();
  }

  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer) override {
    ECVOL_CO_RETURN_IF_ERROR(co_await start_request(offset, buffer.size()));
    std::copy_n(&content_[offset], buffer.size(), buffer.data());
    co_return Status();
  }
  Task<Status> write_bytes(uint64_t offset, Bytes data, bool force_unit_access) override {
    ECVOL_CO_RETURN_IF_ERROR(co_await start_request(offset, data.size()));
    std::copy_n(data.data(), data.size(), &content_[offset]);
    if (force_unit_access) ++sync_count;
    co_return Status();
  }
  Task<Status> write_block(uint64_t offset, const Block& block, bool force_unit_access) override {
    retained_blocks.push_back(block);
    return NbdExport::write_block(offset, block, force_unit_access);
  }
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, bool /*force_unit_access*/) override {
    ECVOL_CO_RETURN_IF_ERROR(co_await start_request(offset, length));
    std::fill_n(&content_[offset], length, 0);
    co_return Status();
  }
  Task<Status> flush_writes() override {
    ++sync_count;
    co_return Status();
  }
  // A block is allocated unless it is zero.
  Task<Result<std::vector<NbdExtent>>> get_allocation(uint64_t offset, uint64_t length) override {
    ECVOL_CO_RETURN_IF_ERROR(co_await start_request(offset, length));
    std::vector<NbdExtent> extents;
    for (const uint64_t end = offset + length; offset < end; offset += extents.back().length) {
      const uint64_t part_length = std::min(end - offset, kBlockSize - offset % kBlockSize);
      extents.push_back({part_length, !is_all_zero({&content_[offset], part_length})});
    }
    co_return extents;
  }

  // While held, requests start but do not take effect.
  void set_held(bool is_held) {
    is_held_ = is_held;
    released_.notify_all();
  }

  void set_read_admission(bool admits_reads) {
    admits_reads_ = admits_reads;
    released_.notify_all();
  }

  std::vector<Block> retained_blocks;  // Belongs to the executor.
  std::atomic<size_t> started_count = 0;
  std::atomic<size_t> sync_count = 0;
  std::atomic<ErrorCode> result_code = ErrorCode::kOk;
  std::atomic<bool> has_lost_access = false;

 private:
  Task<Status> start_request(uint64_t offset, uint64_t length) {
    ECVOL_CHECK(&Executor::get_current() == &executor_);
    ECVOL_CHECK(length > 0 && offset < get_size() && length <= get_size() - offset);
    ++started_count;
    co_await released_.wait_until([this] { return !is_held_; });
    co_return Status(result_code, "");
  }

  Executor& executor_;
  const NbdExportProperties properties_;
  const std::shared_ptr<RequestOrder> order_ = std::make_shared<RequestOrder>();
  std::vector<uint8_t> content_;
  std::atomic<bool> is_held_ = false;
  std::atomic<bool> admits_reads_ = true;
  Notifier released_;
};

class MemoryExportProvider final : public NbdExportProvider {
 public:
  // An export with an `owner` is visible to that TLS identity only.
  MemoryExport& add_export(const std::string& name, Executor& executor, size_t size,
                           NbdExportProperties properties = {}, std::optional<std::string> owner = std::nullopt) {
    const std::lock_guard lock(mutex_);
    return *(entries_[name] = {std::make_shared<MemoryExport>(executor, size, properties), std::move(owner)}).handle;
  }

  Task<Result<std::shared_ptr<NbdExport>>> open_export(NbdOpenRequest request) override {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(request.name);
    if (entry == entries_.end()) co_return make_error(ErrorCode::kNotFound, "no export '{}'", request.name);
    if (!entry->second.is_visible_to(request.client)) co_return Status(ErrorCode::kPermissionDenied, "not the owner");
    co_return entry->second.handle;
  }

  Task<Result<std::vector<std::string>>> list_exports(NbdClientInfo client) override {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> names;
    for (const auto& [name, entry] : entries_) {
      if (entry.is_visible_to(client)) names.push_back(name);
    }
    co_return names;
  }

 private:
  struct Entry {
    bool is_visible_to(const NbdClientInfo& client) const { return !owner || owner == client.identity; }
    std::shared_ptr<MemoryExport> handle;
    std::optional<std::string> owner;
  };
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace ecvol
