sheaf_library(driver DEPS sheaf_flight)
