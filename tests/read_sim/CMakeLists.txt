sheaf_library(read_sim DEPS sheaf_engine sheaf_sim EXCLUDE main.cc targets_check.cc)

add_executable(sheaf-read-sim main.cc)
target_link_libraries(sheaf-read-sim PRIVATE sheaf_read_sim sheaf_cli)
set_target_properties(sheaf-read-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(SHEAF_TESTS)
  add_executable(read_targets_check targets_check.cc)
  target_link_libraries(read_targets_check PRIVATE sheaf_read_sim GTest::gtest_main)
  add_test(NAME read_targets COMMAND read_targets_check)
  set_tests_properties(read_targets PROPERTIES LABELS release_only)
endif()
