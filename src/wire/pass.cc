#include "wire/pass.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <sys/random.h>

#include <algorithm>
#include <atomic>
#include <cerrno>

#include "net/keyring.h"
#include "net/openssl_host.h"

namespace sheaf {
namespace {

// A server whose certificate is renewed again and again still keeps only so many.
constexpr size_t kMostSecrets = 8;

template <class T>
ByteSpan BytesOf(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

uint64_t StartOf(const std::string& digest) {
  uint64_t start = 0;
  std::memcpy(&start, digest.data(), std::min(sizeof start, digest.size()));
  return start;
}

// HKDF-Expand with SHA-256. Its context is the label, a zero byte and the data.
std::optional<PassKey> Expand(const PassKey& key, std::string_view label, ByteSpan data) {
  if (IsOpenSslGone()) return std::nullopt;
  std::string info = Cat(label, '\0', AsText(data));
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters = {
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>("SHA256"), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, const_cast<std::byte*>(key.data()), key.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()),
      OSSL_PARAM_construct_end()};
  static std::atomic<EVP_KDF*> function = nullptr;  // never freed
  if (function == nullptr) {
    EVP_KDF* const fetched = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr);
    if (EVP_KDF* none = nullptr; !function.compare_exchange_strong(none, fetched)) EVP_KDF_free(fetched);
  }
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(function),
                                                                          EVP_KDF_CTX_free);
  PassKey derived{};
  if (!context || EVP_KDF_derive(context.get(), reinterpret_cast<uint8_t*>(derived.data()), derived.size(),
                                 parameters.data()) != 1) {
    return std::nullopt;
  }
  return derived;
}

}  // namespace

void DrawSecret(std::span<std::byte> secret) {
  while (!secret.empty()) {
    const ssize_t drawn = getrandom(secret.data(), secret.size(), 0);
    SHEAF_CHECK(drawn >= 0 || errno == EINTR);
    secret = secret.subspan(static_cast<size_t>(std::max<ssize_t>(drawn, 0)));
  }
}

CertificateMark CertificateMark::Of(const Grant& grant) {
  return {Revocations::NameOf(grant.serial), StartOf(grant.authority), grant.expires_unix_s};
}

Trust::Judge Trust::JudgeBy(std::shared_ptr<const Keys> keys) {
  return [keys = std::move(keys)](const CertificateMark& mark) {
    if (!keys) return mark.expires_unix_s;
    if (keys->ends->revoked.Contains(mark.serial)) return Grant::kRevoked;
    for (const auto& [authority, ends_unix_s] : keys->ends->unix_s) {
      if (StartOf(authority) == mark.authority) return std::min(mark.expires_unix_s, ends_unix_s);
    }
    return Grant::kRevoked;
  };
}

void Trust::Replace(Judge judge, Time now) {
  earlier_ = std::exchange(judge_, std::move(judge));
  grace_ends_ = now + kGrace;
}

bool Trust::Age(Time now) { return now >= grace_ends_ && std::exchange(earlier_, nullptr) != nullptr; }

Trust::Term Trust::TermOf(std::initializer_list<CertificateMark> marks) const {
  Term term{INT64_MAX, INT64_MAX};
  for (const CertificateMark& mark : marks) {
    const int64_t until = judge_(mark);
    term.good_until_unix_s = std::min(term.good_until_unix_s, until);
    term.ends_unix_s = std::min(term.ends_unix_s, earlier_ ? std::max(until, earlier_(mark)) : until);
  }
  return term;
}

std::string Pass::Write() const {
  std::string bytes = Cat(AsText(BytesOf(holder)), AsText(host), is_server ? '\1' : '\0');
  for (const std::string* text : {&name, &model, &release}) {
    SHEAF_CHECK(text->size() <= kMaxTextBytes);
    bytes += static_cast<char>(text->size());
    bytes += *text;
  }
  return bytes;
}

std::optional<Pass> Pass::Read(ByteSpan bytes) {
  constexpr size_t kFlagAt = sizeof holder + sizeof host;
  if (bytes.size() <= kFlagAt || bytes[kFlagAt] > std::byte{1}) return std::nullopt;
  Pass pass{.holder = Load<CertificateMark>(bytes.data()),
            .host = Load<HostAddress>(&bytes[sizeof holder]),
            .is_server = bytes[kFlagAt] == std::byte{1}};
  bytes = bytes.subspan(kFlagAt + 1);
  for (std::string* text : {&pass.name, &pass.model, &pass.release}) {
    if (bytes.empty()) return std::nullopt;
    const auto size = std::to_integer<size_t>(bytes[0]);
    if (size > kMaxTextBytes || size >= bytes.size()) return std::nullopt;
    *text = AsText(bytes.subspan(1, size));
    bytes = bytes.subspan(1 + size);
  }
  return bytes.empty() ? std::optional(pass) : std::nullopt;
}

std::optional<PassKey> DeriveIssuerKey(const PassKey& secret, const Permit& permit) {
  return Expand(secret, "sheaf issuer", BytesOf(permit));
}

std::optional<PassKey> DerivePassKey(const PassKey& issuer_key, ByteSpan pass) {
  return Expand(issuer_key, "sheaf pass", pass);
}

std::optional<SenderKeys> DeriveSenderKeys(const PassKey& pass_key, const SenderId& sender) {
  static_assert(sizeof(SenderKeys) == sizeof(PassKey));
  const std::optional<PassKey> both = Expand(pass_key, "sheaf keys", sender);
  return both ? std::optional(std::bit_cast<SenderKeys>(*both)) : std::nullopt;
}

Secrets::Secret::~Secret() { explicit_bzero(key.data(), key.size()); }

bool Secrets::Update(Time now, const CertificateMark& own, uint64_t cluster, const Draw& draw) {
  if (std::exchange(cluster_, cluster) != cluster) secrets_.clear();
  const bool dropped =
      std::erase_if(secrets_, [&](const Secret& secret) { return now >= secret.drawn + (2 * kPeriod); }) > 0;
  if (!secrets_.empty() && now < newest().drawn + kPeriod && newest().holder == own) return dropped;
  if (secrets_.size() == kMostSecrets) secrets_.erase(secrets_.begin());
  Secret& secret = secrets_.emplace_back();
  draw(std::as_writable_bytes(std::span(&secret.name, 1)));
  draw(secret.key);
  secret.holder = own;
  secret.drawn = now;
  return true;
}

const Secrets::Secret* Secrets::Find(uint64_t name) const {
  const auto found = std::ranges::find(secrets_, name, &Secret::name);
  return found == secrets_.end() ? nullptr : &*found;
}

}  // namespace sheaf
