#include "net/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <memory>

#include "base/status.h"
#include "net/openssl_host.h"

namespace sheaf {
namespace {

// A record is a header, then in ciphertext the content, its type and any number of zeros, then the tag.
constexpr size_t kHeaderBytes = RecordKey::kHeaderBytes;
constexpr size_t kTrailerBytes = 1 + Aead::kTagBytes;
// The header is these and the length of the rest.
constexpr std::array<uint8_t, 3> kHeaderStart = {SSL3_RT_APPLICATION_DATA, 3, 3};

// A handshake message begins with its type, and its length in three bytes.
constexpr size_t kMessageHeaderBytes = 4;
constexpr size_t kMaxTicketBytes = size_t{129} << 10;
constexpr std::array<uint8_t, 5> kKeyUpdate = {SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};

size_t LoadBigEndian(ByteSpan bytes) {
  size_t value = 0;
  for (const std::byte byte : bytes) value = (value << 8) | std::to_integer<size_t>(byte);
  return value;
}

// These two take bytes that begin with a whole header.
size_t LengthOf(ByteSpan record) {
  return LoadBigEndian(record.first(kHeaderBytes).subspan(kHeaderStart.size()));
}
std::optional<uint8_t> AlertForHeader(ByteSpan record) {
  if (record[1] != std::byte{kHeaderStart[1]}) return SSL_AD_PROTOCOL_VERSION;
  if (record[0] != std::byte{kHeaderStart[0]}) return SSL_AD_UNEXPECTED_MESSAGE;
  if (LengthOf(record) > RecordLayer::kMaxContentBytes + kTrailerBytes) return SSL_AD_RECORD_OVERFLOW;
  if (LengthOf(record) < kTrailerBytes) return SSL_AD_BAD_RECORD_MAC;
  return std::nullopt;
}

// HKDF-Expand-Label, with no context.
bool Expand(const TrafficSecret& secret, std::string_view label, std::span<std::byte> out) {
  if (IsOpenSslGone()) return false;
  const auto octets = [](const char* name, ByteSpan value) {
    return OSSL_PARAM_construct_octet_string(name, const_cast<std::byte*>(value.data()), value.size());
  };
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>("SHA256"), 0),
      octets(OSSL_KDF_PARAM_KEY, secret.bytes),
      octets(OSSL_KDF_PARAM_PREFIX, AsBytes("tls13 ")),
      octets(OSSL_KDF_PARAM_LABEL, AsBytes(label)),
      OSSL_PARAM_construct_end()};
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> function(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr), EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(function.get()),
                                                                          EVP_KDF_CTX_free);
  return context && EVP_KDF_derive(context.get(), reinterpret_cast<uint8_t*>(out.data()), out.size(),
                                   parameters.data()) == 1;
}

// A TLS 1.3 client finishes its handshake before the server has judged its certificate.
bool RefusesOurCertificate(uint8_t alert) {
  return (alert >= SSL_AD_BAD_CERTIFICATE && alert <= SSL_AD_CERTIFICATE_UNKNOWN) ||
         alert == SSL_AD_UNKNOWN_CA || alert == SSL_AD_DECRYPT_ERROR || alert == SSL_AD_CERTIFICATE_REQUIRED;
}

}  // namespace

// Keys

TrafficSecret::~TrafficSecret() { explicit_bzero(bytes.data(), bytes.size()); }

RecordKey::RecordKey(const TrafficSecret& secret) : secret_(secret) {
  usable_ = Derive();  // NOLINT(cppcoreguidelines-prefer-member-initializer): it needs the others
}

RecordKey::~RecordKey() { explicit_bzero(iv_.data(), iv_.size()); }

bool RecordKey::Derive() {
  Aead::Key key{};
  const bool derived = Expand(secret_, "key", key) && Expand(secret_, "iv", iv_) && cipher_.SetKey(key);
  explicit_bzero(key.data(), key.size());
  return derived;
}

void RecordKey::Update() {
  usable_ = usable_ && Expand(TrafficSecret(secret_), "traffic upd", secret_.bytes) && Derive();
  records_ = 0;
}

Aead::Nonce RecordKey::NextNonce() {
  const uint64_t number = records_++;
  Aead::Nonce nonce = iv_;
  for (size_t i = 0; i < sizeof number; ++i)
    nonce[nonce.size() - 1 - i] ^= static_cast<std::byte>(number >> (8 * i));
  return nonce;
}

bool RecordKey::Seal(std::span<const ByteSpan> inner, std::byte* record) {
  size_t length = Aead::kTagBytes;
  for (const ByteSpan piece : inner) length += piece.size();
  Store(record, kHeaderStart);
  Store(record + kHeaderStart.size(),
        std::array{static_cast<uint8_t>(length >> 8), static_cast<uint8_t>(length)});
  usable_ = usable_ && !process_.forked() &&
            cipher_.Seal(NextNonce(), {record, kHeaderBytes}, inner, record + kHeaderBytes);
  return usable_;
}

bool RecordKey::Open(ByteSpan record, std::byte* inner) {
  return usable_ &&
         cipher_.Open(NextNonce(), record.first(kHeaderBytes), record.subspan(kHeaderBytes), inner);
}

RecordLayer::RecordLayer(const Settings& settings)
    : is_server_(settings.is_server),
      content_bytes_(settings.content_bytes),
      records_per_key_(settings.records_per_key),
      sending_(settings.sending),
      receiving_(settings.receiving) {
  SHEAF_CHECK(settings.content_bytes > 0 && settings.content_bytes <= kMaxContentBytes);
}

// Sending

size_t RecordLayer::SealedSize(size_t bytes) const {
  return bytes + (((bytes / content_bytes_) + 1) * (kHeaderBytes + kTrailerBytes));
}

bool RecordLayer::Seal(std::span<const ByteSpan> pieces, Buffer& output) {
  static constexpr auto kType = static_cast<std::byte>(ContentType::kData);
  SHEAF_CHECK(pieces.size() <= kMaxPieces);
  std::array<ByteSpan, kMaxPieces> rest{};
  std::ranges::copy(pieces, rest.begin());
  for (;;) {
    std::array<ByteSpan, kMaxPieces + 1> inner{};
    size_t size = 0;
    for (size_t i = 0; i < kMaxPieces; ++i) {
      inner[i] = rest[i].first(std::min(rest[i].size(), content_bytes_ - size));
      rest[i] = rest[i].subspan(inner[i].size());
      size += inner[i].size();
    }
    if (size == 0) return true;
    inner.back() = {&kType, 1};

    if ((update_requested_ && update_requested_.exchange(false)) || sending_.records() >= records_per_key_) {
      if (!SealMessage(ContentType::kHandshake, kKeyUpdate, output)) return false;
      sending_.Update();
    }
    if (!SealRecord(inner, size, output)) return false;
  }
}

Bytes RecordLayer::SealAlert() {
  Buffer output;
  const std::optional<uint8_t> alert = std::exchange(alert_due_, std::nullopt);
  if (!alert || !SealMessage(ContentType::kAlert, std::array<uint8_t, 2>{SSL3_AL_FATAL, *alert}, output))
    return {};
  return std::move(output).Freeze();
}

bool RecordLayer::SealMessage(ContentType type, std::span<const uint8_t> message, Buffer& output) {
  return SealRecord(std::array<ByteSpan, 2>{std::as_bytes(message), std::as_bytes(std::span(&type, 1))},
                    message.size(), output);
}

bool RecordLayer::SealRecord(std::span<const ByteSpan> inner, size_t content_bytes, Buffer& output) {
  const size_t offset = output.size();
  output.Resize(offset + kHeaderBytes + content_bytes + kTrailerBytes);
  if (sending_.Seal(inner, output.data() + offset)) return true;
  output.Resize(offset);
  return false;
}

// Receiving

std::span<std::byte> RecordLayer::Space(size_t size) {
  const ByteSpan kept = unopened();
  Buffer next(std::max(size, 2 * kept.size()));  // not their sum, so that every read gets the same warm block
  std::ranges::copy(kept, next.data());
  start_ = 0;
  end_ = kept.size();
  input_ = std::move(next);
  return input_.span().subspan(end_);
}

void RecordLayer::Received(size_t size) {
  end_ += size;
  Consume(0);
}

// The large block goes back as soon as it has no whole record, since the rest may be long in coming.
void RecordLayer::Consume(size_t size) {
  start_ += size;
  if (RoomToOpen() > 0) return;
  const ByteSpan kept = unopened();
  Buffer small = kept.empty() ? Buffer() : Buffer(kept.size());
  std::ranges::copy(kept, small.data());
  start_ = 0;
  end_ = kept.size();
  input_ = std::move(small);
}

size_t RecordLayer::RoomToOpen() const {
  const ByteSpan input = unopened();
  if (input.size() < kHeaderBytes) return 0;
  if (AlertForHeader(input)) return 1;  // so that Open() is called, and fails
  return input.size() < kHeaderBytes + LengthOf(input) ? 0 : LengthOf(input) - Aead::kTagBytes;
}

Result<size_t> RecordLayer::Open(std::span<std::byte> room) {
  SHEAF_TRY(failure_);
  size_t size = RoomToOpen();
  SHEAF_CHECK(size > 0 && size <= room.size());
  if (const std::optional<uint8_t> alert = AlertForHeader(unopened())) return Reject(*alert);
  const size_t record_bytes = kHeaderBytes + size + Aead::kTagBytes;
  if (!receiving_.Open(unopened().first(record_bytes), room.data())) return Reject(SSL_AD_BAD_RECORD_MAC);
  Consume(record_bytes);

  // The type is the last byte that is not zero.
  for (--size; size > 0 && room[size] == std::byte{0};) --size;
  const auto type = static_cast<ContentType>(room[size]);
  if (!message_.empty() && type != ContentType::kHandshake) return Reject(SSL_AD_UNEXPECTED_MESSAGE);
  records_without_data_ = type == ContentType::kData && size > 0 ? 0 : records_without_data_ + 1;
  if (records_without_data_ > kMaxRecordsWithoutData)
    return Reject(SSL_AD_UNEXPECTED_MESSAGE, "too many records without data");
  if (type == ContentType::kData) return size;
  if (size == 0 || (type != ContentType::kAlert && type != ContentType::kHandshake))
    return Reject(SSL_AD_UNEXPECTED_MESSAGE);
  SHEAF_TRY(type == ContentType::kAlert ? OnAlert(room.first(size)) : OnHandshake(room.first(size)));
  return size_t{0};
}

// Every alert ends the connection. A frame that was cut short is never handed over, with an alert or without.
Status RecordLayer::OnAlert(ByteSpan content) {
  if (content.size() != 2) return Reject(SSL_AD_DECODE_ERROR);
  const auto alert = std::to_integer<uint8_t>(content[1]);
  failure_ =
      Error(RefusesOurCertificate(alert) ? Code::kPermissionDenied : Code::kUnavailable, "TLS: alert ",
            alert == SSL_AD_CERTIFICATE_REQUIRED ? "certificate required" : SSL_alert_desc_string_long(alert),
            " from the peer");
  return failure_;
}

// Messages may span records and share them, but a key update must end its record.
Status RecordLayer::OnHandshake(ByteSpan content) {
  message_.insert(message_.end(), content.begin(), content.end());
  ByteSpan rest = message_;
  while (rest.size() >= kMessageHeaderBytes) {
    const auto type = std::to_integer<uint8_t>(rest[0]);
    const size_t length = LoadBigEndian(rest.first(kMessageHeaderBytes).subspan(1));
    const bool is_update = type == SSL3_MT_KEY_UPDATE;
    if (!is_update && (is_server_ || type != SSL3_MT_NEWSESSION_TICKET))
      return Reject(SSL_AD_UNEXPECTED_MESSAGE);
    if (is_update ? length != 1 : length > kMaxTicketBytes) return Reject(SSL_AD_DECODE_ERROR);
    if (rest.size() < kMessageHeaderBytes + length) break;
    const ByteSpan body = rest.subspan(kMessageHeaderBytes, length);
    rest = rest.subspan(kMessageHeaderBytes + length);
    if (!is_update) continue;  // sessions are never resumed

    const auto request = std::to_integer<uint8_t>(body[0]);
    if (request > SSL_KEY_UPDATE_REQUESTED) return Reject(SSL_AD_ILLEGAL_PARAMETER);
    if (!rest.empty()) return Reject(SSL_AD_UNEXPECTED_MESSAGE);
    if (request == SSL_KEY_UPDATE_REQUESTED) update_requested_ = true;
    receiving_.Update();
    if (!receiving_.usable()) return Reject(SSL_AD_INTERNAL_ERROR, "cannot derive the next key");
  }
  if (rest.size() < message_.size()) message_ = std::vector(rest.begin(), rest.end());
  return {};
}

Status RecordLayer::Reject(uint8_t alert, std::string_view why) {
  alert_due_ = alert;
  failure_ = Error(Code::kUnavailable, "TLS: ", why, " (", SSL_alert_desc_string_long(alert), ")");
  return failure_;
}

}  // namespace sheaf
