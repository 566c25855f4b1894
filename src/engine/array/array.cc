#include "engine/array/array.h"

#include <numeric>

namespace ecvol {
namespace {

std::string describe_disk(uint32_t member, uint32_t slot) {
  return fmt::format("{}member {}", slot == member ? "" : "a mirror of ", member);
}

}  // namespace

Task<Block> read_slot_block(Channels& channels, uint32_t slot, SessionId session_id, uint64_t offset) {
  const Block block = Block::allocate();
  MemberIo io{.offset = offset};
  io.add_block(block);
  const Status status = co_await channels.execute(slot, session_id, std::move(io));
  co_return status.ok() ? block : Block();
}

// The home writes of one publication or zeroing. The held parts start when all others are flushed (W1).
struct Array::WriteBatch final : HomeWriteOwner, std::enable_shared_from_this<WriteBatch> {
  WriteBatch(Array& owner, uint64_t batch_id, Callback callback)
      : array(owner), id(batch_id), on_settled(std::move(callback)) {}
  void record_flush(bool is_omitted) override {
    if (is_omitted) has_omission = true;
    array.finish_flush(*this);
  }
  void record_settlement() override {
    if (unsettled_count.fetch_sub(1) == 1) on_settled();
  }
  bool record_hold() override { return on_held && on_held(); }

  Array& array;
  const uint64_t id;
  Callback on_settled;
  std::function<bool()> on_held;
  std::vector<HomeWrites::Write> writes;  // Of all parts.
  std::vector<HomeWrites> parts;
  std::vector<HomeWrites> held_parts;
  const std::shared_ptr<WriteProgress> progress = std::make_shared<WriteProgress>();
  std::atomic<size_t> unsettled_count = 1;  // The parts, the log records, and one until all parts are flushed.
  std::atomic<size_t> unflushed_count = 0;  // Among the parts that have started.
  std::atomic<bool> has_omission = false;
};

// The copies of one part for the disks of its member. The primary's copy has this owner, and each other one `mirror`.
struct Array::MirroredWrites final : HomeWriteOwner {
  // A replay solves the parity from the primaries, and then writes it to the mirrors again (W1).
  struct MirrorOwner final : HomeWriteOwner {
    explicit MirrorOwner(MirroredWrites& all_copies) : copies(all_copies) {}
    void record_flush(bool /*has_omission*/) override { copies.record_flush(/*is_omitted=*/false); }
    void record_settlement() override { copies.record_settlement(); }
    bool record_hold() override { return copies.record_hold(); }
    MirroredWrites& copies;
  };

  MirroredWrites(HomeWrites original, size_t disk_count)
      : part(std::move(original)), unflushed_count(disk_count), unsettled_count(disk_count) {}
  void record_flush(bool is_omitted) override {
    if (is_omitted) has_omission = true;
    if (--unflushed_count == 0) part.report_flush(has_omission);
  }
  void record_settlement() override {
    if (--unsettled_count == 0) part.owner->record_settlement();
  }
  bool record_hold() override { return part.owner->record_hold(); }

  HomeWrites part;
  MirrorOwner mirror{*this};
  std::atomic<size_t> unflushed_count;
  std::atomic<size_t> unsettled_count;
  std::atomic<bool> has_omission = false;
};

Array::Array(Context& shared_context, Sessions& shared_sessions, Validity& shared_validity,
             Checkpointer& shared_checkpointer, const std::vector<Channels*>& writer_channels)
    : context(shared_context),
      sessions(shared_sessions),
      validity(shared_validity),
      checkpointer(shared_checkpointer),
      overlay(context.layout, validity),
      checksums(context.layout, context.hash, validity, context.options.checksum_cache_size,
                context.options.checksum_cache_reserve),
      extent_states_(context.layout.extent_count) {
  context.scope.watch(zeroed_);
  context.scope.watch(checksum_queue.changed);
  context.scope.watch(checksums_loaded);
  context.scope.watch(damage_marked);
  // The disk that has left a slot may be in another one now. The member's other disks only get the writes again.
  const auto forward = [this](HomeWrites writes) { post_to_disks(std::move(writes)); };
  for (uint32_t slot = 0; slot < context.layout.get_slot_count(); ++slot) {
    writers_.push_back(std::make_unique<HomeWriter>(*this, context, sessions, validity, checkpointer, overlay,
                                                    verification_queue, *writer_channels[slot % writer_channels.size()],
                                                    slot, forward));
  }
}

void Array::start() {
  for (const auto& writer : writers_) writer->start();
}

uint64_t Array::publish_rows(const std::vector<RowUpdate>& updates, bool is_replayed, Callback on_settled,
                             std::function<bool()> on_held) {
  ECVOL_CHECK(std::ranges::is_sorted(updates, {}, &RowUpdate::row), updates.size());
  const auto batch = std::make_shared<WriteBatch>(*this, ++last_batch_id_, std::move(on_settled));
  batch->on_held = std::move(on_held);
  PrefetchList prefetches;
  for (const RowUpdate& update : updates) checksums.prefetch_region(update.row, prefetches);
  prefetches.start_prefetches();
  for (const RowUpdate& update : updates) {
    if (!update.blocks.empty())
      checksums.prefetch_entry({update.row, update.blocks[0].position}, /*is_for_change=*/true, prefetches);
  }
  prefetches.start_prefetches();
  publish_blocks(updates, is_replayed, *batch);
  if (!undecodable_rows.is_empty()) {
    for (const RowUpdate& update : updates) {
      for (const PositionBlock& content : update.blocks) undecodable_rows.record_write(update.row, content.position);
    }
  }
  // The entries change after the versions, so a reader that gets a new entry for an old block reads again.
  std::vector<LogRecord> records;
  if (checksums.exists()) {
    records.reserve(updates.size());
    for (const RowUpdate& update : updates) {
      for (const auto& [position, block] : update.blocks) {
        if (position >= context.layout.data_count || update.is_rejournaled) continue;
        const BlockLocation location{update.row, position};
        const uint32_t entry =
            derive_entry(context.hash, context.layout.get_address(location), context.hash.hash_data_block(block));
        checksums.set_entry(location, entry, records);
      }
    }
  }
  start_batch(batch, std::move(records));
  return batch->id;
}

uint64_t Array::publish_table_rows(const std::vector<RowUpdate>& updates, Callback on_settled) {
  const auto batch = std::make_shared<WriteBatch>(*this, ++last_batch_id_, std::move(on_settled));
  // A held write of the table would stop the log and then every lane, and its entries can be computed again.
  for (const RowUpdate& update : updates) validity.clear_defects(update.row);
  publish_blocks(updates, /*is_replayed=*/false, *batch);
  start_batch(batch, {});
  return batch->id;
}

void Array::publish_blocks(const std::vector<RowUpdate>& updates, bool is_replayed, WriteBatch& batch) {
  const Layout& layout = context.layout;
  const uint32_t member_count = layout.get_member_count();
  // The held parts follow the others.
  const auto get_part_index = [&](const RowUpdate& update, uint32_t position) {
    const bool is_held = position < layout.data_count && !update.witnessed_parities.is_empty();
    return (is_held ? member_count : 0) + layout.get_member(update.row, position);
  };
  // In `batch.writes`. The first loop stores each part's size at the next index.
  std::array<uint32_t, 2 * kMaxMemberCount + 1> next_indexes{};
  for (const RowUpdate& update : updates) {
    ECVOL_CHECK(
        update.row < layout.get_row_count() && layout.get_parity_positions().contains_all(update.witnessed_parities),
        update.row, update.witnessed_parities.bits);
    overlay.prefetch_update(update);
    for (const auto& [position, block] : update.blocks)
      next_indexes[1 + get_part_index(update, position)] += block ? 1 : 0;
  }
  std::partial_sum(next_indexes.begin(), next_indexes.end(), next_indexes.begin());
  batch.writes.resize(next_indexes.back());
  batch.parts.reserve(member_count);
  batch.held_parts.reserve(member_count);
  for (uint32_t index = 0; index < 2 * member_count; ++index) {
    const auto writes =
        std::span(batch.writes).subspan(next_indexes[index], next_indexes[index + 1] - next_indexes[index]);
    if (writes.empty()) continue;
    (index < member_count ? batch.parts : batch.held_parts)
        .push_back({.member = index % member_count, .batch_id = batch.id, .writes = writes});
  }
  for (const RowUpdate& update : updates) {
    overlay.publish_row(update, batch.id, is_replayed, batch.progress);
    for (const auto& [position, block] : update.blocks) {
      if (!block) continue;
      batch.writes[next_indexes[get_part_index(update, position)]++] = {
          update.row, block.is_zero_block() ? nullptr : block.data(), overlay.get_version(update.row, position)};
    }
  }
}

void Array::start_batch(const BatchPointer& batch, std::vector<LogRecord> records) {
  if (!records.empty()) {
    ++batch->unsettled_count;
    checksum_queue.append_records(std::move(records), [batch] { batch->record_settlement(); });
  }
  distribute_writes(batch, std::move(batch->parts));
}

void Array::distribute_writes(const BatchPointer& batch, std::vector<HomeWrites> parts) {
  batch->unsettled_count += parts.size();
  batch->unflushed_count = 1 + parts.size();
  // The writers change the reference count once they have a part.
  for (HomeWrites& part : parts) part.owner = batch;
  for (HomeWrites& part : parts) post_to_disks(std::move(part));
  finish_flush(*batch);
}

void Array::finish_flush(WriteBatch& batch) {
  if (batch.unflushed_count.fetch_sub(1) != 1) return;
  if (batch.held_parts.empty()) {
    batch.progress->is_flushed = true;
    batch.record_settlement();
  } else if (batch.has_omission) {
    context.scope.get_tasks().spawn(release_after_checkpoint(batch.shared_from_this()));
  } else {
    release_data(batch.shared_from_this());
  }
}

// Without its dirty mark, an omitted parity would be a valid old block after a crash (W1).
Task<> Array::release_after_checkpoint(BatchPointer batch) {
  if ((co_await checkpointer.commit_checkpoint(kNoDeadline, Urgency::kNextInterval)).ok()) release_data(batch);
}

void Array::release_data(const BatchPointer& batch) {
  // This precedes the list of the disks: a mirror that is added later gets the blocks from its windows.
  batch->progress->is_data_released = true;
  distribute_writes(batch, std::exchange(batch->held_parts, {}));
}

void Array::post_to_disks(HomeWrites writes) {
  const absl::InlinedVector<DiskReference, 1> disks = validity.list_disks(writes.member);
  if (disks.size() == 1) return post_writes(disks.front(), std::move(writes));
  const auto copies = std::make_shared<MirroredWrites>(writes, disks.size());
  writes.is_flush_reported = false;
  for (const DiskReference& disk : disks) {
    writes.owner = disk.slot == writes.member ? copies : std::shared_ptr<HomeWriteOwner>(copies, &copies->mirror);
    post_writes(disk, writes);
  }
}

void Array::post_writes(DiskReference disk, HomeWrites writes) {
  writes.disk = disk;
  HomeWriter& writer = *writers_[disk.slot];
  writer.get_executor().post(
      [&writer, writes = std::move(writes), entry = context.scope.get_tasks().enter()]() mutable {
        writer.enqueue_writes(std::move(writes));
      });
}

Task<> Array::zero_rows(std::vector<RowRange> ranges) {
  std::vector<HomeWrites> parts;
  std::vector<LogRecord> records;
  for (const RowRange range : ranges) {
    ECVOL_CHECK(range.begin < range.end && range.end <= context.layout.get_row_count(), range.begin, range.end);
    const auto clear_rows = [&] {
      if (checksums.exists()) checksums.clear_rows(range, records);
      undecodable_rows.erase_rows(range);
      for (uint32_t slot = 0; slot < context.layout.get_slot_count(); ++slot) validity.clear_damage(slot, range);
    };
    // A window that waits for a slow member reads the state of its rows again, and discards the changed blocks (R6).
    const auto clear_admitted_rows = [&] {
      for (uint64_t row = range.begin; row < range.end; ++row) overlay.invalidate_reads(row);
      clear_rows();
    };
    // The other windows that began while the extents were allocated end first. Later ones write zeros.
    RowLocks::Fence fence(locks, range);
    bool is_exclusive = false;
    do {
      is_exclusive = co_await fence.wait_until_exclusive(get_time() + context.timeouts.redundant_read_timeout);
    } while (!is_exclusive && !fence.try_run_admitted(clear_admitted_rows));
    if (is_exclusive) clear_rows();
    for (const uint32_t member : context.layout.get_all_members())
      parts.push_back({.member = member, .zeroed_rows = range});
  }
  const auto is_settled = std::make_shared<std::atomic<bool>>(false);
  const auto batch = std::make_shared<WriteBatch>(*this, 0, [this, is_settled] {
    *is_settled = true;
    zeroed_.notify_all();
  });
  batch->parts = std::move(parts);
  start_batch(batch, std::move(records));
  co_await context.scope.wait_until(zeroed_, [&] { return is_settled->load(); });
}

void Array::report_media_error(uint64_t row, uint32_t slot, uint32_t version, SessionId session_id) {
  const uint32_t member = validity.get_member(slot);
  if (sessions.get_session_id(slot) != session_id ||
      !overlay.try_mark_invalid(row, context.layout.get_position(row, member), version, RowMark::kUnreadable,
                                /*marks_published=*/false, slot)) {
    return;
  }
  if (validity.count_marks(slot, RowMark::kRepairable) == 1) {
    context.emit_event(EventSeverity::kWarning, "media_error", "{} cannot read the block at offset {}",
                       describe_disk(member, slot), context.layout.get_row_offset(row));
  }
  damage_marked.notify_all();
}

bool Array::report_corruption(const RowSnapshot& source, uint32_t position, std::optional<uint32_t> version,
                              bool is_published, const uint8_t* stored_block) {
  ECVOL_CHECK(!is_published || position >= context.layout.data_count);
  const uint64_t row = source.row;
  const uint32_t member = context.layout.get_member(row, position);
  const uint32_t slot = is_published ? member : source.get_slot(context.layout, position);
  // Every disk of the member gets a published block.
  if (is_published) validity.invalidate_mirrors(member, row);
  const bool is_disk_at_fault = is_extent_state_known(row);
  if (get_extent_state(row / context.layout.get_extent_row_count()) == ExtentState::kFreeing ||
      !validity.is_block_valid(slot, row) ||
      !overlay.try_mark_invalid(row, position, version, RowMark::kRepairable, is_published, slot)) {
    return false;
  }
  checkpointer.request_checkpoint(Urgency::kNextInterval);
  damage_marked.notify_all();
  if (!is_disk_at_fault) return true;
  if (stored_block == nullptr || !checksums.may_be_from_earlier_merge({row, position}, stored_block))
    checksums.suspect_member(member, row);
  const uint64_t error_count = ++sessions.get_statistics(slot).checksum_error_count;
  if (std::has_single_bit(error_count)) {
    context.emit_event(EventSeverity::kWarning, "checksum_error",
                       "{} has a wrong {} block at offset {}, which is being repaired; it has had {} in all",
                       describe_disk(member, slot), position < context.layout.data_count ? "data" : "parity",
                       context.layout.get_row_offset(row), error_count);
  }
  return true;
}

BitMask Array::get_marked_positions(uint64_t row, BitMask positions, RowMark mark) const {
  BitMask marked;
  if (!validity.has_marked_member(mark)) return marked;
  for (const uint32_t position : positions) {
    if (validity.has_mark(context.layout.get_member(row, position), mark, row)) marked.insert(position);
  }
  return marked;
}

}  // namespace ecvol
