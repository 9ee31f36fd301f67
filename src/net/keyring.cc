#include "net/keyring.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <filesystem>
#include <utility>

#include "base/file.h"
#include "base/fork_gate.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/log_hook.h"
#include "base/memory_ledger.h"
#include "base/metrics.h"
#include "base/status.h"
#include "net/tls_stream.h"

namespace sheaf {
namespace {

struct FreeCertificates {
  void operator()(STACK_OF(X509) * certificates) const { sk_X509_pop_free(certificates, X509_free); }
};
using Certificates = std::unique_ptr<STACK_OF(X509), FreeCertificates>;

constexpr Duration kReadPatience = 20ms;
constexpr Duration kHungAfter = 5s;
constexpr Duration kWarnEvery = 6h;
constexpr size_t kParsingBytesPerByte = 3;   // of a file with a long revocation list
constexpr int64_t kReplaceAheadSeconds = 5;  // of a bundled authority's end: several looks at the files

std::unique_ptr<BIO, decltype(&BIO_free)> Open(std::string_view pem) {
  return {BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free};
}

// OpenSSL would otherwise ask at the terminal, and wait.
int NoPassphrase(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*data*/) { return -1; }

Status Unusable(const std::string& path, std::string_view why) {
  return Error(Code::kInvalidArgument, "cannot use \"", path, "\": ", why);
}

Result<Certificates> ParseCertificates(std::string_view pem) {
  const auto text = Open(pem);
  Certificates certificates(sk_X509_new_null());
  while (X509* next = text && certificates ? PEM_read_bio_X509_AUX(text.get(), nullptr, NoPassphrase, nullptr)
                                           : nullptr) {
    if (sk_X509_push(certificates.get(), next) != 0) continue;
    X509_free(next);
    certificates.reset();
  }
  const bool whole = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  if (!whole || sk_X509_num(certificates.get()) <= 0)
    return Error(Code::kInvalidArgument, "no certificate, or a damaged one");
  return certificates;
}

Result<Certificates> ParseFile(const std::string& path, std::string_view pem) {
  Result<Certificates> read = ParseCertificates(pem);
  if (!read.ok()) return Unusable(path, read.status().message());
  return read;
}

template <class Predicate>
bool Any(const Certificates& all, Predicate predicate) {
  for (int i = 0; i < sk_X509_num(all.get()); ++i) {
    if (predicate(sk_X509_value(all.get(), i))) return true;
  }
  return false;
}

bool IsRoot(X509* authority) { return X509_self_signed(authority, 0) == 1; }
bool Signed(X509* authority, X509* other) { return X509_check_issued(authority, other) == X509_V_OK; }

// Whether `authority` is, or may be, only the ancestor of another in `all`. Where a chain has a gap, any root
// may lie above it, unless it can sign no authority or has signed `own`.
bool MayBeAncestor(X509* authority, const Certificates& all, X509* own) {
  if (Any(all, [&](X509* other) { return !IsRoot(other) && Signed(authority, other); })) return true;
  const auto lacks_issuer = [&](X509* other) {
    return !Any(all, [&](X509* issuer) { return Signed(issuer, other); });
  };
  return IsRoot(authority) && X509_get_pathlen(authority) != 0 && !Signed(authority, own) &&
         Any(all, lacks_issuer);
}

bool Proves(X509* issuer, X509* holder) {
  const bool is_proven = Signed(issuer, holder) && X509_check_ca(issuer) != 0 &&
                         X509_verify(holder, X509_get0_pubkey(issuer)) == 1;
  ERR_clear_error();
  return is_proven;
}

// Adds to `found` each certificate of `own` on any way from `holder` up to one of `roots`, and returns
// whether there is a way. None passes a key twice, since two roots may have signed each other.
bool FindWaysUp(X509* holder, const Certificates& own, const Certificates& roots,
                std::set<std::string> passed, std::set<X509*>& found) {
  passed.insert(KeyDigest(holder));
  const auto is_next = [&](X509* issuer) {
    return !passed.contains(KeyDigest(issuer)) && Proves(issuer, holder);
  };
  bool has_way = Any(roots, is_next);
  for (int i = 1; i < sk_X509_num(own.get()); ++i) {
    X509* issuer = sk_X509_value(own.get(), i);
    if (IsRoot(issuer) || !is_next(issuer) || !FindWaysUp(issuer, own, roots, passed, found)) continue;
    found.insert(issuer);
    has_way = true;
  }
  return has_way;
}

// Issuers often deliver only a root as the authority, and bundle the rest of the chain with the certificate.
// That chain then counts as listed, so its lowest authority is trusted, and none above or beside it.
void ListOwnIssuers(const Certificates& own, const Certificates& authorities) {
  // A file that names an intermediate has said which it trusts.
  if (Any(authorities, [](X509* listed) { return !IsRoot(listed); })) return;
  std::set<X509*> found;
  FindWaysUp(sk_X509_value(own.get(), 0), own, authorities, {}, found);
  for (int i = 1; i < sk_X509_num(own.get()); ++i) {
    X509* issuer = sk_X509_value(own.get(), i);
    if (found.contains(issuer) && X509_add_cert(authorities.get(), issuer, X509_ADD_FLAG_UP_REF) != 1)
      throw std::bad_alloc();
  }
}

int64_t UnixSecondsOf(const ASN1_TIME* moment) {
  tm parts{};
  ASN1_TIME_to_tm(moment, &parts);
  return timegm(&parts);
}

bool EndsLater(X509* one, X509* other) {
  return ASN1_TIME_compare(X509_get0_notAfter(one), X509_get0_notAfter(other)) > 0;
}

// A name proves nothing, since a root's successor may keep it.
bool HaveOneIssuer(X509* one, X509* other, const Certificates& own, const Certificates& authorities) {
  if (X509_issuer_name_cmp(one, other) != 0) return false;
  const ASN1_OCTET_STRING* key = X509_get0_authority_key_id(one);
  const ASN1_OCTET_STRING* other_key = X509_get0_authority_key_id(other);
  if (key != nullptr && other_key != nullptr) return ASN1_OCTET_STRING_cmp(key, other_key) == 0;
  const auto signed_both = [&](X509* issuer) {
    return X509_verify(one, X509_get0_pubkey(issuer)) == 1 &&
           X509_verify(other, X509_get0_pubkey(issuer)) == 1;
  };
  const bool found = Any(own, signed_both) || Any(authorities, signed_both);
  ERR_clear_error();
  return found;
}

// Exchanges `issuer`, which the caller owns, for its best renewal in `others` that has begun. Not each need
// fit: a holder may name its issuer's serial number.
template <class IsBetter>
X509* Renewed(X509* issuer, X509* holder, const Certificates& others, IsBetter is_better) {
  X509* best = issuer;
  for (int i = 0; i < sk_X509_num(others.get()); ++i) {
    X509* other = sk_X509_value(others.get(), i);
    if (X509_subject_name_cmp(other, issuer) == 0 && KeyDigest(other) == KeyDigest(issuer) &&
        UnixSecondsOf(X509_get0_notBefore(other)) <= time(nullptr) && is_better(other, best) &&
        Signed(other, holder) && X509_check_ca(other) != 0)
      best = other;
  }
  if (best == issuer || X509_up_ref(best) != 1) return issuer;
  X509_free(issuer);
  return best;
}

// OpenSSL takes the first certificate of an authority that fits, and the holder's grant would end with that
// one.
int FindLatestIssuer(X509** issuer, X509_STORE_CTX* check, X509* holder) {
  if (const int found = X509_STORE_CTX_get1_issuer(issuer, check, holder); found != 1) return found;
  *issuer = Renewed(*issuer, holder,
                    Certificates(X509_STORE_CTX_get1_certs(check, X509_get_issuer_name(holder))), EndsLater);
  return 1;
}

// When the last way from `holder` up to a root ends, as far as these files show one.
int64_t ChainEnd(X509* holder, const Certificates& own, const Certificates& authorities, int steps = 6) {
  const int64_t end_unix_s = UnixSecondsOf(X509_get0_notAfter(holder));
  if (steps == 0 || IsRoot(holder)) return end_unix_s;
  std::optional<int64_t> above;
  for (const Certificates* file : {&own, &authorities}) {
    for (int i = 0; i < sk_X509_num(file->get()); ++i) {
      X509* issuer = sk_X509_value(file->get(), i);
      if (Signed(issuer, holder) && UnixSecondsOf(X509_get0_notBefore(issuer)) <= time(nullptr))
        above = std::max(above.value_or(INT64_MIN), ChainEnd(issuer, own, authorities, steps - 1));
    }
  }
  return std::min(end_unix_s, above.value_or(end_unix_s));
}

// Whether every way from `authority` up through `all` meets a revoked certificate.
bool IsRevoked(X509* authority, const Certificates& all, const Revocations& serials, int steps = 6) {
  if (serials.Contains(SerialOf(authority))) return true;
  const auto signed_it = [&](X509* issuer) { return Signed(issuer, authority); };
  if (steps == 0 || IsRoot(authority) || !Any(all, signed_it)) return false;
  return !Any(all,
              [&](X509* issuer) { return signed_it(issuer) && !IsRevoked(issuer, all, serials, steps - 1); });
}

// A caller that holds only the root relies on the chain that it is shown. So the chain stays under that root
// for as long as it is of any use.
void RenewBundle(const Certificates& chain, const Certificates& authorities, int64_t now_unix_s) {
  const auto outlives_its_end = [&](X509* renewal, X509* shown) {
    const int64_t end_unix_s = ChainEnd(shown, chain, authorities);
    return end_unix_s - kReplaceAheadSeconds <= now_unix_s &&
           ChainEnd(renewal, chain, authorities) > end_unix_s;
  };
  const auto is_later_from_its_issuer = [&](X509* renewal, X509* shown) {
    return EndsLater(renewal, shown) && HaveOneIssuer(renewal, shown, chain, authorities);
  };
  for (int i = 1; i < sk_X509_num(chain.get()); ++i) {
    const auto renew = [&](const auto& rule) {
      sk_X509_set(
          chain.get(), i,
          Renewed(sk_X509_value(chain.get(), i), sk_X509_value(chain.get(), i - 1), authorities, rule));
    };
    renew(is_later_from_its_issuer);
    renew(outlives_its_end);
  }
}

// For a caller that holds only roots.
int64_t ShownEnd(const Certificates& chain, const Certificates& authorities) {
  const auto at = [&](int i) { return sk_X509_value(chain.get(), i); };
  const Certificates roots(X509_chain_up_ref(authorities.get()));
  for (int i = sk_X509_num(roots.get()); i-- > 0;) {
    if (!IsRoot(sk_X509_value(roots.get(), i))) X509_free(sk_X509_delete(roots.get(), i));
  }
  int64_t end_unix_s = INT64_MAX;
  for (int i = 1; i < sk_X509_num(chain.get()) && Signed(at(i), at(i - 1)); ++i)
    end_unix_s = std::min(end_unix_s, ChainEnd(at(i), chain, roots));
  return end_unix_s;
}

int VerifyInHandshake(X509_STORE_CTX* check, void* ends) try {
  auto& authorities = *static_cast<AuthorityEnds*>(ends);
  if (!authorities.verified.Verify(check)) return 0;
  const Grant peer = authorities.Limit(Grant::Of(X509_STORE_CTX_get0_chain(check)));
  if (peer.CheckExpiry().ok()) return 1;
  X509_STORE_CTX_set_error(check, peer.is_revoked() ? X509_V_ERR_CERT_REVOKED : X509_V_ERR_CERT_HAS_EXPIRED);
  return 0;
} catch (const std::bad_alloc&) {
  X509_STORE_CTX_set_error(check, X509_V_ERR_OUT_OF_MEM);
  return 0;
}

Status UseOwn(SSL_CTX* context, const Certificates& chain, const Credentials& files, const PemTexts& texts) {
  const auto is_refused = [&](X509* each) {
    return (each == sk_X509_value(chain.get(), 0) ? SSL_CTX_use_certificate(context, each)
                                                  : SSL_CTX_add1_chain_cert(context, each)) != 1;
  };
  if (Any(chain, is_refused)) return Unusable(files.cert, TakeTlsError());
  const auto text = Open(texts.key);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      text ? PEM_read_bio_PrivateKey(text.get(), nullptr, NoPassphrase, nullptr) : nullptr, EVP_PKEY_free);
  if (!key) return Unusable(files.key, Cat(TakeTlsError(), "; a key must have no passphrase"));
  if (SSL_CTX_use_PrivateKey(context, key.get()) != 1 || SSL_CTX_check_private_key(context) != 1)
    return Unusable(files.key, TakeTlsError());
  return {};
}

// `purpose` is OpenSSL's name for what the holder wants to be.
Result<Grant> Verify(SSL_CTX* context, const Certificates& chain, const char* purpose) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  if (!check ||
      X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), sk_X509_value(chain.get(), 0),
                          chain.get()) != 1 ||
      X509_STORE_CTX_set_default(check.get(), purpose) != 1) {
    return Error(Code::kNoSpace, TakeTlsError());
  }
  if (X509_verify_cert(check.get()) == 1) return Grant::Of(X509_STORE_CTX_get0_chain(check.get()));
  ERR_clear_error();
  return Error(Code::kPermissionDenied, X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
}

void ExportEnds(const Keys& keys) {
  ExpiredCertificates().Add(0);
  GetGauge("sheaf_certificate_expiry_timestamp_seconds",
           "When this server's certificate, or its authority's, expires.")
      .Set(static_cast<double>(std::min(keys.own.expires_unix_s, keys.shown_end_unix_s)));
  int64_t next_end_unix_s = INT64_MAX;
  for (const auto& [authority, end_unix_s] : keys.ends->unix_s) {
    if (end_unix_s > time(nullptr)) next_end_unix_s = std::min(next_end_unix_s, end_unix_s);
  }
  GetGauge("sheaf_authority_expiry_timestamp_seconds", "When the next authority that it trusts expires.")
      .Set(static_cast<double>(next_end_unix_s));
}

Status RevokedError(const Credentials& files, const Keys& keys) {
  return Error(Code::kPermissionDenied, files.cert, ": ", keys.own.CheckExpiry().message());
}

// A client's standard error is its host's.
bool MayLog(Role role) { return role != Role::kClient || thread_log_hook != nullptr; }

}  // namespace

Result<PemTexts> PemTexts::Read(const Credentials& files) {
  PemTexts texts;
  for (const auto& [path, text] :
       {std::pair(&files.ca, &texts.ca), {&files.cert, &texts.cert}, {&files.key, &texts.key}}) {
    Result<std::string> read = ReadFile(*path);
    if (!read.ok()) return Unusable(*path, read.status().message());
    *text = *std::move(read);
  }
  return texts;
}

uint64_t PemTexts::Checksum() const {
  return Mix(Mix(sheaf::Checksum(ca)) ^ sheaf::Checksum(cert)) ^ sheaf::Checksum(key);
}

Result<int64_t> EndUnixSeconds(std::string_view pem) {
  SHEAF_ASSIGN(const Certificates chain, ParseCertificates(pem));
  return UnixSecondsOf(X509_get0_notAfter(sk_X509_value(chain.get(), 0)));
}

Grant AuthorityEnds::Limit(Grant peer) const {
  if (const auto end = unix_s.find(peer.authority); end != unix_s.end())
    peer.expires_unix_s = std::min(peer.expires_unix_s, end->second);
  if (revoked.Contains(peer.serial)) peer.expires_unix_s = Grant::kRevoked;
  return peer;
}

Result<Keys> Keys::Load(const Credentials& files, const PemTexts& texts, Role role, bool renewal) {
  const HoldForks hold;
  Keys keys{.checksum = texts.Checksum()};
  SHEAF_ASSIGN(keys.context, TlsStream::NewContext());
  SSL_CTX* context = keys.context.get();

  SHEAF_ASSIGN(const Certificates authorities, ParseFile(files.ca, texts.ca));
  SHEAF_ASSIGN(const Certificates own, ParseFile(files.cert, texts.cert));
  ListOwnIssuers(own, authorities);
  Result<Revocations> revoked = Revocations::Parse(texts.ca);
  if (!revoked.ok()) return Unusable(files.ca, revoked.status().message());
  keys.ends->revoked = *std::move(revoked);
  X509_STORE* trusted = SSL_CTX_get_cert_store(context);
  X509_STORE_set_flags(trusted, X509_V_FLAG_PARTIAL_CHAIN);
  X509_STORE_set_depth(trusted, 0);  // An authority vouches only for what it signed itself.
  X509_STORE_set_get_issuer(trusted, FindLatestIssuer);
  SSL_CTX_set_cert_verify_callback(context, VerifyInHandshake, keys.ends.get());
  const int64_t now_unix_s = time(nullptr);
  for (int i = 0; i < sk_X509_num(authorities.get()); ++i) {
    X509* authority = sk_X509_value(authorities.get(), i);
    const int64_t begins = UnixSecondsOf(X509_get0_notBefore(authority));
    if (begins > now_unix_s) keys.reload_unix_s = std::min(keys.reload_unix_s, begins);
    if (MayBeAncestor(authority, authorities, sk_X509_value(own.get(), 0))) continue;
    if (X509_STORE_add_cert(trusted, authority) != 1) return Unusable(files.ca, TakeTlsError());
    keys.authorities.insert(KeyDigest(authority));
    if (begins > now_unix_s) continue;
    int64_t& end_unix_s = keys.ends->unix_s[KeyDigest(authority)];
    const bool is_revoked = IsRevoked(authority, authorities, keys.ends->revoked);
    end_unix_s = std::max(end_unix_s, is_revoked ? Grant::kRevoked : ChainEnd(authority, own, authorities));
  }

  RenewBundle(own, authorities, now_unix_s);
  SHEAF_TRY(UseOwn(context, own, files, texts));
  const int64_t chain_end_unix_s = ChainEnd(sk_X509_value(own.get(), 0), own, authorities);
  if (const int64_t shown_end_unix_s = ShownEnd(own, authorities);
      role == Role::kRouter && shown_end_unix_s < chain_end_unix_s) {
    keys.shown_end_unix_s = shown_end_unix_s;
    if (shown_end_unix_s - kReplaceAheadSeconds > now_unix_s)
      keys.reload_unix_s = std::min(keys.reload_unix_s, shown_end_unix_s - kReplaceAheadSeconds);
  }
  keys.own = Grant::Of(own.get());
  keys.own.expires_unix_s = chain_end_unix_s;  // What is bundled with it may have been renewed.
  if (const Status valid = keys.own.CheckExpiry(); !valid.ok())
    return Error(Code::kPermissionDenied, files.cert, ": ", valid.message());
  if (ClusterId{.name = keys.own.cluster}.Contradicts({.name = files.cluster})) {
    return Error(Code::kInvalidArgument, files.cert, " is for the cluster ", keys.own.cluster,
                 renewal ? ", but this is " : ", but the configuration names ", files.cluster);
  }

  const auto verify = [&](const char* purpose) -> Status {
    const Result<Grant> verified = Verify(context, own, purpose);
    if (!verified.ok()) {
      return Error(Code::kInvalidArgument, files.cert, " is not valid under ", files.ca, ": ",
                   verified.status().message(), "; the authority that signed it must be in that file");
    }
    keys.own = *verified;
    keys.own.expires_unix_s = std::min(keys.own.expires_unix_s, chain_end_unix_s);
    return {};
  };
  if (role != Role::kClient) {
    if ((keys.own.rights & RightsFor(role)) == 0) {
      return Error(Code::kInvalidArgument, files.cert, " lacks the ", DescribeRights(RightsFor(role)),
                   " right, which a ", DescribeRoles(AnyOf(role)), " needs");
    }
    SHEAF_TRY(verify("ssl_server"));
  }
  keys.own_validity = verify("ssl_client");
  if (role != Role::kClient) SHEAF_TRY(keys.own_validity);
  // A running process must take the list that revokes it, or it would go on serving the others on that list.
  if (keys.ends->Limit(keys.own).is_revoked()) keys.own.expires_unix_s = Grant::kRevoked;
  if (keys.own.is_revoked() && !renewal) return RevokedError(files, keys);
  return keys;
}

Result<Grant> Keys::VerifyClient(std::string_view pem_chain) const {
  SHEAF_ASSIGN(const Certificates chain, ParseCertificates(pem_chain));
  SHEAF_ASSIGN(Grant peer, Verify(context.get(), chain, "ssl_client"));
  return ends->Limit(std::move(peer));
}

Keyring::Keyring(Credentials files, Role role, Keys first) : files_(std::move(files)), role_(role) {
  // The host may change its working directory.
  for (std::string* path : {&files_.ca, &files_.cert, &files_.key}) {
    std::error_code ignored;
    *path = std::filesystem::absolute(*path, ignored);
  }
  Adopt(std::move(first));
}

std::shared_ptr<const Keys> Keyring::current() const {
  const std::lock_guard lock(mutex_);
  return current_;
}

Status Keyring::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void Keyring::Refresh(const std::string& cluster_name, Time now) {
  if (now < next_look_.load()) return;
  const std::unique_lock looking(look_mutex_, std::try_to_lock);
  std::optional<Status> outcome = looking ? Look(cluster_name, now) : std::nullopt;
  if (!outcome) return;
  next_look_ = now + kRefreshInterval;
  WarnOfExpiry(now);
  if (role_ != Role::kClient) ExportEnds(*current());
  if (!outcome->ok()) outcome = outcome->Within("still using the certificates that it last loaded");
  if (!outcome->ok() && trouble().code() != outcome->code() && MayLog(role_)) LogWarning(outcome->message());
  const std::lock_guard lock(mutex_);
  trouble_ = *std::move(outcome);
}

// A server has a gauge for this. Only a thread with the host's hook may speak for a client.
void Keyring::WarnOfExpiry(Time now) {
  if (role_ != Role::kClient || !MayLog(role_) || now < next_warning_) return;
  const std::shared_ptr<const Keys> keys = current();
  const std::chrono::seconds left(keys->own.expires_unix_s - time(nullptr));
  if (left <= 0s || left >= kWarnAhead) return;
  next_warning_ = now + kWarnEvery;
  LogWarning("the certificate of ", keys->own.holder, ", or its authority's, expires in ", left / 1min,
             " minutes: renew ", files_.cert);
}

std::optional<Status> Keyring::Look(const std::string& cluster_name, Time now) {
  Duration patience{};
  if (!reading_.valid()) {
    SHEAF_ASSIGN(reading_, reader_.Start(files_));
    reading_since_ = now;
    patience = kReadPatience;
  }
  if (reading_.wait_for(patience) != std::future_status::ready) {
    if (now - reading_since_ < kHungAfter) return std::nullopt;
    return Error(Code::kUnavailable, "reading ", files_.cert, " or its companions hangs");
  }
  SHEAF_ASSIGN(const PemTexts texts, reading_.get());
  return Take(texts, cluster_name);
}

Status Keyring::Take(const PemTexts& texts, const std::string& cluster_name) {
  if (const auto keys = current(); texts.Checksum() == keys->checksum && time(nullptr) < keys->reload_unix_s)
    return {};
  SHEAF_TRY(
      MemoryAccount().Check(kParsingBytesPerByte * texts.ca.size(), /*is_large=*/false).Within(files_.ca));
  Credentials files = files_;
  files.cluster = cluster_name;
  SHEAF_ASSIGN(Keys keys, Keys::Load(files, texts, role_, /*renewal=*/true));
  if (current()->own_validity.ok()) SHEAF_TRY(keys.own_validity);
  if (keys.own.is_revoked() && !keys.ends->Limit(current()->own).is_revoked())
    return RevokedError(files, keys);
  Adopt(std::move(keys));
  if (MayLog(role_)) LogInfo("reloaded ", files_.cert, " and ", files_.ca);
  return {};
}

void Keyring::Adopt(Keys keys) {
  if (role_ != Role::kClient) ExportEnds(keys);
  auto other = std::make_shared<const Keys>(std::move(keys));
  const std::lock_guard lock(mutex_);
  current_.swap(other);
}

}  // namespace sheaf
