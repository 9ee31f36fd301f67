// Reads a process's certificate files on a thread that nobody waits for, since a file system can hang.
#pragma once

#include <future>
#include <memory>
#include <string>

#include "net/security.h"

namespace sheaf {

// The text of the three files.
struct PemTexts {
  // It blocks for as long as their file system does.
  static Result<PemTexts> Read(const Credentials& files);

  std::string ca;
  std::string cert;
  std::string key;

  uint64_t Checksum() const;
};

class PemReader {
 public:
  // Starting a thread costs several times as much as the reading. But a client leaves none idle in its host.
  explicit PemReader(bool keeps_thread);
  PemReader(const PemReader&) = delete;
  PemReader& operator=(const PemReader&) = delete;
  ~PemReader();

  // Only once the last read has ended.
  Result<std::future<Result<PemTexts>>> Start(const Credentials& files);

 private:
  struct Desk;

  std::shared_ptr<Desk> desk_;  // of the thread that is kept
  bool has_thread_ = false;
};

}  // namespace sheaf
