add_executable(time_lookups time_lookups.cc)
target_link_libraries(time_lookups PRIVATE sheaf_capi)

add_executable(time_gather time_gather.cc)
target_link_libraries(time_gather PRIVATE sheaf_store)

add_executable(time_deltas time_deltas.cc)
target_link_libraries(time_deltas PRIVATE sheaf_store)

add_executable(time_pooling time_pooling.cc)
target_link_libraries(time_pooling PRIVATE sheaf_batch)
