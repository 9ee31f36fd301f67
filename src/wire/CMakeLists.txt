sheaf_library(wire DEPS sheaf_net TEST_DEPS sheaf_pki)
