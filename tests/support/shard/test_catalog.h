// For tests of shard nodes: plays the controller and the writer of a one-shard, one-table cluster by hand.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/patch.h"
#include "model/shard_call.h"
#include "protocol/write_messages.h"
#include "shard/peer_messages.h"

namespace sheaf {

// Each row is one 64-bit value.
using TestRows = std::map<uint64_t, uint64_t>;

inline TestRows CountingRows(uint64_t count, uint64_t first_value) {
  TestRows rows;
  for (uint64_t id = 0; id < count; ++id) rows[id] = first_value + id;
  return rows;
}

inline Bytes CallFor(const Uid& version, const std::vector<uint64_t>& ids, uint32_t shard = 0,
                     uint32_t table = 0) {
  const auto count = static_cast<uint32_t>(ids.size());
  Buffer call(sizeof(ShardCallHeader) + count * sizeof(uint64_t) + sizeof(CallSection));
  *call.as<ShardCallHeader>() = {.version = version, .shard = shard, .id_count = count, .section_count = 1};
  std::ranges::copy(ids, call.as<uint64_t>(sizeof(ShardCallHeader)));
  *call.as<CallSection>(call.size() - sizeof(CallSection)) = {table, count};
  return std::move(call).Freeze();
}

// "7 missing 9", or the refusal's code.
inline std::string ShowReply(const Result<Bytes>& reply) {
  if (!reply.ok()) return std::string(CodeName(reply.status().code()));
  const size_t count = Load<ShardReplyHeader>(reply->data()).id_count;
  const std::byte* rows = reply->data() + sizeof(ShardReplyHeader);
  std::string text;
  for (size_t i = 0; i < count; ++i) {
    const bool found = Load<RowStatus>(rows + count * sizeof(uint64_t) + i) == RowStatus::kFound;
    text += Cat(i == 0 ? "" : " ", found ? Cat(Load<uint64_t>(rows + i * sizeof(uint64_t))) : "missing");
  }
  return text;
}

// A struct's encoding by a release that has more or fewer fields at its end.
inline Bytes InOtherRelease(const Bytes& encoded, int more_bytes) {
  std::string fields = *Decode<std::string>(encoded);
  fields.resize(fields.size() + more_bytes, 'x');
  return Encode(fields);
}

inline BytePatch WholePatch(const Bytes& base, const Bytes& wanted) {
  return {Checksum(base.span()), Checksum(wanted.span()), {{.added = std::string(AsText(wanted))}}};
}

//   Open, send Rows() and Tally() to the nodes, Seal, Publish
class TestCatalog {
 public:
  explicit TestCatalog(const std::vector<NodeInfo>& nodes) {
    catalog.stamp = {.cluster = {1, 1}, .revision = {1, 1}};
    catalog.shard_count = 1;
    catalog.replica_count = static_cast<uint32_t>(nodes.size());
    catalog.replicas.resize(1);
    for (const NodeInfo& node : nodes) {
      catalog.members[node.name].node.info = node;
      catalog.replicas[0].push_back(node.name);
    }
  }

  // Returns the identity of the draft, and of the version that it becomes.
  Uid Open(ChangeKind change, TestRows rows) {
    upserts_ = std::move(rows);
    if (change == ChangeKind::kReplace) content_.clear();
    for (const auto& [id, value] : upserts_) content_[id] = value;
    const TableEntry table{
        .name = kTable, .shape = {sizeof(uint64_t), ElementType::kUint8}, .rows = upserts_.size()};
    const uint64_t serial = catalog.next_serial++;
    Random random(serial);
    catalog.drafts = {{.id = catalog.lineage.branches.empty() ? Uid{7, serial}
                                                              : catalog.lineage.NewIdentity(serial, random),
                       .tables = {{table, change}},
                       .holders = catalog.replicas,
                       .part_count = 1}};
    return draft().id;
  }

  WriteRows Rows() { return {.draft = draft().id, .upload = kUpload, .batches = {BatchOf(upserts_)}}; }
  FinishUpload Tally() { return {.draft = draft().id, .upload = kUpload, .tables = {TallyOf(upserts_)}}; }

  void Seal() {
    DraftRecord& sealing = draft();
    sealing.state = DraftState::kSealing;
    sealing.parts[0].upload = kUpload;
    if (sealing.tables[0].change == ChangeKind::kPatch) sealing.base = catalog.Current()->manifest.identity;
    sealing.candidate = {.manifest = {.number = catalog.next_number,
                                      .identity = sealing.id,
                                      .tables = {sealing.tables[0].entry}},
                         .content = catalog.next_number,
                         .tables = {{TallyOf(content_).upserts}},
                         .holders = catalog.replicas,
                         .released = Holders(1)};
  }

  void Publish() {
    VersionRecord& version = catalog.versions.emplace_back(*draft().candidate);
    version.shard_checksums = {ShardChecksum({&version.tables[0].digest, 1})};
    catalog.stamp.published = catalog.stamp.proposed = catalog.next_number++;
    catalog.drafts.clear();
  }

  void RetireOldest() {
    catalog.discarded.Add(SerialOf(catalog.versions.front().manifest.identity));
    catalog.versions.erase(catalog.versions.begin());
  }

  // The catalog as it stands, under a new revision, as a kCompareCatalogs request.
  CatalogNews News() {
    ++catalog.stamp.revision.sequence;
    SHEAF_CHECK(catalog.Validate().ok());
    return {catalog.stamp, Encode(catalog)};
  }

  Catalog catalog;

 private:
  static constexpr const char* kTable = "table";
  static constexpr Uid kUpload = {3, 3};

  static RecordBatch BatchOf(const TestRows& rows) {
    std::vector<uint64_t> ids;
    std::vector<uint64_t> values;
    for (const auto& [id, value] : rows) {
      ids.push_back(id);
      values.push_back(value);
    }
    return {kTable, sizeof(uint64_t), Bytes::Copy(std::as_bytes(std::span(ids))),
            Bytes::Copy(std::as_bytes(std::span(values)))};
  }

  static TableTally TallyOf(const TestRows& rows) {
    TableTally tally{.table = kTable};
    tally.Add(BatchOf(rows));
    return tally;
  }

  DraftRecord& draft() { return catalog.drafts.front(); }

  TestRows upserts_;
  TestRows content_;
};

}  // namespace sheaf
