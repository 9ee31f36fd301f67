#include "pki/pem_files.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/file.h"
#include "base/status.h"
#include "pki/certificates.h"

namespace sheaf {

Status Checked(bool succeeded, std::string_view what) {
  if (succeeded) return {};
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return Error(Code::kInvalidArgument, "cannot ", what, ": ", reason != nullptr ? reason : "unknown cause");
}

std::string_view Contents(BIO* memory) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(memory, &data);
  return {data, static_cast<size_t>(size)};
}

Result<Certificate> LoadCertificate(const std::string& path) {
  SHEAF_ASSIGN(const std::string text, ReadFile(path));
  const Owned<BIO, BIO_free> pem(BIO_new_mem_buf(text.c_str(), -1));
  Certificate certificate(PEM_read_bio_X509(pem.get(), nullptr, nullptr, nullptr));
  SHEAF_TRY(Checked(certificate != nullptr, Cat("read ", path)));
  return certificate;
}

Result<Identity> LoadAuthority(const std::filesystem::path& dir) {
  const CertificateFiles files = CertificateFilesOf(dir, kAuthorityName);
  Identity authority;
  SHEAF_ASSIGN(authority.certificate, LoadCertificate(files.cert));
  SHEAF_ASSIGN(const std::string text, ReadFile(files.key));
  const Owned<BIO, BIO_free> pem(BIO_new_mem_buf(text.c_str(), -1));
  authority.key.reset(PEM_read_bio_PrivateKey(pem.get(), nullptr, nullptr, nullptr));
  SHEAF_TRY(Checked(authority.key != nullptr, Cat("read ", files.key)));
  SHEAF_TRY(Checked(X509_check_private_key(authority.certificate.get(), authority.key.get()) == 1,
                    Cat("sign with ", files.key)));
  return authority;
}

}  // namespace sheaf
