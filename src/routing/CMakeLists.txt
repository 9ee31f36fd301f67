sheaf_library(routing DEPS sheaf_config sheaf_model)
