sheaf_library(cli DEPS sheaf_base)
add_subdirectory(commands)
