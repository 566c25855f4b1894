// Feeds a fragment header with a valid checksum to the parser, or one lane's data records and intents to replay.
#include <fuzzer/FuzzedDataProvider.h>

#include "engine/lane/block_cache.h"
#include "engine/lane/replay.h"
#include "fuzz/fuzz_input.h"
#include "unit/format/example_set.h"
#include "unit/journal/header_block.h"

namespace ecvol {
namespace {

constexpr size_t kMaxPayloadBlockCount = 12;
constexpr size_t kMaxRecordCount = 12;

std::vector<Block> make_payload(size_t block_count) {
  static const std::array blocks = {make_random_block(1), make_random_block(2), make_random_block(3)};
  std::vector<Block> payload(block_count);
  for (size_t index = 0; index < block_count; ++index) payload[index] = blocks[index % blocks.size()];
  return payload;
}

// Decodes a record of the accepted header's shape from `width` fragments, starting at the header's own.
void use_header(FuzzedDataProvider& input, const Layout& layout) {
  const Uuid disk_uuid{1, 2};
  const KeyedHash hash;
  const char* const magic = input.PickValueInArray({"EVOLJRN3", "EVOLJRN2", "EVOLJRNL"});
  const std::vector<uint8_t> body = apply_difference(encode_value(FragmentHeader{.width = 1, .records = {{}}}),
                                                     input.ConsumeBytes<uint8_t>(kBlockSize - 20));
  const std::optional<FragmentHeader> header =
      decode_fragment_header(hash, make_header_block(hash, body, disk_uuid, 0, magic), disk_uuid, 0, layout);
  if (!header) return;
  const Block encoded = encode_fragment_header(hash, *header, disk_uuid, 0);
  ECVOL_CHECK(encode_value(decode_fragment_header(hash, encoded, disk_uuid, 0, layout).value()) ==
              encode_value(*header));

  const std::vector<Block> payload = make_payload(
      header->slice.empty() ? header->get_group_block_count() : header->get_payload_block_count() * header->width);
  const std::vector<Block> blocks = encode_fragments(payload, header->width, layout.parity_count);
  std::map<uint32_t, std::vector<Block>> fragments;
  for (uint32_t step = 0; step < header->width; ++step) {
    const uint32_t index = (header->index + step) % (header->width + layout.parity_count);
    const auto first = blocks.begin() + (header->width == 1 ? 0 : index * header->get_payload_block_count());
    fragments[index].assign(first, first + header->get_payload_block_count());
  }
  ECVOL_CHECK(std::ranges::equal(decode_fragments(*header, fragments, layout.parity_count), payload, has_same_content));
}

// Each record gets the payload length that `decode_record` accepts, if there is one.
template <typename Function>
RecoveredJournal consume_journal(FuzzedDataProvider& input, const Layout& layout, Function decode_record) {
  RecoveredJournal journal{.state = {.tail = input.ConsumeIntegralInRange<uint64_t>(0, 3)}};
  journal.records.resize(input.ConsumeIntegralInRange<size_t>(0, kMaxRecordCount));
  for (RecordContent& content : journal.records) {
    content.descriptor = apply_difference({0, 0}, input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>()));
    while (content.payload.size() < kMaxPayloadBlockCount && !decode_record(content, layout).ok()) {
      content.payload = make_payload(content.payload.size() + 1);
    }
  }
  journal.state.complete_sequence = journal.state.tail + journal.records.size();
  return journal;
}

// Applies the replay to a cache, as Lane::start() does.
void use_records(FuzzedDataProvider& input, const Layout& layout) {
  static Counters counters;
  const Context context(layout, {}, 1, counters, [](const Event&) {});
  const RecoveredJournal data = consume_journal(input, layout, decode_data_record);
  Result<LaneReplay> replay = prepare_replay(context, data, consume_journal(input, layout, decode_intent));
  if (!replay.ok()) return;

  CacheBudget budget;
  DirtyAccount account;
  BlockCache cache(layout, budget, data.state.tail);
  for (DataRecord& record : replay->data_records) {
    for (const BlockWrite& write : record.writes) ECVOL_CHECK(write.block && write.address < layout.get_block_count());
    cache.charge_account(account, record.writes.size());
    cache.apply_record(std::move(record), std::array{&account}, {});
  }
  ECVOL_CHECK(cache.get_head() == data.state.complete_sequence);
  for (WitnessedRow& row : replay->witnessed_rows) {
    ParitySolver solver(layout, context.code, context.hash, row);
    for (const uint32_t position : layout.get_all_members() - BitMask{input.ConsumeIntegral<uint32_t>()})
      solver.add_stored_block(position, Block::get_zero_block());
    solver.solve_parities();
    replay->updates.push_back(row.update);
  }
  for (const RowUpdate& update : replay->updates) {
    ECVOL_CHECK(update.row < layout.get_row_count());
    BitMask positions;
    for (const auto& [position, block] : update.blocks) {
      ECVOL_CHECK(!positions.contains(position) && (block || position >= layout.data_count));
      positions.insert(position);
      if (position < layout.data_count) cache.drop_block({update.row, position}, block);
    }
    ECVOL_CHECK(layout.get_all_members().contains_all(positions) &&
                positions.contains_all(layout.get_parity_positions()));
  }
  ECVOL_CHECK(account.dirty_bytes == cache.get_block_count() * kBlockSize);
  ECVOL_CHECK(cache.advance_tail() <= cache.get_head());
}

}  // namespace
}  // namespace ecvol

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::array layouts = {
      ecvol::compute_layout({.data_count = 2, .parity_count = 1, .strip_size = 4096, .max_request_size = 65536},
                            64 * ecvol::kMiB)
          .value(),
      ecvol::make_layout(10, 2), ecvol::make_layout(28, 4)};
  FuzzedDataProvider input(data, size);
  const ecvol::Layout layout = input.PickValueInArray(layouts);
  if (input.ConsumeBool()) {
    ecvol::use_header(input, layout);
  } else {
    ecvol::use_records(input, layout);
  }
  return 0;
}
