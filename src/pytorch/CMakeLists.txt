# Linking to an empty library of this name makes ours use the host's PyTorch, so the build needs none.
file(CONFIGURE OUTPUT empty.c CONTENT "")
add_library(torch_cpu SHARED EXCLUDE_FROM_ALL ${CMAKE_CURRENT_BINARY_DIR}/empty.c)

# The operator, with a client of its own.
add_library(sheaf_torch SHARED EXCLUDE_FROM_ALL clients.cc exports.cc operator.cc options.cc stack.cc tape.cc)
target_link_libraries(sheaf_torch PRIVATE sheaf_guest sheaf_capi $<TARGET_FILE:torch_cpu>)
add_dependencies(sheaf_torch torch_cpu)
target_link_options(sheaf_torch PRIVATE LINKER:--no-as-needed,-z,now
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
# A program names none of its symbols.
target_link_options(sheaf_torch INTERFACE LINKER:--no-as-needed)
set_target_properties(sheaf_torch PROPERTIES
  EXPORT_NAME torch
  SKIP_BUILD_RPATH ON
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map
  LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
