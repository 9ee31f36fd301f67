#include "net/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "base/status.h"

namespace sheaf {
namespace {

// A record is a header, then in ciphertext the content, its type and any number of zeros, then the tag.
constexpr size_t kHeaderBytes = RecordKey::kHeaderBytes;
constexpr size_t kTrailerBytes = 1 + AesGcm::kTagBytes;
constexpr size_t kLengthOffset = 3;
constexpr std::array<uint8_t, kLengthOffset> kHeaderStart = {SSL3_RT_APPLICATION_DATA, 3, 3};

// A handshake message begins with its type, and its length in three bytes.
constexpr size_t kMessageHeaderBytes = 4;
constexpr size_t kMaxTicketBytes = size_t{129} << 10;
constexpr std::array<uint8_t, 5> kKeyUpdate = {SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};

constexpr size_t kReadBytes = size_t{256} << 10;

size_t LoadBigEndian(ByteSpan bytes) {
  size_t value = 0;
  for (const std::byte byte : bytes) value = (value << 8) | std::to_integer<size_t>(byte);
  return value;
}

// HKDF-Expand-Label, with no context.
void Expand(const TrafficSecret& secret, std::string_view label, std::span<std::byte> out) {
  static EVP_KDF* const kFunction = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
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
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(kFunction),
                                                                          EVP_KDF_CTX_free);
  SHEAF_CHECK(EVP_KDF_derive(context.get(), reinterpret_cast<uint8_t*>(out.data()), out.size(),
                             parameters.data()) == 1);
}

// A TLS 1.3 client finishes its handshake before the server has judged its certificate.
bool RefusesOurCertificate(uint8_t alert) {
  return (alert >= SSL_AD_BAD_CERTIFICATE && alert <= SSL_AD_CERTIFICATE_UNKNOWN) ||
         alert == SSL_AD_UNKNOWN_CA || alert == SSL_AD_ACCESS_DENIED || alert == SSL_AD_DECRYPT_ERROR ||
         alert == SSL_AD_HANDSHAKE_FAILURE || alert == SSL_AD_CERTIFICATE_REQUIRED;
}

}  // namespace

// Keys

TrafficSecret::~TrafficSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

RecordKey::RecordKey(const TrafficSecret& secret, AesGcm::Direction direction)
    : secret_(secret), direction_(direction) {
  Derive();
}

void RecordKey::Derive() {
  AesGcm::Key key{};
  Expand(secret_, "key", key);
  Expand(secret_, "iv", iv_);
  cipher_ = AesGcm::Create(key, direction_);
  OPENSSL_cleanse(key.data(), key.size());
  records_ = 0;
}

void RecordKey::Update() {
  Expand(TrafficSecret(secret_), "traffic upd", secret_.bytes);
  Derive();
}

AesGcm& RecordKey::StartRecord(const std::byte* header) {
  AesGcm::Nonce nonce = iv_;
  for (size_t i = 0; i < sizeof records_; ++i) {
    nonce[nonce.size() - 1 - i] ^= static_cast<std::byte>(records_ >> (8 * i));
  }
  ++records_;
  cipher_->Start(nonce, {header, kHeaderBytes});
  return *cipher_;
}

RecordLayer::RecordLayer(const Settings& settings)
    : is_server_(settings.is_server),
      record_bytes_(settings.record_bytes),
      records_per_key_(settings.records_per_key),
      sending_(settings.sending, AesGcm::Direction::kSeal),
      receiving_(settings.receiving, AesGcm::Direction::kOpen) {
  SHEAF_CHECK(record_bytes_ > 0 && record_bytes_ <= kMaxRecordBytes);
}

// Sending

// Reads pieces as one sequence.
class RecordLayer::Gather {
 public:
  explicit Gather(std::span<const ByteSpan> pieces) : pieces_(pieces) {}

  // At least one byte, which there must be.
  ByteSpan Take(size_t at_most) {
    while (piece_.empty()) piece_ = std::exchange(pieces_, pieces_.subspan(1)).front();
    const size_t size = std::min(at_most, piece_.size());
    return std::exchange(piece_, piece_.subspan(size)).first(size);
  }

 private:
  std::span<const ByteSpan> pieces_;
  ByteSpan piece_;
};

Bytes RecordLayer::Seal(std::span<const ByteSpan> pieces) {
  size_t left = 0;
  for (const ByteSpan piece : pieces) left += piece.size();
  Buffer output(left + (((left / record_bytes_) + 1) * (kHeaderBytes + kTrailerBytes)));
  output.Resize(0);

  for (Gather content(pieces); left > 0;) {
    if ((update_requested_ && update_requested_.exchange(false)) || sending_.records() >= records_per_key_) {
      SealMessage(ContentType::kHandshake, kKeyUpdate, output);
      sending_.Update();
    }
    const size_t size = std::min(left, record_bytes_);
    SealRecord(ContentType::kData, content, size, output);
    left -= size;
  }
  return std::move(output).Freeze();
}

Bytes RecordLayer::SealAlert() {
  Buffer output;
  if (const std::optional<uint8_t> alert = std::exchange(alert_due_, std::nullopt)) {
    SealMessage(ContentType::kAlert, std::array<uint8_t, 2>{SSL3_AL_FATAL, *alert}, output);
  }
  return std::move(output).Freeze();
}

void RecordLayer::SealMessage(ContentType type, std::span<const uint8_t> message, Buffer& output) {
  const std::array<ByteSpan, 1> pieces = {std::as_bytes(message)};
  Gather content(pieces);
  SealRecord(type, content, message.size(), output);
}

void RecordLayer::SealRecord(ContentType type, Gather& content, size_t size, Buffer& output) {
  const size_t length = size + kTrailerBytes;
  const size_t offset = output.size();
  output.Resize(offset + kHeaderBytes + length);
  std::byte* to = output.data() + offset;
  Store(to, kHeaderStart);
  Store(to + kLengthOffset, std::array{static_cast<uint8_t>(length >> 8), static_cast<uint8_t>(length)});

  AesGcm& cipher = sending_.StartRecord(to);
  to += kHeaderBytes;
  while (size > 0) {
    const ByteSpan part = content.Take(size);
    cipher.Update(part, to);
    to += part.size();
    size -= part.size();
  }
  cipher.Update(std::as_bytes(std::span(&type, 1)), to);
  cipher.EndSealing(to + 1);
}

// Receiving

std::span<std::byte> RecordLayer::Space() {
  const size_t pending = end_ - start_;
  if (start_ > 0) std::memmove(input_.data(), input_.data() + start_, pending);
  start_ = 0;
  end_ = pending;
  if (input_.size() < pending + kMaxRecordBytes) input_.Resize(pending + kReadBytes);
  return input_.span().subspan(end_);
}

void RecordLayer::Received(size_t size) {
  end_ += size;
  Consume(0);
}

void RecordLayer::Consume(size_t size) {
  start_ += size;
  if (start_ < end_) return;
  input_ = Buffer();
  start_ = end_ = 0;
}

Result<bool> RecordLayer::Open(FrameReader& frames) {
  SHEAF_TRY(failure_);
  const ByteSpan input = input_.span().subspan(start_, end_ - start_);
  if (input.size() < kHeaderBytes) return false;
  const size_t length = LoadBigEndian(input.first(kHeaderBytes).subspan(kLengthOffset));
  if (static_cast<ContentType>(input[0]) != ContentType::kData) return Reject(SSL_AD_UNEXPECTED_MESSAGE);
  if (length > kMaxRecordBytes + kTrailerBytes) return Reject(SSL_AD_RECORD_OVERFLOW);
  if (length < kTrailerBytes) return Reject(SSL_AD_BAD_RECORD_MAC);
  if (input.size() < kHeaderBytes + length) return false;

  SHEAF_TRY(OpenRecord(input.first(kHeaderBytes + length), frames));
  Consume(kHeaderBytes + length);
  return true;
}

// Any record is opened into the frames' free space, but only authentic data is reported to them. The last
// byte goes elsewhere, so that a frame fits a buffer of exactly its size.
Status RecordLayer::OpenRecord(ByteSpan record, FrameReader& frames) {
  size_t size = record.size() - kHeaderBytes - kTrailerBytes;
  std::byte* const content = frames.Space(size).data();
  std::byte last{};
  AesGcm& cipher = receiving_.StartRecord(record.data());
  cipher.Update(record.subspan(kHeaderBytes, size), content);
  cipher.Update(record.last(kTrailerBytes).first(1), &last);
  if (!cipher.EndOpening(record.last(AesGcm::kTagBytes).data())) return Reject(SSL_AD_BAD_RECORD_MAC);

  while (last == std::byte{0} && size > 0) last = content[--size];
  const auto type = static_cast<ContentType>(last);
  if (!message_.empty() && type != ContentType::kHandshake) return Reject(SSL_AD_UNEXPECTED_MESSAGE);
  records_without_data_ = type == ContentType::kData && size > 0 ? 0 : records_without_data_ + 1;
  if (records_without_data_ > kMaxRecordsWithoutData) return Reject(SSL_AD_UNEXPECTED_MESSAGE);
  if (type == ContentType::kData) {
    frames.Received(size);
    return {};
  }
  if (size == 0 || (type != ContentType::kAlert && type != ContentType::kHandshake)) {
    return Reject(SSL_AD_UNEXPECTED_MESSAGE);
  }
  SHEAF_TRY(type == ContentType::kAlert ? OnAlert({content, size}) : OnHandshake({content, size}));
  frames.Received(0);
  return {};
}

// Every alert ends the connection. A frame that was cut short is never handed over, with an alert or without.
Status RecordLayer::OnAlert(ByteSpan content) {
  if (content.size() != 2) return Reject(SSL_AD_DECODE_ERROR);
  const auto alert = std::to_integer<uint8_t>(content[1]);
  failure_ = Error(
      RefusesOurCertificate(alert) ? Code::kPermissionDenied : Code::kUnavailable,
      "TLS: the peer ended the connection: ",
      alert == SSL_AD_CERTIFICATE_REQUIRED ? "certificate required" : SSL_alert_desc_string_long(alert));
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
    if (!is_update && (is_server_ || type != SSL3_MT_NEWSESSION_TICKET)) {
      return Reject(SSL_AD_UNEXPECTED_MESSAGE);
    }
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
  }
  if (rest.size() < message_.size()) message_ = std::vector(rest.begin(), rest.end());
  return {};
}

Status RecordLayer::Reject(uint8_t alert) {
  alert_due_ = alert;
  failure_ = Error(Code::kUnavailable, "TLS: damaged record: ", SSL_alert_desc_string_long(alert));
  return failure_;
}

}  // namespace sheaf
