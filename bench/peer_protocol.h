// How tables are kept in, and read from, the general-purpose stores that Sheaf is compared with.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "sheaf/status.h"

namespace sheaf::bench {

enum class PeerKind : uint8_t { kValkey, kMemcached };

inline uint64_t PeerKeyHash(uint32_t table, uint64_t id) { return Mix(id + table * 0x9e3779b97f4a7c15); }
inline uint32_t PeerShardOf(uint64_t key_hash, uint32_t shards) {
  return Reduce(static_cast<uint32_t>(key_hash >> 32), shards);
}

// One row to read.
struct Fetch {
  uint64_t id = 0;
  const char* row = nullptr;  // In the reply, once that has been read; null if the ID has no row.
  uint32_t table = 0;
  uint32_t row_bytes = 0;
};

// RESP's MGET for Valkey, and the text protocol's multi-key get for memcached. A key is the ID and the
// table's number, in as few bytes as the protocol allows.
class PeerProtocol {
 public:
  PeerProtocol(PeerKind kind, size_t tables);

  size_t key_bytes() const { return key_bytes_; }

  // Appends one command that reads all these rows; there must be some.
  void AppendGet(std::span<const Fetch> fetches, std::string& out) const;

  // How far the reply to one such command has been read.
  struct Progress {
    bool started = false;
    bool finished = false;
    size_t fetches = 0;
  };
  // Notes where the rows are that `input` holds in whole, and returns how many bytes they took. The next call
  // starts after those bytes.
  Result<size_t> ReadGet(std::string_view input, std::span<Fetch> fetches, Progress& progress) const;
  // The most that a reply spends on one row besides its bytes, even if that is its only row.
  static constexpr size_t kMostFramingBytes = 48;

  // Appends a command that stores a row. SetReply() comes back for each one.
  void AppendSet(uint32_t table, uint64_t id, std::span<const std::byte> row, std::string& out) const;
  std::string_view SetReply() const { return kind_ == PeerKind::kValkey ? "+OK\r\n" : "STORED\r\n"; }

 private:
  // May write up to kKeySlack bytes, and returns the end of the key.
  char* PutKey(char* out, uint32_t table, uint64_t id) const;
  Result<size_t> ReadResp(std::string_view input, std::span<Fetch> fetches, Progress& progress) const;
  Result<size_t> ReadText(std::string_view input, std::span<Fetch> fetches, Progress& progress) const;

  PeerKind kind_;
  size_t key_bytes_;
  std::string key_prefix_;
};

}  // namespace sheaf::bench
