sheaf_library(protocol DEPS sheaf_base sheaf_config sheaf_model sheaf_net)
