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

Result<std::vector<Certificate>> LoadCertificates(const std::string& path) {
  SHEAF_ASSIGN(const std::string text, ReadFile(path));
  const Owned<BIO, BIO_free> pem(BIO_new_mem_buf(text.c_str(), -1));
  std::vector<Certificate> all;
  while (Certificate next{PEM_read_bio_X509_AUX(pem.get(), nullptr, nullptr, nullptr)})
    all.push_back(std::move(next));
  SHEAF_TRY(Checked(!all.empty() && ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE,
                    Cat("read ", path)));
  ERR_clear_error();
  return all;
}

Result<Certificate> LoadCertificate(const std::string& path) {
  SHEAF_ASSIGN(std::vector<Certificate> all, LoadCertificates(path));
  return std::move(all.front());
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

std::string WithoutLists(std::string_view pem, const std::function<bool(std::string_view)>& takes) {
  std::string rest;
  for (size_t begin = 0; (begin = pem.find("-----BEGIN X509 CRL-----")) != std::string_view::npos;) {
    const size_t end =
        std::min(pem.find('\n', pem.find("-----END X509 CRL-----", begin)), pem.size() - 1) + 1;
    rest += pem.substr(0, takes(pem.substr(begin, end - begin)) ? begin : end);
    pem.remove_prefix(end);
  }
  return rest.append(pem);
}

Status WritePlainAuthority(const std::filesystem::path& dir) {
  SHEAF_ASSIGN(const std::string trusted, ReadFile(CertificateFilesOf(dir, kAuthorityName).ca));
  const std::string plain = WithoutLists(trusted, [](std::string_view /*list*/) { return true; });
  const std::filesystem::path path = dir / "grpc-ca.crt";
  const Result<std::string> present = ReadFile(path);
  return present.ok() && *present == plain ? Status() : WriteFile(path, plain);
}

}  // namespace sheaf
