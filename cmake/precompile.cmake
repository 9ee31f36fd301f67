# Parses the standard library and GoogleTest once for the whole build, and spends less optimisation on tests.
# The dev preset and clang-tidy go without, so a missing #include is still noticed.
set(standard_headers algorithm array atomic charconv chrono condition_variable cstring deque filesystem
    functional map memory mutex optional set span string thread unordered_map utility variant vector)
list(TRANSFORM standard_headers REPLACE "(.+)" "<\\1>")

set(empty_program ${PROJECT_BINARY_DIR}/precompile.cc)
file(CONFIGURE OUTPUT ${empty_program} CONTENT "int main() {}\n")

add_library(precompiled_library OBJECT ${empty_program})
target_link_libraries(precompiled_library PRIVATE Threads::Threads)
target_precompile_headers(precompiled_library PRIVATE ${standard_headers})

if(SHEAF_TESTS)
  add_executable(precompiled_gtest ${empty_program})
  target_compile_options(precompiled_gtest PRIVATE -O1)
  target_link_libraries(precompiled_gtest PRIVATE GTest::gmock)
  target_precompile_headers(precompiled_gtest PRIVATE ${standard_headers} <gmock/gmock.h> <gtest/gtest.h>)
endif()

# Applies to the targets of `folder` and the folders below it. A large one may name a COMMON_HEADER of its own.
function(sheaf_precompile folder)
  get_directory_property(targets DIRECTORY ${folder} BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    get_target_property(type ${target} TYPE)
    if(type STREQUAL "STATIC_LIBRARY" AND target MATCHES "^sheaf_")
      set(headers REUSE_FROM precompiled_library)
    elseif(type STREQUAL "EXECUTABLE" AND target MATCHES "_test$")
      target_compile_options(${target} PRIVATE -O1)
      set(headers REUSE_FROM precompiled_gtest)
    else()
      continue()
    endif()
    get_target_property(common_header ${target} COMMON_HEADER)
    if(common_header)
      set(headers PRIVATE ${common_header})
    endif()
    target_precompile_headers(${target} ${headers})

    # A precompiled header fits only the language and options that it was made with.
    get_target_property(sources ${target} SOURCES)
    foreach(source ${sources})
      cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${folder})
      get_source_file_property(options ${source} DIRECTORY ${folder} COMPILE_OPTIONS)
      if(options OR NOT source MATCHES "\\.cc$")
        set_source_files_properties(${source} DIRECTORY ${folder} PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
      endif()
    endforeach()
  endforeach()

  get_directory_property(children DIRECTORY ${folder} SUBDIRECTORIES)
  foreach(child ${children})
    sheaf_precompile(${child})
  endforeach()
endfunction()
