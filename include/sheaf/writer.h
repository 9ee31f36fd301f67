// Publishing versions, from files or from memory, by one process or by many.
//
//   auto publisher = Publisher::Connect({.cluster = "client.toml"});
//   auto draft = (*publisher)->Begin({.tables = {{.name = "user", .shape = {32, ElementType::kFloat16}}}});
//   auto part = (*publisher)->OpenPart(draft->key, 0);
//   (*part)->Write("user", ids, rows);  // As often as needed. Check each result.
//   (*part)->Finish();
//   Result<Published> published = (*publisher)->Commit(draft->key);
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sheaf/status.h"
#include "sheaf/table.h"

namespace sheaf {

struct Progress {
  enum class Stage : uint8_t {
    kWriting,     // `done` of `total` rows and deletes of a folder have been sent.
    kCommitting,  // The nodes are syncing and loading the version.
    kNotice,      // Something that the user should know, such as a replica that was left behind.
  };
  Stage stage = Stage::kWriting;
  uint64_t done = 0;
  uint64_t total = 0;
  std::string notice;
};

struct PublisherOptions {
  // A client configuration file with the right to publish, or the folder of a local cluster.
  std::string cluster;
  // How long a call goes on trying while no controller leads, or a shard has too few replicas answering.
  std::chrono::milliseconds patience = std::chrono::seconds(30);
  // Both are called only on the thread of a call in progress, and may be empty.
  std::function<void(const Progress&)> on_progress;
  // Polled several times a second. If it returns true, the call gives up, and fails with kCancelled, or with
  // kUnknownOutcome if it had already asked for the commit.
  std::function<bool()> interrupted;
  // The model to publish to. Its first publish makes it. Keys belong to a model.
  std::string model = "default";
};

enum class TableMode : uint8_t {
  kReplace = 0,  // The rows written become the whole table, which need not exist yet.
  kPatch = 1,    // The rows written are added or overwritten, and the deleted IDs removed.
  kDrop = 2,
};

struct TableSpec {
  std::string name;
  TableMode mode = TableMode::kReplace;
  // A patch may leave the dimension 0 to mean the table's present shape. Ignored for a drop.
  TableShape shape;
  // How many different IDs all parts together will write, or 0 if that is not known. With it, a version that
  // does not fit is refused before the upload, the planner can place the table in lanes, and a commit with
  // any other count fails.
  uint64_t expected_rows = 0;
  // Set this if `expected_rows` is only about right. The commit then does not check it.
  bool rows_are_estimate = false;
};

using ErasedIds = std::map<std::string, std::vector<uint64_t>>;  // By table.

struct PublishOptions {
  // Names the publish, so that repeating it never applies it twice. If empty, a random key is made.
  // The keys of the cluster's last 700,000 versions are remembered, and of each model's last 2,000.
  std::string key;
  std::string label;
  // Publish only if no table that it touches has changed since this version. Deltas without one never
  // conflict with each other, and apply in the order of their versions.
  std::optional<uint64_t> base;
  // Fixes the plan's lane count, for a publish that replaces every table. The cluster remembers it for later
  // plans; 0 gives the choice back to the planner.
  std::optional<uint32_t> lanes;
  // Without this, a publish that would remove most of a table's rows is refused. So is a table with both
  // fewer files and fewer rows than before, unless a list of checksums, an index or a total shows that it is
  // whole.
  bool allow_shrink = false;
  // Without this, a table keeps its dimension and element type.
  bool allow_reshape = false;
  // Without this, a table that has IDs is not replaced by rows that have none and are numbered from 0.
  bool allow_numbering = false;
  // Without this, a new table is refused if it looks like a served one under another name, such as
  // "module.user" beside "user", and the publish leaves the served one as it is.
  bool allow_similar_names = false;
  // For PublishFolder of whole tables: the same result, but only the rows that differ from the served ones
  // are uploaded. It also needs the read right, reads the input twice, and may use $TMPDIR.
  bool diff = false;
  // The version does not become current. It is read only by its number, until it is promoted or discarded.
  bool hold = false;
  // Added to the current version's, unless the publish replaces every table. At most 8 KiB in all.
  std::map<std::string, std::string> meta;
  // The predecessor: a table that is new to this model must have the IDs, files and list of checksums that it
  // had in that one. By default it is the newest model whose name differs only in digits. A notice names it.
  std::string like;
  // After a rollback, a recovery or a rebuild that overwrote deltas, each writer must name a `base` once.
  // Writers differ by their certificates and by this, of up to 200 bytes. By default each process is one, and
  // all ranks of a draft with several parts are one. Give a name so that a restart does not make a new
  // writer.
  std::string writer;
  // By default a publish waits for a third copy of each shard for as long as one is being made, and otherwise
  // settles for two. With 2 it waits for no repair, and the third follows. With 3 it fails with kUnavailable
  // rather than settle.
  uint32_t min_copies = 0;
  // If the nodes lack room for the publish, first retire the version that its commit would. That version is
  // then gone even if the publish fails.
  bool retire_early = false;
  // With `lanes`: each of them holds every table, so that a lookup calls one lane and no router. It takes
  // that many times the memory, and the shard count must be a multiple. The cluster remembers it as it does
  // `lanes`.
  bool whole_lanes = false;
  // A new shard count, for a publish that replaces every table. Spares take the new seats, no row is moved,
  // and the model keeps the count. It needs the admin right. 0 keeps the present one.
  uint32_t shards = 0;
  // Erased in the same version, as by Erase but in this model alone. A draft whose parts come from an export
  // needs that export's; PublishFolder finds them by itself.
  ErasedIds erased;
  // For a rebuild from a checkpoint of this retained version: each row that deltas have changed, added or
  // deleted since, up to the commit, stays as they left it. The tables keep their shapes, and the model its
  // plan.
  std::optional<uint64_t> replay_since;
};

struct RollbackOptions {
  uint64_t to = 0;               // A retained version.
  std::set<std::string> tables;  // Only these go back, if there are any.
  std::optional<uint64_t> base;  // Fail if any of them, or without them anything, has changed since.
  std::string key;               // As in PublishOptions.
};

struct DraftSpec {
  std::vector<TableSpec> tables;  // Tables that are not listed carry over.
  uint32_t parts = 1;             // Commit is refused until each of parts 0 to parts - 1 is finished.
  PublishOptions options;
  // The draft is discarded if for this long no PartWriter is open on it and no call names it.
  std::chrono::seconds idle_timeout = std::chrono::minutes(10);
};

struct DraftInfo {
  std::string key;
  // Set if an earlier attempt with this key was published. No part can be opened then.
  std::optional<uint64_t> published;
  std::string id;  // Tells it from other drafts that have had its key, or will.
};

struct Published {
  uint64_t version = 0;
  bool repeated = false;     // An earlier attempt with the same key had already made this version.
  uint64_t erased_rows = 0;  // Those that the version leaves out, because their IDs are erased.
};

struct EraseOptions {
  ErasedIds ids;          // A model can have 4 million erased, over all its tables.
  bool lift = false;      // Lets later versions have them again. It brings no row back.
  bool lift_all = false;  // With `lift`: a table that is given no IDs stands for all of its erased ones.
  std::string label;
  uint32_t min_copies = 0;  // As in PublishOptions.
};

struct Erased {
  std::string model;
  uint64_t version = 0;            // The first without the IDs. 0 if the model has only held versions.
  uint64_t rows = 0;               // How many of the IDs had one.
  std::vector<uint64_t> retained;  // The versions that still have some of the rows, or could not be read.
  std::vector<Erased> successors;  // The same for each model that descends from this one.
};

// A setting for all tables, with exceptions by name.
template <typename T>
struct PerTable {
  std::optional<T> all;
  std::map<std::string, T> named;

  std::optional<T> For(const std::string& table) const {
    const auto found = named.find(table);
    return found == named.end() ? all : found->second;
  }
};

// How to read a version folder or a safetensors file; docs/use/publishing.md lists the layouts.
struct FolderOptions {
  // Whether the tables patch the served ones. Only then may they have deletes.
  bool delta = false;
  // What files without a type or a header hold. This converts nothing: a contradiction is an error.
  PerTable<ElementType> types;
  PerTable<uint32_t> dims;
  // The tables to read; empty for all. "NAME=SOURCE" publishes the files' table SOURCE as NAME, which is then
  // its name above too. A * stands for any text without a dot.
  std::set<std::string> only;
  // Shell patterns for the names of files, folders and tensors to pass over. Without them, whatever could be
  // data and would not be read stops the publish.
  std::set<std::string> skip;
  // Converts tables of floats as they stream, with the bits that PyTorch gives, to a float or a row-wise
  // type. A finite value that would overflow is refused. So is a NaN or an infinity, for a row-wise type.
  PerTable<ElementType> casts;
  // Refuses a row with a NaN or an infinity.
  bool check_finite = false;
  // Declares that row i has the ID i in each table without IDs, so that nothing beside it is taken for them.
  bool numbered = false;
};

// Streams one part of a draft straight to the shard nodes, in memory that does not grow with the table. One
// thread at a time may use it. It keeps no reference to the caller's buffers, and may outlive its Publisher.
//
// An ID may be written more than once, in any parts, only with the same bytes, and may not be both written
// and deleted; Commit fails otherwise. A call refused for its arguments changes nothing. After any other
// failure, every call fails, and the part can be written again from its start with a new writer.
class PartWriter {
 public:
  // Abandons the part, unless it was finished.
  virtual ~PartWriter() = default;

  // The shape of a table that the draft replaces or patches.
  virtual Result<TableShape> ShapeOf(std::string_view table) const = 0;
  // `rows` has one row for each ID, without padding. Blocks while the nodes are behind.
  virtual Status Write(std::string_view table, std::span<const uint64_t> ids,
                       std::span<const std::byte> rows) = 0;
  // Only in a patch. Deleting an ID that has no row is fine.
  virtual Status Delete(std::string_view table, std::span<const uint64_t> ids) = 0;
  // Writes every table under `path`. The draft, not `options.delta`, says which may have deletes.
  virtual Status WriteFolder(const std::string& path, const FolderOptions& options) = 0;
  // Sends what is buffered and records the part as whole. A part may be empty.
  virtual Status Finish() = 0;
};

// All methods block. One thread at a time may use a Publisher; its PartWriters are independent of it.
//
// A failure with kUnknownOutcome means that the version may yet be published: repeat the call with the same
// key, which the message names, to find out. After any other failure, that call has published nothing.
class Publisher {
 public:
  // Reads the configuration. The cluster is first contacted by the first call.
  static Result<std::unique_ptr<Publisher>> Connect(const PublisherOptions& options);
  virtual ~Publisher() = default;

  // Opens a draft. Repeating it with the same key and tables gives the same draft, so every rank may call it.
  // From then on this publisher's OpenPart and Commit mean that draft, and fail once it is cancelled, even if
  // another has taken its key.
  virtual Result<DraftInfo> Begin(const DraftSpec& spec) = 0;
  // From any process or machine. Of the attempts at one part that finish, the one that was opened last
  // counts. Finish fails with kConflict if such an attempt has already finished, with other rows.
  virtual Result<std::unique_ptr<PartWriter>> OpenPart(const std::string& key, uint32_t part) = 0;
  // Publishes the draft, and waits until it is durable and, for a bounded time, until live routers serve it.
  // If a part is missing, it fails and names the part, and the draft stays open. If the key's earlier draft
  // was aborted, and a part of this one was written with two contents, it aborts this one with kConflict.
  virtual Result<Published> Commit(const std::string& key) = 0;
  // Ends the key's draft, and any attempt with the key that is waiting to begin. Success is final: they will
  // never be served. Fails with kConflict if it was published first.
  virtual Status Cancel(const std::string& key) = 0;

  // Begin, WriteFolder, Finish and Commit in one. It also drops the tables in `drop`, and `path` may be empty
  // if that is all. A failure before the commit discards the draft.
  virtual Result<Published> PublishFolder(const std::string& path, const FolderOptions& folder,
                                          const PublishOptions& options,
                                          const std::vector<std::string>& drop) = 0;

  // Like Cancel, for a draft that any publisher's Begin gave. If that was aborted already, it succeeds and
  // spares a later draft with its key.
  virtual Status Discard(const DraftInfo& draft) = 0;
  // Makes this publisher's OpenPart and Commit mean a draft that another's Begin gave. Once a key has been
  // cancelled, OpenPart fails with kConflict unless Begin or this came first.
  virtual Status Join(const DraftInfo& draft) = 0;

  // Serves an earlier version's rows again, under a new number.
  virtual Result<Published> Rollback(const RollbackOptions& options) = 0;
  // From now on the model keeps one version for each period of `every`, until `span` after it was replaced:
  // at most 64, in room that no publish needs. A `span` of 0 ends that. It needs the admin right.
  virtual Status KeepVersions(std::chrono::seconds every, std::chrono::seconds span) = 0;
  // Publishes a version without the IDs, in this model and in its successors. Every later version lacks them
  // too, whatever it is made from. It needs the admin right, stops no other publish, and may be repeated.
  virtual Result<Erased> Erase(const EraseOptions& options) = 0;
};

}  // namespace sheaf
