#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/publishing.h"
#include "cli/json.h"
#include "cli/row_text.h"

namespace sheaf {
namespace {

constexpr std::string_view kAll = "=all";

struct EraseFlags : ClusterFlags {
  std::vector<std::string> ids;
  EraseOptions options;
};

Result<EraseOptions> ParseOptions(const EraseFlags& flags) {
  EraseOptions options = flags.options;
  std::vector<std::string> lists;
  for (const std::string& argument : flags.ids) {
    if (!options.lift || !argument.ends_with(kAll)) lists.push_back(argument);
  }
  SHEAF_ASSIGN(const std::vector<TableIds> tables, ParseTableIds(lists));
  for (const TableIds& table : tables) {
    if (table.ids.empty()) return Error(Code::kInvalidArgument, "table ", table.table, " has no IDs");
    for (const SpelledId& id : table.ids) options.ids[table.table].push_back(id.bits);
  }
  for (const std::string& argument : flags.ids) {
    if (!options.lift || !argument.ends_with(kAll)) continue;
    options.ids[argument.substr(0, argument.size() - kAll.size())].clear();
    options.lift_all = true;
  }
  return options;
}

Json JsonOf(const Erased& erased) {
  return Json::Object({{"version", erased.version != 0 ? std::optional(erased.version) : std::nullopt},
                       {"model", erased.model},
                       {"rows", erased.rows},
                       {"retained", erased.retained}});
}

void PrintText(const Erased& erased, bool lift) {
  std::cout << "Model " << erased.model << ": ";
  if (erased.version == 0) {
    std::cout << "no version was made, and later ones " << (lift ? "may have" : "will lack") << " the IDs\n";
  } else if (lift) {
    std::cout << "versions after " << erased.version << " may have the IDs again\n";
  } else {
    std::cout << "version " << erased.version
              << " lacks the IDs, and so will every later one. Rows removed: " << erased.rows << "\n";
  }
  if (erased.retained.empty()) return;
  std::cout << "  These versions still have some of the rows, until they retire:";
  for (const uint64_t version : erased.retained) std::cout << ' ' << version;
  std::cout << "\n";
}

Status RunErase(const EraseFlags& flags) {
  SHEAF_ASSIGN(const EraseOptions options, ParseOptions(flags));
  SHEAF_ASSIGN(const auto publisher, Publisher::Connect(StartPublishing(flags)));
  SHEAF_ASSIGN(const Erased erased, publisher->Erase(options));
  if (flags.json) {
    Json successors = Json::Array();
    for (const Erased& successor : erased.successors) successors.Push(JsonOf(successor));
    PrintJson(JsonOf(erased).Set("successors", successors));
    return {};
  }
  PrintText(erased, options.lift);
  for (const Erased& successor : erased.successors) PrintText(successor, options.lift);
  return {};
}

}  // namespace

void AddEraseCommand(Command& parent) {
  auto& flags = parent.MakeFlags<EraseFlags>();
  AddModelCommand(parent, "erase", "Keep IDs out of every later version of a model and its successors", flags)
      .Required("IDS", &flags.ids, "TABLE=ID,ID... or TABLE=@FILE; with --lift, also TABLE=all")
      .Option("--lift", &flags.options.lift, "Let later versions have these IDs again")
      .Option("--label", &flags.options.label, "A note shown beside the version")
      .Option("--min-copies", &flags.options.min_copies, "As for publish")
      .OnRun([&flags] { return RunErase(flags); });
}

}  // namespace sheaf
