#include "credentials/certificate_authority.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <gnutls/crypto.h>
#include <gnutls/x509.h>

#include <algorithm>
#include <ctime>
#include <memory>

#include "credentials/credential_files.h"
#include "io/file_descriptor.h"
#include "process/text_file.h"

namespace ecvol {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kSecondsPerDay = int64_t{24} * 3600;
constexpr uint32_t kAuthorityValidDayCount = 30 * 365;
constexpr size_t kMaxCommonNameLength = 64;  // RFC 5280.
constexpr char kAuthorityKeyName[] = "ca-key.pem";

Status check_call(int result, std::string_view context = "cannot create a certificate") {
  if (result >= 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", context, gnutls_strerror(result));
}

struct KeyPair {
  KeyPair() { ECVOL_CHECK(gnutls_x509_privkey_init(&key) >= 0 && gnutls_x509_crt_init(&certificate) >= 0); }
  KeyPair(const KeyPair&) = delete;
  ~KeyPair() {
    gnutls_x509_crt_deinit(certificate);
    gnutls_x509_privkey_deinit(key);
  }

  gnutls_x509_privkey_t key = nullptr;
  gnutls_x509_crt_t certificate = nullptr;
};

Status add_name_part(KeyPair& pair, const char* oid, const std::string& text) {
  return check_call(gnutls_x509_crt_set_dn_by_oid(pair.certificate, oid, 0, text.data(), text.size()));
}

// Generates the key, and sets the fields that every certificate has.
Status initialize_pair(KeyPair& pair, const std::string& name, int64_t end_time, bool is_authority) {
  ECVOL_RETURN_IF_ERROR(check_call(
      gnutls_x509_privkey_generate(pair.key, GNUTLS_PK_ECDSA, GNUTLS_CURVE_TO_BITS(GNUTLS_ECC_CURVE_SECP256R1), 0)));
  std::array<uint8_t, 16> serial{};
  ECVOL_RETURN_IF_ERROR(check_call(gnutls_rnd(GNUTLS_RND_NONCE, serial.data(), serial.size())));
  serial[0] = 1;  // DER needs a positive number without leading zeros.
  const unsigned usage = is_authority ? GNUTLS_KEY_KEY_CERT_SIGN : GNUTLS_KEY_DIGITAL_SIGNATURE;
  std::array<uint8_t, 64> key_id{};
  size_t key_id_size = key_id.size();
  for (const int result : {
           gnutls_x509_crt_set_version(pair.certificate, 3),
           gnutls_x509_crt_set_serial(pair.certificate, serial.data(), serial.size()),
           // The clock of a peer may be behind.
           gnutls_x509_crt_set_activation_time(pair.certificate, std::time(nullptr) - kSecondsPerDay),
           gnutls_x509_crt_set_expiration_time(pair.certificate, end_time),
           gnutls_x509_crt_set_key(pair.certificate, pair.key),
           gnutls_x509_crt_set_basic_constraints(pair.certificate, is_authority ? 1 : 0, -1),
           gnutls_x509_crt_set_key_usage(pair.certificate, usage),
           gnutls_x509_crt_get_key_id(pair.certificate, 0, key_id.data(), &key_id_size),
           gnutls_x509_crt_set_subject_key_id(pair.certificate, key_id.data(), key_id_size),
       }) {
    ECVOL_RETURN_IF_ERROR(check_call(result));
  }
  return add_name_part(pair, GNUTLS_OID_X520_COMMON_NAME, name);
}

Status check_certificate_name(const std::string& name, size_t max_length) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || std::string_view("._-@").find(character) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= max_length && std::ranges::all_of(name, is_allowed)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "'{:.300}' is not a name of 1 to {} letters, digits, '.', '_', '-' and '@'", name, max_length);
}

Status add_server_address(KeyPair& pair, const std::string& address) {
  constexpr size_t kMaxHostNameLength = 253;
  in6_addr bytes{};
  for (const auto& [family, size] : {std::pair{AF_INET, sizeof(in_addr)}, {AF_INET6, sizeof(in6_addr)}}) {
    if (inet_pton(family, address.c_str(), &bytes) != 1) continue;
    return check_call(
        gnutls_x509_crt_set_subject_alt_name(pair.certificate, GNUTLS_SAN_IPADDRESS, &bytes, size, GNUTLS_FSAN_APPEND));
  }
  ECVOL_RETURN_IF_ERROR(check_certificate_name(address, kMaxHostNameLength));
  return check_call(gnutls_x509_crt_set_subject_alt_name(pair.certificate, GNUTLS_SAN_DNSNAME, address.data(),
                                                         address.size(), GNUTLS_FSAN_APPEND));
}

Status sign_pair(KeyPair& pair, const KeyPair& authority) {
  std::array<uint8_t, 64> key_id{};
  size_t key_id_size = key_id.size();
  if (gnutls_x509_crt_get_subject_key_id(authority.certificate, key_id.data(), &key_id_size, nullptr) >= 0)
    ECVOL_RETURN_IF_ERROR(
        check_call(gnutls_x509_crt_set_authority_key_id(pair.certificate, key_id.data(), key_id_size)));
  return check_call(
      gnutls_x509_crt_sign2(pair.certificate, authority.certificate, authority.key, GNUTLS_DIG_SHA256, 0));
}

template <typename Object>
Status write_pem_file(const fs::path& path, Object object, mode_t mode,
                      int (*export_object)(Object, gnutls_x509_crt_fmt_t, gnutls_datum_t*)) {
  gnutls_datum_t text{};
  ECVOL_RETURN_IF_ERROR(check_call(export_object(object, GNUTLS_X509_FMT_PEM, &text)));
  const std::unique_ptr<unsigned char, void (*)(void*)> owner(text.data, gnutls_free);
  return store_text_file(path, std::string(text.data, text.data + text.size), mode);
}

template <typename Object>
Status read_pem_file(const fs::path& path, Object object,
                     int (*import_object)(Object, const gnutls_datum_t*, gnutls_x509_crt_fmt_t)) {
  const std::string context = fmt::format("cannot read the authority's file '{}'", path.string());
  if (access(path.c_str(), R_OK) != 0) return make_system_error(ErrorCode::kNotFound, errno, context);
  std::string text = read_text_file(path);
  const gnutls_datum_t datum{reinterpret_cast<unsigned char*>(text.data()), static_cast<unsigned>(text.size())};
  return check_call(import_object(object, &datum, GNUTLS_X509_FMT_PEM), context);
}

}  // namespace

Status create_authority(const fs::path& directory) {
  const std::string certificate_path = CredentialFiles(directory).ca_file;
  if (access(certificate_path.c_str(), F_OK) == 0 || access((directory / kAuthorityKeyName).c_str(), F_OK) == 0)
    return make_error(ErrorCode::kAlreadyExists, "'{}' already has an authority's certificate or key",
                      directory.string());
  KeyPair pair;
  ECVOL_RETURN_IF_ERROR(initialize_pair(pair, "ecvol fleet authority",
                                        std::time(nullptr) + kAuthorityValidDayCount * kSecondsPerDay,
                                        /*is_authority=*/true));
  ECVOL_RETURN_IF_ERROR(sign_pair(pair, pair));
  ECVOL_RETURN_IF_ERROR(write_pem_file(directory / kAuthorityKeyName, pair.key, 0600, gnutls_x509_privkey_export2));
  return write_pem_file(certificate_path, pair.certificate, 0644, gnutls_x509_crt_export2);
}

Result<int64_t> issue_certificate(const fs::path& authority_directory, const CertificateRequest& request,
                                  const fs::path& output_directory) {
  ECVOL_RETURN_IF_ERROR(check_certificate_name(request.name, kMaxCommonNameLength));
  if (request.role != Role::kServer && !request.addresses.empty())
    return make_error(ErrorCode::kInvalidArgument, "role {} takes no address", get_role_name(request.role));
  KeyPair authority;
  ECVOL_RETURN_IF_ERROR(
      read_pem_file(CredentialFiles(authority_directory).ca_file, authority.certificate, gnutls_x509_crt_import));
  ECVOL_RETURN_IF_ERROR(
      read_pem_file(authority_directory / kAuthorityKeyName, authority.key, gnutls_x509_privkey_import));
  if (std::error_code error; fs::exists(output_directory / kAuthorityKeyName, error)) {
    return make_error(ErrorCode::kInvalidArgument, "the output directory '{}' holds an authority's key",
                      output_directory.string());
  }
  const int64_t end_time = std::min<int64_t>(std::time(nullptr) + request.valid_day_count * kSecondsPerDay,
                                             gnutls_x509_crt_get_expiration_time(authority.certificate));
  KeyPair pair;
  ECVOL_RETURN_IF_ERROR(initialize_pair(pair, request.name, end_time, /*is_authority=*/false));
  ECVOL_RETURN_IF_ERROR(add_name_part(pair, GNUTLS_OID_X520_ORGANIZATIONAL_UNIT_NAME,
                                      std::string(kRolePrefix) + get_role_name(request.role)));
  ECVOL_RETURN_IF_ERROR(check_call(gnutls_x509_crt_set_key_purpose_oid(pair.certificate, GNUTLS_KP_TLS_WWW_CLIENT, 0)));
  // Without this purpose, the holder cannot pose as a controller.
  if (request.role == Role::kServer) {
    ECVOL_RETURN_IF_ERROR(
        check_call(gnutls_x509_crt_set_key_purpose_oid(pair.certificate, GNUTLS_KP_TLS_WWW_SERVER, 0)));
    ECVOL_RETURN_IF_ERROR(add_server_address(pair, request.name));
    for (const std::string& address : request.addresses) ECVOL_RETURN_IF_ERROR(add_server_address(pair, address));
  }
  ECVOL_RETURN_IF_ERROR(sign_pair(pair, authority));
  const CredentialFiles files(output_directory);
  ECVOL_RETURN_IF_ERROR(write_pem_file(files.ca_file, authority.certificate, 0644, gnutls_x509_crt_export2));
  ECVOL_RETURN_IF_ERROR(write_pem_file(files.key_file, pair.key, 0600, gnutls_x509_privkey_export2));
  ECVOL_RETURN_IF_ERROR(write_pem_file(files.certificate_file, pair.certificate, 0644, gnutls_x509_crt_export2));
  if (request.role != Role::kHost) return end_time;
  // QEMU and libnbd expect these names.
  for (const std::string name : {"cert.pem", "key.pem"}) {
    const fs::path link_path = output_directory / ("client-" + name);
    ECVOL_RETURN_IF_ERROR(remove_file(link_path));
    if (symlink(name.c_str(), link_path.c_str()) != 0)
      return make_system_error(ErrorCode::kUnavailable, errno, "cannot create " + link_path.string());
  }
  return end_time;
}

}  // namespace ecvol
