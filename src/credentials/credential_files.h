// The directory that holds one party's certificate.
#pragma once

#include <filesystem>

namespace ecvol {

struct CredentialFiles {
  explicit CredentialFiles(const std::filesystem::path& directory)
      : ca_file(directory / "ca-cert.pem"), certificate_file(directory / "cert.pem"), key_file(directory / "key.pem") {}

  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

}  // namespace ecvol
