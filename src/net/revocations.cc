#include "net/revocations.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <memory>
#include <new>

#include "base/hash.h"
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

// One value in DER.
struct Element {
  static constexpr int kDamaged = -1;
  static constexpr int kExtensions = V_ASN1_CONTEXT_SPECIFIC;  // [0]

  // From the front of `der`.
  static Element Take(std::string_view& der) {
    const auto* const start = reinterpret_cast<const unsigned char*>(der.data());
    const unsigned char* content = start;
    long size = 0;  // NOLINT(google-runtime-int): OpenSSL's type
    int tag = 0;
    int tag_class = 0;
    if ((ASN1_get_object(&content, &size, &tag, &tag_class, std::ssize(der)) & ~V_ASN1_CONSTRUCTED) != 0)
      return {};
    const std::string_view all = der.substr(0, content - start + size);
    der.remove_prefix(all.size());
    return {all[0] & ~V_ASN1_CONSTRUCTED & 0xff, all, all.substr(content - start)};
  }

  template <class Read, class Value>
  std::unique_ptr<Value, void (*)(Value*)> Decode(Read read, void (*release)(Value*)) const {
    const auto* start = reinterpret_cast<const unsigned char*>(all.data());
    return {tag == V_ASN1_SEQUENCE ? read(nullptr, &start, std::ssize(all)) : nullptr, release};
  }

  int tag = kDamaged;  // with its class
  std::string_view all;
  std::string_view content;
};

}  // namespace

std::string SerialOf(const X509* certificate) {
  return Serial(X509_get_issuer_name(certificate), X509_get0_serialNumber(certificate));
}

// RFC 5280, 5.1. OpenSSL takes about 1 KB for each entry of a list that it decodes, so it gets one at a time.
bool Revocations::AddList(std::string_view der) {
  Element whole = Element::Take(der);
  Element body = Element::Take(whole.content);
  const bool is_signed = Element::Take(whole.content).tag == V_ASN1_SEQUENCE &&
                         Element::Take(whole.content).tag == V_ASN1_BIT_STRING;
  if (Element::Take(body.content).tag == V_ASN1_INTEGER) Element::Take(body.content);  // version, algorithm
  const auto issuer = Element::Take(body.content).Decode(d2i_X509_NAME, X509_NAME_free);
  if (!is_signed || !issuer) return false;
  while (!body.content.empty()) {
    Element next = Element::Take(body.content);
    if (next.tag == V_ASN1_UTCTIME || next.tag == V_ASN1_GENERALIZEDTIME || next.tag == Element::kExtensions)
      continue;
    if (next.tag != V_ASN1_SEQUENCE) return false;
    while (!next.content.empty()) {
      const auto entry = Element::Take(next.content).Decode(d2i_X509_REVOKED, X509_REVOKED_free);
      if (!entry) return false;
      checksums_.push_back(Checksum(Serial(issuer.get(), X509_REVOKED_get0_serialNumber(entry.get()))));
    }
  }
  return true;
}

Result<Revocations> Revocations::Parse(std::string_view pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  Revocations all;
  bool whole = true;
  unsigned char* der = nullptr;
  long size = 0;  // NOLINT(google-runtime-int): OpenSSL's type
  while (whole && text &&
         PEM_bytes_read_bio(&der, &size, nullptr, PEM_STRING_X509_CRL, text.get(), nullptr,
                            const_cast<char*>("")) == 1) {
    const std::unique_ptr<unsigned char, void (*)(void*)> owner(der, [](void* data) { OPENSSL_free(data); });
    whole = all.AddList({reinterpret_cast<const char*>(der), static_cast<size_t>(size)});
  }
  whole = whole && ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  if (!whole) return Error(Code::kInvalidArgument, "a revocation list is damaged");
  std::ranges::sort(all.checksums_);
  return all;
}

bool Revocations::Contains(std::string_view serial) const {
  return std::ranges::binary_search(checksums_, Checksum(serial));
}

}  // namespace sheaf
