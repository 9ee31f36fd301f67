// The commands with which many trainer ranks write one version.
#include <iostream>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/publishing.h"
#include "cli/json.h"
#include "input/export_format.h"

namespace sheaf {
namespace {

struct DraftFlags : ClusterFlags {
  std::string key;

  std::vector<std::string> tables;  // begin
  std::vector<std::string> drop;
  std::vector<std::string> meta;
  std::string erased;
  DraftSpec spec;
  uint32_t idle_timeout_s = static_cast<uint32_t>(spec.idle_timeout.count());
  bool delta = false;
  bool estimated_rows = false;

  uint32_t part = 0;  // write
  std::string attempt;
  std::string path;
  FolderFlags folder;
};

Status Begin(const DraftFlags& flags) {
  DraftSpec spec = flags.spec;
  spec.options.key = flags.key;
  SHEAF_ASSIGN(spec.options.meta, ParseMetadata(flags.meta));
  spec.idle_timeout = std::chrono::seconds(flags.idle_timeout_s);
  if (!flags.erased.empty()) {
    SHEAF_ASSIGN(spec.options.erased, ReadExportErasures(flags.erased));
  }
  for (const std::string& text : flags.tables) {
    SHEAF_ASSIGN(spec.tables.emplace_back(), ParseTable(text, flags.delta));
    spec.tables.back().rows_are_estimate = flags.estimated_rows;
  }
  for (const std::string& name : flags.drop) spec.tables.push_back({.name = name, .mode = TableMode::kDrop});
  SHEAF_ASSIGN(const auto publisher, Publisher::Connect(StartPublishing(flags)));
  SHEAF_ASSIGN(const DraftInfo draft, publisher->Begin(spec));
  if (flags.json) {
    PrintJson(Json::Object({{"key", draft.key}, {"attempt", draft.id}, {"published", draft.published}}));
  } else if (draft.published) {
    std::cout << "Draft " << draft.key << " was already published as version " << *draft.published << "\n";
  } else {
    std::cout << "Draft " << draft.key << " is open for parts 0 to " << spec.parts - 1 << ", as attempt "
              << draft.id << "\n";
  }
  return {};
}

Status Write(const DraftFlags& flags) {
  SHEAF_ASSIGN(const FolderOptions folder, flags.folder.Parse(/*delta=*/false));
  SHEAF_ASSIGN(const auto publisher, Publisher::Connect(StartPublishing(flags)));
  if (!flags.attempt.empty()) SHEAF_TRY(publisher->Join({.key = flags.key, .id = flags.attempt}));
  SHEAF_ASSIGN(const auto part, publisher->OpenPart(flags.key, flags.part));
  SHEAF_TRY(part->WriteFolder(flags.path, folder));
  SHEAF_TRY(part->Finish());
  if (flags.json) {
    PrintJson(Json::Object({{"key", flags.key}, {"part", flags.part}}));
  } else {
    std::cout << "Wrote part " << flags.part << " of draft " << flags.key << "\n";
  }
  return {};
}

Status Commit(const DraftFlags& flags) {
  SHEAF_ASSIGN(const auto publisher, Publisher::Connect(StartPublishing(flags)));
  SHEAF_ASSIGN(const Published published, publisher->Commit(flags.key));
  PrintPublished(flags, published);
  return {};
}

Status Cancel(const DraftFlags& flags) {
  SHEAF_ASSIGN(const auto publisher, Publisher::Connect(StartPublishing(flags)));
  SHEAF_TRY(publisher->Cancel(flags.key));
  if (flags.json) {
    PrintJson(Json::Object({{"key", flags.key}, {"cancelled", true}}));
  } else {
    std::cout << "Cancelled draft " << flags.key << "\n";
  }
  return {};
}

}  // namespace

void AddDraftCommands(Command& parent) {
  Command& group = parent.Add("draft", "Write one version from many trainer ranks");
  auto& flags = group.MakeFlags<DraftFlags>();
  const auto add = [&](std::string name, std::string description,
                       Status (*run)(const DraftFlags&)) -> Command& {
    return AddModelCommand(group, std::move(name), std::move(description), flags)
        .Required("--key", &flags.key, "The draft's name, which is also its retry key")
        .OnRun([&flags, run] { return run(flags); });
  };

  Command& begin = add("begin", "Open a draft. Every rank may run this with the same arguments", Begin);
  begin.Required("TABLES", &flags.tables, "NAME=DIM,TYPE[,ROWS] for each table; with --delta, NAME is enough")
      .Required("--parts", &flags.spec.parts, "How many parts the commit needs")
      .Option("--delta", &flags.delta, "Patch the tables instead of replacing them")
      .Option("--drop", &flags.drop, "Remove this table; may be repeated")
      .Option("--erased", &flags.erased,
              "An export's sheaf-erased.json, to erase those IDs in the same version")
      .Option("--estimated-rows", &flags.estimated_rows,
              "ROWS is only about right, so the commit does not check it")
      .Option("--idle-timeout-s", &flags.idle_timeout_s, "Discard the draft if nobody writes for this long");
  flags.spec.options.writer = Cat(kUnnamedWriter, "draft");  // Any rank may run it, on any host.
  AddPublishFlags(begin, flags.spec.options, flags.meta);

  Command& write = add("write", "Send one part. Writing it again replaces it", Write);
  write.Required("--part", &flags.part, "Which part this is, counted from 0")
      .Required("PATH", &flags.path, "This rank's version folder or safetensors file")
      .Option("--attempt", &flags.attempt,
              "As `begin` printed it. Needed once a draft with this key has been cancelled");
  flags.folder.AddTo(write);

  add("commit", "Publish the draft, if every part is written", Commit);
  add("cancel", "Discard a draft or a running publish, for good", Cancel);
}

}  // namespace sheaf
