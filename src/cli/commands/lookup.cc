// sheaf lookup
#include <iostream>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/common.h"
#include "cli/json.h"
#include "cli/row_text.h"
#include "cli/text_table.h"
#include "client/describe.h"
#include "sheaf/client.h"

namespace sheaf {
namespace {

// A one-shot lookup also pays for connections and handshakes, which a ranker has behind it.
constexpr uint32_t kDefaultDeadlineMs = 5000;

struct LookupFlags : ClusterFlags {
  bool direct = false;
  bool routed = false;
  std::optional<uint64_t> version;
  std::optional<uint64_t> min_version;
  std::string min_source;
  uint32_t deadline_ms = kDefaultDeadlineMs;
  bool allow_partial = false;
  std::vector<std::string> arguments;
};

struct Rows {
  uint64_t version = 0;
  bool complete = true;
  bool in_doubt = false;
  std::vector<TableShape> shapes;
  std::vector<std::byte> bytes;
  std::vector<RowStatus> statuses;
};

Result<Rows> Read(Reader& reader, const std::vector<TableIds>& tables, const LookupFlags& flags) {
  std::vector<std::string> names;
  std::vector<uint32_t> lengths;
  std::vector<uint64_t> ids;
  for (const TableIds& table : tables) {
    names.push_back(table.table);
    lengths.push_back(static_cast<uint32_t>(table.ids.size()));
    for (const SpelledId id : table.ids) ids.push_back(id.bits);
  }
  const Request request{.tables = names,
                        .lengths = lengths,
                        .ids = ids,
                        .deadline = std::chrono::milliseconds(flags.deadline_ms),
                        .min_version = flags.min_version.value_or(0),
                        .allow_partial = flags.allow_partial};
  Status status;
  Rows rows;
  reader.Lookup(request, [&](const Answer& answer) {
    status = answer.status();
    if (!status.ok()) return;
    rows = {answer.version(),
            answer.complete(),
            answer.in_doubt(),
            {answer.shapes().begin(), answer.shapes().end()},
            std::vector<std::byte>(answer.row_bytes()),
            std::vector<RowStatus>(ids.size())};
    status = answer.CopyTo(rows.bytes, rows.statuses).status();
  });
  SHEAF_TRY(status);
  return rows;
}

void Print(const std::vector<TableIds>& tables, const Rows& rows, bool json) {
  Json by_table = Json::Object();
  TextTable text({"TABLE", "ID", "STATUS", "ROW"});
  const std::byte* next_row = rows.bytes.data();
  auto next_status = rows.statuses.begin();
  for (size_t t = 0; t < tables.size(); ++t) {
    Json list = Json::Array();
    for (const SpelledId id : tables[t].ids) {
      const ByteSpan row(next_row, rows.shapes[t].row_bytes());
      next_row += row.size();
      const RowStatus status = *next_status++;
      const bool found = status == RowStatus::kFound;
      if (json) {
        Json entry = Json::Object({{"id", id.ToString()}, {"status", RowStatusName(status)}});
        list.Push(found ? entry.Set("hex", Hex(row)) : entry);
      } else {
        text.Add({tables[t].table, id.ToString(), Cat(RowStatusName(status)),
                  found ? PreviewRow(row, rows.shapes[t]) : ""});
      }
    }
    by_table.Set(tables[t].table, list);
  }
  if (json) {
    PrintJson(Json::Object({{"version", rows.version},
                            {"complete", rows.complete},
                            {"in_doubt", rows.in_doubt},
                            {"tables", by_table}}));
  } else {
    std::cout << "version " << rows.version << (rows.complete ? "" : " (partial)")
              << (rows.in_doubt ? " (in doubt)\n" : "\n") << text.ToString();
  }
}

Status RunLookup(const LookupFlags& flags) {
  if (flags.version && flags.min_version) {
    return Error(Code::kInvalidArgument, "give --version or --min-version, not both");
  }
  if (flags.version && !flags.min_source.empty())
    return Error(Code::kInvalidArgument, "give --version or --min-source, not both");
  if (flags.version == 0U) return Error(Code::kInvalidArgument, "there is no version 0: the first is 1");
  SHEAF_ASSIGN(const std::vector<TableIds> tables, ParseTableIds(flags.arguments));
  SHEAF_ASSIGN(const auto client,
               Client::Connect({.cluster = flags.cluster,
                                .direct = flags.direct,
                                .cache = false,
                                .path = flags.routed ? std::optional(LookupPath::kRouters) : std::nullopt,
                                .model = flags.model,
                                .min_source = flags.min_source}));
  const std::unique_ptr<Reader> snapshot = flags.version ? client->Snapshot(*flags.version) : nullptr;
  SHEAF_ASSIGN(const Rows rows, Read(snapshot ? *snapshot : *client, tables, flags));
  if (rows.in_doubt) std::cerr << DoubtNotice(rows.version) << '\n';
  Print(tables, rows, flags.json);
  return {};
}

}  // namespace

void AddLookupCommand(Command& parent) {
  auto& flags = parent.MakeFlags<LookupFlags>();
  AddModelCommand(parent, "lookup", "Look rows up", flags)
      .Option("--direct", &flags.direct, "Ask only the shard nodes")
      .Option("--routed", &flags.routed, "Ask only routers")
      .Option("--version", &flags.version, "Read exactly this retained version, which may be held")
      .Option("--min-version", &flags.min_version, "Read this version or a newer one")
      .Option("--min-source", &flags.min_source,
              "CLUSTER:N: on a mirror's copy, read that version's content or a newer one")
      .Option("--deadline-ms", &flags.deadline_ms, "How long to wait for the rows, once connected")
      .Option("--allow-partial", &flags.allow_partial, "Mark unanswered IDs unavailable instead of failing")
      .Required("IDS", &flags.arguments, "TABLE=ID,ID... or TABLE=@FILE; @- is standard input")
      .OnRun([&flags] { return RunLookup(flags); });
}

}  // namespace sheaf
