#include "agent/local_exports.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace ecvol::agent {
namespace {

// A snapshot has no attachment. The handle of NBD_OPT_INFO has no `volume` either, and gets no requests.
class LocalExport final : public NbdExport {
 public:
  LocalExport(AttachmentTable& table, nbd::NegotiatedExport description, std::shared_ptr<ForwardedVolume> volume = {},
              Attachment* attachment = nullptr)
      : table_(table), attachment_(attachment), volume_(std::move(volume)), description_(std::move(description)) {
    table_.add_export();
    use_ = {.is_guest = table_.is_guest(), .is_read_only = get_properties().is_read_only};
  }
  ~LocalExport() override {
    if (record_ != nullptr)
      record_->remove_connection(resolutions_, use_.is_lost() || (is_reconnection_ && !use_.could_be_reconnection()));
    if (attachment_ != nullptr) table_.release_attachment(*attachment_);
    table_.remove_export();
  }

  // Keeps the meaning of the names for this connection and its successors (N2).
  Status bind_names(ProcessRecord& record, const ResolvedName& name) {
    ECVOL_RETURN_IF_ERROR(record.add_connection(name.resolutions));
    record_ = &record;
    resolutions_ = name.resolutions;
    is_reconnection_ = name.is_reconnection;
    return {};
  }

  uint64_t get_size() const override { return description_.size; }
  std::string get_description() const override { return description_.description; }
  Executor& get_executor() const override { return Executor::get_current(); }
  NbdExportProperties get_properties() const override {
    return {.is_read_only = (description_.flags & nbd::kFlagReadOnly) != 0,
            .supports_fast_zero = (description_.flags & nbd::kFlagSendFastZero) != 0};
  }

  std::shared_ptr<RequestOrder> handle_open(PeerTransport& transport) override {
    client_.poll_closed = [&transport] { return transport.poll_peer_closed(); };
    volume_->add_client(client_);
    return nullptr;
  }
  void handle_close(NbdCloseCause cause) override {
    volume_->remove_client(client_);
    for (const auto& [name, bitmap] : bitmaps_) bitmap->remove_client(client_);
    use_.is_closed = true;
    use_.has_disconnect_command = cause == NbdCloseCause::kDisconnectCommand;
    if (attachment_ != nullptr) attachment_->use.record_close(use_, follows_loss_);
  }

  Task<Status> read_bytes(uint64_t offset, MutableBytes buffer) override {
    return forward_request(NbdCommand::kRead, offset, buffer.size(), nbd::make_iovec(buffer));
  }
  Task<Status> write_bytes(uint64_t offset, Bytes data, bool force_unit_access) override {
    record_write();
    return forward_request(NbdCommand::kWrite, offset, data.size(), nbd::make_iovec(data), force_unit_access);
  }
  Task<Status> write_zeroes(uint64_t offset, uint64_t length, bool force_unit_access) override {
    record_write();
    return forward_request(NbdCommand::kWriteZeroes, offset, length, {}, force_unit_access);
  }
  Task<Status> flush_writes() override { return forward_request(NbdCommand::kFlush, 0, 0); }

  Task<Result<std::vector<NbdExtent>>> get_allocation(uint64_t offset, uint64_t length) override {
    return forward_block_status<NbdExtent>(*volume_, offset, length, nbd::kStateHole | nbd::kStateZero);
  }
  Task<Result<std::vector<NbdBitmapExtent>>> read_bitmap(std::string name, uint64_t offset, uint64_t length) override {
    std::shared_ptr<ForwardedVolume>& bitmap = bitmaps_[name];
    if (bitmap == nullptr) {
      bitmap = volume_->open_bitmap(name);
      bitmap->add_client(client_);
    }
    return forward_block_status<NbdBitmapExtent>(*bitmap, offset, length, 0);
  }

 private:
  void record_write() {
    use_.has_written = true;
    table_.end_migration();
  }

  Task<Status> forward_request(NbdCommand command, uint64_t offset, uint32_t length, iovec buffer = {},
                               bool force_unit_access = false) {
    use_.has_sent_request = true;
    ForwardedVolume::Request request(*volume_, client_);
    request.command = command;
    request.offset = offset;
    request.length = length;
    request.force_unit_access = force_unit_access;
    if (buffer.iov_len > 0) request.buffers = {&buffer, 1};
    co_return co_await request;
  }

  // An extent's flag is set unless its descriptor has `clear_state`.
  template <typename Extent>
  Task<Result<std::vector<Extent>>> forward_block_status(ForwardedVolume& volume, uint64_t offset, uint32_t length,
                                                         uint32_t clear_state) {
    std::vector<nbd::BlockDescriptor> descriptors;
    ForwardedVolume::Request request(volume, client_);
    request.command = NbdCommand::kBlockStatus;
    request.offset = offset;
    request.length = length;
    request.descriptors = &descriptors;
    ECVOL_CO_RETURN_IF_ERROR(co_await request);
    std::vector<Extent> extents;
    extents.reserve(descriptors.size());
    for (const nbd::BlockDescriptor& descriptor : descriptors)
      extents.push_back({descriptor.length, descriptor.state != clear_state});
    co_return extents;
  }

  AttachmentTable& table_;
  Attachment* const attachment_;
  const std::shared_ptr<ForwardedVolume> volume_;
  std::map<std::string, std::shared_ptr<ForwardedVolume>> bitmaps_;  // By name.
  const nbd::NegotiatedExport description_;
  LocalClient client_;
  ProcessRecord* record_ = nullptr;
  ProcessRecord::Resolutions resolutions_;
  bool is_reconnection_ = false;  // The record has taken it for one.
  ConnectionUse use_;
  const bool follows_loss_ = attachment_ != nullptr && attachment_->use.has_lost_connection();
};

}  // namespace

Task<Result<std::shared_ptr<NbdExport>>> LocalExportProvider::open_export(NbdOpenRequest request) {
  const TimePoint deadline = get_time() + kOpenTimeout;
  Result<ResolvedName> resolved = co_await resolver_.resolve_name(request.name, deadline);
  ECVOL_CO_RETURN_IF_ERROR(resolved.status());
  const ExportName& name = resolved->name;
  std::shared_ptr<LocalExport> local_export;
  if (request.is_query || !name.snapshot_name.empty()) {
    const Result<nbd::NegotiatedExport> description =
        co_await controllers_.query_export(attachments_.make_open_search(deadline), format_export_name(name));
    ECVOL_CO_RETURN_IF_ERROR(description.status());
    if (request.is_query) co_return std::make_shared<LocalExport>(attachments_, *description);
    if (!name.snapshot_nonce) {
      // The description is the export name with the nonce, without which a reconnection could reach other content.
      const std::optional<uint64_t> nonce =
          parse_export_name(description->description).value_or(ExportName()).snapshot_nonce;
      if (!nonce)
        co_return make_error(ErrorCode::kInternal, "the description '{}' has no nonce", description->description);
      resolved->set_snapshot_nonce(*nonce);
    }
    const auto snapshot = std::make_shared<ForwardedVolume>(
        controllers_, format_export_name({name.name, name.identity, "", name.snapshot_name, name.snapshot_nonce}),
        std::string(nbd::kReadOnlyAttachmentId));
    local_export = std::make_shared<LocalExport>(attachments_, *description, snapshot);
  } else {
    const std::string volume = format_export_name({.name = name.name, .identity = name.identity});
    const Result<Attachment*> attachment = co_await attachments_.acquire_attachment(
        volume, resolved->name_use, name.attachment_id == nbd::kReadOnlyAttachmentId, deadline);
    ECVOL_CO_RETURN_IF_ERROR(attachment.status());
    const Result<nbd::NegotiatedExport> description = co_await (*attachment)->volume->renew_connection(deadline);
    if (!description.ok()) {
      attachments_.release_attachment(**attachment);
      co_return description.status();
    }
    local_export = std::make_shared<LocalExport>(attachments_, *description, (*attachment)->volume, *attachment);
  }
  ECVOL_CO_RETURN_IF_ERROR(local_export->bind_names(record_, *resolved));
  co_return local_export;
}

Task<Result<std::vector<std::string>>> LocalExportProvider::list_exports(NbdClientInfo /*client*/) {
  return controllers_.list_exports({.deadline = get_time() + kOpenTimeout});
}

Task<Result<std::vector<std::string>>> LocalExportProvider::list_bitmaps(NbdOpenRequest request) {
  const Result<ExportName> name = parse_export_name(request.name);
  if (!name.ok() || name->snapshot_name.empty()) co_return std::vector<std::string>();
  const TimePoint deadline = get_time() + kOpenTimeout;
  const Result<ResolvedName> resolved = co_await resolver_.resolve_name(request.name, deadline);
  ECVOL_CO_RETURN_IF_ERROR(resolved.status());
  co_return co_await controllers_.list_bitmaps(attachments_.make_open_search(deadline),
                                               format_export_name(resolved->name));
}

// Some clients, such as libnbd's, do not print the message of a refusal.
void LocalExportProvider::report_refusal(const NbdClientInfo& /*client*/, const Status& reason) {
  std::string message = get_message(reason);
  std::ranges::replace_if(message, absl::ascii_iscntrl, '?');
  spdlog::warn("refused: {}", message);
}

}  // namespace ecvol::agent
