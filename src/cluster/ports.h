// Loopback ports for local clusters.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

// `count` ports that nothing listens on. They lie outside the kernel's range for outgoing connections if they
// can, so that a process's port is still free when it restarts.
//
// The ports are recorded in /tmp as `owner`'s for as long as that folder exists, whether or not its cluster
// is running. Another folder of this user gets them only when all others are taken.
Result<std::vector<uint16_t>> ReservePorts(const std::filesystem::path& owner, size_t count);

// Whether a connection to the loopback port is accepted at once.
bool IsListening(uint16_t port);

}  // namespace sheaf
