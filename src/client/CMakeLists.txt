sheaf_library(client DEPS sheaf_routing)
