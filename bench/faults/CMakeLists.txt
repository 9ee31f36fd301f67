sheaf_library(faults DEPS sheaf_base)
target_include_directories(sheaf_faults PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(sheaf-faults tool/main.cc)
target_link_libraries(sheaf-faults PRIVATE sheaf_faults)
set_target_properties(sheaf-faults PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
