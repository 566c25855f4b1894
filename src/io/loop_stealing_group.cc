#include "io/loop_stealing_group.h"

#include <sys/eventfd.h>

#include "base/status.h"

namespace ecvol {
namespace {

// A change of threads costs cache misses, which a shorter wait does not justify. An even load rarely reaches it.
constexpr Duration kStealDelay = 200us;
constexpr Duration kPollTimeResolution = 10us;
constexpr Duration kMinHelpRequestInterval = 1ms;

}  // namespace

Duration get_takeover_delay(bool is_owner, Duration iteration_duration) {
  return is_owner ? iteration_duration : kStealDelay + iteration_duration;
}

size_t LoopStealingGroup::add_member(EventLoop* auxiliary_loop, FileDescriptor wakeup) {
  const size_t member_index = member_count_++;
  ECVOL_CHECK(member_index < members_.size(), member_index);
  Member& member = members_[member_index];
  member.loop = auxiliary_loop;
  member.wakeup = std::move(wakeup);
  member.runner_index = member_index;
  return member_index;
}

bool LoopStealingGroup::try_acquire_loop(size_t owner_index, LoopRunner runner, TimePoint now) {
  Member& owner = members_[owner_index];
  const bool is_takeover = owner.runner_index.load(std::memory_order_relaxed) != runner.member_index;
  if (is_takeover && now < owner.poll_time.load(std::memory_order_relaxed) +
                               get_takeover_delay(owner_index == runner.member_index, runner.iteration_duration)) {
    return false;
  }
  if (owner.is_acquired.load(std::memory_order_relaxed) || owner.is_acquired.exchange(true, std::memory_order_acquire))
    return false;
  if (is_takeover) owner.runner_index.store(runner.member_index, std::memory_order_relaxed);
  return true;
}

void LoopStealingGroup::release_loop(size_t owner_index, TimePoint now) {
  Member& owner = members_[owner_index];
  if (now >= owner.poll_time.load(std::memory_order_relaxed) + kPollTimeResolution)
    owner.poll_time.store(now, std::memory_order_relaxed);
  owner.is_acquired.store(false, std::memory_order_release);
}

void LoopStealingGroup::request_help(size_t member_index, TimePoint now) {
  Member& member = members_[member_index];
  if (member.runner_index.load(std::memory_order_relaxed) != member_index || now < member.next_help_request_time)
    return;
  member.next_help_request_time = now + kMinHelpRequestInterval;
  for (size_t step = 1; step < members_.size(); ++step) {
    Member& helper = members_[(member_index + step) % members_.size()];
    if (!helper.is_sleeping.load() || !helper.is_sleeping.exchange(false)) continue;
    eventfd_write(helper.wakeup.get(), 1);
    return;
  }
}

}  // namespace ecvol
