#include "engine/lane/lane.h"

#include <algorithm>
#include <map>

#include "engine/array/row_reader.h"
#include "engine/format/marker_block.h"
#include "engine/lane/half_written_row.h"
#include "engine/lane/parity_update.h"

namespace ecvol {
namespace {

constexpr size_t kMaxSharedReadBlockCount = 16;
// The blocks that a lane may be reading on foreground threads, whose disk connections also carry the journal (C5).
constexpr size_t kMaxForegroundReadCost = 512;
constexpr size_t kMaxForegroundReadCostWithWrites = 32;
// Reads of one block may exceed that by this much, because they would wait behind windows on a rebuild thread.
constexpr size_t kSingleBlockReadAllowance = 96;
// A lane with more requests in progress is short of CPU time. Its writes then read their old blocks on the rebuild
// threads, unless those share their CPUs and connections with disks on a network (journal/snapshots.md).
constexpr size_t kMaxRequestCountForOwnRewriteReads = 16;
// Above this fraction of max_dirty_bytes in undestageable blocks, the writes of every volume are checked.
constexpr uint64_t kUndestageableBudgetDivisor = 8;

uint32_t compute_poison_entry(const KeyedHash& hash, uint64_t address) {
  return compute_entry(hash, address, encode_marker_block(hash, address, MarkerKind::kPoison).data());
}

}  // namespace

Lane::Lane(Array& array, JournalSpace& space, CacheBudget& budget, const LaneSetup& setup,
           const JournalState& data_state, const JournalState& intent_state)
    : array_(array),
      context_(array.context),
      channels_(*setup.channels),
      budget_(budget),
      foreground_channels_(setup.foreground_channels),
      surplus_selector_(setup.surplus_read_channels, setup.thread_index),
      read_balancer_(setup.read_balancer),
      thread_index_(setup.thread_index),
      is_catalog_(setup.index == 0),
      data_journal_(context_, array.sessions, space, channels_, 2 * setup.index, data_state),
      intent_journal_(context_, array.sessions, space, *setup.intent_channels, 2 * setup.index + 1, intent_state),
      cache_(context_.layout, budget, data_state.tail),
      write_queue_(context_, space, data_journal_, cache_, budget, setup.large_write_channels,
                   JournalFloors(setup.lane_count), is_catalog_, [this] { handle_commit(); }),
      destager_(array, space, intent_journal_, cache_, budget, write_queue_, *setup.destage_thread_selector,
                get_executor(), JournalFloors(setup.lane_count), setup.index, intent_state.tail),
      recovered_intent_end_(intent_state.complete_sequence) {}

Task<bool> Lane::copy_records(Journal& journal, const RecoveredJournal& recovered) {
  context_.scope.get_tasks().spawn(journal.run());
  const auto copies = std::span(recovered.records).subspan(recovered.state.start_sequence - recovered.state.tail);
  if (copies.empty()) co_return true;
  context_.counters.copied_records.add(copies.size());
  // The journal's window guarantees that wide copies fit one segment (J4).
  constexpr Journal::AppendOptions kOptions{.is_wide = true};
  for (const RecordContent& content : copies.first(copies.size() - 1)) journal.append_record(content, kOptions, [] {});
  co_return (co_await journal.commit_record(copies.back(), kOptions)).has_value();
}

Task<Status> Lane::recover(RecoveredJournal data, RecoveredJournal intents) {
  if (!co_await copy_records(data_journal_, data) ||
      !co_await run_on(intent_journal_.get_executor(), copy_records(intent_journal_, intents))) {
    co_return context_.make_wait_error("the journal");
  }
  has_lost_records_ = !data.lost_sequences.empty() || !intents.lost_sequences.empty();
  // The catalog's journals end at their loss, so any of its blocks may be newer at home than its entry. The loss of
  // the intent that wrote it is invisible if no checkpoint has proved that intent.
  if (is_catalog_ && !data.lost_sequences.empty() && array_.checksums.exists()) {
    const Layout& layout = context_.layout;
    array_.checksums.uncover_rows({0, layout.get_first_volume_extent() * layout.get_extent_row_count()});
  }
  Result<LaneReplay> replay = prepare_replay(context_, std::move(data), std::move(intents));
  if (!replay.ok()) co_return replay.status();
  replay_ = *std::move(replay);
  // The intents of earlier releases may have placeholders in their parity (A7).
  for (const RowUpdate& update : replay_.updates) array_.validity.remove_legacy_marks(update.row);
  for (const WitnessedRow& row : replay_.witnessed_rows) array_.validity.remove_legacy_marks(row.update.row);
  // Their entries may describe another version. As bad blocks they are not checked, so they still decode the others.
  for (const auto& [row, positions] : replay_.uncertain_positions) {
    array_.validity.remove_legacy_marks(row);
    for (const uint32_t position : positions)
      array_.validity.add_mark(context_.layout.get_member(row, position), RowMark::kUnproven, row);
    // The row may be half written, so its parities decode no block that nothing checks.
    RowChecksums checksums;
    if (array_.checksums.find_checksums(row, {}, {}, checksums) || checksums.check != RowCheck::kNone) continue;
    for (const uint32_t position : context_.layout.get_parity_positions())
      array_.validity.add_mark(context_.layout.get_member(row, position), RowMark::kRepairable, row);
  }
  recovered_rows_ = co_await recover_parity(array_, channels_, replay_.witnessed_rows);
  co_return context_.scope.is_stopped() ? context_.make_wait_error("") : Status{};
}

void Lane::start() {
  DirtyAccount* const account = &recovered_account_;
  for (DataRecord& record : std::exchange(replay_.data_records, {})) {
    cache_.charge_account(recovered_account_, record.writes.size());
    cache_.apply_record(std::move(record), {&account, 1}, get_time());
  }
  uncertain_positions_ = std::move(replay_.uncertain_positions);
  journaled_states_ = std::move(replay_.journaled_states);
  destager_.replay_rows(std::move(replay_), std::move(recovered_rows_), recovered_intent_end_);
  cache_.distrust_parities();
  context_.scope.get_tasks().spawn(has_lost_records_ ? trim_lost_records() : write_queue_.run());
  if (journaled_states_.empty()) context_.scope.get_tasks().spawn(destager_.run());
}

Task<> Lane::repair_half_written_rows() {
  for (const auto& [row, states] : journaled_states_)
    co_await repair_half_written_row(array_, channels_, row, uncertain_positions_.at(row), states);
  journaled_states_.clear();
  // The destager writes to these rows and trims their records, so it starts only now.
  context_.scope.get_tasks().spawn(destager_.run());
}

// Until the tails have passed the records, each recovery needs the operator's consent again, so no write precedes that.
Task<> Lane::trim_lost_records() {
  if (co_await destager_.wait_until_trimmed(kNoDeadline, [](uint64_t) { return false; }) &&
      (co_await array_.checkpointer.commit_checkpoint(kNoDeadline)).ok()) {
    has_lost_records_ = false;
    // A block that is still bad returns if it matches its entry.
    for (const auto& [row, positions] : uncertain_positions_) {
      if (!array_.get_marked_positions(row, positions, RowMark::kLost).is_empty())
        array_.verification_queue.add_row(row);
    }
  }
  context_.scope.get_tasks().spawn(write_queue_.run());
}

void Lane::handle_commit() {
  if (read_balancer_ != nullptr) read_balancer_->record_load(thread_index_, scope_entry_.get_user_count());
  array_.checkpointer.request_checkpoint(Urgency::kNextInterval);  // It proves the commit (J13).
  for (auto& [address, admission] : admitted_addresses_) admission.was_cached |= cache_.find_block(address) != nullptr;
  destager_.notify_commit();
}

size_t Lane::estimate_read_cost(const CacheMisses& misses) const {
  const BitMask out_of_sync_members = array_.sessions.out_of_sync_members.load();
  if (out_of_sync_members.is_empty()) return misses.size();
  const size_t decoded_count = std::ranges::count_if(misses, [&](const auto& miss) {
    const uint32_t member = context_.layout.get_member(miss.first.row, miss.first.position);
    return out_of_sync_members.contains(member) &&
           (!array_.sessions.get_connected_members().contains(member) ||
            array_.validity.get_invalid_members(miss.first.row).contains(member));
  });
  return misses.size() + decoded_count * (context_.layout.data_count - 1);
}

bool Lane::is_surplus_read(size_t block_count, size_t cost) const {
  if (read_balancer_ == nullptr) return false;
  const size_t max_cost =
      write_queue_.has_recent_small_write() ? kMaxForegroundReadCostWithWrites : kMaxForegroundReadCost;
  return foreground_read_cost_ + cost > max_cost + (block_count == 1 ? kSingleBlockReadAllowance : 0);
}

Channels& Lane::choose_foreground_channels(size_t cost) {
  if (read_balancer_ == nullptr || cost > kMaxSharedReadBlockCount) return channels_;
  return *foreground_channels_[read_balancer_->choose_thread(thread_index_, scope_entry_.get_user_count())];
}

Task<Status> Lane::read_blocks(std::span<const uint64_t> addresses, BlockConsumer consumer, RequestDeadline deadline,
                               bool is_rewritten) {
  const Layout& layout = context_.layout;
  CacheMisses misses;
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (const Block* const block = cache_.find_block(addresses[index])) {
      consumer(index, *block);
    } else {
      misses.emplace_back(layout.locate_block(addresses[index]), index);
    }
  }
  if (misses.empty()) co_return Status{};

  std::ranges::sort(misses, {}, [](const auto& miss) { return miss.first.row; });
  std::vector<RowRead> rows;
  for (const auto& [location, index] : misses) {
    if (rows.empty() || rows.back().row != location.row) rows.emplace_back().row = location.row;
    rows.back().first_choice.insert(location.position);
    rows.back().is_rewritten = is_rewritten;
  }
  const RowReadOptions options{.deadline = deadline, .waits_for_members = true, .skips_lost_blocks = true};
  const size_t cost = estimate_read_cost(misses);
  const bool is_offloaded = is_rewritten && !is_catalog_ && channels_.are_members_local() &&
                            scope_entry_.get_user_count() > kMaxRequestCountForOwnRewriteReads;
  const std::optional<size_t> surplus_index =
      is_offloaded || is_surplus_read(misses.size(), cost) ? surplus_selector_.start_read(cost) : std::nullopt;
  Channels& channels =
      surplus_index ? surplus_selector_.get_channels(*surplus_index) : choose_foreground_channels(cost);
  if (surplus_index) {
    context_.counters.surplus_reads.add();
  } else {
    foreground_read_cost_ += cost;
  }
  const bool changes_thread = &channels.get_executor() != &get_executor();
  if (changes_thread) co_await switch_to(channels.get_executor());
  rows = co_await read_rows(array_, channels, std::move(rows), options);
  Status status;
  auto row = rows.begin();
  for (const auto& [location, index] : misses) {
    if (row->row != location.row) ++row;
    if (row->lost.contains(location.position)) {
      status.Update(make_error(ErrorCode::kDataLoss, "the block at array address {} is bad", addresses[index]));
    } else if (row->is_successful) {
      consumer(index, row->blocks[location.position]);
    } else if (status.ok() || absl::IsDataLoss(status)) {
      status = context_.make_wait_error("enough members to read a block");
    }
  }
  rows.clear();  // The blocks return to the pool of the thread that read them.
  if (changes_thread) co_await switch_to(get_executor());
  if (surplus_index) {
    surplus_selector_.finish_read(*surplus_index, cost);
  } else {
    foreground_read_cost_ -= cost;
  }
  co_return status;
}

bool Lane::needs_destage_check(const DirtyAccount& account) const {
  return account.undestageable_block_count != 0 || budget_.undestageable_bytes.load(std::memory_order_relaxed) >
                                                       context_.options.max_dirty_bytes / kUndestageableBudgetDivisor;
}

Task<Status> Lane::check_destage(std::span<const BlockWrite> writes, RequestDeadline deadline) {
  for (bool is_blocked = false;; is_blocked = true) {
    const Result<std::vector<uint64_t>> addresses = co_await find_undestageable_writes(writes, deadline, is_blocked);
    if (!addresses.ok()) co_return addresses.status();
    if (addresses->empty() || try_admit_undestageable_writes(*addresses)) co_return Status{};
    const TimePoint now = get_time();
    deadline.add_blockage(now);
    const Duration delay =
        std::min(get_rejournal_interval(context_.options), array_.sessions.get_wake_time(deadline, now) - now);
    if (array_.sessions.is_failing_fast() || array_.sessions.try_expire_request(deadline, now, /*is_blocked=*/true) ||
        !co_await context_.scope.sleep_for(delay)) {
      co_return context_.make_wait_error(
          "a damaged row, whose disks have to return unless `ecvol bad-block discard` gives up its bad blocks");
    }
    // The next read counts as blocked, so the write must not need it once the lane has space.
    if (try_admit_undestageable_writes(*addresses)) co_return Status{};
  }
}

Task<Result<std::vector<uint64_t>>> Lane::find_undestageable_writes(std::span<const BlockWrite> writes,
                                                                    RequestDeadline deadline, bool is_blocked) {
  const Layout& layout = context_.layout;
  std::map<uint64_t, BitMask> added_positions;  // By row.
  for (const BlockWrite& write : writes) {
    const auto [row, position] = layout.locate_block(write.address);
    // A block that is cached already takes no more space, and only a recovery adds undetermined rows.
    if (cache_.find_block(write.address) == nullptr && !array_.undetermined_rows.contains(row))
      added_positions[row].insert(position);
  }
  std::vector<uint64_t> addresses;
  const auto add_addresses = [&](uint64_t row) {
    for (const uint32_t position : added_positions.at(row)) addresses.push_back(layout.get_address({row, position}));
  };
  std::vector<RowRead> rows;
  for (const auto& [row, positions] : added_positions) {
    const BitMask changed = positions | cache_.get_positions(row);
    if (changed == layout.get_data_positions()) continue;
    if (std::optional<RowRead> read = plan_parity_read(array_, row, changed)) {
      rows.push_back(*std::move(read));
    } else {
      array_.verification_queue.add_row(row);
      add_addresses(row);
    }
  }
  if (rows.empty()) co_return addresses;
  rows = co_await read_rows(
      array_, channels_, std::move(rows),
      {.deadline = deadline, .waits_for_members = true, .skips_damaged_rows = true, .is_blocked = is_blocked});
  for (const RowRead& read : rows) {
    if (read.is_successful) continue;
    if (!read.is_damaged) co_return context_.make_wait_error("enough members to compute the parity of a row");
    add_addresses(read.row);
  }
  co_return addresses;
}

void Lane::verify_undestageable_rows(const RowPredicate& is_selected) {
  for (const uint64_t row : cache_.get_undestageable_rows()) {
    if (is_selected(row)) array_.verification_queue.add_row(row);
  }
}

bool Lane::try_admit_undestageable_writes(std::span<const uint64_t> addresses) {
  const TimePoint now = get_time();
  std::erase_if(admitted_addresses_, [&](const auto& entry) {
    const auto& [address, admission] = entry;
    if (now > admission.time + context_.options.io_timeout) return true;
    if (cache_.find_block(address) == nullptr) return admission.was_cached;
    return is_block_undestageable(address);
  });
  if (cache_.get_undestageable_block_count() + admitted_addresses_.size() + addresses.size() >
      std::min<uint64_t>(kMaxRecordRunCount, context_.layout.get_max_record_block_count())) {
    return false;
  }
  for (const uint64_t address : addresses) admitted_addresses_[address] = {.time = now};
  return true;
}

bool Lane::can_verify_blocks() const {
  return array_.sessions.get_lost_members().get_count() < context_.layout.parity_count ||
         (array_.checksums.exists() && array_.checksums.get_coverage().uncovered_rows.get_count() == 0);
}

Task<bool> Lane::is_block_discarded(uint64_t address) {
  return is_block_given_up(address, /*counts_placeholders=*/false);
}

Task<bool> Lane::is_block_given_up(uint64_t address, bool counts_placeholders) {
  const auto [row, position] = context_.layout.locate_block(address);
  const uint32_t member = context_.layout.get_member(row, position);
  const Validity& validity = array_.validity;
  if (validity.has_mark(member, RowMark::kPoisoned, row)) co_return true;
  const std::array<uint64_t, 1> rows = {row};
  const std::vector<std::optional<RowChecksums>> results = co_await read_checksums(array_, channels_, rows);
  const std::optional<RowChecksums>& checksums = results.front();
  if (!checksums || checksums->is_loading) co_return false;
  if (checksums->can_verify() && checksums->entries[position] != kLostEntry)
    co_return checksums->entries[position] == compute_poison_entry(context_.hash, address);
  co_return counts_placeholders&& validity.has_mark(member, RowMark::kUnproven, row) &&
      !can_lost_block_return(array_, row, /*changed=*/{});
}

Task<std::optional<uint32_t>> Lane::find_block_entry(uint64_t address) {
  if (const Block* const block = cache_.find_block(address))
    co_return compute_entry(context_.hash, address, block->data());
  const auto [row, position] = context_.layout.locate_block(address);
  const std::array<uint64_t, 1> rows = {row};
  const std::vector<std::optional<RowChecksums>> results = co_await read_checksums(array_, channels_, rows);
  const std::optional<RowChecksums>& checksums = results.front();
  if (!checksums || !checksums->can_verify() || checksums->is_unconverted ||
      checksums->entries[position] == kLostEntry ||
      checksums->entries[position] == compute_poison_entry(context_.hash, address)) {
    co_return std::nullopt;
  }
  co_return checksums->entries[position];
}

// A block leaves the cache only after its destage has set its entry.
bool Lane::is_block_known_zero(uint64_t address) const {
  if (cache_.find_block(address) != nullptr) return false;
  const auto [row, position] = context_.layout.locate_block(address);
  const uint32_t member = context_.layout.get_member(row, position);
  RowChecksums checksums;
  // The entry of a bad block may describe another version.
  return !array_.checksums.find_checksums(row, BitMask::make_single(position), {}, checksums) &&
         checksums.check == RowCheck::kEntries && !checksums.is_unconverted && checksums.entries[position] == 0 &&
         !array_.undetermined_rows.contains(row) && !array_.validity.has_mark(member, RowMark::kLost, row) &&
         !array_.validity.has_mark(member, RowMark::kUnproven, row);
}

Task<Result<Block>> Lane::read_bad_block(uint64_t address, bool is_stored, RequestDeadline deadline) {
  const auto [row, position] = context_.layout.locate_block(address);
  const uint32_t member = context_.layout.get_member(row, position);
  const SessionId session_id = array_.sessions.get_session_id(member);
  if (cache_.find_block(address) != nullptr || array_.validity.list_bad_rows(member, {row, row + 1}, 1).empty()) {
    co_return make_error(ErrorCode::kNotFound, "the block at array address {} is not bad", address);
  }
  // The bytes of any other bad block have failed their check, or are poison or a placeholder (A8).
  const bool has_stored_candidate = array_.validity.has_mark(member, RowMark::kLost, row) &&
                                    !array_.validity.has_mark(member, RowMark::kUnproven, row) &&
                                    array_.validity.is_block_valid(member, row);
  if (!array_.validity.has_mark(member, RowMark::kContradicted, row) && !(is_stored && has_stored_candidate)) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "the block has no candidate value to choose; it becomes readable by itself if member {} and the "
        "others of its row can be read again, and otherwise a client has to overwrite it",
        member);
  }
  if (is_stored) {
    const Block block = Block::allocate();
    MemberIo io{.offset = context_.layout.get_row_offset(row)};
    io.add_block(block);
    ECVOL_CO_RETURN_IF_ERROR(co_await channels_.execute(member, session_id, std::move(io)));
    co_return block;
  }
  std::vector<RowRead> rows(1);
  rows[0].row = row;
  rows[0].first_choice.insert(position);
  rows = co_await read_rows(array_, channels_, std::move(rows), {.deadline = deadline, .waits_for_members = true});
  if (!rows[0].is_successful) co_return context_.make_wait_error("enough members to decode the block");
  co_return rows[0].blocks[position];
}

}  // namespace ecvol
