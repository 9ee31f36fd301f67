sheaf_library(control DEPS sheaf_etcd sheaf_net sheaf_planner sheaf_protocol EXCLUDE controller_main.cc)

# Apart, because the etcd client brings in gRPC.
add_library(sheaf_controller STATIC controller_main.cc)
target_link_libraries(sheaf_controller PUBLIC sheaf_control sheaf_config sheaf_etcd_client sheaf_http)
