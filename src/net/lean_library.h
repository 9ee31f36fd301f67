// OpenSSL's own algorithms, without those that only slow a handshake down.
#pragma once

struct ossl_lib_ctx_st;

namespace sheaf {

// To read the key in a peer's certificate, OpenSSL 3.0 goes through all the algorithms that it has, anew each
// time. That is a quarter of a handshake. This library context offers the default provider's code, but only
// the decoders, keys and ciphers that a handshake can use (journal/cheaper-handshakes.md).
//
// Null, which stands for the process's own context, with later releases, or if the process has chosen other
// providers or FIPS mode. Call PrepareOpenSsl() first.
ossl_lib_ctx_st* LeanLibrary();

}  // namespace sheaf
