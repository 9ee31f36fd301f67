// For tests: a container's memory limit, while this lives.
#pragma once

#include "base/memory_ledger.h"

namespace sheaf {

class TestMemoryLimit {
 public:
  explicit TestMemoryLimit(uint64_t mebibytes, uint64_t used_mebibytes = 0) {
    Set(mebibytes, used_mebibytes);
  }
  TestMemoryLimit(const TestMemoryLimit&) = delete;
  TestMemoryLimit& operator=(const TestMemoryLimit&) = delete;
  ~TestMemoryLimit() { NoteServerLimits({}); }

  static void Set(uint64_t mebibytes, uint64_t used_mebibytes = 0) {
    NoteServerLimits({.memory_bytes = mebibytes << 20, .used_bytes = used_mebibytes << 20});
  }
};

}  // namespace sheaf
