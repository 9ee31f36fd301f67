// All that the benchmark sets in Sheaf's clients and routers, and what it reads from a client.
#pragma once

#include <cstdint>
#include <string>

#include "bench/client_spec.h"
#include "bench/playback.h"
#include "sheaf/client.h"

namespace sheaf::bench {

ClientOptions ClientOptionsFor(const ClientSpec& spec);

// Lines for a router's configuration file.
std::string RouterConfigFor(uint64_t cache_bytes);

ReaderCounts CountsOf(const Client& client);

}  // namespace sheaf::bench
