// sheaf shard, router and controller
#include "base/status.h"
#include "cli/commands/commands.h"
#include "config/config_file.h"
#include "control/controller_main.h"
#include "router/router_main.h"
#include "shard/shard_main.h"

namespace sheaf {
namespace {

void AddRole(Command& parent, const char* name, const char* description, Status (*run)(const ConfigFile&)) {
  auto& path = parent.MakeFlags<std::string>();
  parent.Add(name, description).Required("--config", &path, "Its configuration file").OnRun([&path, run] {
    const Result<ConfigFile> file = ConfigFile::Load(path);
    return file.ok() ? run(*file) : file.status();
  });
}

}  // namespace

void AddRoleCommands(Command& parent) {
  AddRole(parent, "shard", "Run a shard node", RunShard);
  AddRole(parent, "router", "Run a router", RunRouter);
  AddRole(parent, "controller", "Run a controller", RunController);
}

}  // namespace sheaf
