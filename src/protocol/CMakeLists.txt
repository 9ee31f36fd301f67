sheaf_library(protocol DEPS sheaf_base sheaf_model sheaf_store)
