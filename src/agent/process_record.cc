#include "agent/process_record.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "process/text_file.h"

namespace ecvol::agent {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NameBinding, value, open_count, lost_count)

Result<ProcessRecord> ProcessRecord::load(std::filesystem::path path, nbd::HostIdentity host) {
  ProcessRecord record(std::move(path), std::move(host));
  if (std::error_code error; !std::filesystem::exists(record.path_, error) && !error) {
    ECVOL_RETURN_IF_ERROR(record.store_file({}));
    return record;
  }
  try {
    const nlohmann::json document = nlohmann::json::parse(read_text_file(record.path_));
    record.host_ = {document.at("host_name"), document.at("machine_id")};
    document.at("bindings").get_to(record.bindings_);
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kDataLoss, "cannot read {}: {}", record.path_.string(), exception.what());
  }
  for (auto& [name, binding] : record.bindings_) binding.lost_count += std::exchange(binding.open_count, 0);
  return record;
}

const NameBinding* ProcessRecord::find_binding(const std::string& name) const {
  const auto binding = bindings_.find(name);
  return binding == bindings_.end() ? nullptr : &binding->second;
}

Status ProcessRecord::add_connection(const Resolutions& resolutions) {
  if (resolutions.empty()) return {};
  Bindings bindings = bindings_;
  for (const auto& [name, value] : resolutions) {
    NameBinding& binding = bindings.try_emplace(name, NameBinding{.value = value}).first->second;
    if (binding.value != value) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "this process uses the name {0} for {0}@{1}, and not for {0}@{2}", name, binding.value, value);
    }
    ++binding.open_count;
    if (binding.lost_count != 0) --binding.lost_count;
  }
  ECVOL_RETURN_IF_ERROR(store_file(bindings));
  bindings_ = std::move(bindings);
  return {};
}

void ProcessRecord::remove_connection(const Resolutions& resolutions, bool may_reconnect) {
  if (resolutions.empty()) return;
  for (const auto& [name, value] : resolutions) {
    NameBinding& binding = bindings_.at(name);
    ECVOL_CHECK(binding.open_count != 0, name);
    --binding.open_count;
    if (may_reconnect) {
      ++binding.lost_count;
    } else if (binding.open_count == 0 && binding.lost_count == 0) {
      bindings_.erase(name);
    }
  }
  if (const Status status = store_file(bindings_); !status.ok()) spdlog::warn("{}", get_message(status));
}

Status ProcessRecord::store_file(const Bindings& bindings) const {
  const nlohmann::json document = {{"host_name", host_.name}, {"machine_id", host_.machine_id}, {"bindings", bindings}};
  return replace_text_file(path_, document.dump());
}

}  // namespace ecvol::agent
