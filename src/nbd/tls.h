// TLS for servers and clients, on GnuTLS.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/status.h"
#include "credentials/role.h"

struct gnutls_session_int;

namespace ecvol {

// STARTTLS is offered if psk_file or certificate_file is set.
struct NbdTlsOptions {
  std::string psk_file;          // Lines of USER:HEX_KEY, as psktool writes and QEMU reads them.
  std::string certificate_file;  // The server's X.509 certificate chain and key, in PEM format.
  std::string key_file;
  std::string ca_file;       // If set, an X.509 client must present a certificate that this authority signed.
  bool is_required = false;  // Refuses every option before STARTTLS with NBD_REP_ERR_TLS_REQD.
};

// A client uses TLS if psk_file or ca_file is set.
struct NbdClientTlsOptions {
  std::string psk_file;          // As on the server.
  std::string user_name;         // Selects a line of psk_file. It may be empty if that has only one.
  std::string ca_file;           // The authority of the server's certificate, which must name the server's address.
  std::string certificate_file;  // The client's own certificate chain and key, if the server requires them.
  std::string key_file;
  bool uses_first_key = false;  // An empty user_name selects the first of several keys.
};

namespace nbd {

// Immutable and shared by all sessions.
struct TlsCredentials;

// Returns null if `options` enables no TLS.
Result<std::shared_ptr<const TlsCredentials>> load_tls_credentials(const NbdTlsOptions& options);
Result<std::shared_ptr<const TlsCredentials>> load_client_tls_credentials(const NbdClientTlsOptions& options);

class CiphertextSource {
 public:
  virtual ~CiphertextSource() = default;
  // Returns the number of bytes received, which is zero if none are available.
  virtual size_t receive_ciphertext(MutableBytes buffer) = 0;
};

// Never blocks: it reads from a CiphertextSource, and leaves the sending of get_output() to the caller.
class TlsSession {
 public:
  // The credentials select the side. A client verifies that the server's certificate is for `server_name`.
  static Result<std::unique_ptr<TlsSession>> create(std::shared_ptr<const TlsCredentials> credentials,
                                                    CiphertextSource& source, std::string server_name = {});
  ~TlsSession();

  // Returns true when the handshake is complete, and false if it needs more input.
  Result<bool> continue_handshake();
  // The authenticated PSK user name, or the common name of the verified client certificate.
  std::optional<std::string> get_identity() const;
  // The role in the verified client certificate.
  std::optional<Role> get_role() const;
  // Returns the number of plaintext bytes, which may be zero, or nothing at the end of the stream and after an error.
  std::optional<size_t> decrypt(MutableBytes buffer);
  // Whether decrypt() has returned only a part of the last record.
  bool has_decrypted_input() const;
  // Appends the records for a prefix of `buffers` to the output and returns its length, or nothing after an error.
  std::optional<size_t> encrypt(std::span<const iovec> buffers);
  void append_close_notification();
  std::vector<uint8_t>& get_output() { return output_; }

 private:
  TlsSession(std::shared_ptr<const TlsCredentials> credentials, CiphertextSource& source);
  Status initialize();
  std::optional<std::string> get_peer_name_part(const char* oid) const;
  bool encrypt_bytes(Bytes data);

  std::shared_ptr<const TlsCredentials> credentials_;
  CiphertextSource& source_;
  std::string server_name_;
  gnutls_session_int* session_ = nullptr;
  std::vector<uint8_t> output_;
};

}  // namespace nbd
}  // namespace ecvol
