sheaf_library(router DEPS sheaf_protocol sheaf_engine sheaf_http sheaf_grpc sheaf_wire TEST_DEPS sheaf_client)
# Until the new read path has replaced the old, both take these tests.
if(SHEAF_TESTS)
  sheaf_add_gtest(router_test TEST_SUFFIX /flights PROPERTIES ENVIRONMENT SHEAF_READ_PATH=flights)
endif()
