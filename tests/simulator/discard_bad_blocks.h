// The operator's `bad-block discard`, for directed tests.
#pragma once

#include "simulator/test_set.h"

namespace ecvol::simulator {

// Returns the sum of all parts.
inline DiscardProgress discard_bad_blocks(TestSet& set, const std::string& volume_name = "",
                                          DistrustedBlockChoice distrusted_choice = DistrustedBlockChoice::kKeep) {
  DiscardProgress total;
  do {
    const Result<DiscardProgress> part =
        set.call(set.get_controller().discard_bad_blocks(volume_name, total.next_row, distrusted_choice));
    set.require_ok(part.status());
    total = {total.discarded_row_count + part->discarded_row_count, total.blocked_row_count + part->blocked_row_count,
             total.distrusted_row_count + part->distrusted_row_count, part->next_row};
  } while (total.next_row != 0);
  return total;
}

}  // namespace ecvol::simulator
