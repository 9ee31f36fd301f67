#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <string>

#include "base/file.h"
#include "base/status.h"

namespace sheaf::bench {

// A file that is never written to disk. Other processes can open it by its path while this object lives.
struct MemoryFile {
  Fd fd;
  std::string path;

  static Result<MemoryFile> Create() {
    Fd fd(memfd_create("sheaf-bench", MFD_CLOEXEC));
    if (!fd.valid()) return ErrnoError("make a file in memory");
    std::string path = Cat("/proc/", getpid(), "/fd/", fd.get());
    return MemoryFile{std::move(fd), std::move(path)};
  }
};

}  // namespace sheaf::bench
