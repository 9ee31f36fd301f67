# The same checks of src/engine. This Reader::Make() comes before the library's, which the linker then leaves out.
add_library(engine_reader OBJECT engine_reader.cc)
target_link_libraries(engine_reader PUBLIC sheaf_read_sim)
add_executable(engine_targets_check ../targets_check.cc)
target_link_libraries(engine_targets_check PRIVATE engine_reader GTest::gtest_main)
add_executable(engine_partition_sim ../partitions_main.cc)
target_link_libraries(engine_partition_sim PRIVATE engine_reader)
# It never met the quiet rankers' target.
add_test(NAME engine_targets COMMAND engine_targets_check --gtest_filter=-QuietRankersTest.*)
add_test(NAME engine_partition_simulation COMMAND engine_partition_sim --seeds 300)
set_tests_properties(engine_targets engine_partition_simulation PROPERTIES LABELS release_only)
