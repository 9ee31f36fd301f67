sheaf_library(batch DEPS sheaf_cache sheaf_calls)
# -O3 would only make more copies of their loops, which are written in vectors.
set_source_files_properties(dequantize.cc pooler.cc PROPERTIES COMPILE_OPTIONS "-ffp-contract=off;$<$<CONFIG:Release>:-O2>")
