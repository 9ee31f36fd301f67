sheaf_library(net DEPS sheaf_model OpenSSL::SSL ${CMAKE_DL_LIBS} TEST_DEPS sheaf_pki)
set_source_files_properties(hello.cc PROPERTIES COMPILE_DEFINITIONS SHEAF_RELEASE="${PROJECT_VERSION}")
