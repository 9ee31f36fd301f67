sheaf_library(model DEPS sheaf_base)
