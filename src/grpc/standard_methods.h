// The services that gRPC's tools expect of any server.
#pragma once

#include <functional>
#include <string>

#include "grpc/call.h"

namespace sheaf {

// grpc.health.v1.Health, for the server as a whole and for `service`. `ready` is called from many threads.
// Once `stopping` is set, it is not serving, and each watch ends. That must outlive the calls' loops.
void AddHealthMethods(GrpcMethods& methods, const std::string& service, std::function<Status()> ready,
                      const std::atomic<bool>& stopping);
// Reflection, which lists the services that `methods` has by now.
void AddReflectionMethods(GrpcMethods& methods);

}  // namespace sheaf
