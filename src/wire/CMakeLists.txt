sheaf_library(wire DEPS sheaf_net)
