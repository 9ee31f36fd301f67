add_executable(sheaf-view-sim cluster.cc main.cc nemesis.cc network.cc reader.cc run.cc)
target_link_libraries(sheaf-view-sim PRIVATE sheaf_engine sheaf_simulator)
set_target_properties(sheaf-view-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(SHEAF_TESTS)
  add_test(NAME view_simulation COMMAND sheaf-view-sim --seeds 300)
  set_tests_properties(view_simulation PROPERTIES LABELS release_only)
endif()
