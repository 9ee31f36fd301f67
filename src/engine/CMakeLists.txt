sheaf_library(engine DEPS sheaf_batch sheaf_config)
set_target_properties(sheaf_engine PROPERTIES COMMON_HEADER <engine/batch_runner.h>)
