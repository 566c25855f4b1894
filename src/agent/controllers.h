// Finds the active controller of a set, by asking all of its controllers at once.
#pragma once

#include <set>

#include "agent/configuration.h"
#include "agent/controller_search.h"
#include "nbd/client.h"

namespace ecvol::agent {

struct SearchOptions {
  // Either the UUID of a set, or its name in the configuration.
  std::string set_uuid;
  std::string set_name;
  TimePoint deadline = kNoDeadline;
  std::function<bool()> is_cancelled;  // Optional, and polled.
  // The controller that the caller is connected to.
  std::string excluded_address;
  uint64_t excluded_term = 0;
  // No request depends on the set yet, so the result is kNotFound if every address serves another set.
  bool may_be_unknown = false;
};

struct ControllerConnection {
  std::unique_ptr<NbdClient> client;
  std::string address;
  uint64_t term = 0;  // 0 if the controller became active during the handshake.
};

// What an EIO from a controller means for its client.
enum class ErrorScope : uint8_t {
  kRequest,     // That controller serves, so the error concerns the request or an outage that has ended.
  kController,  // It does not serve, and another one is able to.
  kSet,         // No controller that answers is able to serve.
};

// Empty unless `export_name` has an identity.
std::string get_set_uuid(const std::string& export_name);

// Each call tries the controllers until one answers. Errors:
//   kNotFound, kPermissionDenied  the answer of the set's active controller
//   kUnauthenticated              TLS failed with every controller, or it is too old
//   kDeadlineExceeded             no answer before the deadline or the cancellation; the outcome is unknown
class Controllers {
 public:
  Controllers(ConfigurationSource source, Configuration configuration)
      : source_(std::move(source)), configuration_(std::move(configuration)) {}

  const Configuration& get_configuration() const { return configuration_; }
  const std::string& get_socket_path() const { return source_.socket_path; }
  bool has_fleet() const { return !configuration_.sets.contains(""); }
  std::vector<std::string> list_set_names();

  // Needs `search.set_uuid`.
  Task<Result<ControllerConnection>> connect_to_export(SearchOptions search, NbdClientOptions options);
  Task<Result<nbd::NegotiatedExport>> query_export(SearchOptions search, std::string export_name);
  Task<Result<std::vector<std::string>>> list_bitmaps(SearchOptions search, std::string export_name);
  // Asks all sets.
  Task<Result<std::vector<std::string>>> list_exports(SearchOptions search);
  // Sets the request's host. An identity in `request.volume` selects the set.
  Task<Result<std::vector<nbd::AttachmentEntry>>> run_operation(SearchOptions search, nbd::AttachmentRequest request);
  bool has_standbys(const std::string& set_uuid) { return find_controllers(set_uuid).size() > 1; }
  // Asks every controller once. It takes at most a second, and cannot fail.
  Task<ErrorScope> find_error_scope(std::string set_uuid, std::string failed_address);
  // Asks every controller of every set for its readiness, in the background. A standby learns that this host reaches
  // it.
  void announce_host();

 private:
  template <typename T>
  struct Answer {
    T value;
    std::string address;
    uint64_t term = 0;
  };
  using Replies = std::vector<std::string>;
  struct Option {
    uint32_t option = 0;
    std::string data;
    uint32_t reply_type = 0;
  };

  void reload_configuration();
  // Those of all sets, unless the set has been found under one name.
  std::vector<HostPort> find_controllers(const std::string& set_uuid);
  // Several UUIDs mean that the addresses disagree, and have never agreed.
  Task<Result<std::set<std::string>>> identify_sets(SearchOptions search, std::vector<HostPort> addresses);
  // Fails with kFailedPrecondition if `search.may_be_unknown`, and every address serves another set.
  template <typename T>
  Task<Result<Answer<T>>> ask_addresses(SearchOptions search, std::vector<HostPort> addresses,
                                        typename ControllerSearch<T>::Attempt attempt);
  template <typename T>
  Task<Result<Answer<T>>> ask_controllers(SearchOptions search, typename ControllerSearch<T>::Attempt attempt);
  Task<Result<Replies>> ask_configured_set(SearchOptions search, ControllerSearch<Replies>::Attempt attempt);
  Task<Result<Replies>> exchange_option(SearchOptions search, Option option);

  const ConfigurationSource source_;
  Configuration configuration_;
  TimePoint load_time_ = get_time();
  Status load_status_;
  std::map<std::string, std::string> set_names_;  // By the set's UUID: the name under which it has last answered.
  // Those that have since missed a deadline. A controller of another name may have taken such a set over.
  std::set<std::string> silent_set_uuids_;
};

}  // namespace ecvol::agent
