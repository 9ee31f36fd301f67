sheaf_library(input DEPS sheaf_base sheaf_model)
