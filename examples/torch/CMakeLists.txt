# A project of its own. CMAKE_PREFIX_PATH must lead to an installed Sheaf, and to libtorch.
cmake_minimum_required(VERSION 3.20)
project(sheaf_torch_example C CXX)

find_package(sheaf 0.1 REQUIRED)
find_package(Torch 2.10 REQUIRED)

add_executable(score score.cc)
target_compile_features(score PRIVATE cxx_std_20)
# libtorch may bring a newer libstdc++ than the compiler's.
target_link_directories(score PRIVATE ${TORCH_INSTALL_PREFIX}/lib)
target_link_libraries(score PRIVATE sheaf::torch torch)
