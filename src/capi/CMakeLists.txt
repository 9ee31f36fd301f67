sheaf_library(capi DEPS sheaf_client)

# libsheaf.so: all that the headers in include/sheaf declare, for programs outside this tree.
add_library(sheaf_shared SHARED $<TARGET_OBJECTS:sheaf_capi> $<TARGET_OBJECTS:sheaf_client>
                                $<TARGET_OBJECTS:sheaf_writer>)
target_link_libraries(sheaf_shared PRIVATE sheaf_client sheaf_writer)
target_link_options(sheaf_shared PRIVATE -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(sheaf_shared INTERFACE $<INSTALL_INTERFACE:include>)
set_target_properties(sheaf_shared PROPERTIES
  OUTPUT_NAME sheaf
  EXPORT_NAME sheaf
  VERSION ${PROJECT_VERSION}
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR}
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
  EXCLUDE_FROM_ALL ON)

if(SHEAF_TESTS)
  add_executable(capi_test capi_test.c)
  target_link_libraries(capi_test PRIVATE sheaf_capi)
  add_test(NAME capi_test COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/capi_test.sh $<TARGET_FILE:sheaf> $<TARGET_FILE:capi_test>)
endif()
