sheaf_library(net DEPS sheaf_model OpenSSL::SSL ${CMAKE_DL_LIBS} TEST_DEPS sheaf_pki)
