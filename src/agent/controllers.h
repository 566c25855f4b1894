// Finds the active controller of a volume, by asking all of its controllers at once.
#pragma once

#include <functional>

#include "agent/configuration.h"
#include "nbd/client.h"

namespace ecvol::agent {

struct SearchOptions {
  std::string volume;  // NAME[@IDENTITY]. Empty for an operation on the whole set.
  TimePoint deadline = kNoDeadline;
  std::function<bool()> is_cancelled;  // Optional, and polled.
  std::string excluded_address;
  std::optional<std::string> set_name;  // The default is the set of `volume`.
};

struct ControllerConnection {
  std::unique_ptr<NbdClient> client;
  std::string address;
};

// What an EIO from a controller means for its client.
enum class ErrorScope : uint8_t {
  kRequest,     // That controller serves, so the error concerns the request or an outage that has ended.
  kController,  // It does not serve, and another one is able to.
  kSet,         // No controller that answers is able to serve.
};

// Each call tries the controllers until one answers. Errors:
//   kNotFound, kPermissionDenied  the answer of a controller
//   kUnauthenticated              TLS failed with every controller
//   kDeadlineExceeded             no answer before the deadline or the cancellation; the outcome is unknown
class Controllers {
 public:
  // `process` is a worker's client.
  Controllers(ConfigurationSource source, Configuration configuration, nbd::ProcessIdentity process = {})
      : source_(std::move(source)), process_(std::move(process)), configuration_(std::move(configuration)) {}

  const Configuration& get_configuration() const { return configuration_; }

  std::vector<std::string> list_set_names();
  // The name of the set to search. A plain volume name needs an answer of every set, and gives kPermissionDenied if two
  // have it.
  Task<Result<std::string>> find_set(SearchOptions search);
  // Identifies a result of find_set(). Unlike the name, it survives the renaming of the set in the fleet's file.
  std::string get_set_key(const std::string& set_name) const;

  Task<Result<ControllerConnection>> connect_to_export(SearchOptions search, NbdClientOptions options);
  Task<Result<nbd::NegotiatedExport>> query_export(SearchOptions search, std::string export_name);
  Task<Result<std::vector<std::string>>> list_exports(SearchOptions search);
  Task<Result<std::vector<std::string>>> list_bitmaps(SearchOptions search, std::string export_name);
  // Sets the request's host.
  Task<Result<std::vector<nbd::AttachmentEntry>>> run_operation(SearchOptions search, nbd::AttachmentRequest request);
  bool has_standbys(const std::string& volume) { return find_controllers(volume).size() > 1; }
  // Asks every controller once. It takes at most a second, and cannot fail.
  Task<ErrorScope> find_error_scope(std::string volume, std::string failed_address);
  // Asks every controller of every set for its readiness, in the background. A standby learns that this host reaches
  // it.
  void announce_host();

 private:
  template <typename T>
  using Attempt = std::function<Task<Result<T>>(FileDescriptor socket, HostPort address, nbd::ClientTls tls)>;

  struct VolumeLookup;

  void reload_configuration();
  // Answers without a search: without a fleet, or if the identity in `volume` is of a set that was found earlier.
  std::optional<std::string> get_known_set(const std::string& volume) const;
  Task<Status> ask_set_for_volume(SearchOptions search, VolumeLookup& lookup);
  // Empty unless the volume's set is known.
  std::vector<HostPort> find_controllers(const std::string& volume);
  template <typename T>
  Task<Result<T>> ask_controllers(SearchOptions search, Attempt<T> attempt);
  Task<Result<std::vector<std::string>>> exchange_option(SearchOptions search, uint32_t option, std::string data,
                                                         uint32_t reply_type);

  const ConfigurationSource source_;
  const nbd::ProcessIdentity process_;
  Configuration configuration_;
  TimePoint load_time_ = get_time();
  Status load_status_;
  std::map<std::string, std::string> set_names_;  // By the set's UUID.
};

}  // namespace ecvol::agent
