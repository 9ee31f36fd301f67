include(${PROJECT_SOURCE_DIR}/cmake/grpc.cmake)

sheaf_grpc_library(sheaf_lookup_proto PROTO ${PROJECT_SOURCE_DIR}/proto/sheaf/v1/lookup.proto)
sheaf_grpc_library(sheaf_health_proto PROTO health.proto)
sheaf_grpc_library(sheaf_reflection_proto PROTO reflection.proto)
sheaf_library(grpc DEPS sheaf_net sheaf_batch TEST_DEPS sheaf_lookup_proto sheaf_pki)
target_link_libraries(sheaf_grpc PRIVATE -l:libnghttp2.a sheaf_health_proto sheaf_lookup_proto sheaf_reflection_proto)
