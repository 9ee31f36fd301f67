# What the .deb holds. `make package` builds it.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

install(TARGETS sheaf sheaf-bench)
install(TARGETS sheaf_shared sheaf_bundled sheaf_torch EXPORT sheaf-config)
install(FILES ${PROJECT_BINARY_DIR}/sheaf.pc ${PROJECT_BINARY_DIR}/sheaf-bundled.pc
        DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(DIRECTORY include/sheaf TYPE INCLUDE)

set(cmake_dir ${CMAKE_INSTALL_LIBDIR}/cmake/sheaf)
install(EXPORT sheaf-config NAMESPACE sheaf:: DESTINATION ${cmake_dir})
write_basic_package_version_file(sheaf-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/sheaf-config-version.cmake DESTINATION ${cmake_dir})

install(DIRECTORY deploy/systemd/ DESTINATION lib/systemd/system)
install(DIRECTORY proto DESTINATION share/sheaf)
install(DIRECTORY go DESTINATION share/sheaf REGEX "_test\\.go$|\\.yml$" EXCLUDE)
install(FILES deploy/prometheus/alerts.yml DESTINATION share/sheaf/prometheus)
install(FILES deploy/grafana/dashboard.json DESTINATION share/sheaf/grafana)
install(DIRECTORY docs examples TYPE DOC)
install(FILES README.md CHANGELOG.md TYPE DOC)
install(FILES LICENSE TYPE DOC RENAME copyright)
include(cmake/notices.cmake)
sheaf_install_notices(DESTINATION ${CMAKE_INSTALL_DOCDIR}/third-party COMPONENT notices
                      PACKAGES ${SHEAF_CLIENT_LIBRARIES} libabsl-dev
                      libc-ares-dev libcli11-dev libgrpc++-dev libnghttp2-dev libprotobuf-dev libpugixml-dev libre2-dev
                      libssl-dev)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Sheaf maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "versioned, sharded embedding lookup service")
set(CPACK_PACKAGE_DESCRIPTION "The servers, the command line, the benchmark, and the C, C++ and Go clients.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, libcurl4, libipsec-mb1")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst
                                       ${PROJECT_SOURCE_DIR}/deploy/debian/prerm
                                       ${PROJECT_SOURCE_DIR}/deploy/debian/triggers)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
