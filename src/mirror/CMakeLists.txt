sheaf_library(mirror DEPS sheaf_writer)
