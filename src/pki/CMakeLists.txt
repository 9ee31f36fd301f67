sheaf_library(pki DEPS sheaf_model OpenSSL::Crypto)
