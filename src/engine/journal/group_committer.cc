#include "engine/journal/group_committer.h"

#include <algorithm>

namespace ecvol {
namespace {

constexpr size_t kMaxSharedBlockCount = 32;
constexpr size_t kMaxSharedDescriptorSize = 1024;
constexpr uint32_t kMaxGroupBlockCount = 128;

}  // namespace

GroupCommitter::GroupCommitter(Context& context, Sessions& sessions, JournalSpace& space, Channels& channels,
                               uint32_t stream, WriteOptions options)
    : context_(context), writer_(context, sessions, space, channels, stream), options_(options) {
  context.scope.watch(wake_);
}

bool GroupCommitter::can_share(const RecordContent& content) {
  return content.payload.size() <= kMaxSharedBlockCount && content.descriptor.size() <= kMaxSharedDescriptorSize;
}

void GroupCommitter::submit_record(Submission submission) {
  get_channels().get_executor().post([this, submission = std::move(submission)]() mutable {
    if (context_.scope.is_stopped()) {
      submission.executor->post([on_finished = std::move(submission.on_finished)]() mutable { on_finished(false); });
      return;
    }
    pending_.push_back(std::move(submission));
    wake_if_idle();
  });
}

void GroupCommitter::wake_if_idle() {
  if (std::exchange(is_idle_, false)) wake_.notify_all();
}

Task<> GroupCommitter::run() {
  context_.scope.get_tasks().spawn(writer_.run());
  while (true) {
    const uint64_t ticket = wake_.get_ticket();
    if (context_.scope.is_stopped()) break;
    is_idle_ = pending_.empty() && waiters_.empty();
    if (is_idle_) {
      co_await wake_.wait(ticket);
      continue;
    }
    const TimePoint next_time = get_time() + context_.options.group_commit_delay;
    write_groups();
    for (const std::coroutine_handle<> waiter : std::exchange(waiters_, {})) waiter.resume();
    co_await context_.scope.wait_until(wake_, [this] { return written_.empty(); }, next_time);
  }
  for (Submissions& submissions : written_) finish_records(std::move(submissions), false);
  finish_records(std::move(pending_), false);
  for (const std::coroutine_handle<> waiter : std::exchange(waiters_, {})) waiter.resume();
}

void GroupCommitter::write_groups() {
  const size_t max_block_count = std::min(kMaxGroupBlockCount, context_.layout.get_max_record_block_count());
  auto first = pending_.begin();
  while (first != pending_.end()) {
    size_t block_count = first->payload.size();
    size_t header_size = kMaxSharedHeaderSize + first->header.get_max_encoded_size();
    auto end = std::next(first);
    while (end != pending_.end() && (block_count += end->payload.size()) <= max_block_count &&
           (header_size += end->header.get_max_encoded_size()) <= kBlockSize) {
      ++end;
    }
    write_group({std::move_iterator(first), std::move_iterator(end)});
    first = end;
  }
  pending_.clear();
}

void GroupCommitter::write_group(Submissions submissions) {
  FragmentWriter::Records records;
  std::vector<Block> payload;
  records.reserve(submissions.size());
  payload.reserve(kMaxSharedBlockCount);
  for (Submission& submission : submissions) {
    records.push_back(std::move(submission.header));
    std::ranges::move(submission.payload, std::back_inserter(payload));
  }
  context_.counters.shared_records.add(records.size());
  const auto entry = written_.insert(written_.end(), std::move(submissions));
  writer_.write_group(std::move(records), std::move(payload), options_, [this, entry] {
    if (context_.scope.is_stopped()) return;
    finish_records(std::move(*entry), true);
    written_.erase(entry);
    if (written_.empty()) wake_.notify_all();
  });
}

// One post for each executor.
void GroupCommitter::finish_records(Submissions submissions, bool is_durable) {
  for (size_t first = 0; first < submissions.size(); ++first) {
    Executor* const executor = submissions[first].executor;
    if (executor == nullptr) continue;
    absl::InlinedVector<decltype(Submission::on_finished), 4> callbacks;
    for (Submission& submission : std::span(submissions).subspan(first)) {
      if (submission.executor != executor) continue;
      submission.executor = nullptr;
      callbacks.push_back(std::move(submission.on_finished));
    }
    executor->post([callbacks = std::move(callbacks), is_durable]() mutable {
      for (auto& callback : callbacks) callback(is_durable);
    });
  }
}

}  // namespace ecvol
