sheaf_library(net DEPS sheaf_model OpenSSL::SSL TEST_DEPS sheaf_pki)
