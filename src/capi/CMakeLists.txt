sheaf_library(capi DEPS sheaf_client)

# All that the headers in include/sheaf declare, for programs outside this tree. `name` is also that of its
# pkg-config file. The other arguments are linked first.
function(sheaf_shared_library target name)
  add_library(${target} SHARED $<TARGET_OBJECTS:sheaf_capi> $<TARGET_OBJECTS:sheaf_client> $<TARGET_OBJECTS:sheaf_writer>)
  target_link_libraries(${target} PRIVATE ${ARGN} sheaf_guest sheaf_client sheaf_writer)
  target_link_options(${target} PRIVATE LINKER:--as-needed LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
  target_include_directories(${target} INTERFACE $<INSTALL_INTERFACE:include>)
  set_target_properties(${target} PROPERTIES
    OUTPUT_NAME ${name}
    EXPORT_NAME ${name}
    VERSION ${PROJECT_VERSION}
    SOVERSION 0.1  # for as long as every release's C programs can load it
    LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  configure_file(sheaf.pc.in ${PROJECT_BINARY_DIR}/${name}.pc @ONLY)
endfunction()

include(GNUInstallDirs)
file(RELATIVE_PATH pkgconfig_to_include /${CMAKE_INSTALL_LIBDIR}/pkgconfig /${CMAKE_INSTALL_INCLUDEDIR})
sheaf_shared_library(sheaf_shared sheaf)
# With an OpenSSL of its own, which no other code in the process can see or replace.
find_library(SHEAF_STATIC_SSL libssl.a REQUIRED)
find_library(SHEAF_STATIC_CRYPTO libcrypto.a REQUIRED)
sheaf_shared_library(sheaf_bundled sheaf-bundled $<LINK_LIBRARY:WHOLE_ARCHIVE,${SHEAF_STATIC_SSL},${SHEAF_STATIC_CRYPTO}>)
# Only the tests in Python load them.
if(NOT SHEAF_PYTHON)
  set_target_properties(sheaf_shared sheaf_bundled PROPERTIES EXCLUDE_FROM_ALL ON)
endif()

if(SHEAF_TESTS)
  add_executable(capi_test capi_test.c)
  target_link_libraries(capi_test PRIVATE sheaf_capi)
  # The header's inline function has taken the old symbol's name.
  target_link_options(capi_test PRIVATE LINKER:--undefined=sheaf_lookup LINKER:--defsym=FirstLookup=sheaf_lookup)
  add_test(NAME capi_test COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/capi_test.sh $<TARGET_FILE:sheaf> $<TARGET_FILE:capi_test>)
endif()
