// sheaf models, drop-model, pin, unpin and discard
#include "cli/commands/models.h"

#include <iostream>
#include <thread>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/survey.h"
#include "cli/text_table.h"

namespace sheaf {
namespace {

constexpr Duration kWatchInterval = 1s;

struct ModelFlags : ClusterFlags {
  std::string name;
  uint64_t version = 0;
  bool force = false;
  bool watch = false;
};

void PrintModels(const std::vector<ModelStatus>& models, bool json) {
  if (json) return PrintJson(ModelsJson(models));
  TextTable list({"MODEL", "VERSION", "METADATA"});
  for (const ModelStatus& model : models) {
    std::string meta;
    for (const auto& [key, value] : model.meta) meta += Cat(meta.empty() ? "" : " ", key, '=', value);
    list.Add({model.name, Cat(model.version), meta});
  }
  std::cout << (models.empty() ? "Nothing is published yet.\n" : list.ToString());
}

Status RunModels(const ModelFlags& flags) {
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  for (std::optional<std::vector<ModelStatus>> shown; std::cout.good();
       std::this_thread::sleep_for(kWatchInterval)) {
    SHEAF_ASSIGN(const ClusterStatus status, control->GetStatus());
    if (const Status known = CheckKnowsVersions(status); !known.ok()) {
      if (flags.watch) continue;
      return known;
    }
    if (std::exchange(shown, status.models) != status.models) {
      WarnIfMayBeOld(status);
      PrintModels(status.models, flags.json);
    }
    if (!flags.watch) break;
    std::cout.flush();
  }
  return {};
}

Status RunDrop(const ModelFlags& flags) {
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  SHEAF_ASSIGN(const ClusterStatus before, control->GetStatus());
  SHEAF_TRY(control->Drop(flags.name, flags.force));
  const auto model = std::ranges::find(before.models, flags.name, &ModelStatus::name);
  if (model != before.models.end() && model->erased_ids > 0 &&
      std::ranges::count(before.models, flags.name, &ModelStatus::predecessor) == 0)
    std::cerr << Cat("warning: its ", model->erased_ids,
                     " erased IDs are forgotten, so erase them again in any later model\n");
  if (flags.json) {
    PrintJson(Json::Object({{"model", flags.name}, {"dropped", true}}));
  } else {
    std::cout << "Dropped the model " << flags.name << "\n";
  }
  return {};
}

Status RunChange(const ModelFlags& flags, VersionAction action, std::string_view done) {
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  SHEAF_TRY(control->Change(flags.version, action));
  if (flags.json) {
    PrintJson(Json::Object({{"version", flags.version}, {done, true}}));
  } else {
    std::cout << "Version " << flags.version << " is " << done << "\n";
  }
  return {};
}

}  // namespace

Json MetadataJson(const Metadata& meta) {
  Json json = Json::Object();
  for (const auto& [key, value] : meta) json.Set(key, value);
  return json;
}

Json ModelsJson(const std::vector<ModelStatus>& models) {
  Json list = Json::Array();
  for (const ModelStatus& model : models) {
    Json entry =
        Json::Object({{"name", model.name}, {"version", model.version}, {"meta", MetadataJson(model.meta)}});
    if (model.erased_ids > 0) entry.Set("erased_ids", model.erased_ids);
    list.Push(entry);
  }
  return list;
}

void AddModelCommands(Command& parent) {
  auto& flags = parent.MakeFlags<ModelFlags>();
  AddClusterCommand(parent, "models", "List the models, each with its current version and metadata", flags)
      .Option("--watch", &flags.watch, "Keep running, and print the list again whenever it changes")
      .OnRun([&flags] { return RunModels(flags); });
  AddClusterCommand(parent, "drop-model", "Remove a model, with all its versions and drafts", flags)
      .Required("NAME", &flags.name, "The model")
      .Option("--force", &flags.force, "Even if it was read in the last minute")
      .OnRun([&flags] { return RunDrop(flags); });
  const auto add = [&](const char* name, const char* description, VersionAction action, const char* done) {
    AddClusterCommand(parent, name, description, flags)
        .Required("--version", &flags.version, "A retained version of any model")
        .OnRun([&flags, action, done] { return RunChange(flags, action, done); });
  };
  add("pin", "Keep a version until it is unpinned", VersionAction::kPin, "pinned");
  add("unpin", "Let a pinned version retire", VersionAction::kUnpin, "unpinned");
  add("discard", "Remove a held version", VersionAction::kDiscard, "discarded");
}

}  // namespace sheaf
