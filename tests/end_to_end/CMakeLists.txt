# Tests that run the built `sheaf` program on real local clusters. Each file is a program, so that they run
# side by side.
if(NOT SHEAF_TESTS)
  return()
endif()

add_library(sheaf_test_cluster STATIC test_cluster.cc)
target_link_libraries(sheaf_test_cluster PUBLIC sheaf_cluster sheaf_fakes GTest::gmock)
target_compile_definitions(sheaf_test_cluster PRIVATE SHEAF_PROGRAM="$<TARGET_FILE:sheaf>")

file(GLOB tests CONFIGURE_DEPENDS *_test.cc)
foreach(source ${tests})
  cmake_path(GET source STEM program)
  add_executable(${program} ${source})
  target_link_libraries(${program} PRIVATE sheaf_test_cluster GTest::gtest_main)
  add_dependencies(${program} sheaf)
  sheaf_add_gtest(${program})
endforeach()
target_link_libraries(any_message_test PRIVATE -l:libnghttp2.a)
target_link_libraries(online_writer_test PRIVATE sheaf_writer)
