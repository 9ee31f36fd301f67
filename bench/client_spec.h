// What clients a run needs, in a form that can be sent to another process.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.h"
#include "bench/cores.h"
#include "bench/options.h"
#include "bench/peer_protocol.h"
#include "model/model_name.h"

namespace sheaf::bench {

struct ClientSpec {
  // They are the playback's clients from `first` on, and share nothing.
  uint32_t first = 0;
  uint32_t count = 1;
  uint32_t threads = 1;  // Of each.
  CoreList cores;
  bool pin = false;  // Each thread keeps to one of the cores.

  // For Sheaf.
  std::string cluster;
  PathChoice path = PathChoice::kDefault;
  uint64_t cache_bytes = 0;
  bool defences = true;
  uint64_t min_version = 0;
  std::string model = kDefaultModelName;

  // For a peer, which is what has ports.
  PeerKind peer = PeerKind::kValkey;
  uint32_t tables = 0;
  std::vector<uint16_t> ports;
  // Unless this is 0, time is cut into windows, which a client's threads take in turn. The requests of a
  // window wait for its end, and that counts as latency.
  Duration window{};
  // A longer list is sent as several commands in one write. Valkey prefetches only a command's first keys.
  uint32_t keys_per_command = 1;

  SHEAF_FIELDS(first, count, threads, cores, pin, cluster, path, cache_bytes, defences, min_version, peer,
               tables, ports, window, keys_per_command, model)
};

}  // namespace sheaf::bench
