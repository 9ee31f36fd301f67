add_subdirectory(faults)

sheaf_library(bench EXCLUDE main.cc DEPS sheaf_cli sheaf_client sheaf_cluster sheaf_faults sheaf_protocol sheaf_writer)
target_include_directories(sheaf_bench PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(sheaf-bench main.cc)
target_link_libraries(sheaf-bench PRIVATE sheaf_bench)
set_target_properties(sheaf-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(SHEAF_TESTS)
  target_compile_definitions(bench_test PRIVATE SHEAF_PROGRAM_DIR="${PROJECT_BINARY_DIR}")
  add_dependencies(bench_test sheaf sheaf-bench sheaf-faults)
endif()
