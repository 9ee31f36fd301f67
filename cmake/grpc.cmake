# gRPC and protobuf, linked statically so that the programs need only glibc and OpenSSL.
# Debian's archives are not position-independent: keep them out of shared libraries and the wheel.
include_guard(GLOBAL)

find_package(PkgConfig REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Threads REQUIRED)
# The generators must match the libraries, whatever else is on PATH.
pkg_get_variable(protobuf_prefix protobuf prefix)
find_program(SHEAF_PROTOC protoc HINTS ${protobuf_prefix}/bin REQUIRED)
find_program(SHEAF_GRPC_PLUGIN grpc_cpp_plugin HINTS ${protobuf_prefix}/bin REQUIRED)

# find_package(gRPC) would link the shared libraries.
pkg_check_modules(SHEAF_GRPC REQUIRED QUIET grpc++ protobuf)
set(archives ${SHEAF_GRPC_STATIC_LIBRARIES})
list(REMOVE_DUPLICATES archives)
list(REMOVE_ITEM archives ssl crypto dl rt m pthread atomic)
list(TRANSFORM archives REPLACE "(.+)" "-l:lib\\1.a")
list(JOIN archives "," archives)

add_library(grpc_static INTERFACE)
add_library(sheaf::grpc_static ALIAS grpc_static)
target_link_libraries(grpc_static INTERFACE "-Wl,--start-group,${archives},--end-group" OpenSSL::SSL
                                            OpenSSL::Crypto Threads::Threads ${CMAKE_DL_LIBS})

add_library(grpc_outlives_main STATIC ${CMAKE_CURRENT_LIST_DIR}/grpc_outlives_main.cc)
target_link_libraries(grpc_outlives_main PRIVATE OpenSSL::Crypto)
target_link_libraries(grpc_static INTERFACE grpc_outlives_main -Wl,--undefined=SheafKeepOpenSslAtExit)

if(SHEAF_TSAN)
  add_library(grpc_threads_under_tsan STATIC ${CMAKE_CURRENT_LIST_DIR}/grpc_threads_under_tsan.cc)
  target_include_directories(grpc_threads_under_tsan PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(grpc_static INTERFACE grpc_threads_under_tsan -Wl,--wrap=pthread_create)
endif()

# All that protoc writes, for tools that read the sources without building them.
add_custom_target(generated_sources)

# sheaf_grpc_library(NAME PROTO file.proto): a static library of the file's messages and stubs, whose headers
# are included as "file.pb.h" and "file.grpc.pb.h".
function(sheaf_grpc_library name)
  cmake_parse_arguments(ARG "" "PROTO" "" ${ARGN})
  cmake_path(ABSOLUTE_PATH ARG_PROTO)
  cmake_path(GET ARG_PROTO STEM stem)
  cmake_path(GET ARG_PROTO PARENT_PATH proto_dir)
  set(out ${CMAKE_CURRENT_BINARY_DIR}/${name})
  file(MAKE_DIRECTORY ${out})
  add_custom_command(
    OUTPUT ${out}/${stem}.pb.cc ${out}/${stem}.pb.h ${out}/${stem}.grpc.pb.cc ${out}/${stem}.grpc.pb.h
    COMMAND ${SHEAF_PROTOC} -I${proto_dir} --cpp_out=${out} --grpc_out=${out}
            --plugin=protoc-gen-grpc=${SHEAF_GRPC_PLUGIN} ${ARG_PROTO}
    DEPENDS ${ARG_PROTO}
    VERBATIM)
  add_custom_target(${name}_sources DEPENDS ${out}/${stem}.pb.cc)
  add_dependencies(generated_sources ${name}_sources)
  add_library(${name} STATIC ${out}/${stem}.pb.cc ${out}/${stem}.grpc.pb.cc)
  add_dependencies(${name} ${name}_sources)
  target_include_directories(${name} SYSTEM PUBLIC ${out})
  target_compile_options(${name} PRIVATE -w)
  target_link_libraries(${name} PUBLIC sheaf::grpc_static)
endfunction()
