# What the read simulation needs too.
add_library(sheaf_simulator STATIC simulator.cc seeds.cc)
target_link_libraries(sheaf_simulator PUBLIC sheaf_cli)
target_include_directories(sheaf_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)

sheaf_library(sim DEPS sheaf_control sheaf_fakes sheaf_shard sheaf_simulator
              EXCLUDE main.cc scale_check.cc simulator.cc seeds.cc)
set_target_properties(sheaf_sim PROPERTIES COMMON_HEADER <sim/world.h>)

add_executable(sheaf-sim main.cc)
target_link_libraries(sheaf-sim PRIVATE sheaf_sim)
set_target_properties(sheaf-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(SHEAF_TESTS)
  add_test(NAME simulation COMMAND sheaf-sim --seeds 400)
  add_test(NAME rollout_simulation COMMAND sheaf-sim --first 1000000 --seeds 200)
  add_test(NAME old_disk_simulation COMMAND sheaf-sim --first 2000000 --seeds 150)
  add_test(NAME read_error_simulation COMMAND sheaf-sim --first 3000000 --seeds 150)
  add_test(NAME memory_simulation COMMAND sheaf-sim --first 4000000 --seeds 100)
  add_test(NAME restore_simulation COMMAND sheaf-sim --first 5000000 --seeds 150)
  add_test(NAME clone_simulation COMMAND sheaf-sim --first 6000000 --seeds 60)
  add_test(NAME left_out_simulation COMMAND sheaf-sim --first 7000000 --seeds 30)
  add_test(NAME trainer_simulation COMMAND sheaf-sim --first 8000000 --seeds 60)
  add_test(NAME online_simulation COMMAND sheaf-sim --first 8500000 --seeds 20)
  add_test(NAME handover_simulation COMMAND sheaf-sim --first 9000000 --seeds 60)
  add_test(NAME whole_lanes_simulation COMMAND sheaf-sim --first 10000000 --seeds 150)
  add_test(NAME erasure_simulation COMMAND sheaf-sim --first 11000000 --seeds 210)
  add_executable(scale_check scale_check.cc)
  target_link_libraries(scale_check PRIVATE control_test_cluster GTest::gtest_main)
  add_test(NAME scale COMMAND scale_check)
  set_tests_properties(simulation handover_simulation rollout_simulation
                       old_disk_simulation read_error_simulation
                       memory_simulation restore_simulation clone_simulation
                       left_out_simulation trainer_simulation online_simulation
                       whole_lanes_simulation erasure_simulation scale PROPERTIES LABELS release_only)
endif()
