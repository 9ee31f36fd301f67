# sheaf_add_gtest(PROGRAM [PROPERTIES name value...])
#
# Each test runs in a process of its own, so that those which wait do so side by side.
include(GoogleTest)
function(sheaf_add_gtest program)
  gtest_discover_tests(${program} TEST_PREFIX ${program}/ NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST
                       DISCOVERY_TIMEOUT 300 ${ARGN})
endfunction()

# sheaf_library(NAME [DEPS target...] [TEST_DEPS target...] [EXCLUDE file...])
#
# Makes the static library sheaf_NAME from the folder's sources. The folder's *_test.cc files become the
# program NAME_test, and each *_fuzz.cc a libFuzzer program.
function(sheaf_library name)
  cmake_parse_arguments(arg "" "" "DEPS;TEST_DEPS;EXCLUDE" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
  file(GLOB tests CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.cc)
  file(GLOB fuzzers CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_fuzz.cc)
  list(REMOVE_ITEM sources ${tests} ${fuzzers} ${arg_EXCLUDE} "")

  set(scope PUBLIC)
  if(sources)
    add_library(sheaf_${name} STATIC ${sources})
  else()
    add_library(sheaf_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(sheaf_${name} ${scope} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(sheaf_${name} ${scope} ${arg_DEPS})

  if(SHEAF_TESTS AND tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE sheaf_${name} ${arg_TEST_DEPS} GTest::gmock GTest::gtest_main)
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/support)
    sheaf_add_gtest(${name}_test)
  endif()

  if(SHEAF_FUZZ)
    foreach(source ${fuzzers})
      cmake_path(GET source STEM program)
      add_executable(${program} ${source})
      target_link_libraries(${program} PRIVATE sheaf_${name} ${arg_TEST_DEPS} -fsanitize=fuzzer)
      target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/tests/support)
    endforeach()
  endif()
endfunction()
