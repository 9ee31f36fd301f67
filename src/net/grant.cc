#include "net/grant.h"

#include <openssl/err.h>
#include <openssl/x509.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <memory>
#include <optional>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "base/metrics.h"
#include "base/status.h"
#include "net/revocations.h"

namespace sheaf {
namespace {

constexpr std::array<std::pair<Rights, std::string_view>, 6> kRightNames = {
    {{kReadRight, "read"},
     {kPublishRight, "publish"},
     {kAdminRight, "admin"},
     {kNodeRight, "node"},
     {kRouterRight, "router"},
     {kControllerRight, "controller"}}};
constexpr std::string_view kClusterPrefix = "cluster:";
constexpr std::string_view kModelPrefix = "model:";

// In UTF-8. Nothing if one is not text.
std::optional<std::vector<std::string>> SubjectFields(const X509* certificate, int kind) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  std::vector<std::string> fields;
  for (int i = -1; (i = X509_NAME_get_index_by_NID(subject, kind, i)) >= 0;) {
    unsigned char* text = nullptr;
    const int size = ASN1_STRING_to_UTF8(&text, X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, i)));
    const std::unique_ptr<unsigned char, void (*)(void*)> owner(text, [](void* each) { OPENSSL_free(each); });
    if (size < 0) {
      ERR_clear_error();
      return std::nullopt;
    }
    fields.emplace_back(text, text + size);
  }
  return fields;
}

Rights Implied(Rights named, std::string_view holder) {
  // The first release had only the node right for servers. These are its router.pem, and the node.pem that
  // its controllers held too.
  if (holder == "router" && named == (kNodeRight | kReadRight)) named = kRouterRight;
  if (named == (kNodeRight | kReadRight | kPublishRight)) named |= kControllerRight;
  const Rights roles = named & kServerRights;
  if (roles == 0) return named;
  return roles == kControllerRight ? roles : roles | kReadRight;
}

}  // namespace

std::string DescribeRights(Rights rights) {
  std::string text;
  for (const auto& [right, name] : kRightNames) {
    if ((rights & right) != 0) text += Cat(text.empty() ? "" : " or ", name);
  }
  return text;
}

Grant Grant::Of(const stack_st_X509* chain) {
  const X509* own = sk_X509_value(chain, 0);
  Grant grant;
  const auto names = SubjectFields(own, NID_commonName);
  if (names && !names->empty()) grant.holder = names->back();
  // A field that cannot be read could be a limit, so then none grants anything.
  const auto units = names ? SubjectFields(own, NID_organizationalUnitName) : std::nullopt;
  Rights named = 0;
  for (const std::string_view unit : units.value_or(std::vector<std::string>())) {
    for (const auto& [right, name] : kRightNames) named |= unit == name ? right : 0;
    if (unit.starts_with(kClusterPrefix)) grant.cluster = unit.substr(kClusterPrefix.size());
    if (unit.starts_with(kModelPrefix)) grant.models.patterns.emplace_back(unit.substr(kModelPrefix.size()));
  }
  grant.rights = Implied(named, grant.holder);
  if (grant.models.all() && (grant.rights & kAdminRight) == 0) grant.models = {{kDefaultModelName}};
  if ((grant.rights & kServerRights) != 0 || std::ranges::count(grant.models.patterns, "*") > 0)
    grant.models = {};
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    tm end{};
    ASN1_TIME_to_tm(X509_get0_notAfter(sk_X509_value(chain, i)), &end);  // or else it ended in 1900
    grant.expires_unix_s = std::min<int64_t>(grant.expires_unix_s, timegm(&end));
  }
  grant.authority = KeyDigest(sk_X509_value(chain, sk_X509_num(chain) - 1));
  grant.serial = SerialOf(own);
  return grant;
}

std::string KeyDigest(const X509* certificate) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned size = 0;
  X509_pubkey_digest(certificate, EVP_sha256(), digest.data(), &size);
  return {digest.begin(), digest.begin() + size};
}

bool Grant::SameButForExpiry(const Grant& other) const {
  return std::tie(rights, holder, cluster, authority, models.patterns) ==
         std::tie(other.rights, other.holder, other.cluster, other.authority, other.models.patterns);
}

Status Grant::CheckExpiry() const {
  const int64_t now = time(nullptr);
  if (now < expires_unix_s) return {};
  if (is_revoked())
    return Error(Code::kUnavailable, "the certificate of ", holder, ", or its authority's, is revoked");
  return Error(Code::kUnavailable, "the certificate of ", holder, ", or its authority's, expired ",
               now - expires_unix_s, " s ago");
}

Counter& ExpiredCertificates() {
  return GetCounter("sheaf_expired_certificates_total",
                    "Connections and gRPC calls ended or refused for an expired certificate.");
}

}  // namespace sheaf
