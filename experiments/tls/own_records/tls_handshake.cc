#include "net/tls_handshake.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <algorithm>
#include <system_error>

#include "base/status.h"

namespace sheaf {

namespace {

std::vector<std::string_view> UnitsOf(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  std::vector<std::string_view> units;
  for (int i = -1; (i = X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, i)) >= 0;) {
    const ASN1_STRING* unit = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, i));
    units.emplace_back(reinterpret_cast<const char*>(ASN1_STRING_get0_data(unit)), ASN1_STRING_length(unit));
  }
  return units;
}

}  // namespace

Rights RightsOf(const X509* certificate) {
  Rights rights = 0;
  for (const std::string_view unit : UnitsOf(certificate)) {
    for (const auto& [right, name] : kRightNames) rights |= unit == name ? right : 0;
  }
  return (rights & kNodeRight) != 0 ? rights | kReadRight : rights;
}

std::string ClusterNameOf(const X509* certificate) {
  constexpr std::string_view kPrefix = "cluster:";
  for (const std::string_view unit : UnitsOf(certificate)) {
    if (unit.starts_with(kPrefix)) return std::string(unit.substr(kPrefix.size()));
  }
  return "";
}

std::string TakeTlsError() {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "connection closed";
}

void TlsHandshake::Configure(SSL_CTX* context) {
  SHEAF_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  SHEAF_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  // OpenSSL must neither write a record under the traffic keys, as it would a ticket, nor read one.
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_read_ahead(context, 0);
  // The key log is OpenSSL 3.0's only way to give out the traffic secrets.
  SSL_CTX_set_keylog_callback(context, [](const SSL* ssl, const char* line) {
    static_cast<TlsHandshake*>(SSL_get_app_data(ssl))->NoteSecret(line);
  });
}

BIO* TlsHandshake::NewBio(TlsHandshake* handshake) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "sheaf");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* to, size_t wanted, size_t* taken) {
      ByteSpan& input = static_cast<TlsHandshake*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      *taken = std::min(wanted, input.size());
      if (*taken == 0) {
        BIO_set_retry_read(bio);
        return 0;
      }
      std::memcpy(to, input.data(), *taken);
      input = input.subspan(*taken);
      return 1;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* from, size_t size, size_t* written) {
      Buffer& output = static_cast<TlsHandshake*>(BIO_get_data(bio))->output_;
      output.Resize(output.size() + size);
      std::memcpy(output.data() + output.size() - size, from, size);
      *written = size;
      return 1;
    });
    // NOLINTNEXTLINE(google-runtime-int): OpenSSL's signature
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  SHEAF_CHECK(bio != nullptr);
  BIO_set_data(bio, handshake);
  BIO_set_init(bio, 1);
  return bio;
}

TlsHandshake::TlsHandshake(const Security& security, bool is_server)
    : ssl_(SSL_new(security.context())), is_server_(is_server) {
  SHEAF_CHECK(ssl_ != nullptr);
  BIO* bio = NewBio(this);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_app_data(ssl_, this);
  is_server ? SSL_set_accept_state(ssl_) : SSL_set_connect_state(ssl_);
}

TlsHandshake::~TlsHandshake() { SSL_free(ssl_); }

// "LABEL CLIENT_RANDOM SECRET", with the last two in hexadecimal.
void TlsHandshake::NoteSecret(std::string_view key_log_line) {
  const bool is_servers = key_log_line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_servers && !key_log_line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  auto& secret = (is_servers == is_server_ ? sending_ : receiving_).emplace().bytes;
  size_t size = 0;
  SHEAF_CHECK(OPENSSL_hexstr2buf_ex(reinterpret_cast<uint8_t*>(secret.data()), secret.size(), &size,
                                    key_log_line.data() + key_log_line.rfind(' ') + 1, '\0') == 1 &&
              size == secret.size());
}

Result<std::unique_ptr<RecordLayer>> TlsHandshake::Advance(ByteSpan input) {
  SHEAF_CHECK(input.size() <= kMaxInputBytes);
  input_ = input;
  ERR_clear_error();
  if (const int result = SSL_do_handshake(ssl_); result != 1) {
    if (SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return std::unique_ptr<RecordLayer>();
    if (ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER) {
      return Error(Code::kPermissionDenied, "the peer does not use TLS; is it insecure? (", TakeTlsError(),
                   ")");
    }
    return Error(Code::kPermissionDenied, "TLS: ", TakeTlsError());
  }
  peer_rights_ = RightsOf(SSL_get0_peer_certificate(ssl_));
  peer_cluster_ = ClusterNameOf(SSL_get0_peer_certificate(ssl_));
  if (!is_server_ && (peer_rights_ & kNodeRight) == 0) {
    return Error(Code::kPermissionDenied, "the server's certificate lacks the node right");
  }
  if (SSL_has_pending(ssl_) != 0)
    return Error(Code::kUnavailable, "TLS: the handshake ended within a record");
  return HandOver();
}

std::unique_ptr<RecordLayer> TlsHandshake::HandOver() {
  SHEAF_CHECK(sending_ && receiving_);
  RecordLayer::Settings settings{.sending = *sending_, .receiving = *receiving_, .is_server = is_server_};
  sending_.reset();  // a second layer would repeat the first one's nonces
  receiving_.reset();
  const uint8_t limit = SSL_SESSION_get_max_fragment_length(SSL_get0_session(ssl_));
  if (limit >= TLSEXT_max_fragment_length_512 && limit <= TLSEXT_max_fragment_length_4096) {
    settings.record_bytes = size_t{512} << (limit - TLSEXT_max_fragment_length_512);
  }
  auto records = std::make_unique<RecordLayer>(settings);
  if (!input_.empty()) {
    std::ranges::copy(input_, records->Space().begin());
    records->Received(input_.size());
  }
  return records;
}

}  // namespace sheaf
