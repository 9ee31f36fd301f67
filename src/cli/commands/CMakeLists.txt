sheaf_library(commands EXCLUDE main.cc DEPS
  sheaf_cli
  sheaf_client
  sheaf_cluster
  sheaf_controller
  sheaf_mirror
  sheaf_writer
  sheaf_pki
  sheaf_planner
  sheaf_router
  sheaf_s3
  sheaf_shard
)
set_target_properties(sheaf_commands PROPERTIES COMMON_HEADER <protocol/control_client.h>)

add_executable(sheaf main.cc)
target_link_libraries(sheaf PRIVATE sheaf_commands)
set_target_properties(sheaf PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
