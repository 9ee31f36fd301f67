sheaf_library(batch DEPS sheaf_cache)
# Below -O2 the sums stay in memory, and -O3 only makes more copies of the loops.
set_source_files_properties(dequantize.cc pooler.cc PROPERTIES COMPILE_OPTIONS "-ffp-contract=off;-O2")
