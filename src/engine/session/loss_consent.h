// The operator's consent to the losses that block a takeover or a recovery (J16).
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>

namespace ecvol {

enum class LossKind : uint8_t { kCheckpoint, kJournalRecord, kChecksumLogRow, kCatalogBlock };

// A consent covers the losses that are requested when it is given, and no others. It is only in memory, so the command
// succeeds only after a checkpoint has committed its effect. Thread-safe.
class LossConsent {
 public:
  // Each identifier distinguishes a loss from all others of its kind.
  using LossIds = std::set<std::string>;

  // Returns whether all of `ids` are accepted. The others stay requested until they are accepted or withdrawn.
  bool request_consent(LossKind kind, const LossIds& ids);
  void withdraw_request(LossKind kind, const std::string& id);
  void withdraw_requests(LossKind kind);
  bool has_request() const;

  // Returns false if no loss is requested.
  bool accept_requested_losses();
  bool has_accepted_loss(LossKind kind) const;

 private:
  mutable std::mutex mutex_;
  std::map<LossKind, LossIds> requested_ids_;
  std::map<LossKind, LossIds> accepted_ids_;
};

}  // namespace ecvol
