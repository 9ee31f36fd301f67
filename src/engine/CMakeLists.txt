sheaf_library(engine DEPS sheaf_batch sheaf_config)
