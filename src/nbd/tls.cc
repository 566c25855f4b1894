#include "nbd/tls.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <gnutls/gnutls.h>
#include <gnutls/x509.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "io/file_descriptor.h"

namespace ecvol::nbd {

struct TlsCredentials {
  ~TlsCredentials() {
    if (psk != nullptr) gnutls_psk_free_server_credentials(psk);
    if (certificate != nullptr) gnutls_certificate_free_credentials(certificate);
    if (priority != nullptr) gnutls_priority_deinit(priority);
  }

  gnutls_priority_t priority = nullptr;
  gnutls_psk_server_credentials_t psk = nullptr;
  gnutls_certificate_credentials_t certificate = nullptr;
  bool requires_client_certificate = false;
  absl::flat_hash_map<std::string, std::string> keys;  // By user name.
};

namespace {

// In TLS 1.3 a pre-shared key rules out AES-256-GCM, whose hash is SHA-384. Clients prefer ChaCha20 next, which is
// several times slower than AES in hardware (journal/tls.md).
constexpr const char* kPriority =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2:+ECDHE-PSK:+DHE-PSK:+PSK:%SERVER_PRECEDENCE:"
    "-CIPHER-ALL:+AES-128-GCM:+AES-256-GCM:+CHACHA20-POLY1305:+CIPHER-ALL";
constexpr size_t kMaxEncryptedBatchSize = 64 * kKiB;

Status check_result(int result, std::string_view context) {
  if (result >= 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", context, gnutls_strerror(result));
}

int look_up_key(gnutls_session_t session, const gnutls_datum_t* user_name, gnutls_datum_t* key) {
  const auto& keys = static_cast<const TlsCredentials*>(gnutls_session_get_ptr(session))->keys;
  const auto entry = keys.find(std::string(user_name->data, user_name->data + user_name->size));
  if (entry == keys.end()) return -1;
  key->data = static_cast<unsigned char*>(gnutls_malloc(entry->second.size()));
  if (key->data == nullptr) return -1;
  key->size = entry->second.copy(reinterpret_cast<char*>(key->data), entry->second.size());
  return 0;
}

Status load_keys(const std::string& path, TlsCredentials& credentials) {
  std::ifstream file(path);
  if (!file)
    return make_system_error(ErrorCode::kInvalidArgument, errno, fmt::format("cannot read PSK file '{}'", path));
  std::string raw_line;
  for (size_t line_number = 1; std::getline(file, raw_line); ++line_number) {
    const std::string line(absl::StripAsciiWhitespace(absl::StripPrefix(raw_line, "\xEF\xBB\xBF")));
    if (line.empty() || line.starts_with('#')) continue;
    const size_t separator = line.rfind(':');
    const std::string key = separator == std::string::npos ? "" : line.substr(separator + 1);
    if (separator == 0 || key.empty() || key.size() % 2 != 0 || !std::ranges::all_of(key, absl::ascii_isxdigit)) {
      return make_error(ErrorCode::kInvalidArgument, "PSK file '{}', line {}: expected USER:HEX_KEY", path,
                        line_number);
    }
    if (!credentials.keys.emplace(line.substr(0, separator), absl::HexStringToBytes(key)).second) {
      return make_error(ErrorCode::kInvalidArgument, "PSK file '{}', line {}: duplicate user", path, line_number);
    }
  }
  if (credentials.keys.empty()) return make_error(ErrorCode::kInvalidArgument, "PSK file '{}' has no keys", path);
  ECVOL_RETURN_IF_ERROR(check_result(gnutls_psk_allocate_server_credentials(&credentials.psk), "cannot set up TLS"));
  gnutls_psk_set_server_credentials_function2(credentials.psk, look_up_key);
  return {};
}

Status load_certificates(const NbdTlsOptions& options, TlsCredentials& credentials) {
  ECVOL_RETURN_IF_ERROR(
      check_result(gnutls_certificate_allocate_credentials(&credentials.certificate), "cannot set up TLS"));
  ECVOL_RETURN_IF_ERROR(check_result(
      gnutls_certificate_set_x509_key_file(credentials.certificate, options.certificate_file.c_str(),
                                           options.key_file.c_str(), GNUTLS_X509_FMT_PEM),
      fmt::format("cannot load certificate '{}' with key '{}'", options.certificate_file, options.key_file)));
  if (options.ca_file.empty()) return {};
  credentials.requires_client_certificate = true;
  const int authority_count =
      gnutls_certificate_set_x509_trust_file(credentials.certificate, options.ca_file.c_str(), GNUTLS_X509_FMT_PEM);
  return check_result(authority_count == 0 ? GNUTLS_E_NO_CERTIFICATE_FOUND : authority_count,
                      fmt::format("cannot load certificate authority '{}'", options.ca_file));
}

std::optional<std::string> get_common_name(const gnutls_datum_t& encoded_certificate) {
  gnutls_x509_crt_t certificate = nullptr;
  if (gnutls_x509_crt_init(&certificate) < 0) return std::nullopt;
  const absl::Cleanup release_certificate = [certificate] { gnutls_x509_crt_deinit(certificate); };
  char name[256];
  size_t length = sizeof(name);
  if (gnutls_x509_crt_import(certificate, &encoded_certificate, GNUTLS_X509_FMT_DER) < 0 ||
      gnutls_x509_crt_get_dn_by_oid(certificate, GNUTLS_OID_X520_COMMON_NAME, 0, 0, name, &length) < 0) {
    return std::nullopt;
  }
  return std::string(name, length);
}

}  // namespace

Result<std::shared_ptr<const TlsCredentials>> load_tls_credentials(const NbdTlsOptions& options) {
  const bool has_certificate = !options.certificate_file.empty();
  if (has_certificate == options.key_file.empty() || (!has_certificate && !options.ca_file.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "X.509 needs both a certificate and a key: certificate='{}' key='{}' authority='{}'",
                      options.certificate_file, options.key_file, options.ca_file);
  }
  if (!has_certificate && options.psk_file.empty()) {
    if (!options.is_required) return nullptr;
    return make_error(ErrorCode::kInvalidArgument, "TLS is required, but neither a PSK file nor a certificate is set");
  }
  auto credentials = std::make_shared<TlsCredentials>();
  ECVOL_RETURN_IF_ERROR(
      check_result(gnutls_priority_init(&credentials->priority, kPriority, nullptr), "cannot set up TLS"));
  if (!options.psk_file.empty()) ECVOL_RETURN_IF_ERROR(load_keys(options.psk_file, *credentials));
  if (has_certificate) ECVOL_RETURN_IF_ERROR(load_certificates(options, *credentials));
  return credentials;
}

TlsSession::TlsSession(std::shared_ptr<const TlsCredentials> credentials, CiphertextSource& source)
    : credentials_(std::move(credentials)), source_(source) {}

TlsSession::~TlsSession() {
  if (session_ != nullptr) gnutls_deinit(session_);
}

Result<std::unique_ptr<TlsSession>> TlsSession::create(std::shared_ptr<const TlsCredentials> credentials,
                                                       CiphertextSource& source) {
  std::unique_ptr<TlsSession> session(new TlsSession(std::move(credentials), source));
  ECVOL_RETURN_IF_ERROR(session->initialize());
  return session;
}

Status TlsSession::initialize() {
  constexpr std::string_view kContext = "cannot create a TLS session";
  ECVOL_RETURN_IF_ERROR(
      check_result(gnutls_init(&session_, GNUTLS_SERVER | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS), kContext));
  ECVOL_RETURN_IF_ERROR(check_result(gnutls_priority_set(session_, credentials_->priority), kContext));
  gnutls_session_set_ptr(session_, const_cast<TlsCredentials*>(credentials_.get()));
  if (credentials_->psk != nullptr) {
    ECVOL_RETURN_IF_ERROR(check_result(gnutls_credentials_set(session_, GNUTLS_CRD_PSK, credentials_->psk), kContext));
  }
  if (credentials_->certificate != nullptr) {
    ECVOL_RETURN_IF_ERROR(
        check_result(gnutls_credentials_set(session_, GNUTLS_CRD_CERTIFICATE, credentials_->certificate), kContext));
  }
  if (credentials_->requires_client_certificate) {
    static char purpose_identifier[] = GNUTLS_KP_TLS_WWW_CLIENT;
    static gnutls_typed_vdata_st purpose{GNUTLS_DT_KEY_PURPOSE_OID, reinterpret_cast<uint8_t*>(purpose_identifier), 0};
    gnutls_certificate_server_set_request(session_, GNUTLS_CERT_REQUIRE);
    gnutls_session_set_verify_cert2(session_, &purpose, 1, 0);
  }
  gnutls_handshake_set_timeout(session_, 0);
  gnutls_transport_set_ptr(session_, this);
  gnutls_transport_set_push_function(session_, [](void* context, const void* data, size_t length) -> ssize_t {
    std::vector<uint8_t>& output = static_cast<TlsSession*>(context)->output_;
    output.insert(output.end(), static_cast<const uint8_t*>(data), static_cast<const uint8_t*>(data) + length);
    return length;
  });
  gnutls_transport_set_pull_function(session_, [](void* context, void* data, size_t length) -> ssize_t {
    auto* const session = static_cast<TlsSession*>(context);
    const size_t received_length = session->source_.receive_ciphertext({static_cast<uint8_t*>(data), length});
    if (received_length > 0) return received_length;
    gnutls_transport_set_errno(session->session_, EAGAIN);
    return -1;
  });
  return {};
}

Result<bool> TlsSession::continue_handshake() {
  const int result = gnutls_handshake(session_);
  if (result == GNUTLS_E_SUCCESS) return true;
  if (gnutls_error_is_fatal(result) == 0) return false;
  gnutls_alert_send_appropriate(session_, result);
  return make_error(ErrorCode::kPermissionDenied, "TLS handshake failed: {}", gnutls_strerror(result));
}

std::optional<std::string> TlsSession::get_identity() const {
  if (gnutls_auth_client_get_type(session_) == GNUTLS_CRD_PSK) {
    gnutls_datum_t user_name{};
    if (gnutls_psk_server_get_username2(session_, &user_name) < 0) return std::nullopt;
    return std::string(user_name.data, user_name.data + user_name.size);
  }
  // Without an authority, a client's certificate has not been verified.
  if (!credentials_->requires_client_certificate) return std::nullopt;
  unsigned certificate_count = 0;
  const gnutls_datum_t* const chain = gnutls_certificate_get_peers(session_, &certificate_count);
  return certificate_count > 0 ? get_common_name(chain[0]) : std::nullopt;
}

std::optional<size_t> TlsSession::decrypt(MutableBytes buffer) {
  const ssize_t result = gnutls_record_recv(session_, buffer.data(), buffer.size());
  if (result > 0) return result;
  if (result == GNUTLS_E_AGAIN || result == GNUTLS_E_INTERRUPTED) return 0;
  return std::nullopt;
}

bool TlsSession::has_decrypted_input() const {
  return gnutls_record_check_pending(session_) > 0;
}

std::optional<size_t> TlsSession::encrypt(std::span<const iovec> buffers) {
  size_t total_length = 0;
  gnutls_record_cork(session_);
  for (const iovec& buffer : buffers) {
    const size_t length = std::min(buffer.iov_len, kMaxEncryptedBatchSize - total_length);
    if (length == 0) break;
    if (gnutls_record_send(session_, buffer.iov_base, length) < 0) return std::nullopt;
    total_length += length;
  }
  if (gnutls_record_uncork(session_, GNUTLS_RECORD_WAIT) < 0) return std::nullopt;
  return total_length;
}

void TlsSession::append_close_notification() {
  gnutls_bye(session_, GNUTLS_SHUT_WR);
}

}  // namespace ecvol::nbd
