sheaf_library(s3 DEPS sheaf_input)
find_library(PUGIXML_ARCHIVE libpugixml.a REQUIRED)
target_link_libraries(sheaf_s3 PRIVATE ${PUGIXML_ARCHIVE})
