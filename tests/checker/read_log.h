// What a reader writes down. It judges nothing: record.py reads these files, and the checks are in Python.
#pragma once

#include <cstdint>
#include <fstream>
#include <mutex>
#include <span>
#include <string>
#include <unordered_map>

#include "sheaf/lookup.h"

namespace sheaf::checker {

enum class Style : uint8_t {
  kPatient = 0,   // blocking, with time to spare
  kSnapshot = 1,  // the same, of an exact version
  kHasty = 2,     // blocking, with a deadline that often passes
  kAsync = 3,     // several in flight
  kSweep = 4,     // a whole table of an exact version
  kConnect = 5,   // no lookup: Client::Connect
  kStall = 6,     // no lookup: this process did not run, or could not write, for that long
};

inline constexpr uint8_t kAllowedPartial = 1;
inline constexpr uint8_t kSaidComplete = 2;
inline constexpr uint8_t kBufferTouched = 4;  // by a lookup that failed, or after one had finished
inline constexpr uint8_t kNotCalledOnce = 8;
inline constexpr uint8_t kInDoubt = 16;

// One lookup. Keep it in step with READ in record.py.
struct Read {
  int64_t start_ns = 0;  // Unix time
  int64_t end_ns = 0;
  uint64_t detail = 0;  // where its answer or its error message is in the details file
  uint64_t wanted = 0;  // a snapshot's version; otherwise the oldest version that the caller may be given
  uint64_t version = 0;
  uint32_t entered = 0;  // one count of all entries to and exits from this process's callbacks; 0 for none
  uint32_t left = 0;
  uint32_t deadline_us = 0;
  uint32_t cached_ids = 0;
  uint32_t request = 0;
  uint16_t code = 0;
  Style style = Style::kPatient;
  uint8_t flags = 0;
};
static_assert(sizeof(Read) == 64);

// An answer in nine bytes an ID: each feature's dimension and type, each row's fingerprint, each status.
std::string Summarise(const Request& request, std::span<const TableShape> shapes,
                      std::span<const std::byte> rows, std::span<const RowStatus> statuses);

// Writes PREFIX.reads and PREFIX.details. Equal details are mostly stored once. Thread-safe.
class ReadLog {
 public:
  explicit ReadLog(const std::string& prefix);

  // Sets the read's end and detail.
  void Add(Read read, const std::string& detail);
  // False if anything could not be written.
  bool Flush();

 private:
  std::mutex mutex_;  // guards everything
  std::ofstream reads_;
  std::ofstream details_;
  uint64_t details_bytes_ = 0;
  std::unordered_map<std::string, uint64_t> offsets_;
};

int64_t UnixNs();

}  // namespace sheaf::checker
