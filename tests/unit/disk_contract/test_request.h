// A disk request that owns its buffers, for tests that are coroutines.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/notifier.h"
#include "engine/disk/disk.h"

namespace ecvol {

// Every 4 KiB block is a separate buffer.
struct TestRequest final : DiskRequest {
  TestRequest(DiskOperation request_operation, uint64_t request_offset, uint64_t size, uint8_t value = 0xee) {
    operation = request_operation;
    offset = request_offset;
    length = size;
    if (operation != DiskOperation::kRead && operation != DiskOperation::kWrite) return;
    buffer = AlignedBuffer(size);
    fill_buffer(value);
    for (uint64_t start = 0; start < size; start += kBlockSize) vectors.push_back({buffer.data() + start, kBlockSize});
    buffers = vectors;
  }

  void lend_buffers(BufferRetainer buffer_retainer) {
    retainer = std::move(buffer_retainer);
    retain_buffers = &retainer;
  }
  // Replaces the buffers by blocks with their content.
  TestRequest& lend_blocks() {
    lend_buffers(retain_blocks);
    for (iovec& vector : vectors)
      vector.iov_base = blocks.emplace_back(Block::copy_from(static_cast<uint8_t*>(vector.iov_base))).data();
    return *this;
  }
  void copy_blocks_to_buffer() const {
    for (size_t index = 0; index < blocks.size(); ++index)
      std::ranges::copy(blocks[index].get_bytes(), buffer.data() + index * kBlockSize);
  }

  void complete(Status status) override {
    ECVOL_CHECK(!result.has_value());
    result = std::move(status);
    completed.notify_all();
  }
  void record_progress() override { ++progress_count; }

  void fill_buffer(uint8_t value) const { std::ranges::fill(buffer.get_bytes(), value); }
  bool is_filled_with(uint8_t value) const {
    return std::ranges::all_of(buffer.get_bytes(), [&](uint8_t byte) { return byte == value; });
  }
  // Returns kDeadlineExceeded if the request is still outstanding after `timeout`.
  Task<ErrorCode> wait_for_code(Duration timeout = 30s) {
    co_await completed.wait_until([&] { return result.has_value(); }, get_time() + timeout);
    co_return result ? result->code() : ErrorCode::kDeadlineExceeded;
  }
  Task<ErrorCode> execute_on(DiskConnection& connection) {
    connection.submit(*this);
    return wait_for_code();
  }

  AlignedBuffer buffer;
  std::vector<iovec> vectors;
  std::vector<Block> blocks;
  BufferRetainer retainer;
  std::optional<Status> result;
  Notifier completed;
  uint64_t progress_count = 0;
};

inline Task<ErrorCode> write_value(DiskConnection& connection, uint64_t offset, uint64_t size, uint8_t value) {
  TestRequest request(DiskOperation::kWrite, offset, size, value);
  co_return co_await request.execute_on(connection);
}

// Returns the value of every byte of the range, or -1 if they differ or the read fails.
inline Task<int> read_value(DiskConnection& connection, uint64_t offset, uint64_t size = kBlockSize) {
  TestRequest request(DiskOperation::kRead, offset, size);
  if (co_await request.execute_on(connection) != ErrorCode::kOk) co_return -1;
  co_return request.is_filled_with(*request.buffer.data()) ? *request.buffer.data() : -1;
}

}  // namespace ecvol

// Defines a test whose body is a coroutine. The fixture's run_body() runs it on an executor.
// NOLINTBEGIN(bugprone-macro-parentheses): `Fixture` is a type.
#define ECVOL_COROUTINE_TEST_P(Fixture, Name) \
  struct Fixture##Name {                      \
    static Task<> run_body(Fixture& test);    \
  };                                          \
  TEST_P(Fixture, Name) {                     \
    run_body(Fixture##Name::run_body(*this)); \
  }                                           \
  Task<> Fixture##Name::run_body(Fixture& test)
// NOLINTEND(bugprone-macro-parentheses)
