cmake_minimum_required(VERSION 3.25)
project(sheaf VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

option(SHEAF_PROGRAMS "Build the servers and tools, which need gRPC, and not just the client" ON)
option(SHEAF_PYTHON "Build the Python package" OFF)
option(SHEAF_TESTS "Build the tests" ON)
option(SHEAF_FUZZ "Build the libFuzzer targets (needs Clang)" OFF)
option(SHEAF_PRECOMPILE "Use precompiled headers" ON)

find_package(Threads REQUIRED)
find_package(OpenSSL 3 REQUIRED)
if(SHEAF_TESTS)
  find_package(GTest REQUIRED)
  enable_testing()
endif()

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition
                    -ffunction-sections -fdata-sections)
# False alarms from inside libstdc++ 12: in std::stable_sort for Clang, and in inlined std::string code for GCC.
if(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
  add_compile_options(-Wno-deprecated-declarations)
else()
  add_compile_options(-Wno-array-bounds -Wno-maybe-uninitialized -Wno-restrict -Wno-stringop-overflow
                      -Wno-stringop-overread)
endif()
add_link_options(-Wl,--gc-sections)
include(cmake/targets.cmake)

file(GLOB folders CONFIGURE_DEPENDS src/*/CMakeLists.txt bench/CMakeLists.txt tests/*/CMakeLists.txt)
if(NOT SHEAF_PROGRAMS)
  list(FILTER folders INCLUDE REGEX
       "/src/(base|client|config|input|model|net|pki|planner|protocol|batch|cache|calls|engine|writer)/CMakeLists.txt$")
endif()
foreach(list_file ${folders})
  cmake_path(GET list_file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

if(SHEAF_PYTHON)
  add_subdirectory(python)
endif()
if(SHEAF_PROGRAMS)
  include(cmake/package.cmake)
endif()
if(SHEAF_PRECOMPILE)
  include(cmake/precompile.cmake)
  sheaf_precompile(${PROJECT_SOURCE_DIR})
endif()
