#include "net/verified_chains.h"

#include <openssl/ssl.h>
#include <openssl/x509.h>

#include "base/fork_gate.h"
#include "net/openssl_host.h"

namespace sheaf {
namespace {

void FreeChain(STACK_OF(X509) * chain) {
  const HoldForks hold;
  if (!IsOpenSslGone()) sk_X509_pop_free(chain, X509_free);
}

bool IsInDate(const STACK_OF(X509) * chain) {
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    const X509* each = sk_X509_value(chain, i);
    if (X509_cmp_current_time(X509_get0_notBefore(each)) >= 0 ||
        X509_cmp_current_time(X509_get0_notAfter(each)) <= 0)
      return false;
  }
  return true;
}

}  // namespace

bool VerifiedChains::Verify(X509_STORE_CTX* check) {
  const auto* ssl =
      static_cast<const SSL*>(X509_STORE_CTX_get_ex_data(check, SSL_get_ex_data_X509_STORE_CTX_idx()));
  Subject subject({}, SSL_is_server(ssl) == 1);
  if (X509_digest(X509_STORE_CTX_get0_cert(check), EVP_sha256(), subject.first.data(), nullptr) != 1)
    throw std::bad_alloc();
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    if (const auto known = chains_.find(subject); known != chains_.end() && IsInDate(known->second.get())) {
      STACK_OF(X509)* chain = X509_chain_up_ref(known->second.get());
      if (chain == nullptr) throw std::bad_alloc();
      X509_STORE_CTX_set0_verified_chain(check, chain);
      return true;
    }
  }
  if (X509_verify_cert(check) != 1) return false;
  std::shared_ptr<STACK_OF(X509)> chain(X509_STORE_CTX_get1_chain(check), FreeChain);
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock && chain) {
    if (chains_.size() == kMostKept) chains_.clear();
    chains_[subject] = std::move(chain);
  }
  return true;
}

}  // namespace sheaf
