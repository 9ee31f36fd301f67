// What a client knows of its own lookups and of the servers that it calls.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// Totals since Connect(). A call is one message to a shard node or a router.
struct ClientCounters {
  uint64_t calls = 0;
  uint64_t hedges = 0;
  uint64_t refused = 0;
  uint64_t cache_fetched_bytes = 0;  // of rows, to fill the hot cache
};

// From best to worst.
enum class PeerState : uint8_t {
  kServing = 0,
  kConnecting = 1,
  kSlow = 2,         // it was late with a call, or failed one, and is avoided
  kOverloaded = 3,   // by its own word
  kUnhealthy = 4,    // by its own word: it is behind, or cut off from the shards
  kSilent = 5,       // connected, but it has stopped answering
  kUnreachable = 6,  // the connection, its TLS or its hello failed
};

// A shard node or a router.
struct PeerMetrics {
  std::string name;
  std::string address;
  bool is_router = false;
  PeerState state = PeerState::kServing;  // the worst that any of the client's threads sees
  std::string detail;                     // why it is not kServing
};

// Of lookups that took up to `bound`, so each count includes the one before. The last bound is max().
struct LatencyBucket {
  std::chrono::microseconds bound{};
  uint64_t count = 0;
};

// Counts are totals since Connect(), and include the client's snapshots.
struct ClientMetrics {
  std::map<Code, uint64_t> outcomes;  // lookups, by how they ended; a code that has not occurred is absent
  uint64_t partial = 0;               // of those with kOk, the ones that were not complete
  // Of the lookups that were answered, from the call until the rows had all arrived.
  std::vector<LatencyBucket> latency;
  std::chrono::microseconds total_latency{};
  uint64_t ids = 0;         // in the answers that were copied out
  uint64_t cached_ids = 0;  // of those, the ones from the client's or a router's hot cache
  ClientCounters counters;
  std::vector<PeerMetrics> peers;  // those that it is connected to, or is trying to be, by name
  uint64_t in_doubt = 0;           // of the lookups with kOk, the ones that were marked so
};

}  // namespace sheaf
