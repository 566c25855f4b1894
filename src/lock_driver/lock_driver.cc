// libvirt's lock driver "ecvol", which runs `ecvol-agent reclaim` before libvirt resumes the source of a migration.
// No hook runs at that moment. journal/bugs/resumed-source-of-a-migration.md has the reasoning.
//
// The types mirror version 1.0.0 of libvirt's src/locking/lock_driver.h, which is not installed.
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <span>
#include <string>

namespace ecvol::lock_driver {

struct Guest {
  std::string uuid;
  int process_id = 0;
};

struct LockManager {
  const void* driver;
  Guest* guest;
};

struct Parameter {
  int type;
  const char* key;
  union {
    int integer;
    long long long_integer;
    unsigned char uuid[16];
  } value;
};

struct LockDriver {
  unsigned version;
  unsigned flags;
  int (*initialize_driver)(unsigned version, const char* configuration_path, unsigned flags);
  int (*deinitialize_driver)();
  int (*create_manager)(LockManager*, unsigned type, size_t parameter_count, Parameter*, unsigned flags);
  void (*free_manager)(LockManager*);
  int (*add_resource)(LockManager*, unsigned type, const char* name, size_t parameter_count, Parameter*,
                      unsigned flags);
  int (*acquire_resources)(LockManager*, const char* state, unsigned flags, int failure_action, int* descriptor);
  int (*release_resources)(LockManager*, char** state, unsigned flags);
  int (*inquire_state)(LockManager*, char** state, unsigned flags);
};

namespace {

constexpr unsigned kInterfaceVersion = 1'000'000;
constexpr int kLockingErrorDomain = 42;   // VIR_FROM_LOCKING
constexpr int kOperationFailedError = 9;  // VIR_ERR_OPERATION_FAILED
// libvirt passes it to the destination, whose hook then admits a migration without --suspend.
constexpr char kLockState[] = "ecvol";

int report_error(const std::string& message) {
  using ReportFunction =
      void(int domain, int code, const char* file, const char* function, size_t line, const char* format, ...);
  if (auto* const report = reinterpret_cast<ReportFunction*>(dlsym(RTLD_DEFAULT, "virReportErrorHelper")))
    report(kLockingErrorDomain, kOperationFailedError, __FILE__, __func__, __LINE__, "%s", message.c_str());
  return -1;
}

// The file exists from the start of an outgoing migration until a reclaim succeeds, also across libvirtd's restart.
std::string get_marker_path(const Guest& guest) {
  const char* const directory = std::getenv("ECVOL_AGENT_DIRECTORY");
  return std::string(directory != nullptr ? directory : "/run/ecvol-agent") + "/outgoing." + guest.uuid;
}

bool run_reclaim_command(const Guest& guest, const std::string& options, std::string& output) {
  const std::string command = "exec ecvol-agent reclaim " + std::to_string(guest.process_id) + options + " 2>&1";
  FILE* const pipe = popen(command.c_str(), "re");
  if (pipe == nullptr) {
    output = "cannot run `" + command + "`";
    return false;
  }
  for (int character = 0; (character = std::fgetc(pipe)) != EOF;) output += static_cast<char>(character);
  return pclose(pipe) == 0;
}

std::string format_uuid(std::span<const unsigned char> bytes) {
  constexpr char kDigits[] = "0123456789abcdef";
  std::string text;
  for (const unsigned char byte : bytes) text += {kDigits[byte / 16], kDigits[byte % 16]};
  for (const size_t index : {8, 13, 18, 23}) text.insert(index, "-");
  return text;
}

int create_manager(LockManager* manager, unsigned /*type*/, size_t parameter_count, Parameter* parameters,
                   unsigned /*flags*/) {
  manager->guest = new Guest;
  for (const Parameter& parameter : std::span(parameters, parameter_count)) {
    if (std::strcmp(parameter.key, "uuid") == 0) manager->guest->uuid = format_uuid(parameter.value.uuid);
    if (std::strcmp(parameter.key, "pid") == 0) manager->guest->process_id = parameter.value.integer;
  }
  return 0;
}

// libvirt calls it before each `cont`, and before it adds a disk. It does neither during an outgoing migration.
// `flags` is not 0 only in the child that will execute QEMU.
int acquire_resources(LockManager* manager, const char* /*state*/, unsigned flags, int /*failure_action*/,
                      int* /*descriptor*/) {
  const std::string marker_path = get_marker_path(*manager->guest);
  if (flags != 0 || access(marker_path.c_str(), F_OK) != 0) return 0;
  if (std::string output; !run_reclaim_command(*manager->guest, "", output)) return report_error(output);
  unlink(marker_path.c_str());
  return 0;
}

int release_resources(LockManager* /*manager*/, char** state, unsigned /*flags*/) {
  if (state != nullptr) *state = nullptr;
  return 0;
}

// libvirt calls it only when the migration of a running guest begins.
int inquire_state(LockManager* manager, char** state, unsigned /*flags*/) {
  *state = nullptr;
  if (std::string output; !run_reclaim_command(*manager->guest, " --check", output)) return 0;
  const std::string marker_path = get_marker_path(*manager->guest);
  const int descriptor = open(marker_path.c_str(), O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644);
  if (descriptor < 0) return report_error("cannot create " + marker_path);
  close(descriptor);
  *state = strdup(kLockState);
  return 0;
}

}  // namespace

extern "C" const LockDriver virLockDriverImpl = {  // NOLINT(readability-identifier-naming)
    .version = kInterfaceVersion,
    .flags = 0,
    .initialize_driver =
        [](unsigned version, const char*, unsigned) {
          if (version / kInterfaceVersion == 1) return 0;
          return report_error("the lock driver ecvol does not support interface version " + std::to_string(version));
        },
    .deinitialize_driver = [] { return 0; },
    .create_manager = create_manager,
    .free_manager = [](LockManager* manager) { delete manager->guest; },
    .add_resource = [](LockManager*, unsigned, const char*, size_t, Parameter*, unsigned) { return 0; },
    .acquire_resources = acquire_resources,
    .release_resources = release_resources,
    .inquire_state = inquire_state};

}  // namespace ecvol::lock_driver
