// Loopback ports for local clusters.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <vector>

#include "sheaf/status.h"

namespace sheaf {

std::filesystem::path UsersPortRegistry();

// `count` ports that nothing listens on. They lie outside the kernel's range for outgoing connections if they
// can, so that a process's port is still free when it restarts.
//
// The ports are recorded in `registry` as `owner`'s for as long as that folder exists, whether or not its
// cluster is running. Another folder of this user gets them only when all others are taken. A `registry` that
// is not this user's own folder is left alone, and nothing is recorded then.
Result<std::vector<uint16_t>> ReservePorts(const std::filesystem::path& owner, size_t count,
                                           const std::filesystem::path& registry = UsersPortRegistry());

// Whether a connection to the loopback port is accepted at once.
bool IsListening(uint16_t port);

}  // namespace sheaf
