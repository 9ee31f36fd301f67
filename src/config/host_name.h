#pragma once

#include <sys/utsname.h>

#include <string>

namespace sheaf {

inline std::string HostName() {
  utsname system{};
  uname(&system);
  return system.nodename;
}

}  // namespace sheaf
