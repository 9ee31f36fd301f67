// Clients in a process each, as rankers are deployed. They record into the playback's shared memory.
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
Result<std::unique_ptr<Clients>> StartRankerProcesses(const ClientSpec& spec, const Workload& workload);

inline constexpr const char* kRankerCommand = "ranker";
// Takes orders from the socket that is its standard output, until that closes.
Status RunRanker();

}  // namespace sheaf::bench
