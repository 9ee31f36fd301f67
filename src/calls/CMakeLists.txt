sheaf_library(calls DEPS sheaf_flight)
