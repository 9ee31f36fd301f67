#pragma once

#include <cstdint>
#include <string>

#include "sheaf/status.h"

namespace sheaf {

// Moves the calling thread, and the threads and processes that it starts later, into a new network namespace
// that has only a loopback interface. Call it before starting any thread. Needs CAP_SYS_ADMIN; on failure
// to get the namespace nothing has changed.
//
// TCP there uses Reno, so that measurements do not depend on the machine's default congestion control.
Status EnterPrivateNetwork();

// True in a namespace that this process or an ancestor got from EnterPrivateNetwork.
bool InPrivateNetwork();

// Makes loopback like a real link. With `offloads`, a segmented send (GSO) still crosses it whole, as between
// network cards that cut and join packets. Without, the kernel cuts it up, and each packet travels, and may
// be lost, by itself. Needs the `ip` program, and refuses any namespace but one from EnterPrivateNetwork.
Status SetLoopback(uint32_t mtu, bool offloads);

// Sets /proc/sys/net/`name` for the caller's network namespace.
Status SetNetworkParameter(const std::string& name, const std::string& value);

}  // namespace sheaf
