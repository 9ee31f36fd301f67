sheaf_library(shard DEPS sheaf_config sheaf_http sheaf_net sheaf_protocol sheaf_store TEST_DEPS sheaf_fakes)
set_target_properties(sheaf_shard PROPERTIES COMMON_HEADER <shard/node_context.h>)
