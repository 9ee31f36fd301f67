sheaf_library(input DEPS sheaf_base sheaf_model OpenSSL::Crypto)
find_library(ZLIB_ARCHIVE libz.a REQUIRED)
target_link_libraries(sheaf_input PRIVATE ${ZLIB_ARCHIVE})
