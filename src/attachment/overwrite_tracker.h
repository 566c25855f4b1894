// Tells an agent whether another client has overwritten a write whose reply it lacks, so that no write of a shared
// volume takes effect twice. It has no sockets, clocks or disks. journal/repeated-writes.md has the reasoning.
//
// A write of an attachment is *unconfirmed* from its start until its agent confirms that it will not repeat it. When
// tracking begins, as in each term, every attachment has an unconfirmed write of the whole volume.
//
//   O1  A write starts only when each overlapping unconfirmed write of another attachment is kConfirmationTimeout old.
//       Those are *contested* from then on. Waiting writes that overlap start in the order of their arrival.
//   O2  Before such a start, the catalog stores that the other attachment is not `is_repeatable`. A later controller
//       then reports all its earlier writes as uncertain.
//   O3  When that write has ended, its range is listed for the other attachment until no contested write is left.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>

#include "base/executor.h"
#include "engine/volume/attachment.h"

namespace ecvol {

// A range that another client wrote at least kConfirmationTimeout after `cutoff_time`. Every write of the attachment
// that it may have replaced had started by `cutoff_time`.
struct Overwrite {
  bool operator==(const Overwrite&) const = default;

  uint64_t begin = 0;
  uint64_t end = 0;
  TimePoint cutoff_time;
  bool is_certain = false;  // Otherwise the range may have been written at any time, or not at all.
};

// One write from its arrival to its end.
struct TrackedWrite {
  std::string_view attachment_id;  // Empty for a direct connection.
  uint64_t begin = 0;
  uint64_t end = 0;
  // Set by the tracker.
  uint64_t serial = 0;
  std::vector<std::pair<std::string, TimePoint>> cutoff_times{};  // Of the attachments whose writes it contests.
};

class OverwriteTracker {
 public:
  // It exceeds the error with which an agent converts `cutoff_time` to its own clock.
  static constexpr Duration kConfirmationTimeout = 250ms;
  // For each attachment. One uncertain overwrite of the whole volume replaces a longer list.
  static constexpr size_t kMaxOverwriteCount = 131072;

  using RepeatableFlags = std::map<std::string, bool>;  // By attachment id.
  struct StartDecision {
    enum class Action : uint8_t { kStart, kWait, kStoreFlags };
    Action action = Action::kStart;
    TimePoint retry_time = kNoDeadline;  // For kWait. Any other change of the tracker may end the wait earlier.
  };

  // Tracks the active attachments of agents while the volume is shared, and afterwards until they have confirmed.
  void load_attachments(const AttachmentList& attachments, bool is_shared, TimePoint now);
  // Another controller may admit writes before the next load.
  void end_term();
  // Whether a write may bypass the tracker.
  bool is_empty() const { return attachments_.empty() && waiting_writes_.empty(); }
  bool has_waiting_write() const { return !waiting_writes_.empty(); }

  // `write` waits from the first call until the result is kStart, or until cancel_write().
  StartDecision try_start_write(TrackedWrite& write, TimePoint now);
  void cancel_write(const TrackedWrite& write);
  void finish_write(const TrackedWrite& write, bool has_succeeded);

  // Stands for the unconfirmed writes that have ended by now. Nothing if there is none.
  std::optional<uint64_t> get_confirmation_point(const std::string& attachment_id) const;
  void confirm_writes(const std::string& attachment_id, uint64_t confirmation_point);
  // The first `max_count` in the range, clipped to it. Nothing if the attachment is not tracked.
  std::optional<std::vector<Overwrite>> list_overwrites(const std::string& attachment_id, uint64_t begin, uint64_t end,
                                                        size_t max_count) const;

  // Whether the attachment has no contested write, and the catalog may not say so.
  bool is_flag_outdated(const std::string& attachment_id) const;
  // Returns the flags to store: those of O2, and that of `outdated_id`. One store runs at a time.
  RepeatableFlags begin_store(const std::string& outdated_id);
  // After a store that has succeeded.
  void finish_store();

 private:
  struct UnconfirmedWrite {
    uint64_t begin = 0;
    uint64_t end = 0;
    TimePoint start_time;
    uint64_t serial = 0;
    uint64_t finish_serial = UINT64_MAX;
    bool is_contested = false;
  };
  struct TrackedAttachment {
    bool has_contested_write() const;
    void add_overwrite(const Overwrite& overwrite);

    std::vector<UnconfirmedWrite> writes;             // In the order of their serials.
    absl::btree_map<uint64_t, Overwrite> overwrites;  // Disjoint, by their ends.
    std::optional<bool> stored_flag;                  // Unknown during a store, and after a failed one.
  };

  std::map<std::string, TrackedAttachment, std::less<>> attachments_;
  std::vector<const TrackedWrite*> waiting_writes_;
  RepeatableFlags storing_flags_;
  bool is_shared_ = false;  // At the last load of this term.
  uint64_t last_serial_ = 0;
};

}  // namespace ecvol
