# A project of its own, built against an installed Sheaf.
cmake_minimum_required(VERSION 3.20)
project(sheaf_examples C CXX)

find_package(sheaf 0.1 REQUIRED)

add_executable(lookup c/lookup.c)
target_link_libraries(lookup PRIVATE sheaf::sheaf)

add_executable(publish_and_read cpp/publish_and_read.cc)
target_compile_features(publish_and_read PRIVATE cxx_std_20)
target_link_libraries(publish_and_read PRIVATE sheaf::sheaf)
