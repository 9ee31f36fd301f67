// How the holders of a sealing draft give each other the parts that they missed. A peer repeats the writer's
// messages under their own numbers, so those that did arrive are not taken twice, and the seal checks the
// writer's tally as ever.
#include <algorithm>

#include "shard/draft_intake.h"
#include "shard/store_values.h"

namespace sheaf {
namespace {

constexpr Duration kReplayTimeout = 3s;
constexpr Duration kPauseAfterFailure = 200ms;
constexpr size_t kFailuresLogged = 3;

}  // namespace

void DraftIntake::Replay(const ReplayUpload& request, ReplyTask reply) {
  const Result<OpenDraft*> open = FindOpen(request.draft);
  if (!open.ok()) return reply(open.status());
  const auto finished = (*open)->finished_uploads.find(request.upload);
  if (finished == (*open)->finished_uploads.end())
    return reply(Error(Code::kNotFound, context_.name(), " missed upload ", request.upload));
  context_.host.Compute(
      Lane::kStore,
      [&store = store_, request, tally = finished->second]() -> Result<Bytes> {
        SHEAF_ASSIGN(auto batches,
                     store.ReadBack(request.draft, request.upload.ToString(), request.sequence));
        return Encode(batches ? ReplayedRows{.batches = *std::move(batches)} : ReplayedRows{.tally = tally});
      },
      std::move(reply));
}

bool DraftIntake::IsGettingParts(const DraftKey& key) const {
  const auto open = drafts_.find(key);
  return open != drafts_.end() && open->second.gets_parts;
}

// Goes on with the request's upload, or with the next that is missing.
void DraftIntake::AskPeer(ReplayUpload request, size_t peer) {
  const Catalog& catalog = catalogs_.known();
  const DraftRecord* draft = catalog.FindDraft(request.draft.version);
  const auto found = drafts_.find(request.draft);
  if (draft == nullptr || found == drafts_.end()) return;
  OpenDraft& open = found->second;
  const auto has = [&](const auto& part) { return open.finished_uploads.contains(part.second.upload); };
  const auto missing = std::ranges::find_if_not(draft->parts, has);
  std::vector<std::string> peers = draft->holders[request.draft.shard];
  std::erase(peers, context_.name());
  // With no part at all, the sealed copy is no more to fetch.
  if (missing == draft->parts.end() || std::ranges::none_of(draft->parts, has) || peers.empty() ||
      !open.error.ok()) {
    open.asks_peers = open.gets_parts = false;
    return;
  }
  if (request.upload != missing->second.upload) request = {request.draft, missing->second.upload};
  const auto on_reply = [this, request, part = missing->first, peer](Result<ReplayedRows> rows) {
    rows.ok() ? OnReplayed(request, part, peer, *std::move(rows)) : AskNextPeer(request, peer, rows.status());
  };
  context_.host.CallMessage<ReplayedRows>(catalog.members.at(peers[peer % peers.size()]).node.info.address,
                                          kReplayUpload, request, kReplayTimeout, on_reply);
}

void DraftIntake::OnReplayed(const ReplayUpload& request, uint32_t part, size_t peer, ReplayedRows rows) {
  const DraftKey key = request.draft;
  const auto open = drafts_.find(key);
  if (open == drafts_.end()) return;
  if (!std::exchange(open->second.gets_parts, true)) on_change_();
  if (rows.tally) {
    if (Finish({key.version, key.shard, request.upload, *std::move(rows.tally)}).ok()) AskPeer(request, peer);
    return;
  }
  size_t bytes = 0;
  for (const RecordBatch& batch : rows.batches) bytes += SizeOf(batch);
  const auto on_written = [this, request, peer, bytes](const Result<Bytes>& written) {
    if (!written.ok()) return AskNextPeer(request, peer, written.status());
    const ReplayUpload next{request.draft, request.upload, request.sequence + 1};
    context_.host.After(context_.options.BulkTime(bytes), [this, next, peer] { AskPeer(next, peer); });
  };
  Write({key.version, key.shard, request.upload, request.sequence, std::move(rows.batches), part},
        on_written);
}

void DraftIntake::AskNextPeer(const ReplayUpload& request, size_t peer, const Status& why) {
  if (peer < kFailuresLogged)
    context_.host.Warn(Cat("cannot get a part of draft ", request.draft, " from a peer: ", why));
  const auto open = drafts_.find(request.draft);
  if (open != drafts_.end() && std::exchange(open->second.gets_parts, false)) on_change_();
  context_.host.After(kPauseAfterFailure, [this, request, peer] { AskPeer(request, peer + 1); });
}

}  // namespace sheaf
