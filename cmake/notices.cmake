# sheaf_install_notices(DESTINATION folder [COMPONENT name] PACKAGES package...)
#
# Ships the licences of libraries that are compiled in, as their Debian packages state them. A build on another
# system has none to ship.
include_guard(GLOBAL)

# What the client and the publisher hold.
set(SHEAF_CLIENT_LIBRARIES libtomlplusplus-dev libxxhash-dev nlohmann-json3-dev zlib1g-dev)

function(sheaf_install_notices)
  cmake_parse_arguments(arg "" "DESTINATION;COMPONENT" "PACKAGES" ${ARGN})
  if(NOT arg_COMPONENT)
    set(arg_COMPONENT Unspecified)
  endif()
  foreach(package ${arg_PACKAGES})
    file(REAL_PATH /usr/share/doc/${package}/copyright notice)
    install(FILES ${notice} DESTINATION ${arg_DESTINATION} RENAME ${package}.txt COMPONENT ${arg_COMPONENT} OPTIONAL)
  endforeach()
endfunction()
