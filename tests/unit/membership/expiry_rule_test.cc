#include "engine/session/expiry_rule.h"

#include <gtest/gtest.h>

#include <optional>

#include "engine/session/timeouts.h"

namespace ecvol {
namespace {

constexpr Duration kIoTimeout = EngineOptions().io_timeout;
constexpr Duration kReplyBound = 5s;
constexpr Duration kStep = 125ms;
constexpr Duration kMaxAge = 12s;

// The losses block the request from `begin` until `end`, and the disks need `service_duration` outside that interval.
struct Timeline {
  Duration begin;
  Duration end;
  Duration service_duration;
  bool is_controller_at_fault = false;
};

struct Reply {
  Duration age;
  bool is_error = false;
};

Reply run_timeline(const Timeline& timeline) {
  Duration served_duration{};
  Blockage blockage = Blockage::kNone;
  for (Duration age{};; age += kStep) {
    if (served_duration >= timeline.service_duration) return {age, /*is_error=*/false};
    if (age >= timeline.begin && age < timeline.end) {
      blockage = Blockage::kPresent;
    } else {
      if (blockage == Blockage::kPresent) blockage = Blockage::kPast;
      served_duration += kStep;
    }
    if (is_request_expired({age, blockage, timeline.is_controller_at_fault}, kIoTimeout)) return {age, true};
  }
}

template <typename Visitor>
void visit_timelines(Visitor visitor) {
  for (Duration begin{}; begin <= kMaxAge; begin += kStep) {
    for (Duration end = begin; end <= kMaxAge; end += kStep) {
      for (Duration service_duration = kStep; service_duration <= kMaxAge; service_duration += 3 * kStep)
        visitor(Timeline{begin, end, service_duration});
    }
  }
}

TEST(ExpiryRuleTest, EveryStateHasItsThreshold) {
  struct Case {
    Blockage blockage;
    bool is_controller_at_fault;
    std::optional<Duration> expiry_age;
  };
  for (const Case& entry : {Case{Blockage::kNone, false, std::nullopt}, Case{Blockage::kNone, true, std::nullopt},
                            Case{Blockage::kPast, false, 4500ms}, Case{Blockage::kPast, true, std::nullopt},
                            Case{Blockage::kPresent, false, 3375ms}, Case{Blockage::kPresent, true, std::nullopt}}) {
    for (const Duration age : std::initializer_list<Duration>{0s, 3375ms - 1ns, 3375ms, 4500ms - 1ns, 4500ms, 24h}) {
      EXPECT_EQ(is_request_expired({age, entry.blockage, entry.is_controller_at_fault}, kIoTimeout),
                entry.expiry_age && age >= *entry.expiry_age)
          << "blockage=" << static_cast<int>(entry.blockage) << " age=" << age.count();
    }
  }
}

TEST(ExpiryRuleTest, RequestThatLossesAffectIsAnsweredWithinTheBound) {
  visit_timelines([](const Timeline& timeline) {
    if (timeline.begin == timeline.end || timeline.service_duration <= timeline.begin) return;
    ASSERT_LE(run_timeline(timeline).age, std::max(kReplyBound, timeline.begin));
  });
}

TEST(ExpiryRuleTest, OtherRequestsNeverFail) {
  visit_timelines([](Timeline timeline) {
    timeline.is_controller_at_fault = timeline.begin != timeline.end && timeline.service_duration > timeline.begin;
    ASSERT_FALSE(run_timeline(timeline).is_error);
  });
}

TEST(ExpiryRuleTest, ShortOutageFailsNoRequestThatFinishesInTime) {
  visit_timelines([](const Timeline& timeline) {
    if (timeline.end > get_min_expiry_age(kIoTimeout)) return;
    ASSERT_EQ(run_timeline(timeline).is_error,
              timeline.begin != timeline.end && timeline.service_duration > timeline.begin &&
                  timeline.end - timeline.begin + timeline.service_duration > kIoTimeout);
  });
}

TEST(ExpiryRuleTest, FirstCheckIsAtTheSmallestThreshold) {
  EXPECT_EQ(kIoTimeout - Timeouts(EngineOptions()).outage_margin, get_min_expiry_age(kIoTimeout));
}

}  // namespace
}  // namespace ecvol
