sheaf_library(input DEPS sheaf_base sheaf_batch sheaf_model OpenSSL::Crypto)
find_library(ZLIB_ARCHIVE libz.a REQUIRED)
target_link_libraries(sheaf_input PRIVATE ${ZLIB_ARCHIVE})
# A fused multiply and add would round otherwise than PyTorch does. Below AVX-512, GCC vectorises
# the rounding to float16 only if no sum can trap.
set_source_files_properties(float_rows.cc PROPERTIES COMPILE_OPTIONS "-ffp-contract=off;-fno-trapping-math")
