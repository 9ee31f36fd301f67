#include "net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <algorithm>
#include <system_error>

#include "base/status.h"

namespace sheaf {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kRecordOverhead = 22;  // header, content type and tag

}  // namespace

Rights RightsOf(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  Rights rights = 0;
  for (int i = -1; (i = X509_NAME_get_index_by_NID(subject, NID_organizationalUnitName, i)) >= 0;) {
    const ASN1_STRING* unit = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, i));
    const std::string_view text(reinterpret_cast<const char*>(ASN1_STRING_get0_data(unit)),
                                ASN1_STRING_length(unit));
    for (const auto& [right, name] : kRightNames) rights |= text == name ? right : 0;
  }
  return (rights & kNodeRight) != 0 ? rights | kReadRight : rights;
}

std::string TakeTlsError() {
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "connection closed";
}

BIO* TlsSession::NewBio(TlsSession* session) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "sheaf");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* to, size_t wanted, size_t* taken) {
      ByteSpan& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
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
      Buffer& output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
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
  BIO_set_data(bio, session);
  BIO_set_init(bio, 1);
  return bio;
}

TlsSession::TlsSession(const Security& security, bool is_server)
    : ssl_(SSL_new(security.context())), is_server_(is_server) {
  SHEAF_CHECK(ssl_ != nullptr);
  BIO* bio = NewBio(this);
  SSL_set_bio(ssl_, bio, bio);
  is_server ? SSL_set_accept_state(ssl_) : SSL_set_connect_state(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

Result<size_t> TlsSession::Decrypt(std::span<std::byte> out) {
  ERR_clear_error();
  if (!established_) SHEAF_TRY(Handshake());
  size_t total = 0;
  while (established_ && total < out.size() && (!input_.empty() || SSL_pending(ssl_) > 0)) {
    size_t size = 0;
    if (SSL_read_ex(ssl_, out.data() + total, out.size() - total, &size) != 1) SHEAF_TRY(Explain(0));
    total += size;
  }
  return total;
}

Status TlsSession::Handshake() {
  if (const int result = SSL_do_handshake(ssl_); result != 1) return Explain(result);
  peer_rights_ = RightsOf(SSL_get0_peer_certificate(ssl_));
  if (!is_server_ && (peer_rights_ & kNodeRight) == 0) {
    return Error(Code::kPermissionDenied, "the server's certificate lacks the node right");
  }
  established_ = true;
  return {};
}

Status TlsSession::Encrypt(std::span<const ByteSpan> pieces) {
  size_t left = 0;
  for (const ByteSpan piece : pieces) left += piece.size();
  const size_t queued = output_.size();
  output_.Resize(queued + left + (((left / kRecordBytes) + 1) * kRecordOverhead));
  output_.Resize(queued);

  // Every record costs about as much as a kilobyte, so short pieces share one.
  ERR_clear_error();
  std::array<std::byte, kRecordBytes> joined;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t joined_size = 0;
  for (ByteSpan piece : pieces) {
    while (!piece.empty()) {
      const ByteSpan part = piece.first(std::min(piece.size(), kRecordBytes - joined_size));
      piece = piece.subspan(part.size());
      left -= part.size();
      ByteSpan record = part;
      if (part.size() < kRecordBytes) {
        std::ranges::copy(part, joined.begin() + joined_size);
        joined_size += part.size();
        if (joined_size < kRecordBytes && left > 0) continue;
        record = std::span(joined).first(std::exchange(joined_size, 0));
      }
      size_t written = 0;
      if (SSL_write_ex(ssl_, record.data(), record.size(), &written) != 1) {
        return Error(Code::kUnavailable, "TLS: ", TakeTlsError());
      }
    }
  }
  return {};
}

Status TlsSession::Explain(int result) {
  if (SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return {};
  if (ERR_GET_REASON(ERR_peek_error()) == SSL_R_WRONG_VERSION_NUMBER && !established_) {
    return Error(Code::kPermissionDenied, "the peer does not use TLS; is it insecure? (", TakeTlsError(),
                 ")");
  }
  const bool refused = !established_ || ERR_GET_REASON(ERR_peek_error()) >= SSL_AD_REASON_OFFSET;
  return Error(refused ? Code::kPermissionDenied : Code::kUnavailable, "TLS: ", TakeTlsError());
}

}  // namespace sheaf
