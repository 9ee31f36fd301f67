include(${PROJECT_SOURCE_DIR}/cmake/grpc.cmake)

# The interface, without gRPC.
sheaf_library(etcd DEPS sheaf_base EXCLUDE etcd_client.cc)

sheaf_grpc_library(sheaf_etcd_proto PROTO etcd.proto)
add_library(sheaf_etcd_client STATIC etcd_client.cc)
target_link_libraries(sheaf_etcd_client PUBLIC sheaf_etcd PRIVATE sheaf_etcd_proto sheaf_net)
