# Builds <build>/java/sheaf.jar, which holds its native library.
find_package(Java 17 REQUIRED COMPONENTS Development)
include(${PROJECT_SOURCE_DIR}/cmake/notices.cmake)
file(REAL_PATH ${Java_JAVAC_EXECUTABLE} javac)
cmake_path(SET jni_headers NORMALIZE ${javac}/../../include)

add_library(sheaf_jni MODULE native.cc)
target_include_directories(sheaf_jni SYSTEM PRIVATE ${jni_headers} ${jni_headers}/linux)
target_compile_options(sheaf_jni PRIVATE -fvisibility=hidden)
target_link_libraries(sheaf_jni PRIVATE sheaf_guest sheaf_capi)
# It brings its own C++ runtime and hides it, so it loads beside any other library.
target_link_options(sheaf_jni PRIVATE -static-libstdc++ LINKER:--exclude-libs,ALL LINKER:--as-needed LINKER:--strip-debug)

configure_file(${PROJECT_SOURCE_DIR}/LICENSE META-INF/LICENSE COPYONLY)
foreach(package ${SHEAF_CLIENT_LIBRARIES})
  configure_file(/usr/share/doc/${package}/copyright META-INF/third-party/${package}.txt COPYONLY)
endforeach()

file(GLOB sources CONFIGURE_DEPENDS sheaf/*.java)
set(jar sheaf-${PROJECT_VERSION}.jar)
add_custom_command(OUTPUT ${jar} DEPENDS ${sources} sheaf_jni VERBATIM
  COMMAND rm -rf classes
  COMMAND ${Java_JAVAC_EXECUTABLE} --release 17 -Xlint:all -Xdoclint:all,-missing -Werror -d classes ${sources}
  COMMAND ${Java_JAR_EXECUTABLE} --create --file ${jar} META-INF libsheaf_jni.so -C classes sheaf
  COMMAND ln -sf ${jar} sheaf.jar)
add_custom_target(sheaf_jar ALL DEPENDS ${jar})
