sheaf_library(shard DEPS sheaf_config sheaf_http sheaf_net sheaf_protocol sheaf_store)
