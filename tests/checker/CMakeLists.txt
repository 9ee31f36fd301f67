# The checker's reader. Of the service it uses only the public client.
if(SHEAF_TESTS)
  add_executable(sheaf-checker-reader reader.cc read_log.cc)
  target_link_libraries(sheaf-checker-reader PRIVATE sheaf_client sheaf_cli)
  set_target_properties(sheaf-checker-reader PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

  add_library(sheaf-checker-clock MODULE skewed_clock.cc)
  set_target_properties(sheaf-checker-clock PROPERTIES PREFIX "" LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  add_dependencies(sheaf-checker-reader sheaf-checker-clock)
endif()
