#include "engine/session/loss_consent.h"

#include <algorithm>

namespace ecvol {

bool LossConsent::request_consent(LossKind kind, const LossIds& ids) {
  const std::lock_guard lock(mutex_);
  bool is_accepted = true;
  for (const std::string& id : ids) {
    if (accepted_ids_[kind].contains(id)) continue;
    requested_ids_[kind].insert(id);
    is_accepted = false;
  }
  return is_accepted;
}

void LossConsent::withdraw_request(LossKind kind, const std::string& id) {
  const std::lock_guard lock(mutex_);
  requested_ids_[kind].erase(id);
}

void LossConsent::withdraw_requests(LossKind kind) {
  const std::lock_guard lock(mutex_);
  requested_ids_.erase(kind);
}

bool LossConsent::has_request() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(requested_ids_, [](const auto& entry) { return !entry.second.empty(); });
}

bool LossConsent::accept_requested_losses() {
  const std::lock_guard lock(mutex_);
  bool has_accepted = false;
  for (auto& [kind, ids] : requested_ids_) {
    has_accepted |= !ids.empty();
    accepted_ids_[kind].merge(ids);
  }
  return has_accepted;
}

bool LossConsent::has_accepted_loss(LossKind kind) const {
  const std::lock_guard lock(mutex_);
  const auto entry = accepted_ids_.find(kind);
  return entry != accepted_ids_.end() && !entry->second.empty();
}

}  // namespace ecvol
