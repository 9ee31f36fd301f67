sheaf_library(pki DEPS sheaf_base OpenSSL::Crypto)
