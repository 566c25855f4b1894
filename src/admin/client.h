// A synchronous client of the controller's admin API. docs/admin-api.md lists the requests.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "admin/json.h"

namespace ecvol {

inline constexpr const char* kDefaultAdminSocketPath = "/run/ecvol/ecvold.sock";
inline constexpr Duration kDefaultAdminTimeout = 30s;

// Thread-safe: every call opens its own connection. A call returns the controller's error, kUnavailable if the
// controller cannot be reached, kUnauthenticated if TLS fails, or kDeadlineExceeded if it does not answer in time.
class AdminClient {
 public:
  // `endpoint` is the path of the admin socket, the https:// URL of `admin_listen`, or the http:// URL of the
  // monitoring listener, which serves only get_status(). https:// needs `credentials_directory`, which has
  // CredentialFiles. Makes the process ignore SIGPIPE, which cpp-httplib does not suppress.
  explicit AdminClient(std::string endpoint, Duration timeout = kDefaultAdminTimeout,
                       std::string credentials_directory = {});

  // A stop request makes the running and later calls fail.
  void set_stop_token(std::stop_token stop_token) { stop_token_ = std::move(stop_token); }

  const std::string& get_endpoint() const { return endpoint_; }
  // The copy's calls end at `deadline`, if that precedes their timeout.
  AdminClient copy_with_deadline(TimePoint deadline) const;
  // The host of an https:// endpoint.
  std::optional<std::string> get_remote_host() const;

  // GET /v1/status.
  Result<Json> get_status_json() const;
  Result<SetStatus> get_status() const;
  // POST /v1/`operation`, such as "volume/create".
  Result<Json> send_request(const std::string& operation, const Json& arguments = Json::object()) const;

  Result<std::vector<VolumeInfo>> list_volumes() const;
  Status create_volume(const std::string& name, uint64_t size) const;
  Status resize_volume(const std::string& name, uint64_t size) const;
  Status delete_volume(const std::string& name) const;
  Status replace_disk(uint32_t index, const std::string& address, bool force = false,
                      bool accept_data_loss = false) const;
  // Succeeds when the controller is active, the set is available and no member is rebuilding or catching up. Fails with
  // kDeadlineExceeded after `timeout`, and with kFailedPrecondition if a member that was rebuilding has failed or a
  // copy was abandoned.
  Status wait_for_rebuild(Duration timeout) const;

 private:
  // A null `arguments` selects GET.
  Result<Json> exchange_json(const std::string& operation, const Json* arguments) const;

  std::string endpoint_;
  Duration timeout_;
  TimePoint deadline_ = kNoDeadline;
  std::string credentials_directory_;
  std::stop_token stop_token_;
};

}  // namespace ecvol
