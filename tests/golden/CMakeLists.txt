if(NOT SHEAF_TESTS)
  return()
endif()

set(archive ${CMAKE_CURRENT_SOURCE_DIR}/format1.tar.xz)
file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION format1)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})

sheaf_library(golden DEPS sheaf_control sheaf_store)
target_compile_definitions(golden_test PRIVATE SHEAF_FORMAT1="${CMAKE_CURRENT_BINARY_DIR}/format1")
