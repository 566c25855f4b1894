#include "nbd/tls.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <gnutls/gnutls.h>
#include <gnutls/x509.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "io/file_descriptor.h"

namespace ecvol::nbd {

struct TlsCredentials {
  ~TlsCredentials() {
    if (psk != nullptr) gnutls_psk_free_server_credentials(psk);
    if (client_psk != nullptr) gnutls_psk_free_client_credentials(client_psk);
    if (certificate != nullptr) gnutls_certificate_free_credentials(certificate);
    if (priority != nullptr) gnutls_priority_deinit(priority);
  }

  gnutls_priority_t priority = nullptr;
  gnutls_psk_server_credentials_t psk = nullptr;
  gnutls_psk_client_credentials_t client_psk = nullptr;
  gnutls_certificate_credentials_t certificate = nullptr;
  bool is_client = false;
  bool requires_peer_certificate = false;
  absl::flat_hash_map<std::string, std::string> keys;  // By user name.
  std::string first_user_name;
};

namespace {

// In TLS 1.3 a pre-shared key rules out AES-256-GCM, whose hash is SHA-384. Clients prefer ChaCha20 next, which is
// several times slower than AES in hardware (journal/tls.md).
constexpr const char* kPriority =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:+VERS-TLS1.2:+ECDHE-PSK:+DHE-PSK:+PSK:%SERVER_PRECEDENCE:"
    "-CIPHER-ALL:+AES-128-GCM:+AES-256-GCM:+CHACHA20-POLY1305:+CIPHER-ALL";
constexpr size_t kMaxEncryptedBatchSize = 64 * kKiB;
constexpr size_t kMaxRecordSize = 16 * kKiB;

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

Status read_keys(const std::string& path, TlsCredentials& credentials) {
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
    if (credentials.keys.size() == 1) credentials.first_user_name = line.substr(0, separator);
  }
  if (credentials.keys.empty()) return make_error(ErrorCode::kInvalidArgument, "PSK file '{}' has no keys", path);
  return {};
}

Status load_client_key(const NbdClientTlsOptions& options, TlsCredentials& credentials) {
  ECVOL_RETURN_IF_ERROR(read_keys(options.psk_file, credentials));
  if (options.user_name.empty() && credentials.keys.size() > 1 && !options.uses_first_key) {
    return make_error(ErrorCode::kInvalidArgument, "PSK file '{}' has {} users, and none is selected", options.psk_file,
                      credentials.keys.size());
  }
  const auto entry = credentials.keys.find(options.user_name.empty() ? credentials.first_user_name : options.user_name);
  if (entry == credentials.keys.end())
    return make_error(ErrorCode::kInvalidArgument, "PSK file '{}' has no user '{}'", options.psk_file,
                      options.user_name);
  ECVOL_RETURN_IF_ERROR(
      check_result(gnutls_psk_allocate_client_credentials(&credentials.client_psk), "cannot set up TLS"));
  const gnutls_datum_t key{reinterpret_cast<unsigned char*>(entry->second.data()),
                           static_cast<unsigned>(entry->second.size())};
  return check_result(
      gnutls_psk_set_client_credentials(credentials.client_psk, entry->first.c_str(), &key, GNUTLS_PSK_KEY_RAW),
      "cannot set up TLS");
}

Status load_server_keys(const std::string& path, TlsCredentials& credentials) {
  ECVOL_RETURN_IF_ERROR(read_keys(path, credentials));
  ECVOL_RETURN_IF_ERROR(check_result(gnutls_psk_allocate_server_credentials(&credentials.psk), "cannot set up TLS"));
  gnutls_psk_set_server_credentials_function2(credentials.psk, look_up_key);
  return {};
}

template <typename Options>
Status load_certificates(const Options& options, TlsCredentials& credentials) {
  ECVOL_RETURN_IF_ERROR(
      check_result(gnutls_certificate_allocate_credentials(&credentials.certificate), "cannot set up TLS"));
  if (!options.certificate_file.empty()) {
    ECVOL_RETURN_IF_ERROR(check_result(
        gnutls_certificate_set_x509_key_file(credentials.certificate, options.certificate_file.c_str(),
                                             options.key_file.c_str(), GNUTLS_X509_FMT_PEM),
        fmt::format("cannot load certificate '{}' with key '{}'", options.certificate_file, options.key_file)));
  }
  if (options.ca_file.empty()) return {};
  credentials.requires_peer_certificate = true;
  const int authority_count =
      gnutls_certificate_set_x509_trust_file(credentials.certificate, options.ca_file.c_str(), GNUTLS_X509_FMT_PEM);
  return check_result(authority_count == 0 ? GNUTLS_E_NO_CERTIFICATE_FOUND : authority_count,
                      fmt::format("cannot load certificate authority '{}'", options.ca_file));
}

std::optional<std::string> get_name_part(const gnutls_datum_t& encoded_certificate, const char* oid) {
  gnutls_x509_crt_t certificate = nullptr;
  if (gnutls_x509_crt_init(&certificate) < 0) return std::nullopt;
  const absl::Cleanup release_certificate = [certificate] { gnutls_x509_crt_deinit(certificate); };
  char name[256];
  size_t length = sizeof(name);
  if (gnutls_x509_crt_import(certificate, &encoded_certificate, GNUTLS_X509_FMT_DER) < 0 ||
      gnutls_x509_crt_get_dn_by_oid(certificate, oid, 0, 0, name, &length) < 0) {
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
  if (!options.psk_file.empty()) ECVOL_RETURN_IF_ERROR(load_server_keys(options.psk_file, *credentials));
  if (has_certificate) ECVOL_RETURN_IF_ERROR(load_certificates(options, *credentials));
  return credentials;
}

Result<std::shared_ptr<const TlsCredentials>> load_client_tls_credentials(const NbdClientTlsOptions& options) {
  const std::pair<bool, const char*> violations[] = {
      {!options.psk_file.empty() && !options.ca_file.empty(),
       "TLS takes a PSK file or a certificate authority, not both"},
      {!options.user_name.empty() && options.psk_file.empty(), "a TLS user needs a PSK file"},
      {options.certificate_file.empty() != options.key_file.empty(), "X.509 needs both a certificate and a key"},
      {!options.certificate_file.empty() && options.ca_file.empty(),
       "a client certificate needs a certificate authority"}};
  for (const auto& [is_violated, message] : violations) {
    if (is_violated) return Status(ErrorCode::kInvalidArgument, message);
  }
  if (options.psk_file.empty() && options.ca_file.empty()) return nullptr;
  auto credentials = std::make_shared<TlsCredentials>();
  credentials->is_client = true;
  ECVOL_RETURN_IF_ERROR(
      check_result(gnutls_priority_init(&credentials->priority, kPriority, nullptr), "cannot set up TLS"));
  ECVOL_RETURN_IF_ERROR(options.psk_file.empty() ? load_certificates(options, *credentials)
                                                 : load_client_key(options, *credentials));
  return credentials;
}

TlsSession::TlsSession(std::shared_ptr<const TlsCredentials> credentials, CiphertextSource& source)
    : credentials_(std::move(credentials)), source_(source) {}

TlsSession::~TlsSession() {
  if (session_ != nullptr) gnutls_deinit(session_);
}

Result<std::unique_ptr<TlsSession>> TlsSession::create(std::shared_ptr<const TlsCredentials> credentials,
                                                       CiphertextSource& source, std::string server_name) {
  std::unique_ptr<TlsSession> session(new TlsSession(std::move(credentials), source));
  session->server_name_ = std::move(server_name);
  ECVOL_RETURN_IF_ERROR(session->initialize());
  return session;
}

Status TlsSession::initialize() {
  constexpr std::string_view kContext = "cannot create a TLS session";
  const unsigned side = credentials_->is_client ? GNUTLS_CLIENT : GNUTLS_SERVER;
  ECVOL_RETURN_IF_ERROR(check_result(gnutls_init(&session_, side | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS), kContext));
  ECVOL_RETURN_IF_ERROR(check_result(gnutls_priority_set(session_, credentials_->priority), kContext));
  gnutls_session_set_ptr(session_, const_cast<TlsCredentials*>(credentials_.get()));
  if (credentials_->psk != nullptr) {
    ECVOL_RETURN_IF_ERROR(check_result(gnutls_credentials_set(session_, GNUTLS_CRD_PSK, credentials_->psk), kContext));
  }
  if (credentials_->client_psk != nullptr) {
    ECVOL_RETURN_IF_ERROR(
        check_result(gnutls_credentials_set(session_, GNUTLS_CRD_PSK, credentials_->client_psk), kContext));
  }
  if (credentials_->certificate != nullptr) {
    ECVOL_RETURN_IF_ERROR(
        check_result(gnutls_credentials_set(session_, GNUTLS_CRD_CERTIFICATE, credentials_->certificate), kContext));
  }
  if (credentials_->requires_peer_certificate && credentials_->is_client) {
    gnutls_session_set_verify_cert(session_, server_name_.c_str(), 0);
  } else if (credentials_->requires_peer_certificate) {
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
  if (result == GNUTLS_E_SUCCESS) {
    // In TLS 1.3 a server may ignore the offered key, and present a certificate that this client cannot verify.
    if (credentials_->client_psk == nullptr || gnutls_auth_get_type(session_) == GNUTLS_CRD_PSK) return true;
    return Status(ErrorCode::kPermissionDenied, "TLS handshake failed: the server did not use the pre-shared key");
  }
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
  return get_peer_name_part(GNUTLS_OID_X520_COMMON_NAME);
}

std::optional<Role> TlsSession::get_role() const {
  const std::string unit = get_peer_name_part(GNUTLS_OID_X520_ORGANIZATIONAL_UNIT_NAME).value_or("");
  return unit.starts_with(kRolePrefix) ? parse_role(unit.substr(kRolePrefix.size())) : std::nullopt;
}

std::optional<std::string> TlsSession::get_peer_name_part(const char* oid) const {
  // Without an authority, a client's certificate has not been verified.
  if (!credentials_->requires_peer_certificate) return std::nullopt;
  unsigned certificate_count = 0;
  const gnutls_datum_t* const chain = gnutls_certificate_get_peers(session_, &certificate_count);
  return certificate_count > 0 ? get_name_part(chain[0], oid) : std::nullopt;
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

// Small buffers share a record. gnutls_record_cork() would do that too, but it discards a pending key update.
std::optional<size_t> TlsSession::encrypt(std::span<const iovec> buffers) {
  std::array<uint8_t, kMaxRecordSize> record;
  size_t record_length = 0;
  size_t total_length = 0;
  for (const iovec& buffer : buffers) {
    Bytes data(static_cast<const uint8_t*>(buffer.iov_base),
               std::min(buffer.iov_len, kMaxEncryptedBatchSize - total_length));
    if (data.empty()) break;
    total_length += data.size();
    while (!data.empty()) {
      const Bytes part = data.first(std::min(data.size(), kMaxRecordSize - record_length));
      data = data.subspan(part.size());
      if (part.size() == kMaxRecordSize) {
        if (!encrypt_bytes(part)) return std::nullopt;
        continue;
      }
      std::ranges::copy(part, record.begin() + record_length);
      record_length += part.size();
      if (record_length == kMaxRecordSize && !encrypt_bytes({record.data(), std::exchange(record_length, 0)}))
        return std::nullopt;
    }
  }
  return encrypt_bytes({record.data(), record_length}) ? std::optional(total_length) : std::nullopt;
}

// The peer may have negotiated smaller records.
bool TlsSession::encrypt_bytes(Bytes data) {
  while (!data.empty()) {
    const ssize_t length = gnutls_record_send(session_, data.data(), data.size());
    if (length <= 0) return false;
    data = data.subspan(length);
  }
  return true;
}

void TlsSession::append_close_notification() {
  gnutls_bye(session_, GNUTLS_SHUT_WR);
}

}  // namespace ecvol::nbd
