#include "tools/checker/recorder.h"

#include <algorithm>
#include <condition_variable>
#include <future>

#include "admin/client.h"

namespace ecvol::history {
namespace {

constexpr Duration kSampleInterval = 50ms;

// Records changes only.
void sample_status(std::stop_token stop_token, HistoryWriter& writer, const std::string& endpoint) {
  const AdminClient client(endpoint, 1s);
  std::string previous_line;
  do {
    const Result<SetStatus> status = client.get_status();
    if (!status.ok() || !status->is_active || status->state == SetState::kRecovering) continue;
    const StatusEvent event = convert_status(*status);
    if (std::string line = format_event_body(event); line != previous_line) {
      previous_line = std::move(line);
      writer.append_event(event);
    }
  } while (sleep_unless_stopped(kSampleInterval, stop_token));
}

}  // namespace

StatusEvent convert_status(const SetStatus& status) {
  StatusEvent event{.term = status.term};
  uint32_t lost_count = 0;
  for (const MemberStatus& member : status.members) {
    const bool is_in_sync = member.state == MemberState::kInSync;
    if (!is_in_sync || !member.is_reachable) ++lost_count;
    if (member.rebuild && member.state != MemberState::kCatchingUp) {
      // A disk keeps its ID, and its checkpoint, when it changes between a replacement and the target of a copy.
      const std::string& target = member.incoming_address.empty() ? member.disk_uuid : member.incoming_disk_uuid;
      std::string disk_id = fmt::format("{:x}", std::hash<std::string>{}(target));
      const uint64_t copy_address_hash =
          member.incoming_address.empty() ? 0 : std::hash<std::string>{}(member.incoming_address);
      event.rebuilds.push_back({member.index, std::move(disk_id), member.rebuild->checkpoint_bytes, copy_address_hash});
    } else if (is_in_sync) {
      event.in_sync_mask |= 1U << member.index;
    }
  }
  event.has_excess_loss = lost_count > status.parity_count;
  return event;
}

bool sleep_unless_stopped(Duration duration, std::stop_token stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

Recorder::Recorder(HistoryWriter& writer, const ClientOptions& options, const std::vector<std::string>& volume_names,
                   const std::vector<std::string>& admin_endpoints) {
  for (const std::string& name : volume_names) {
    clients_.push_back(std::make_unique<VolumeClient>(writer, options, name));
  }
  for (const std::string& endpoint : admin_endpoints) {
    sampler_threads_.emplace_back(sample_status, std::ref(writer), endpoint);
  }
}

Status Recorder::open_volumes(InitialContent initial_content) {
  return run_in_parallel(clients_.size(), [&](VolumeClient& client) { return client.open_volume(initial_content); });
}

Status Recorder::fill_volumes(size_t volume_count) {
  return run_in_parallel(volume_count, &VolumeClient::fill_volume);
}

void Recorder::start_workload() {
  for (const auto& client : clients_) {
    workload_threads_.emplace_back([&client](std::stop_token stop_token) { client->run_workload(stop_token); });
  }
}

void Recorder::stop_workload() {
  for (std::jthread& thread : workload_threads_) thread.request_stop();
  workload_threads_.clear();
}

void Recorder::read_back_volumes() {
  run_in_parallel(clients_.size(), [](VolumeClient& client) {
    client.read_back_volume();
    return Status{};
  }).IgnoreError();
}

void Recorder::request_large_write(size_t volume_index) {
  clients_[volume_index % clients_.size()]->request_large_write();
}

Status Recorder::run_in_parallel(size_t volume_count, const std::function<Status(VolumeClient&)>& function) {
  std::vector<std::future<Status>> futures;
  futures.reserve(volume_count);
  for (size_t index = 0; index < volume_count; ++index) {
    futures.push_back(std::async(std::launch::async, function, std::ref(*clients_[index])));
  }
  Status status;
  for (std::future<Status>& future : futures) status.Update(future.get());
  return status;
}

}  // namespace ecvol::history
