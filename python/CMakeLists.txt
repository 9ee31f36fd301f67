# Builds the package `sheaf`: into a wheel under scikit-build-core, and otherwise into <build>/python, where
# the tests import it.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module NumPy)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir OUTPUT_VARIABLE nanobind_ROOT
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

nanobind_add_module(_native NB_SUPPRESS_WARNINGS NOMINSIZE native/destinations.cc native/gil.cc native/input.cc
                    native/log_queue.cc native/long_calls.cc native/lookups.cc
                    native/models.cc native/module.cc native/query.cc native/reply.cc native/writer.cc)
target_link_libraries(_native PRIVATE sheaf_guest sheaf_client sheaf_writer)
# Debian puts its own NumPy's headers among Python's, so those of the NumPy that is in use must come first.
target_include_directories(_native SYSTEM BEFORE PRIVATE ${Python_NumPy_INCLUDE_DIRS})
# Without NDEBUG, nanobind checks for the GIL at every change of a reference count.
target_compile_definitions(_native PRIVATE NDEBUG SHEAF_VERSION="${PROJECT_VERSION}")
# The module brings its own C++ runtime and shows only its entry point, so it loads beside any other extension.
target_link_options(_native PRIVATE -static-libstdc++ -Wl,--exclude-libs,ALL)

if(SKBUILD)
  install(TARGETS _native LIBRARY DESTINATION sheaf COMPONENT python)
  include(${PROJECT_SOURCE_DIR}/cmake/notices.cmake)
  sheaf_install_notices(DESTINATION sheaf/third-party COMPONENT python PACKAGES ${SHEAF_CLIENT_LIBRARIES})
  file(GLOB nanobind_licence ${nanobind_ROOT}/../../nanobind-*.dist-info/licenses/LICENSE)
  install(FILES ${nanobind_licence} DESTINATION sheaf/third-party RENAME nanobind.txt COMPONENT python)
else()
  set(package ${CMAKE_CURRENT_BINARY_DIR}/sheaf)
  set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package})
  file(MAKE_DIRECTORY ${package})
  file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/sheaf sheaf/*.py)
  foreach(module ${modules})
    file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/sheaf/${module} ${package}/${module} SYMBOLIC)
  endforeach()
endif()
