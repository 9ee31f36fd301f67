sheaf_library(batch DEPS sheaf_cache sheaf_calls)
set_source_files_properties(pooler.cc PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
