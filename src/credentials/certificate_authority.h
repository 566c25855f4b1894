// A fleet's certificate authority, which is a directory with a certificate and its key.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "credentials/role.h"

namespace ecvol {

struct CertificateRequest {
  std::string name;  // The common name, which is the holder's identity.
  Role role = Role::kViewer;
  std::vector<std::string> addresses{};  // The host names and IP addresses of a server, besides `name`.
  uint32_t valid_day_count = 3650;
};

// Fails with kAlreadyExists if `directory` has an authority.
Status create_authority(const std::filesystem::path& directory);
// Writes the CredentialFiles of `output_directory` with a new key, and replaces earlier ones. Returns the end of the
// validity in Unix seconds, which is at most that of the authority.
Result<int64_t> issue_certificate(const std::filesystem::path& authority_directory, const CertificateRequest& request,
                                  const std::filesystem::path& output_directory);

}  // namespace ecvol
