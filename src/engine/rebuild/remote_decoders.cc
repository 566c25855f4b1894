#include "engine/rebuild/remote_decoders.h"

#include <algorithm>

namespace ecvol {
namespace {

// In absence timeouts. The suspension doubles with each failure, and halves in each timeout without one.
constexpr int kMaxSuspensionFactor = 64;

struct ReadBatch {
  struct Read final : DiskRequest {
    void complete(Status status) override {
      batch->is_successful &= status.ok();
      if (--batch->pending_count == 0) batch->finished.notify_all();
    }
    ReadBatch* batch = nullptr;
    iovec buffer{};
  };

  std::deque<Read> reads;
  size_t pending_count = 0;
  bool is_successful = true;
  Notifier finished;
};

}  // namespace

RemoteDecoders::RemoteDecoders(Array& array, DecoderConnector& connector, const std::vector<Executor*>& executors)
    : array_(array), layout_(array.context.layout), connector_(connector) {
  for (const uint32_t member : layout_.get_all_members()) decoders_.emplace_back(*executors[member % executors.size()]);
}

// The sources are `survivor` and the survivors after it, so that each is left out equally often.
std::optional<RemoteDecoders::Plan> RemoteDecoders::make_plan(uint32_t survivor, uint32_t member) const {
  BitMask survivors = layout_.get_all_members() - array_.sessions.get_lost_members();
  survivors.erase(member);
  // The general window gets the other rows without its fence, so it must be able to replace a late member (R6).
  if (survivors.get_count() <= layout_.data_count) return std::nullopt;
  survivors = survivors - array_.sessions.slow_members.load();
  if (!survivors.contains(survivor) || survivors.get_count() < layout_.data_count) return std::nullopt;
  Plan plan{.member = member};
  for (uint32_t index = survivor; plan.sources.get_count() < layout_.data_count; ++index) {
    if (const uint32_t source = index % layout_.get_member_count(); survivors.contains(source))
      plan.sources.insert(source);
  }
  return plan;
}

std::optional<uint32_t> RemoteDecoders::select_decoder(uint32_t member) {
  if (!array_.sessions.local_slots.load().is_empty()) return std::nullopt;
  std::vector<std::pair<uint32_t, Plan>> started_plans;
  std::optional<uint32_t> selected;
  {
    const std::lock_guard lock(mutex_);
    for (uint32_t distance = 1; distance <= decoders_.size() && !selected; ++distance) {
      const uint32_t survivor = (last_survivor_ + distance) % decoders_.size();
      const std::optional<Plan> plan = make_plan(survivor, member);
      if (!plan) continue;
      if (decoders_[survivor].ready_plan == plan) selected = survivor;
      if (!std::exchange(decoders_[survivor].is_running, true)) started_plans.emplace_back(survivor, *plan);
    }
    last_survivor_ = selected.value_or(last_survivor_);
  }
  for (const auto& [survivor, plan] : started_plans)
    array_.context.scope.get_tasks().spawn_on(decoders_[survivor].executor, run_decoder(survivor, plan));
  return selected;
}

Task<> RemoteDecoders::run_decoder(uint32_t survivor, Plan plan) {
  Decoder& decoder = decoders_[survivor];
  Scope& scope = array_.context.scope;
  const Duration interval = array_.context.options.absence_timeout;
  DecodedMember decoded{plan.member, layout_.parity_count, layout_.strip_block_count, layout_.get_row_offset(0), {}};
  for (const uint32_t source : plan.sources)
    decoded.source_addresses[source] = array_.sessions.get_session(source).address;
  Result<std::unique_ptr<DiskConnection>> connection =
      co_await connector_.connect_decoder(decoded.source_addresses.at(survivor), decoded, interval);
  if (connection.ok()) {
    decoder.connection = *std::move(connection);
    decoder.plan = plan;
    const std::lock_guard lock(mutex_);
    decoder.ready_plan = plan;
  }
  while (decoder.connection != nullptr && co_await scope.sleep_for(interval) &&
         std::exchange(decoder.read_count, 0) != 0) {
    if (decoder.connection != nullptr) decoder.suspension /= 2;
  }
  const bool has_failed = decoder.connection == nullptr;
  disconnect_decoder(decoder);
  if (has_failed) {
    decoder.suspension = std::clamp(2 * decoder.suspension, interval, kMaxSuspensionFactor * interval);
    co_await scope.sleep_for(decoder.suspension);
  }
  const std::lock_guard lock(mutex_);
  decoder.is_running = false;
}

void RemoteDecoders::disconnect_decoder(Decoder& decoder) {
  decoder.connection.reset();
  const std::lock_guard lock(mutex_);
  decoder.ready_plan.reset();
}

void RemoteDecoders::suspend_decoder(uint32_t survivor) {
  array_.context.scope.get_tasks().spawn_on(decoders_[survivor].executor,
                                            [](RemoteDecoders* self, Decoder* decoder) -> Task<> {
                                              co_return self->disconnect_decoder(*decoder);
                                            }(this, &decoders_[survivor]));
}

Task<bool> RemoteDecoders::read_rows(uint32_t survivor, uint32_t member, std::vector<RowRange> runs, uint64_t first_row,
                                     uint8_t* buffer, Duration timeout) {
  Decoder& decoder = decoders_[survivor];
  return run_on(decoder.executor, execute_reads(decoder, member, std::move(runs), first_row, buffer, timeout));
}

Task<bool> RemoteDecoders::execute_reads(Decoder& decoder, uint32_t member, std::vector<RowRange> runs,
                                         uint64_t first_row, uint8_t* buffer, Duration timeout) {
  if (decoder.connection == nullptr || decoder.plan.member != member) co_return false;
  ++decoder.read_count;
  const BitMask sources = decoder.plan.sources;
  ReadBatch batch{.pending_count = runs.size()};
  uint64_t byte_count = 0;
  for (const RowRange& run : runs) {
    ReadBatch::Read& read = batch.reads.emplace_back();
    read.batch = &batch;
    read.offset = layout_.get_row_offset(run.begin);
    read.length = run.get_count() * kBlockSize;
    read.buffer = {buffer + (run.begin - first_row) * kBlockSize, read.length};
    read.buffers = {&read.buffer, 1};
    byte_count += read.length;
    decoder.connection->submit(read);
  }
  const auto is_finished = [&batch] { return batch.pending_count == 0; };
  if (co_await batch.finished.wait_until(is_finished, get_time() + timeout) && batch.is_successful) {
    for (const uint32_t source : sources) array_.sessions.get_statistics(source).read_bytes += byte_count;
    co_return true;
  }
  disconnect_decoder(decoder);
  co_await batch.finished.wait_until(is_finished);
  co_return false;
}

}  // namespace ecvol
