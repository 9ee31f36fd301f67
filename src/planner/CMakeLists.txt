sheaf_library(planner DEPS sheaf_model)
