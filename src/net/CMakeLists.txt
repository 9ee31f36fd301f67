sheaf_library(net DEPS sheaf_base OpenSSL::SSL TEST_DEPS sheaf_pki)
