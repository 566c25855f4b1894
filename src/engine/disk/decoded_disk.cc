#include "engine/disk/decoded_disk.h"

#include <algorithm>

#include "base/task_group.h"
#include "engine/format/erasure_code.h"

namespace ecvol {
namespace {

using Connections = std::vector<std::unique_ptr<DiskConnection>>;

// Shared with the reads, which can outlive the connection.
struct Decoder {
  explicit Decoder(const DecodedMember& decoded)
      : member(decoded.member),
        stripe_area_offset(decoded.stripe_area_offset),
        layout{.data_count = static_cast<uint32_t>(decoded.source_addresses.size()),
               .parity_count = decoded.parity_count,
               .strip_block_count = decoded.strip_block_count} {
    for (const auto& [source, address] : decoded.source_addresses) sources.insert(source);
  }

  // `inputs` has `request.length` bytes of each source.
  void decode_rows(const DiskRequest& request, uint8_t* inputs) const {
    for (uint64_t offset = 0; offset < request.length;) {
      const uint64_t row = (request.offset + offset - stripe_area_offset) / kBlockSize;
      const uint64_t length =
          std::min((round_up(row + 1, layout.strip_block_count) - row) * kBlockSize, request.length - offset);
      CodewordBuffers buffers{};
      size_t index = 0;
      for (const uint32_t source : sources)
        buffers[layout.get_position(row, source)] = inputs + index++ * request.length + offset;
      const uint32_t position = layout.get_position(row, member);
      buffers[position] = static_cast<uint8_t*>(request.buffers.front().iov_base) + offset;
      BitMask targets;
      targets.insert(position);
      code.compute_positions(length, layout.get_positions(row, sources), buffers, targets, buffers);
      offset += length;
    }
  }

  const uint32_t member;
  const uint64_t stripe_area_offset;
  const Layout layout;  // Only for the positions.
  const ErasureCode code{layout.data_count, layout.parity_count};
  BitMask sources;
  SpareBuffers spare_buffers;
};

// Deletes itself on completion.
class DecodedRead {
 public:
  DecodedRead(std::shared_ptr<Decoder> decoder, DiskRequest& request, const Connections& connections)
      : decoder_(std::move(decoder)),
        request_(request),
        inputs_(decoder_->spare_buffers.take_buffer(connections.size() * request.length)),
        parts_(connections.size()) {
    for (size_t index = 0; index < parts_.size(); ++index) {
      Part& part = parts_[index];
      part.owner = this;
      part.offset = request.offset;
      part.length = request.length;
      part.buffer = {inputs_.data() + index * request.length, request.length};
      part.buffers = {&part.buffer, 1};
      connections[index]->submit(part);
    }
  }

 private:
  struct Part final : DiskRequest {
    void complete(Status status) override { owner->finish_part(std::move(status)); }
    DecodedRead* owner = nullptr;
    iovec buffer{};
  };

  void finish_part(Status status) {
    status_.Update(std::move(status));
    if (++finished_count_ < parts_.size()) return;
    const std::unique_ptr<DecodedRead> self(this);
    if (status_.ok()) decoder_->decode_rows(request_, inputs_.data());
    decoder_->spare_buffers.put_buffer(std::move(inputs_));
    request_.complete(status_);
  }

  const std::shared_ptr<Decoder> decoder_;
  DiskRequest& request_;
  AlignedBuffer inputs_;
  std::vector<Part> parts_;
  size_t finished_count_ = 0;
  Status status_;
};

class DecodedDisk final : public DiskConnection {
 public:
  DecodedDisk(const DecodedMember& member, Connections connections)
      : decoder_(std::make_shared<Decoder>(member)), connections_(std::move(connections)) {
    for (const auto& connection : connections_) size_ = std::min(size_, connection->get_size());
  }

  uint64_t get_size() const override { return size_; }
  void submit(DiskRequest& request) override {
    if (request.operation == DiskOperation::kRead && request.buffers.size() == 1 &&
        request.offset >= decoder_->stripe_area_offset) {
      new DecodedRead(decoder_, request, connections_);
      return;
    }
    Executor::get_current().post(
        [&request] { request.complete(absl::InvalidArgumentError("a decoded disk only reads its stripe area")); });
  }
  void close() override {
    for (const auto& connection : connections_) connection->close();
  }

 private:
  const std::shared_ptr<Decoder> decoder_;
  const Connections connections_;
  uint64_t size_ = UINT64_MAX;
};

Status validate_member(const DecodedMember& decoded) {
  const std::map<uint32_t, std::string>& sources = decoded.source_addresses;
  ECVOL_RETURN_IF_ERROR(validate_geometry(sources.size(), decoded.parity_count));
  if (std::max(decoded.member, sources.rbegin()->first) < sources.size() + decoded.parity_count &&
      !sources.contains(decoded.member) && decoded.strip_block_count != 0 &&
      decoded.stripe_area_offset % kBlockSize == 0) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot decode member={} from these sources with strip_block_count={} and stripe_area_offset={}",
                    decoded.member, decoded.strip_block_count, decoded.stripe_area_offset);
}

}  // namespace

Task<Result<std::unique_ptr<DiskConnection>>> connect_decoded_disk(DiskConnector& connector, DecodedMember member,
                                                                   Duration timeout) {
  ECVOL_CO_RETURN_IF_ERROR(validate_member(member));
  std::vector<Task<Result<std::unique_ptr<DiskConnection>>>> attempts;
  attempts.reserve(member.source_addresses.size());
  for (const auto& [source, address] : member.source_addresses)
    attempts.push_back(connector.connect_disk(address, {.traffic_class = TrafficClass::kBulk, .timeout = timeout}));
  Connections connections;
  for (Result<std::unique_ptr<DiskConnection>>& connection : co_await run_all(std::move(attempts))) {
    ECVOL_CO_RETURN_IF_ERROR(connection.status());
    connections.push_back(*std::move(connection));
  }
  co_return std::make_unique<DecodedDisk>(member, std::move(connections));
}

}  // namespace ecvol
