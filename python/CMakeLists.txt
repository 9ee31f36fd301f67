# Builds the package `sheaf`: into a wheel under scikit-build-core, and otherwise into <build>/python, where
# the tests import it.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module NumPy)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir OUTPUT_VARIABLE nanobind_ROOT
                OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
nanobind_add_module(_native NB_SUPPRESS_WARNINGS NOMINSIZE ${sources})
set(extensions _native)

# nanobind has the stable ABI only from Python 3.12, so a wheel for 3.11 and later holds the module twice.
# Python 3.11 prefers the file with its own suffix.
set(SHEAF_LATER_PYTHON "" CACHE PATH "The prefix of a Python after 3.11, for a second module with the stable ABI")
if(SHEAF_LATER_PYTHON)
  file(GLOB later_headers ${SHEAF_LATER_PYTHON}/include/python3.*)
  add_library(_native_abi3 MODULE ${sources} ${NB_DIR}/src/nb_combined.cpp)
  target_include_directories(_native_abi3 SYSTEM PRIVATE ${later_headers} ${NB_DIR}/include ${NB_DIR}/ext/robin_map/include)
  target_compile_definitions(_native_abi3 PRIVATE Py_LIMITED_API=0x030C0000)
  target_compile_options(_native_abi3 PRIVATE -fno-strict-aliasing -fvisibility=hidden)
  set_target_properties(_native_abi3 PROPERTIES PREFIX "" OUTPUT_NAME _native.abi3)
  add_dependencies(_native _native_abi3)
  list(APPEND extensions _native_abi3)
endif()

foreach(extension ${extensions})
  target_link_libraries(${extension} PRIVATE sheaf_guest sheaf_client sheaf_writer)
  # Debian puts its own NumPy's headers among Python's, so those of the NumPy that is in use must come first.
  target_include_directories(${extension} SYSTEM BEFORE PRIVATE ${Python_NumPy_INCLUDE_DIRS})
  # Without NDEBUG, nanobind checks for the GIL at every change of a reference count.
  target_compile_definitions(${extension} PRIVATE NDEBUG SHEAF_VERSION="${PROJECT_VERSION}")
  # The module brings its own C++ runtime and shows only its entry point, so it loads beside any other extension.
  target_link_options(${extension} PRIVATE -static-libstdc++ -Wl,--exclude-libs,ALL)
endforeach()

add_dependencies(_native sheaf_torch)

if(SKBUILD)
  install(TARGETS ${extensions} sheaf_torch LIBRARY DESTINATION sheaf COMPONENT python)
  include(${PROJECT_SOURCE_DIR}/cmake/notices.cmake)
  sheaf_install_notices(DESTINATION sheaf/third-party COMPONENT python PACKAGES ${SHEAF_CLIENT_LIBRARIES})
  file(GLOB nanobind_licence ${nanobind_ROOT}/../../nanobind-*.dist-info/licenses/LICENSE)
  install(FILES ${nanobind_licence} DESTINATION sheaf/third-party RENAME nanobind.txt COMPONENT python)
else()
  set(package ${CMAKE_CURRENT_BINARY_DIR}/sheaf)
  set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package})
  file(MAKE_DIRECTORY ${package})
  file(CREATE_LINK ${PROJECT_BINARY_DIR}/libsheaf_torch.so ${package}/libsheaf_torch.so SYMBOLIC)
  file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/sheaf sheaf/*.py)
  foreach(module ${modules})
    file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/sheaf/${module} ${package}/${module} SYMBOLIC)
  endforeach()
endif()
