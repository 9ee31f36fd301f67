sheaf_library(router DEPS sheaf_engine sheaf_http sheaf_grpc TEST_DEPS sheaf_client)
