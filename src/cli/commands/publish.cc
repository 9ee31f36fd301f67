#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/publishing.h"
#include "cli/json.h"
#include "cli/text_table.h"
#include "ingest/begin_request.h"
#include "ingest/version_folder.h"

namespace sheaf {
namespace {

struct PublishFlags : ClusterFlags {
  std::string path;
  FolderFlags folder;
  PublishOptions options;
  std::vector<std::string> drop;
  bool delta = false;
  bool dry_run = false;
};

std::string_view ActionName(ChangeKind change, bool exists) {
  if (change == ChangeKind::kDrop) return "drop";
  if (change == ChangeKind::kPatch) return "patch";
  return exists ? "replace" : "add";
}

void PrintChanges(const BeginDraft& request, const DraftStatus& planned, bool json) {
  const Manifest current = planned.current.value_or(Manifest());
  TextTable text({"TABLE", "ACTION", "SHAPE", "ROWS NOW", "WRITES", "DELETES"});
  Json tables = Json::Array();
  for (const TableChange& change : request.tables) {
    const std::optional<uint32_t> position = current.FindTable(change.name);
    const TableEntry before = position ? current.tables[*position] : TableEntry();
    const TableShape shape = change.shape.value_or(before.shape);
    const std::string_view action = ActionName(change.change, position.has_value());
    const std::string was =
        position && shape != before.shape ? Cat(" (was ", ShapeText(before.shape), ")") : "";
    text.Add({change.name, std::string(action), ShapeText(shape) + was, Cat(before.rows),
              Cat(change.upserts.value_or(0)), Cat(change.deletes)});
    tables.Push(Json::Object({{"name", change.name},
                              {"action", action},
                              {"dim", shape.dim},
                              {"dtype", ElementTypeName(shape.type)},
                              {"rows_now", before.rows},
                              {"writes", change.upserts.value_or(0)},
                              {"deletes", change.deletes}}));
  }
  if (json) {
    return PrintJson(Json::Object({{"dry_run", true},
                                   {"current_version", current.number},
                                   {"shards", planned.plan.shards},
                                   {"lanes", planned.plan.lanes},
                                   {"tables", tables}}));
  }
  std::cout << text.ToString() << "Other tables carry over. Shards: " << planned.plan.shards
            << ". Lanes: " << planned.plan.lanes << ". This was a dry run: nothing changed.\n";
}

Status DryRun(const PublishFlags& flags, const FolderOptions& folder) {
  std::vector<TableFiles> tables;
  if (!flags.path.empty()) {
    SHEAF_ASSIGN(tables, ScanVersionFolder(flags.path, folder));
  }
  BeginDraft request = MakeBeginRequest(tables, flags.delta, flags.options, flags.drop);
  request.dry_run = true;
  SHEAF_ASSIGN(const auto control, ConnectWithProgress(flags));
  SHEAF_ASSIGN(const DraftStatus planned, control->Begin(request));
  if (const Result<DraftStatus> earlier = control->Get({.key = request.key});
      earlier.ok() && earlier->number > 0) {
    return Error(Code::kConflict, "the key ", request.key, " already made version ", earlier->number,
                 ", so this would publish nothing");
  }
  PrintChanges(request, planned, flags.json);
  return {};
}

Status RunPublish(const PublishFlags& flags) {
  if (flags.path.empty() && flags.drop.empty()) {
    return Error(Code::kInvalidArgument, "nothing to publish: give PATH, or --drop TABLE");
  }
  SHEAF_ASSIGN(const FolderOptions folder, flags.folder.Parse(flags.delta));
  if (flags.dry_run) return DryRun(flags, folder);
  SHEAF_ASSIGN(const auto publisher, ConnectPublisher(flags.cluster));
  SHEAF_ASSIGN(const Published published,
               publisher->PublishFolder(flags.path, folder, flags.options, flags.drop));
  PrintPublished(flags, published);
  return {};
}

}  // namespace

void AddPublishCommand(Command& parent) {
  auto& flags = parent.MakeFlags<PublishFlags>();
  Command& command =
      AddClusterCommand(parent, "publish", "Publish a trainer's files as a new version", flags);
  command.Option("PATH", &flags.path, "A version folder, or a safetensors file")
      .Option("--delta", &flags.delta, "Patch the tables instead of replacing them")
      .Option("--drop", &flags.drop, "Remove this table; may be repeated")
      .Option("--key", &flags.options.key, "A retry key: a publish with the same key is never applied twice")
      .Option("--dry-run", &flags.dry_run,
              "Check the files' headers, say what would change, and change nothing")
      .OnRun([&flags] { return RunPublish(flags); });
  AddPublishFlags(command, flags.options);
  flags.folder.AddTo(command);
}

}  // namespace sheaf
