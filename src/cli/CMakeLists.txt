sheaf_library(cli DEPS sheaf_model)
add_subdirectory(commands)
