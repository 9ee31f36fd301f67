sheaf_library(config DEPS sheaf_net sheaf_pki)
