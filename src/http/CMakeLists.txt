sheaf_library(http DEPS sheaf_net)
