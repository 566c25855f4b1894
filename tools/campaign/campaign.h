// Runs real processes under recorded load and faults, and checks the result.
#pragma once

#include "admin/json.h"
#include "tools/campaign/options.h"
#include "tools/checker/report.h"

namespace ecvol::campaign {

struct CampaignReport {
  bool is_clean() const { return failure.ok() && history.is_clean(); }

  // A crash, a set that did not recover, a parity mismatch or a sanitizer report. The campaign stops at the first.
  Status failure;
  history::HistoryReport history;
  std::map<std::string, uint64_t> fault_counts;
  Json measurements = Json::object();
};

// Fails only if the campaign could not be set up or evaluated.
Result<CampaignReport> run_campaign(const CampaignOptions& options);

uint64_t count_faults(const std::map<std::string, uint64_t>& fault_counts);

}  // namespace ecvol::campaign
