#include "shard/catalog_keeper.h"

#include <algorithm>

#include "base/hash.h"
#include "shard/folder_mark.h"
#include "shard/shard_metrics.h"

namespace sheaf {
namespace {

constexpr Duration kLazyWriteDelay = 3s;
constexpr Duration kWriteRetryDelay = 500ms;

struct Stored {
  bool synced = false;
  Result<Catalog> catalog;
  DiskTraces traces;  // if that is damaged or missing
};

Stored ReadStored(Env& env) {
  // A process that was killed may have renamed the file into place without making that durable.
  Stored stored{.synced = env.SyncFolder().ok(), .catalog = ReadStoredCatalog(env)};
  // A folder can be stamped for a restore when only its witness record has the cluster.
  if (stored.catalog.ok() && stored.catalog->stamp.cluster.empty()) {
    if (const Result<Uid> mark = ReadFolderMark(env); mark.ok() && !mark->empty())
      stored.catalog = Error(Code::kNotFound, "the catalog is older than the folder's cluster");
  }
  if (IsLost(stored.catalog.status())) stored.traces = DiskTraces::Read(env);
  if (stored.catalog.status().code() == Code::kNotFound && HasNothingToLose(env))
    stored.traces.is_bound = false;
  return stored;
}

}  // namespace

CatalogKeeper::CatalogKeeper(NodeContext& context, Env& env, std::function<void()> on_change,
                             std::function<bool(const CatalogStamp&)> is_left_behind)
    : context_(context),
      env_(env),
      on_change_(std::move(on_change)),
      is_left_behind_(std::move(is_left_behind)) {}

Status CatalogKeeper::Load() {
  Stored found = ReadStored(env_);
  SHEAF_TRY(TakeStored(std::move(found.catalog), found.synced, std::move(found.traces)));
  if (Result<Catalog> spare = ReadSpareCatalog(env_);
      spare.ok() && !spare->stamp.cluster.empty() && MayReplace(*spare, known_->stamp, context_.name())) {
    spare_ = *std::move(spare);
  }
  StoreNow();
  return {};
}

void CatalogKeeper::OfferSpare() {
  const std::optional<Catalog> spare = std::exchange(spare_, std::nullopt);
  if (!spare || !unread_.ok() || misfit_ || traces_.RuleOut(*spare) ||
      !MayReplace(*spare, known_->stamp, context_.name())) {
    return;
  }
  context_.host.Note("no peer has a catalog as new as its spare one, so it goes by that");
  found_at_start_ = true;
  Offer(Encode(*spare));
}

void CatalogKeeper::RenewSpare() {
  if (spared_.published == 0 && unread_.ok() && !IsDirty()) WriteSpare();
}

Status CatalogKeeper::TakeStored(Result<Catalog> catalog, bool synced, DiskTraces traces) {
  unread_ = {};
  if (MayReadLater(catalog.status()) || traces.AreHidden()) {
    unread_ = {Code::kIoError, Cat("cannot read the stored catalog: ", catalog.status().message(),
                                   traces.AreHidden() ? "; " : "", traces.unread.message())};
    WarnOnce(unread_.message());
    context_.host.After(kWriteRetryDelay, [this] { ReadAgain(); });
    return {};
  }
  if (catalog.status().code() == Code::kCorrupt) {
    ShardMetrics::Get().CountDamage(1);
    context_.host.Warn(Cat("the stored catalog is damaged, and will be fetched again: ", catalog.status()));
  }
  if (IsLost(catalog.status())) {
    misfit_ =
        (traces.is_bound && traces.owner && traces.owner->Contradicts({context_.options.cluster_name, {}})) ||
        (!empty() && traces.RuleOut(*known_));
    if (empty() || misfit_) traces_ = std::move(traces);
    return {};
  }
  SHEAF_TRY(catalog);
  found_at_start_ = true;
  // What was taken while the files could not be read stays only if it would have been taken in any case.
  const bool is_overtaken = !IsForeign(*catalog) && MayReplace(*known_, catalog->stamp, context_.name());
  const std::shared_ptr<const Catalog> taken = known_;
  Bytes taken_common = common_;
  Bytes common = Encode(CommonPart(*catalog));
  Adopt(*std::move(catalog), std::move(common));
  if (synced) stored_ = known_;
  const uint64_t published = std::max(known_->stamp.published, shown_->stamp.published);
  if (is_overtaken) Adopt(*taken, std::move(taken_common));
  patches_.reset();
  Show(published);
  return {};
}

void CatalogKeeper::ReadAgain() {
  if (unread_.ok()) return;
  context_.host.Compute(
      Lane::kCatalog, [&env = env_] { return ReadStored(env); },
      [this](Stored found) {
        if (unread_.ok()) return;
        if (const Status status = TakeStored(std::move(found.catalog), found.synced, std::move(found.traces));
            !status.ok())
          return context_.host.Halt(status);
        if (!unread_.ok()) return;
        on_change_();  // First, since the disk has been read-only.
        StoreNow();
      });
}

Status CatalogKeeper::DiskFits() const {
  if (!misfit_) return {};
  return Error(Code::kIoError, "the disk has no sound catalog, and its other records are another cluster's: ",
               "give the node its own disk or an empty one");
}

void CatalogKeeper::GiveUpUnread() {
  if (unread_.ok() || empty()) return;
  context_.host.Warn("the stored catalog still cannot be read, and will be replaced by the leader's");
  unread_ = {};
  StoreNow();
}

bool CatalogKeeper::Offer(const Bytes& encoded) {
  Result<Catalog> offered = ReadCatalog(encoded.span());
  if (!MayAdopt(offered)) return false;
  Bytes common = Encode(CommonPart(*offered));
  patches_.reset();
  Adopt(*std::move(offered), std::move(common));
  Announce();
  return true;
}

void CatalogKeeper::ReadAhead(const BytePatch& patch, std::function<void()> done) {
  context_.host.Compute(
      Lane::kMemory,
      [patch, base = common_, freed_there = std::move(replaced_)]() -> std::optional<ReadPatch> {
        const Result<Bytes> common = ApplyPatch(base.span(), patch);
        if (!common.ok()) return std::nullopt;
        return ReadPatch{patch.base, patch.result, *common, ReadCatalog(common->span())};
      },
      [this, done = std::move(done)](std::optional<ReadPatch> read) {
        read_ahead_ = std::move(read);
        done();
        read_ahead_.reset();
      });
}

CatalogKeeper::ReadPatch CatalogKeeper::Read(const BytePatch& patch) {
  std::optional<ReadPatch> read = std::exchange(read_ahead_, std::nullopt);
  if (read && read->base == patch_base_ && read->base == patch.base && read->result == patch.result)
    return *std::move(read);
  const Bytes common = Patched(patch);
  read_in_place_ += common.empty() ? 0 : 1;
  return {patch.base, patch.result, common, ReadCatalog(common.span())};
}

bool CatalogKeeper::Offer(const BytePatch& patch, std::span<const CopyChecksum> checksums) {
  auto [base, result, common, offered] = Read(patch);
  if (common.empty() || !MayAdopt(offered)) return false;
  AddChecksums(checksums, *offered);
  // A log starts from the snapshot's bytes, which lack any fields that only the leader knows.
  if (patches_ && patches_->empty() && patch.base != Checksum(Encode(CommonPart(*known_)).span()))
    patches_.reset();
  if (patches_) patches_->push_back(patch);
  Adopt(*std::move(offered), std::move(common));
  Announce();
  return true;
}

Bytes CatalogKeeper::Patched(const BytePatch& patch) {
  Result<Bytes> patched = ApplyPatch(common_.span(), patch);
  if (patched.status().code() == Code::kCorrupt) {
    WarnOnce(Cat("asking for the whole catalog: ", patched.status()));
    patch_base_ = 0;
  }
  return patched.ok() ? *std::move(patched) : Bytes();
}

void CatalogKeeper::Learn(std::span<const CopyChecksum> checksums) {
  if (foreign() || !LacksChecksums(checksums, *known_)) return;
  Catalog catalog = *known_;
  AddChecksums(checksums, catalog);
  if (patches_ && patches_->empty()) patches_.reset();
  Adopt(std::move(catalog), common_);
  Announce();
}

bool CatalogKeeper::MayAdopt(const Result<Catalog>& offered) {
  if (!offered.ok()) {
    WarnOnce(Cat("ignoring a catalog: ", offered.status()));
    return false;
  }
  // It may have been founded only because this node seemed blank.
  if (!unread_.ok() && offered->stamp.published == 0) return false;
  const CatalogStamp& held = known_->stamp;
  const bool other_name = foreign() || IsForeign(*offered);
  if (other_name || !Supersedes(offered->stamp, held)) {
    if (other_name || (!offered->stamp.cluster.empty() && offered->stamp.cluster != held.cluster)) {
      WarnOnce(Cat("ignoring the catalog of cluster ", offered->cluster().ToString(),
                   ": this node's data belongs to cluster ", known_->cluster().ToString()));
    }
    return false;
  }
  if (is_left_behind_(offered->stamp)) return false;
  // Snapshots of unrelated clusters may have been given one stamp.
  if (!held.cluster.empty() && offered->cluster().origin() != known_->cluster().origin()) return false;
  if (traces_.RuleOut(*offered)) {
    if (traces_.owner && traces_.owner->DescendsFrom(offered->stamp.cluster)) return false;
    // A blank catalog may yet give way to the disk's cluster, which then needs this witness.
    const bool is_final = !traces_.is_bound || !offered->stamp.cluster.empty();
    if (!offered->stamp.cluster.empty()) ruled_out_ = offered->stamp;
    if (is_final && !std::exchange(misfit_, true)) on_change_();
    return false;
  }
  diverged_ = IsOtherHistory(*offered, held, context_.name());
  if (diverged_) {
    WarnOnce(Cat("the cluster has gone on without this node's history, which reached version ",
                 held.published, "; it keeps its copies: see sheaf recover"));
    return false;
  }
  traces_ = {};
  ruled_out_ = {};
  if (std::exchange(misfit_, false)) on_change_();  // First, since the disk has been read-only.
  return true;
}

void CatalogKeeper::Announce() {
  Show(shown_->stamp.published);
  if (IsAwaited()) {
    StoreNow();
  } else {
    StoreAfter(kLazyWriteDelay);
  }
  on_change_();
}

void CatalogKeeper::Adopt(Catalog catalog, Bytes common) {
  AddChecksums(KnownChecksums(*known_), catalog);
  replaced_ = std::exchange(known_, std::make_shared<Catalog>(std::move(catalog)));
  common_ = std::move(common);
  patch_base_ = Checksum(common_.span());
  checksums_ = ChecksumsFor(*known_, context_.name());
  for (const VersionRecord& version : known_->versions) {
    for (uint32_t shard = 0; shard < version.released.size(); ++shard) {
      if (!Lists(version.released[shard], context_.name())) continue;
      released_at_[{version.manifest.identity, shard}] = known_->stamp;
    }
  }
}

bool CatalogKeeper::IsAwaited() const {
  const CatalogStamp& known = known_->stamp;
  const CatalogStamp& stored = stored_->stamp;
  return known.cluster != stored.cluster || known.revision.epoch != stored.revision.epoch ||
         known.noted != stored.noted || known.published != stored.published ||
         known_->command_count != stored_->command_count || known_->removals != stored_->removals ||
         known_->witnesses != stored_->witnesses || known_->incoming != stored_->incoming ||
         (known.published > 0 && known_->replicas != stored_->replicas);
}

void CatalogKeeper::StoreNow() {
  if (!IsDirty()) return;
  hurried_ = true;
  if (last_write_.ok()) Write();  // otherwise a retry is on its way
}

void CatalogKeeper::Scrub() {
  if (empty() || IsDirty()) return;
  context_.host.Compute(
      Lane::kCatalog, [&env = env_] { return ReadSpareCatalog(env).ok(); },
      [this](bool is_sound) {
        if (!is_sound) spared_ = {};
      });
  context_.host.Compute(
      Lane::kCatalog,
      [&env = env_, stamp = stored_->stamp]() -> Status {
        SHEAF_ASSIGN(const Catalog found, ReadStoredCatalog(env));
        return found.stamp == stamp ? Status() : Error(Code::kCorrupt, kCatalogLogFile, " is gone");
      },
      [this](const Status& status) {
        if (status.ok() || status.code() == Code::kOverloaded) return;
        ShardMetrics::Get().CountDamage(1);
        context_.host.Warn(Cat("damage: the stored catalog will be written again: ", status));
        damaged_ = true;
        patches_.reset();
        StoreNow();
      });
}

void CatalogKeeper::StoreAfter(Duration delay) {
  const Time when = context_.host.Now() + delay;
  if (when >= write_at_) return;
  write_at_ = when;
  context_.host.After(delay, [this, when] {
    if (write_at_ != when) return;
    write_at_ = kNever;
    Write();
  });
}

void CatalogKeeper::Write() {
  if (!IsDirty()) last_write_ = {};  // The files have been read, and had the newest.
  if (writing_ || !IsDirty() || foreign()) return;
  writing_ = true;
  hurried_ = false;
  write_at_ = kNever;
  // A new version is in the spare too before anybody hears that it is stored.
  const bool spares = known_->stamp.published != spared_.published;
  context_.host.Compute(
      Lane::kCatalog,
      [write = PrepareWrite(), &env = env_, catalog = known_, spares] {
        Status status = write();
        if (status.ok() && spares) std::ignore = WriteSpareCatalog(env, *catalog);
        return status;
      },
      [this, catalog = known_, spares](const Status& status) {
        if (status.ok() && spares) spared_ = catalog->stamp;
        OnWritten(catalog, status);
      });
}

// The log is written whole each time. So the fewest bytes go to the disk if a snapshot follows once the logs
// have cost as much as one.
std::function<Status()> CatalogKeeper::PrepareWrite() {
  if (!unread_.ok()) return [failure = unread_] { return failure; };
  if (patches_ && known_->stamp.cluster == stored_->stamp.cluster) {
    const Bytes log = Encode(CatalogLog{*patches_, checksums_, known_->stamp});
    logged_bytes_ += log.size();
    if (logged_bytes_ < common_.size())
      return [&env = env_, log] { return WriteCatalogLog(env, log.span()); };
  }
  patches_.emplace();
  logged_bytes_ = 0;
  return [&env = env_, catalog = known_]() -> Status {
    if (!catalog->stamp.cluster.empty()) SHEAF_TRY(MarkFolder(env, catalog->stamp.cluster));
    return WriteCatalogSnapshot(env, *catalog);
  };
}

void CatalogKeeper::OnWritten(std::shared_ptr<const Catalog> catalog, const Status& status) {
  writing_ = false;
  last_write_ = status;
  Show(catalog->stamp.published);
  if (disk_full()) {
    WriteSpare();
  } else if (status.ok() && !std::exchange(spare_is_due_, true)) {
    context_.host.After(kLazyWriteDelay, [this] { WriteSpare(); });
  }
  if (!status.ok()) {
    WarnOnce(Cat("cannot store the catalog: ", status));
    patches_.reset();
    StoreAfter(kWriteRetryDelay);
  } else {
    stored_ = std::move(catalog);
    damaged_ = damaged_ && !patches_;
    std::erase_if(released_at_, [&](const auto& entry) { return Supersedes(stored_->stamp, entry.second); });
    if (hurried_) Write();
    if (!writing_ && known_ != stored_) StoreAfter(kLazyWriteDelay);
  }
  on_change_();
}

void CatalogKeeper::WriteSpare() {
  spare_is_due_ = false;
  if (known_->stamp.published == 0 || std::exchange(spared_, known_->stamp) == known_->stamp) return;
  context_.host.Run(
      Lane::kCatalog, [&env = env_, catalog = known_] { std::ignore = WriteSpareCatalog(env, *catalog); },
      [] {});
}

void CatalogKeeper::Show(uint64_t newest_version) {
  if (known_->stamp.published > newest_version || shown_ == known_) return;
  shown_ = known_;
  view_ = std::make_shared<ShownView>(shown_, ChooseCurrent());
  for (const auto& [request, reply] : std::exchange(waiting_readers_, {})) ShowView(request, reply);
}

// A hold takes back nothing that readers have been sent to, and ends if the version before it retires.
uint64_t CatalogKeeper::ChooseCurrent() const {
  const uint64_t held = std::max(hold_after_, current());
  const auto is_held = [&](const VersionRecord& version) { return version.manifest.number == held; };
  return hold_after_ != 0 && current() != 0 && std::ranges::any_of(shown_->versions, is_held)
             ? held
             : shown_->stamp.published;
}

bool CatalogKeeper::HoldAfter(uint64_t version) {
  if (std::exchange(hold_after_, version) == version) return false;
  if (ChooseCurrent() == current()) return true;
  view_ = std::make_shared<ShownView>(shown_, ChooseCurrent());
  on_change_();
  return true;
}

void CatalogKeeper::ShowView(const GetViewRequest& request, const ReplyTask& reply) {
  if (shown_ != known_) {
    waiting_readers_.emplace_back(request, reply);
  } else {
    reply(view_->Answer(request, cut_overs_.Tell(context_.host.Now())));
  }
}

void CatalogKeeper::WarnOnce(const std::string& text) {
  if (std::exchange(last_warning_, text) != text) context_.host.Warn(text);
}

}  // namespace sheaf
