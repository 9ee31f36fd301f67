#include "pki/revoke.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/file.h"
#include "base/status.h"
#include "pki/certificates.h"
#include "pki/pem_files.h"

namespace sheaf {
namespace {

using List = Owned<X509_CRL, X509_CRL_free>;

bool IsListed(const std::string& pem, X509* certificate) {
  const Owned<BIO, BIO_free> text(BIO_new_mem_buf(pem.c_str(), -1));
  while (const List list{PEM_read_bio_X509_CRL(text.get(), nullptr, nullptr, nullptr)}) {
    if (X509_CRL_get0_by_cert(list.get(), nullptr, certificate) != 0) return true;
  }
  ERR_clear_error();
  return false;
}

Result<Certificate> LoadRevocable(const std::string& file, const Identity& authority) {
  SHEAF_ASSIGN(Certificate certificate, LoadCertificate(file));
  if (X509_verify(certificate.get(), authority.key.get()) != 1)
    return Error(Code::kInvalidArgument, file, " was not signed by the authority in that folder");
  if (X509_check_ca(certificate.get()) != 0 ||
      X509_NAME_get_index_by_NID(X509_get_subject_name(certificate.get()), NID_organizationalUnitName, -1) <
          0) {
    return Error(Code::kInvalidArgument, file,
                 " is an authority's own, or for etcd, which reads no such list: replace its authority");
  }
  return certificate;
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
  for (const std::string& file : files) {
    SHEAF_ASSIGN(const Certificate certificate, LoadRevocable(file, authority));
    if (!IsListed(trusted, certificate.get()))
      SHEAF_TRY(Checked(Add(list.get(), certificate.get(), now.get()), Cat("revoke ", file)));
  }
  if (X509_CRL_get_REVOKED(list.get()) == nullptr) return {};

  const X509* issuer = authority.certificate.get();
  SHEAF_TRY(Checked(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
                        X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(issuer)) == 1 &&
                        X509_CRL_set1_lastUpdate(list.get(), now.get()) == 1 &&
                        X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(issuer)) == 1 &&
                        X509_CRL_sign(list.get(), authority.key.get(), EVP_sha256()) > 0 &&
                        PEM_write_bio_X509_CRL(pem.get(), list.get()) == 1,
                    "sign the revocation list"));
  return WriteFile(path, Cat(trusted, trusted.ends_with('\n') ? "" : "\n", Contents(pem.get())));
}

}  // namespace sheaf
