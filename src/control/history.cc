#include "control/history.h"

#include <algorithm>

#include "control/erasure_rules.h"
#include "protocol/draft_messages.h"

namespace sheaf {
namespace {

constexpr size_t kMostTablesNamed = 4;

bool IsRoutine(const Event& event) { return event.action == "publish" || event.action == "abort"; }

bool Drops(const DraftTable& table) { return table.change == ChangeKind::kDrop; }

// "dropped a; patched b, c"
std::string DescribeTables(const DraftRecord& draft) {
  std::string text;
  for (const auto& [change, verb] : {std::pair(ChangeKind::kDrop, "dropped "),
                                     {ChangeKind::kReplace, "replaced "},
                                     {ChangeKind::kPatch, "patched "}}) {
    size_t count = 0;
    for (const DraftTable& table : draft.tables) {
      if (table.change != change || ++count > kMostTablesNamed) continue;
      text += Cat(count > 1 ? ", " : Cat(text.empty() ? "" : "; ", verb), table.entry.name);
    }
    if (count > kMostTablesNamed) text += Cat(" and ", count - kMostTablesNamed, " more");
  }
  return text;
}

}  // namespace

void RecordEvent(const Term& term, Catalog& catalog, Event event) {
  event.unix_s = term.unix_s;
  if (!event.model.empty() && event.model != kDefaultModelName)
    event.detail = Cat(event.model, ": ", event.detail);
  if (event.who.empty()) event.who = term.caller.empty() ? term.options.name : term.caller;
  for (std::string* text : {&event.who, &event.detail}) {
    if (text->size() > kMaxEventTextBytes) *text = text->substr(0, kMaxEventTextBytes - 3) + "...";
  }
  term.Log("history: ", event.action, " by ", event.who, ": ", event.detail);

  std::vector<Event>& events = catalog.events;
  const bool routine = IsRoutine(event);
  if (static_cast<size_t>(std::ranges::count(events, routine, IsRoutine)) >= kEventsOfAKind)
    events.erase(std::ranges::find(events, routine, IsRoutine));
  events.push_back(std::move(event));
}

EventList ListEvents(const Catalog& catalog, const ModelScope& scope) {
  EventList list{catalog.events};
  std::erase_if(list.events,
                [&](const Event& event) { return !event.model.empty() && !scope.Covers(event.model); });
  return list;
}

void RecordDraftEnd(const Term& term, Catalog& catalog, const DraftRecord& draft,
                    const DraftOutcome& outcome) {
  Event event{.who = draft.author,
              .action = std::string(DraftKindName(draft.kind)),
              .version = outcome.number,
              .model = draft.model};
  if (outcome.number == 0) {
    if (!term.caller.empty()) event.who = term.caller;
    event.detail = Cat("a ", std::exchange(event.action, "abort"), ": ", outcome.error.message());
  } else if (draft.kind == DraftKind::kPublish) {
    if (std::ranges::any_of(draft.tables, Drops)) event.action = "drop";
    event.detail = DescribeTables(draft);
    if (draft.hold) event.detail += "; held";
    if (draft.IsErasure() && draft.hold) event = {.who = draft.author, .model = draft.model};
    if (const std::string erased = DescribeErasures(draft); !erased.empty()) {
      event.action = draft.erasures.lifted > 0 ? "lift" : "erase";
      event.detail = event.detail.empty() ? erased : Cat(erased, "; ", event.detail);
    }
  } else if (draft.kind == DraftKind::kRebalance) {
    event.detail = Cat("onto ", draft.plan.shards, " shards");
  } else if (const VersionRecord* source = catalog.FindVersion(draft.source)) {
    event.detail = Cat("to version ", source->manifest.number);
    if (!draft.restored.empty())
      event.detail += Cat(", only ", JoinNames({draft.restored.begin(), draft.restored.end()}));
  }
  if (!draft.label.empty()) event.detail += Cat(" (", draft.label, ")");
  RecordEvent(term, catalog, std::move(event));
}

}  // namespace sheaf
