#include "cli/commands/common.h"

#include <array>
#include <ctime>
#include <iostream>

#include "base/status.h"
#include "cli/json.h"
#include "config/cluster_config.h"

namespace sheaf {

Command& AddClusterCommand(Command& parent, std::string name, std::string description, ClusterFlags& flags) {
  return parent.Add(std::move(name), std::move(description))
      .Required("--cluster", &flags.cluster, "A local cluster's folder, or a client configuration file")
      .Option("--json", &flags.json, "Print JSON");
}

Command& AddModelCommand(Command& parent, std::string name, std::string description, ClusterFlags& flags) {
  return AddClusterCommand(parent, std::move(name), std::move(description), flags)
      .Option("--model", &flags.model, "The model, if it is not \"default\"");
}

Result<std::unique_ptr<ControlClient>> ConnectWithProgress(const ClusterFlags& flags,
                                                           const std::function<bool()>& interrupted) {
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(flags.cluster, flags.model));
  auto progress = [interrupted, last = std::string()](const DraftStatus& draft) mutable {
    const std::string line =
        Cat(DraftPhaseName(draft.phase), draft.detail.empty() ? "" : ": ", draft.detail, "\n");
    if (line != std::exchange(last, line)) std::cerr << line;
    return !interrupted || !interrupted();
  };
  return ControlClient::Connect(config, {.progress = progress, .interrupted = interrupted});
}

std::string UtcText(int64_t unix_s) {
  const time_t seconds = unix_s;
  tm parts{};
  std::array<char, 32> text{};
  return {text.data(), strftime(text.data(), text.size(), "%FT%TZ", gmtime_r(&seconds, &parts))};
}

void PrintVersion(const ClusterFlags& flags, uint64_t version) {
  if (flags.json) return PrintJson(Json::Object({{"version", version}}));
  std::cout << "Published version " << version << "\n";
}

}  // namespace sheaf
