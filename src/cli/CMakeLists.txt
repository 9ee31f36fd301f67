sheaf_library(cli DEPS sheaf_batch)
add_subdirectory(commands)
