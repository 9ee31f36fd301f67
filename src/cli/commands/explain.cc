// sheaf explain
#include <algorithm>
#include <iostream>

#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/commands/node_probe.h"
#include "cli/json.h"
#include "cli/row_text.h"
#include "cli/text_table.h"
#include "client/describe.h"

namespace sheaf {
namespace {

struct ExplainFlags : ClusterFlags {
  std::optional<uint64_t> version;
  std::string argument;
};

bool AnyAnswered(const std::vector<NodeProbe::Reply>& replies) {
  return std::ranges::any_of(replies, [](const NodeProbe::Reply& reply) { return reply.ok(); });
}

// Whether some replicas answered, and all of those alike.
bool Agree(const std::vector<NodeProbe::Reply>& replies) {
  std::vector<std::string> answers;
  for (const NodeProbe::Reply& reply : replies) {
    if (reply.ok()) answers.push_back(*reply ? Hex(**reply) : "");
  }
  return AnyAnswered(replies) && std::ranges::adjacent_find(answers, std::not_equal_to()) == answers.end();
}

void Print(const ExplainFlags& flags, const Manifest& manifest, bool in_doubt, const TableEntry& table,
           SpelledId id, const std::vector<NodeProbe::Question>& questions,
           const std::vector<NodeProbe::Reply>& replies) {
  Json replicas = Json::Array();
  TextTable text({"SHARD", "NODE", "ADDRESS", "STATUS", "ROW"});
  for (size_t i = 0; i < questions.size(); ++i) {
    const NodeInfo& node = questions[i].node;
    const NodeProbe::Reply& reply = replies[i];
    const std::string status(RowStatusName(!reply.ok() ? RowStatus::kUnavailable
                                           : *reply    ? RowStatus::kFound
                                                       : RowStatus::kMissing));
    Json replica = Json::Object(
        {{"shard", questions[i].shard}, {"node", node.name}, {"address", node.address}, {"status", status}});
    std::string detail;
    if (!reply.ok()) {
      detail = reply.status().ToString();
      replica.Set("error", detail);
    } else if (*reply) {
      detail = PreviewRow(**reply, table.shape);
      replica.Set("hex", Hex(**reply));
    }
    replicas.Push(replica);
    text.Add({Cat(questions[i].shard), node.name, node.address, status, detail});
  }
  if (flags.json) {
    return PrintJson(Json::Object({{"version", manifest.number},
                                   {"in_doubt", in_doubt},
                                   {"table", table.name},
                                   {"id", id.ToString()},
                                   {"placement", table.laned ? "laned" : "wide"},
                                   {"agree", Agree(replies)},
                                   {"replicas", replicas}}));
  }
  std::cout << Cat(
      "version ", manifest.number, ": ", table.name, " is ",
      table.laned ? Cat("copied into ", manifest.plan.lanes, " lanes of ", manifest.plan.lane_size())
                  : Cat("spread over ", manifest.plan.split() ? "the last " : "", manifest.plan.wide_width()),
      " shards\n", text.ToString());
}

Status RunExplain(const ExplainFlags& flags) {
  SHEAF_ASSIGN(const std::vector<TableIds> asked, ParseTableIds({flags.argument}));
  if (asked[0].ids.size() != 1) return Error(Code::kInvalidArgument, "explain takes exactly one ID");
  const SpelledId id = asked[0].ids[0];
  SHEAF_ASSIGN(const ClusterConfig config, ClusterConfig::Load(flags.cluster, flags.model));
  SHEAF_ASSIGN(const auto probe, NodeProbe::Connect(config));
  SHEAF_ASSIGN(const View view, probe->FetchView());

  SHEAF_ASSIGN(const VersionView* version, ChooseVersion(view, flags.version));
  const Manifest& manifest = version->manifest;
  const std::optional<uint32_t> table = manifest.FindTable(asked[0].table);
  if (!table)
    return Error(Code::kUnknownTable, "version ", manifest.number, " has no table '", asked[0].table, "'");

  const Placement placement(manifest.plan, manifest.tables[*table]);
  std::vector<NodeProbe::Question> questions;
  for (uint32_t copy = 0; copy < placement.copies(); ++copy) {
    const uint32_t shard = placement.ShardOf(id.bits, copy);
    for (const uint32_t node : version->holders[shard]) {
      questions.push_back({view.nodes[node], shard, NodeProbe::Row{*table, id.bits}});
    }
  }
  const std::vector<NodeProbe::Reply> replies = probe->Ask(manifest, questions);
  if (!AnyAnswered(replies)) {
    for (const NodeProbe::Reply& reply : replies) {
      if (reply.status().code() == Code::kPermissionDenied) return reply.status();
    }
  }
  if (probe->in_doubt()) std::cerr << DoubtNotice(manifest.number) << '\n';
  Print(flags, manifest, probe->in_doubt(), manifest.tables[*table], id, questions, replies);
  if (!AnyAnswered(replies)) return Error(Code::kUnavailable, "no replica answered");
  return Agree(replies) ? Status() : Error(Code::kCorrupt, "the replicas disagree");
}

}  // namespace

void AddExplainCommand(Command& parent) {
  auto& flags = parent.MakeFlags<ExplainFlags>();
  AddModelCommand(parent, "explain", "Show where one ID lives and what each replica holds", flags)
      .Option("--version", &flags.version, "In this retained version, not the newest")
      .Required("ID", &flags.argument, "TABLE=ID")
      .OnRun([&flags] { return RunExplain(flags); });
}

}  // namespace sheaf
