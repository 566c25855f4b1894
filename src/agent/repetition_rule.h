// Decides whether a write whose reply is missing must be sent again. attachment/overwrite_tracker.h is the controller's
// side, and journal/repeated-writes.md has the reasoning.
//
// The caller reads the write's range, and then asks the controller which parts other clients have written.
//   R1  A part that nobody has overwritten, and that lacks the write's data, proves that the write had no effect.
//   R2  A write needs no effect on a part that has its data, or that another client wrote after it was sent.
#pragma once

#include "base/executor.h"
#include "nbd/attachment_option.h"

namespace ecvol::agent {

// By the agent's clock.
struct RepetitionTimes {
  BootTime write_time;   // When the write was last sent.
  BootTime query_time;   // When the query was sent.
  BootTime answer_time;  // When its answer had arrived.
};

// For a write, the greatest verdict of its parts applies.
enum class RepetitionVerdict : uint8_t { kSucceed, kFail, kRepeat };

// `state` is that of a descriptor in the answer to kCmdFlagOverwrites.
RepetitionVerdict judge_written_part(bool has_written_data, uint32_t state, const RepetitionTimes& times);

}  // namespace ecvol::agent
