sheaf_library(store DEPS sheaf_base sheaf_model TEST_DEPS sheaf_fakes)

# Left alone, GCC parks the inner loop's values in vector registers, which makes the loop a tenth longer.
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(gather.cc PROPERTIES COMPILE_OPTIONS
                              "-mtune-ctrl=^inter_unit_moves_to_vec,^general_regs_sse_spill")
endif()
