sheaf_library(client DEPS sheaf_engine)
