# The logic, which needs no socket.
sheaf_library(control DEPS sheaf_etcd sheaf_planner sheaf_protocol
              EXCLUDE controller_main.cc controller_service.cc leadership.cc)

# The process around it.
add_library(sheaf_controller STATIC controller_main.cc controller_service.cc leadership.cc)
target_link_libraries(sheaf_controller PUBLIC sheaf_control sheaf_config sheaf_etcd_client sheaf_http)
