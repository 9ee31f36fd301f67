#include "net/revocations.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <memory>
#include <new>

#include "base/status.h"

namespace sheaf {
namespace {

// The hash is of the name's canonical form, so a list may spell it in another string type.
std::string Serial(const X509_NAME* issuer, const ASN1_INTEGER* number) {
  int hashed = 0;
  const uint64_t name = X509_NAME_hash_ex(issuer, nullptr, nullptr, &hashed);
  if (hashed != 1) throw std::bad_alloc();
  return Cat(name, ":",
             std::string_view(reinterpret_cast<const char*>(ASN1_STRING_get0_data(number)),
                              static_cast<size_t>(ASN1_STRING_length(number))));
}

}  // namespace

std::string SerialOf(const X509* certificate) {
  return Serial(X509_get_issuer_name(certificate), X509_get0_serialNumber(certificate));
}

Result<std::set<std::string>> ParseRevocations(std::string_view pem) {
  using List = std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)>;
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  std::set<std::string> serials;
  while (const List list{
      text ? PEM_read_bio_X509_CRL(text.get(), nullptr, nullptr, const_cast<char*>("")) : nullptr,
      X509_CRL_free}) {
    const STACK_OF(X509_REVOKED)* entries = X509_CRL_get_REVOKED(list.get());
    for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i) {
      serials.insert(Serial(X509_CRL_get_issuer(list.get()),
                            X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i))));
    }
  }
  const bool whole = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  if (!whole) return Error(Code::kInvalidArgument, "a revocation list is damaged");
  return serials;
}

}  // namespace sheaf
