#include "shard/copy_fetch.h"

#include <algorithm>

#include "shard/duty.h"
#include "shard/shard_metrics.h"
#include "shard/store_values.h"

namespace sheaf {
namespace {

// Peers are asked in a random order, this far apart, so that the nearest one does not get every repair.
constexpr Duration kPeerStagger = 10ms;
constexpr Duration kFindTimeout = 2s;
// A peer that lacks the copy may be sealing it, so it is asked again, after this long and then twice as long.
constexpr Duration kFirstFindPause = 50ms;
constexpr uint32_t kFindAttempts = 4;
constexpr Duration kFirstChunkTimeout = 2s;
// While a peer says that it has the copy. It may be sorting a large table's IDs on a busy core.
constexpr uint32_t kMostChunkFailures = 10;
constexpr Duration kReminderInterval = kKeepCopiesFor / 5;
constexpr const char* kWriter = "repair";

Status Cancelled() { return Error(Code::kCancelled, "the fetch was called off"); }

const CopyTable* FindTable(const CopyHandle& copy, const std::string& name) {
  if (copy == nullptr) return nullptr;
  const auto found = std::ranges::find(copy->tables(), name, &CopyTable::name);
  return found == copy->tables().end() ? nullptr : &*found;
}

uint64_t BytesOf(const Digest& digest, uint32_t row_bytes) {
  return digest.rows * (sizeof(uint64_t) + row_bytes);
}

// The version from which the table is best sent as a difference. Empty if there is none.
Uid BaseFor(const CopyOffer& offer, const std::string& table) {
  if (const auto nearer = offer.nearer_bases.find(table); nearer != offer.nearer_bases.end())
    return nearer->second;
  return Lists(offer.similar, table) ? offer.base : Uid();
}

}  // namespace

CopyFetch::CopyFetch(NodeContext& context, ShardStore& store, FetchRequest request, Events events)
    : context_(context),
      store_(store),
      request_(std::move(request)),
      events_(std::move(events)),
      key_{request_.manifest.identity, request_.shard},
      draft_{Uid::New(context.random), request_.shard} {
  SHEAF_CHECK(!request_.peers.empty());
}

void CopyFetch::Start() {
  context_.Shuffle(request_.peers);
  peers_searching_ = request_.peers.size();
  Duration delay{};
  for (size_t peer = 0; peer < request_.peers.size(); ++peer, delay += kPeerStagger) {
    context_.host.After(delay, [self = shared_from_this(), peer] { self->Ask(peer, 0); });
  }
}

void CopyFetch::Ask(size_t peer, uint32_t attempt) {
  if (transferring_ || finished_) return;
  if (cancelled_) return Finish(Cancelled());
  context_.host.CallMessage<CopyOffer>(
      request_.peers[peer], kFindCopy, FindCopy{key_, request_.bases}, kFindTimeout,
      [self = shared_from_this(), peer, attempt](const Result<CopyOffer>& offer) {
        self->OnAnswer(peer, attempt, offer);
      });
}

void CopyFetch::OnAnswer(size_t peer, uint32_t attempt, const Result<CopyOffer>& offer) {
  if (transferring_ || finished_) return;
  const Status status = offer.ok() ? Check(*offer) : offer.status();
  if (attempt == 0) ++peers_tried_;
  if (status.ok() && (!best_offer_ || offer->lacked_bases < best_offer_->lacked_bases)) {
    best_offer_ = *offer;
    peer_ = peer;
  }
  if (best_offer_ && (best_offer_->lacked_bases == 0 || peers_tried_ == request_.peers.size()))
    return BeginTransfer(*best_offer_);
  if (status.ok()) return;

  if (status.code() == Code::kNotFound && attempt + 1 < kFindAttempts) {
    context_.host.After(kFirstFindPause * (1 << attempt),
                        [self = shared_from_this(), peer, attempt] { self->Ask(peer, attempt + 1); });
  } else if (--peers_searching_ == 0) {
    Finish(Error(Code::kNotFound, "no peer offers it; ", request_.peers[peer], " gave ", status));
  }
}

Status CopyFetch::Check(const CopyOffer& offer) const {
  if (!AreTablesOf(offer.tables, request_.manifest)) {
    return Error(Code::kCorrupt, "its tables are not the manifest's");
  }
  if (request_.checksum && *request_.checksum != ShardChecksum(DigestsOf(offer.tables))) {
    return Error(Code::kCorrupt, "its content is not the catalog's");
  }
  return {};
}

// Whole tables can be carried even from a version that the peer does not hold.
std::optional<CopyKey> CopyFetch::FindLender(const CopyTable& table) const {
  for (const Uid& version : request_.bases) {
    const CopyHandle copy = store_.Find({version, key_.shard});
    if (const CopyTable* held = FindTable(copy, table.name); held != nullptr && *held == table)
      return copy->key();
  }
  return std::nullopt;
}

bool CopyFetch::BuildsOn(const CopyKey& key) const {
  const auto is_lent = [&](const SealTable& table) { return table.lender == key; };
  return transferring_ && (spec_.base == key || std::ranges::any_of(spec_.tables, is_lent));
}

ScanCopy& CopyFetch::ScanOn(const Uid& base) {
  if (const auto scan = std::ranges::find(scans_, base, &ScanCopy::base); scan != scans_.end()) return *scan;
  return scans_.emplace_back(ScanCopy{.key = key_, .base = base, .max_bytes = context_.options.scan_bytes});
}

std::vector<ExpectedTable> CopyFetch::PlanTransfer(const CopyOffer& offer) {
  const CopyHandle base = store_.Find({offer.base, key_.shard});
  spec_ = {
      .key = key_, .number = request_.manifest.number, .draft = draft_, .note = NoteFor(request_.manifest)};

  std::vector<ExpectedTable> changed;
  for (const CopyTable& table : offer.tables) {
    const CopyTable* held = FindTable(base, table.name);
    TableAction action = TableAction::kReplace;
    const bool is_in_base = held != nullptr && *held == table;
    std::optional<CopyKey> lender = is_in_base ? std::nullopt : FindLender(table);
    const CopyHandle similar = store_.Find({BaseFor(offer, table.name), key_.shard});
    if (is_in_base || lender) {
      action = TableAction::kCarry;
    } else if (FindTable(similar, table.name) != nullptr) {
      action = TableAction::kPatch;
      if (base == nullptr || similar->key() != base->key()) lender = similar->key();
      ScanCopy& scan = ScanOn(similar->key().version);
      scan.tables.push_back(table.name);
      scan.patched.push_back(table.name);
      changed.push_back(
          {.name = table.name, .row_bytes = table.row_bytes, .patched = true, .base = similar->key()});
    } else {
      ScanOn(offer.base).tables.push_back(table.name);
      changed.push_back({table.name, table.row_bytes, table.digest.rows, table.digest.rows});
      whole_bytes_ += BytesOf(table.digest, table.row_bytes);
    }
    if (action != TableAction::kReplace && !lender) spec_.base = base->key();
    spec_.tables.push_back({.name = table.name,
                            .row_bytes = table.row_bytes,
                            .action = action,
                            .expected = table.digest,
                            .lender = lender});
  }
  return changed;
}

void CopyFetch::BeginTransfer(const CopyOffer& offer) {
  if (cancelled_ || !events_.may_transfer()) return Finish(Cancelled());
  transferring_ = true;
  began_at_ = context_.host.Now();
  std::vector<ExpectedTable> changed = PlanTransfer(offer);
  RemindPeers();
  if (scans_.empty()) {
    spec_.draft.reset();
    return Seal();
  }
  context_.host.Compute(
      Lane::kStore,
      [&store = store_, draft = draft_, changed = std::move(changed)] {
        uint64_t memory_bytes = 0;
        for (const ExpectedTable& table : changed)
          memory_bytes += MemoryForRows(table.most_rows, table.row_bytes);
        return store.BeginDraft(draft, memory_bytes, changed);
      },
      [self = shared_from_this()](const Status& status) {
        status.ok() ? self->RequestChunk() : self->Finish(status);
      });
}

void CopyFetch::RemindPeers() {
  if (finished_) return;
  if (cancelled_ && resting_) return Finish(Cancelled());
  KeepCopies keep{{key_}};
  for (const ScanCopy& scan : scans_) {
    if (!scan.patched.empty()) keep.keys.push_back({scan.base, key_.shard});
  }
  const std::optional<Uid> successor = events_.successor();
  const auto self = shared_from_this();
  for (const std::string& peer : request_.peers) {
    context_.host.CallMessage<Empty>(peer, kKeepCopies, keep, kFindTimeout,
                                     [self](const Result<Empty>& kept) {
                                       if (kept.ok())
                                         self->kept_until_ = self->context_.host.Now() + kKeepCopiesFor;
                                     });
    if (!successor) continue;
    context_.host.CallMessage<CopyOffer>(peer, kFindCopy, FindCopy{{*successor, key_.shard}, {key_.version}},
                                         kFindTimeout, [self](const Result<CopyOffer>& offer) {
                                           if (offer.ok() && !offer->base.empty()) self->WeighAgainst(*offer);
                                         });
  }
  context_.host.After(kReminderInterval, [self] { self->RemindPeers(); });
}

// After a rebuild, what this copy would save is less than what it still costs.
void CopyFetch::WeighAgainst(const CopyOffer& successor) {
  uint64_t saved_bytes = 0;
  for (const SealTable& table : spec_.tables) {
    if (Lists(successor.similar, table.name)) saved_bytes += BytesOf(*table.expected, table.row_bytes);
  }
  if (saved_bytes == 0 || saved_bytes < BytesToCome()) Cancel();
}

uint64_t CopyFetch::BytesToCome() const { return whole_bytes_ - std::min(whole_bytes_, fetched_bytes_); }

bool CopyFetch::Outlasts(Duration time) const {
  return transferring_ &&
         (context_.host.Now() - began_at_ > time || context_.options.BulkTime(BytesToCome()) > time);
}

void CopyFetch::RequestChunk() {
  resting_ = false;
  if (finished_) return;
  if (cancelled_) return Finish(Cancelled());
  context_.host.CallMessage<ScanChunk>(
      request_.peers[peer_], kScanCopy, scans_.back(), kFirstChunkTimeout * (1 + failures_),
      [self = shared_from_this(), asked_at = context_.host.Now()](Result<ScanChunk> chunk) {
        self->OnChunk(asked_at, std::move(chunk));
      });
}

void CopyFetch::OnChunk(Time asked_at, Result<ScanChunk> chunk) {
  if (!chunk.ok()) {
    const bool kept = context_.host.Now() < kept_until_;
    if (++failures_ > request_.peers.size() + (kept ? kMostChunkFailures : 0))
      return Finish(chunk.status().Within(request_.peers[peer_]));
    peer_ = (peer_ + 1) % request_.peers.size();
    return RequestChunk();
  }
  failures_ = 0;
  scans_.back().cursor = chunk->next;
  if (chunk->done) scans_.pop_back();
  uint64_t bytes = 0;
  for (const RecordBatch& batch : chunk->batches) bytes += SizeOf(batch);
  ShardMetrics::Get().repair_bytes.Add(bytes);
  const Time next_at = asked_at + context_.options.BulkTime(bytes);
  fetched_bytes_ += bytes;
  const bool last = scans_.empty();

  context_.host.Compute(
      Lane::kStore,
      [&store = store_, draft = draft_, sequence = chunks_++, batches = std::move(chunk->batches)] {
        return store.Append(draft, kWriter, sequence, batches);
      },
      [self = shared_from_this(), next_at, last](const Status& status) {
        if (!status.ok()) return self->Finish(status);
        if (last) return self->Seal();
        self->resting_ = true;
        NodeHost& host = self->context_.host;
        host.After(std::max(next_at - host.Now(), Duration()), [self] { self->RequestChunk(); });
      });
}

void CopyFetch::Seal() {
  if (cancelled_) return Finish(Cancelled());
  context_.host.Compute(
      Lane::kStore, [&store = store_, spec = spec_] { return store.Seal(spec); },
      [self = shared_from_this()](const Result<CopyHandle>& copy) { self->Finish(copy); });
}

void CopyFetch::Finish(const Result<CopyHandle>& result) {
  finished_ = true;
  if (std::exchange(transferring_, false)) {
    context_.host.Run(Lane::kStore, [&store = store_, draft = draft_] { store.CloseDraft(draft); }, [] {});
  }
  if (result.ok()) ShardMetrics::Get().repairs.Add();
  events_.done(result);
}

}  // namespace sheaf
