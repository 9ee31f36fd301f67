// A quicker AES-128-GCM for OpenSSL 3.0, which does not use AES on 512-bit vectors: the system's
// intel-ipsec-mb, as an OpenSSL provider. The protocol stays OpenSSL's. journal/transport.md has the figures.
#pragma once

struct ossl_lib_ctx_st;

namespace sheaf {

// Selects the quicker cipher where there is one.
inline constexpr const char* kPreferWideCipher = "?provider=sheaf-wide";

// A library context that has it, apart from the default one, which belongs to the host program. It is never
// freed. Null, which OpenSSL takes for the default context, if intel-ipsec-mb is not installed, if this
// processor or OpenSSL would gain nothing, or if OpenSSL is set to FIPS mode.
ossl_lib_ctx_st* WideCipherContext();

}  // namespace sheaf
