sheaf_library(batch DEPS sheaf_cache sheaf_calls)
