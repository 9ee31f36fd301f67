sheaf_library(hot DEPS sheaf_batch sheaf_net)
