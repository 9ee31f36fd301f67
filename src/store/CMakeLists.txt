sheaf_library(store DEPS sheaf_base sheaf_model)
