// sheaf shard, router and controller
#include "base/status.h"
#include "cli/commands/commands.h"
#include "config/config_file.h"
#include "control/controller_main.h"
#include "router/router_main.h"
#include "shard/shard_main.h"

namespace sheaf {
namespace {

struct RoleFlags {
  std::string config;
  std::map<std::string, std::optional<std::string>> identity;  // by the file's key
};

void AddRole(Command& parent, const char* name, const char* description, Status (*run)(const ConfigFile&)) {
  auto& flags = parent.MakeFlags<RoleFlags>();
  Command& command =
      parent.Add(name, description).Required("--config", &flags.config, "Its configuration file");
  for (const char* key : {"name", "advertise", "machine", "zone"})
    command.Option(Cat("--", key), &flags.identity[key], Cat("Overrides the file's `", key, "`"));
  command.OnRun([&flags, run]() -> Status {
    SHEAF_ASSIGN(ConfigFile file, ConfigFile::Load(flags.config));
    for (const auto& [key, value] : flags.identity) {
      if (value) file.SetByFlag(key, *value);
    }
    return run(file);
  });
}

}  // namespace

void AddRoleCommands(Command& parent) {
  AddRole(parent, "shard", "Run a shard node", RunShard);
  AddRole(parent, "router", "Run a router", RunRouter);
  AddRole(parent, "controller", "Run a controller", RunController);
}

}  // namespace sheaf
