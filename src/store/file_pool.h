// Lets a job read any number of files with a few descriptors.
#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include "store/env.h"

namespace sheaf {

// Only the files that were used last stay open, and those that a thread is reading. Thread-safe.
class FilePool {
 public:
  explicit FilePool(Env& env) : env_(env) {}

  // The file is opened whenever it is needed, and is kCorrupt if it is gone. The pool must outlive it.
  std::unique_ptr<ReadableFile> Add(std::string name);

  void CloseAll();

 private:
  class File;

  Result<std::shared_ptr<ReadableFile>> Open(const std::string& name);

  Env& env_;
  std::mutex mutex_;
  // The last to be used comes first. Guarded by mutex_.
  std::list<std::pair<std::string, std::shared_ptr<ReadableFile>>> open_;
};

}  // namespace sheaf
