# Fakes and fixtures that tests share. The folders mirror those of src/, and are included by the same paths.
add_library(sheaf_fakes STATIC etcd/fake_kv_store.cc store/memory_env.cc)
target_include_directories(sheaf_fakes PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(sheaf_fakes PUBLIC sheaf_etcd sheaf_store)

if(SHEAF_TESTS)
  add_library(control_test_cluster STATIC control/test_cluster.cc)
  target_link_libraries(control_test_cluster PUBLIC sheaf_control sheaf_fakes GTest::gmock)
endif()
