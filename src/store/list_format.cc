#include "store/list_format.h"

#include <algorithm>
#include <iterator>

#include "base/status.h"

namespace sheaf {
namespace {

Status Malformed() { return Error(Code::kCorrupt, "the list is malformed"); }

Result<RecordHandle> FreezeIfLegal(CopyRecord record) {
  if (record.chains.size() != record.tables.size() || record.tables.size() > kMaxTables ||
      !std::ranges::all_of(record.tables, IsLegalRowSize, &CopyTable::row_bytes)) {
    return Malformed();
  }
  return Freeze(std::move(record));
}

// The one with the most segments in common, and then the nearest number. Null if there are none.
const CopyRecord* NearestTo(const CopyRecord& record, const Records& others) {
  const auto distance = [&](const Records::value_type& entry) {
    const CopyRecord& other = *entry.second;
    const auto lacks = [&](const SegmentRef& segment) { return !other.segments.contains(segment); };
    const auto [low, high] = std::minmax(record.number, other.number);
    return std::pair(std::ranges::count_if(record.segments, lacks), high - low);
  };
  const auto nearest = std::ranges::min_element(others, {}, distance);
  return nearest == others.end() ? nullptr : nearest->second.get();
}

ListEdit Describe(const CopyRecord& record, const CopyRecord* nearest) {
  const CopyRecord none;
  const CopyRecord& relative = nearest != nullptr ? *nearest : none;
  ListEdit edit{.key = record.key, .number = record.number, .note = PatchInPlace(relative.note, record.note)};
  if (nearest != nullptr) edit.relative = relative.key;
  std::map<std::string_view, uint32_t> origins;
  for (uint32_t i = 0; i < relative.tables.size(); ++i) origins.emplace(relative.tables[i].name, i);
  std::map<SegmentRef, uint32_t> segments;
  uint32_t passed = 0;  // Of the relative's tables, those that are carried or left out so far.
  const auto leave_out_up_to = [&](size_t end) {
    while (passed < end) edit.left_out.push_back(passed++);
  };
  for (uint32_t i = 0; i < record.tables.size(); ++i) {
    const Chain& chain = record.chains[i];
    ListEdit::Table changed{.position = i, .table = record.tables[i]};
    if (const auto found = origins.find(changed.table.name); found != origins.end()) {
      const uint32_t origin = found->second;
      if (origin >= passed && relative.tables[origin] == changed.table && relative.chains[origin] == chain) {
        leave_out_up_to(origin);
        ++passed;
        continue;
      }
      changed.origin = origin;
      changed.kept_layers = static_cast<uint32_t>(CommonLayers(chain, relative.chains[origin]));
      changed.table.name.clear();
    }
    for (Layer& layer : chain.From(changed.kept_layers)) {
      const auto [segment, is_new] = segments.emplace(layer.segment, segments.size());
      if (is_new) edit.segments.push_back(layer.segment);
      if (layer.part == record.tables[i].name) layer.part.clear();
      changed.added.push_back({segment->second, std::move(layer.part), layer.bytes});
    }
    edit.tables.push_back(std::move(changed));
  }
  leave_out_up_to(relative.tables.size());
  return edit;
}

Status AddChanged(const ListEdit& edit, const ListEdit::Table& changed, const CopyRecord& relative,
                  CopyRecord& record, ChainPool& chains) {
  CopyTable& table = record.tables.emplace_back(changed.table);
  Chain chain;
  if (const std::optional<uint32_t> origin = changed.origin) {
    if (*origin >= relative.tables.size() || changed.kept_layers > relative.chains[*origin].size())
      return Malformed();
    table.name = relative.tables[*origin].name;
    chain = relative.chains[*origin].First(changed.kept_layers);
  }
  for (const ListEdit::AddedLayer& layer : changed.added) {
    if (layer.segment >= edit.segments.size()) return Malformed();
    chain.push_back(
        {edit.segments[layer.segment], layer.part.empty() ? table.name : layer.part, layer.bytes});
  }
  record.chains.push_back(chains.Share(chain));
  return {};
}

Result<RecordHandle> Rebuild(const ListEdit& edit, const CopyRecord& relative, ChainPool& chains) {
  Result<Bytes> note = ApplyPatch(relative.note, edit.note);
  if (!note.ok()) return Malformed();
  CopyRecord record{.key = edit.key, .number = edit.number, .note = *std::move(note)};
  auto left_out = edit.left_out.begin();
  size_t passed = 0;
  const auto carry_up_to = [&](size_t end) {
    for (; passed < relative.tables.size() && record.tables.size() < end; ++passed) {
      if (left_out != edit.left_out.end() && *left_out == passed) {
        ++left_out;
      } else {
        record.tables.push_back(relative.tables[passed]);
        record.chains.push_back(relative.chains[passed]);
      }
    }
  };
  for (const ListEdit::Table& changed : edit.tables) {
    carry_up_to(changed.position);
    if (record.tables.size() != changed.position) return Malformed();
    SHEAF_TRY(AddChanged(edit, changed, relative, record, chains));
  }
  carry_up_to(SIZE_MAX);
  return FreezeIfLegal(std::move(record));
}

}  // namespace

SpeltList SpeltList::Of(const CopyList& list) {
  SpeltList spelt;
  for (const RecordHandle& record : list.copies) {
    spelt.copies.push_back({record->key, record->number, record->tables, {}, record->note});
    for (const Chain& chain : record->chains) spelt.copies.back().chains.push_back(chain.From(0));
  }
  return spelt;
}

Result<CopyList> SpeltList::Read() const {
  CopyList list;
  ChainPool chains;
  for (const Record& spelt : copies) {
    CopyRecord record{.key = spelt.key, .number = spelt.number, .tables = spelt.tables, .note = spelt.note};
    for (const std::vector<Layer>& layers : spelt.chains)
      record.chains.push_back(chains.Share(Chain(layers)));
    SHEAF_ASSIGN(list.copies.emplace_back(), FreezeIfLegal(std::move(record)));
  }
  return list;
}

ListEdits EditsBetween(Records from, const Records& to) {
  std::vector<RecordHandle> changed;
  for (const auto& [key, record] : to) {
    if (const auto old = from.find(key); old == from.end() || old->second != record)
      changed.push_back(record);
  }
  std::ranges::stable_sort(changed, {}, &CopyRecord::number);
  // A compaction changes the first layers, so a record has less in common with its former self than it seems.
  for (const RecordHandle& record : changed) from.erase(record->key);
  ListEdits edits;
  for (const RecordHandle& record : changed) {
    edits.push_back(Describe(*record, NearestTo(*record, from)));
    from[record->key] = record;
  }
  for (const auto& [key, record] : from) {
    if (!to.contains(key)) edits.push_back({.key = key, .drops = true});
  }
  return edits;
}

Status ApplyEdits(const ListEdits& edits, Records& records, ChainPool& chains) {
  const CopyRecord none;
  for (const ListEdit& edit : edits) {
    if (edit.drops) {
      records.erase(edit.key);
      continue;
    }
    if (edit.relative && !records.contains(*edit.relative)) return Malformed();
    SHEAF_ASSIGN(RecordHandle record,
                 Rebuild(edit, edit.relative ? *records.at(*edit.relative) : none, chains));
    records[edit.key] = std::move(record);
  }
  return {};
}

}  // namespace sheaf
