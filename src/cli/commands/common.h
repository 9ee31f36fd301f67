// What the commands that talk to a cluster share.
#pragma once

#include <memory>
#include <string>

#include "cli/command.h"
#include "protocol/control_client.h"

namespace sheaf {

struct ClusterFlags {
  std::string cluster;
  bool json = false;
  std::string model = kDefaultModelName;
};

// Adds a command with --cluster and --json.
Command& AddClusterCommand(Command& parent, std::string name, std::string description, ClusterFlags& flags);

// The same, with --model.
Command& AddModelCommand(Command& parent, std::string name, std::string description, ClusterFlags& flags);

// A client that says on standard error what a long wait is for.
Result<std::unique_ptr<ControlClient>> ConnectWithProgress(const ClusterFlags& flags,
                                                           const std::function<bool()>& interrupted = {});

// "2026-01-06T12:00:00Z"
std::string UtcText(int64_t unix_s);

// Reports a new version: {"version": N}, or a sentence.
void PrintVersion(const ClusterFlags& flags, uint64_t version);

}  // namespace sheaf
