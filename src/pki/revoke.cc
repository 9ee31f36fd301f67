#include "pki/revoke.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/file.h"
#include "base/status.h"
#include "pki/certificates.h"
#include "pki/pem_files.h"

namespace sheaf {
namespace {

using List = Owned<X509_CRL, X509_CRL_free>;

// Whether the authority signed the list in `pem`, and `list` now has all its entries.
bool TakeOver(std::string_view pem, const Identity& authority, X509_CRL* list) {
  const Owned<BIO, BIO_free> text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  const List earlier(PEM_read_bio_X509_CRL(text.get(), nullptr, nullptr, nullptr));
  const bool is_own = earlier && X509_CRL_verify(earlier.get(), authority.key.get()) == 1;
  ERR_clear_error();
  if (!is_own) return false;
  const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(earlier.get());
  for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i) {
    X509_REVOKED* entry = X509_REVOKED_dup(sk_X509_REVOKED_value(entries, i));
    if (entry == nullptr || X509_CRL_add0_revoked(list, entry) != 1) return false;
  }
  return true;
}

// All in the file but the authorities that are bundled with them.
Result<std::vector<Certificate>> LoadRevocable(const std::string& file, const Identity& authority) {
  SHEAF_ASSIGN(std::vector<Certificate> all, LoadCertificates(file));
  std::erase_if(all, [](const Certificate& each) { return X509_check_ca(each.get()) != 0; });
  const auto is_foreign = [&](const Certificate& each) {
    return X509_verify(each.get(), authority.key.get()) != 1;
  };
  const auto is_for_etcd = [](const Certificate& each) {
    return X509_NAME_get_index_by_NID(X509_get_subject_name(each.get()), NID_organizationalUnitName, -1) < 0;
  };
  if (std::ranges::any_of(all, is_foreign))
    return Error(Code::kInvalidArgument, "a certificate in ", file,
                 " was not signed by the authority in that folder");
  if (all.empty() || std::ranges::any_of(all, is_for_etcd)) {
    return Error(Code::kInvalidArgument, file,
                 " is an authority's own, or for etcd, which reads no such list: replace its authority");
  }
  return all;
}

bool Has(X509_CRL* list, X509* certificate) {
  const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(list);
  for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i) {
    if (ASN1_INTEGER_cmp(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i)),
                         X509_get0_serialNumber(certificate)) == 0)
      return true;
  }
  return false;
}

bool Add(X509_CRL* list, X509* certificate, ASN1_TIME* now) {
  Owned<X509_REVOKED, X509_REVOKED_free> entry(X509_REVOKED_new());
  return entry && X509_REVOKED_set_serialNumber(entry.get(), X509_get_serialNumber(certificate)) == 1 &&
         X509_REVOKED_set_revocationDate(entry.get(), now) == 1 &&
         X509_CRL_add0_revoked(list, entry.release()) == 1;
}

}  // namespace

Status RevokeCertificates(const std::filesystem::path& dir, const std::vector<std::string>& files) {
  SHEAF_ASSIGN(const Fd lock, LockFolder(dir));
  SHEAF_ASSIGN(const Identity authority, LoadAuthority(dir));
  const std::string path = CertificateFilesOf(dir, kAuthorityName).ca;
  SHEAF_ASSIGN(const std::string trusted, ReadFile(path));

  const List list(X509_CRL_new());
  const Owned<ASN1_TIME, ASN1_TIME_free> now(X509_gmtime_adj(nullptr, 0));
  const Owned<BIO, BIO_free> pem(BIO_new(BIO_s_mem()));
  SHEAF_TRY(Checked(list && now && pem, "make a revocation list"));
  // OpenSSL's own check, and so a proxy's, reads only one list of each authority.
  const std::string rest = WithoutLists(
      trusted, [&](std::string_view earlier) { return TakeOver(earlier, authority, list.get()); });
  bool has_news = false;
  for (const std::string& file : files) {
    SHEAF_ASSIGN(const std::vector<Certificate> certificates, LoadRevocable(file, authority));
    for (const Certificate& certificate : certificates) {
      if (Has(list.get(), certificate.get())) continue;
      SHEAF_TRY(Checked(Add(list.get(), certificate.get(), now.get()), Cat("revoke ", file)));
      has_news = true;
    }
  }
  SHEAF_TRY(WritePlainAuthority(dir));
  if (!has_news) return {};

  const X509* issuer = authority.certificate.get();
  SHEAF_TRY(Checked(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
                        X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer)) == 1 &&
                        X509_CRL_set1_lastUpdate(list.get(), now.get()) == 1 &&
                        X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer)) == 1 &&
                        X509_CRL_sign(list.get(), authority.key.get(), EVP_sha256()) > 0 &&
                        PEM_write_bio_X509_CRL(pem.get(), list.get()) == 1,
                    "sign the revocation list"));
  return WriteFile(path, Cat(rest, rest.ends_with('\n') ? "" : "\n", Contents(pem.get())));
}

}  // namespace sheaf
