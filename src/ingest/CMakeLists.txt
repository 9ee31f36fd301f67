sheaf_library(ingest DEPS sheaf_model)
