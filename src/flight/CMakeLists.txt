sheaf_library(flight DEPS sheaf_view sheaf_wire)
