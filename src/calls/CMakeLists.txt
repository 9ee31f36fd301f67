sheaf_library(calls DEPS sheaf_model sheaf_net)
