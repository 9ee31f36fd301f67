sheaf_library(view DEPS sheaf_batch sheaf_net sheaf_config)
