// Clients in processes of their own, as rankers are deployed. They record into the playback's shared memory.
#pragma once

#include <memory>
#include <vector>

#include "bench/client_spec.h"
#include "bench/playback.h"

namespace sheaf::bench {

// The clients of either kind of back end, in this process.
Result<std::unique_ptr<Clients>> ConnectClients(const ClientSpec& spec);

// The same in new processes, which end with the object or with the calling thread. Each runs this program's
// command kRankerCommand.
Result<std::unique_ptr<Clients>> StartRankerProcesses(const ClientSpec& spec, uint32_t per_process,
                                                      const Workload& workload);

// A process's clients share one ration of descriptors. Any more would lack links that real rankers have.
inline constexpr uint32_t kMostRankersInAProcess = 32;

inline constexpr const char* kRankerCommand = "ranker";
// Takes orders from the socket that is its standard output, until that closes.
Status RunRanker();

}  // namespace sheaf::bench
