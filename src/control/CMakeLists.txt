sheaf_library(control DEPS sheaf_etcd sheaf_net sheaf_planner sheaf_protocol TEST_DEPS control_test_cluster
              EXCLUDE controller_main.cc)

# Apart, because the etcd client brings in gRPC.
add_library(sheaf_controller STATIC controller_main.cc)
target_link_libraries(sheaf_controller PUBLIC sheaf_control sheaf_config sheaf_etcd_client sheaf_http)
set_target_properties(sheaf_control PROPERTIES COMMON_HEADER <control/term.h>)

if(SHEAF_TESTS)
  set_target_properties(control_test PROPERTIES COMMON_HEADER <control/test_cluster.h>)
endif()
