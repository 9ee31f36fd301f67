sheaf_library(cache DEPS sheaf_model)
