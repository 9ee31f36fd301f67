#include "shard/catch_up.h"

#include <algorithm>
#include <utility>

namespace sheaf {
namespace {

constexpr Duration kAskInterval = 1s;
constexpr Duration kAskTimeout = 2s;

}  // namespace

CatchUp::CatchUp(NodeContext& context, const CatalogKeeper& catalogs, const ControllerLink& link,
                 const CopyKeeper& copies, DraftIntake& intake)
    : context_(context), catalogs_(catalogs), link_(link), copies_(copies), intake_(intake) {}

void CatchUp::OnReturned() {
  has_returned_ = true;
  for (const DraftRecord& draft : catalogs_.known().drafts) {
    const Holders& holders = draft.candidate ? draft.candidate->holders : draft.holders;
    for (uint32_t shard = 0; shard < holders.size(); ++shard) {
      if (Lists(holders[shard], context_.name())) old_drafts_.try_emplace({draft.id, shard});
    }
  }
  KeepAsking();
}

void CatchUp::Review() {
  if (!has_returned_) return;
  origins_.Review(catalogs_.known(), copies_.Reports());
  const std::vector<Gap> gaps = FindGaps();
  std::erase_if(peers_without_, [&](const auto& entry) {
    return std::ranges::none_of(gaps, [&](const Gap& gap) { return gap.question() == entry.first; });
  });
  std::erase_if(old_drafts_, [&](const auto& old) { return HasRegained(old.first, old.second, gaps); });

  const auto lacked = std::ranges::find_if(
      gaps, [&](const Gap& gap) { return gap.duty.draft == nullptr && !IsExcused(gap); });
  if (lacked != gaps.end()) {
    const Status& error = lacked->report.error;
    verdict_ = Error(Code::kUnavailable, "fetching version ", lacked->duty.record->manifest.number,
                     " from its peers", error.ok() ? "" : ": ", error.message());
  } else if (!old_drafts_.empty()) {
    verdict_ =
        Error(Code::kUnavailable, "it may lack rows of the open draft ", old_drafts_.begin()->first.version);
  } else {
    verdict_ = {};
  }
}

std::vector<CatchUp::Gap> CatchUp::FindGaps() const {
  std::vector<Gap> gaps;
  for (const Duty& duty : copies_.duties()) {
    if (CopyReport report = copies_.ReportOn(duty); report.state != CopyState::kHeld)
      gaps.push_back({duty, std::move(report)});
  }
  return gaps;
}

bool CatchUp::IsExcused(const Gap& gap) const {
  const Catalog& catalog = catalogs_.known();
  const auto without = peers_without_.find(gap.question());
  return std::ranges::all_of(PeerNamesFor(catalog, gap.duty, context_.name()), [&](const std::string& peer) {
    return without != peers_without_.end() && without->second.contains(peer);
  });
}

bool CatchUp::HasRegained(const DraftKey& key, const OldDraft& old, const std::vector<Gap>& gaps) const {
  const DraftRecord* draft = catalogs_.known().FindDraft(key.version);
  if (draft == nullptr) return true;
  if (draft->candidate) {
    const CopyKey copy{draft->candidate->manifest.identity, key.shard};
    const auto gap = std::ranges::find(gaps, copy, [](const Gap& each) { return each.duty.key; });
    if (gap != gaps.end() && !IsExcused(*gap)) return false;
    // It may be sealed again on another base, which takes the uploads, and no peer hands those on by now.
    const bool had_uploads =
        key.shard < draft->holders.size() && Lists(draft->holders[key.shard], context_.name());
    if (gap == gaps.end() && !had_uploads) return true;
  }
  return std::ranges::all_of(DraftPeers(*draft, key.shard, context_.name()), [&](const std::string& peer) {
    return old.peers_uploads.contains(peer) && LackedUploads(key, old, peer).empty();
  });
}

// An unfinished attempt may yet count, until the catalog has one at its part that was opened later.
Uploads CatchUp::LackedUploads(const DraftKey& key, const OldDraft& old, const std::string& peer) const {
  const Uploads own = intake_.ListUploads(key);
  Uploads lacked = old.peers_uploads.at(peer);
  const auto& parts = catalogs_.known().FindDraft(key.version)->parts;
  const auto is_dead = [&](const UploadProgress& attempt) {
    const auto standing = attempt.part ? parts.find(*attempt.part) : parts.end();
    return standing != parts.end() && attempt.opened && *attempt.opened < standing->second.opened;
  };
  std::erase_if(lacked, [&](const auto& entry) {
    const auto& [upload, progress] = entry;
    return !old.missed.contains(upload) || (own.contains(upload) && own.at(upload).finished) ||
           (!progress.finished && is_dead(progress));
  });
  return lacked;
}

void CatchUp::KeepAsking() {
  Review();
  for (const Gap& gap : FindGaps()) {
    if (gap.duty.draft != nullptr && !old_drafts_.contains({gap.duty.draft->id, gap.duty.key.shard}))
      continue;
    for (const std::string& peer : PeerNamesFor(catalogs_.known(), gap.duty, context_.name()))
      AskForCopy(gap.question(), peer);
  }
  for (const auto& [key, old] : old_drafts_) {
    for (const std::string& peer :
         DraftPeers(*catalogs_.known().FindDraft(key.version), key.shard, context_.name()))
      AskForUploads(key, peer);
  }
  context_.host.After(kAskInterval, [this] { KeepAsking(); });
}

void CatchUp::AskForCopy(const Question& question, const std::string& peer) {
  const CopyKey& key = question.first;
  Ask(peer, kFindCopy, key, Encode(FindCopy{key}), [this, question, peer](const Result<Bytes>& offer) {
    if (offer.ok()) peers_without_[question].erase(peer);
    if (offer.status().code() == Code::kNotFound) peers_without_[question].insert(peer);
  });
}

void CatchUp::AskForUploads(const DraftKey& key, const std::string& peer) {
  Ask(peer, kListUploads, key, Encode(key), [this, key, peer](const Result<Bytes>& reply) {
    const Result<UploadList> list = reply.ok() ? Decode<UploadList>(*reply) : reply.status();
    if (list.ok() || list.status().code() == Code::kNotFound)
      OnUploads(key, peer, list.ok() ? list->uploads : Uploads());
  });
}

void CatchUp::OnUploads(const DraftKey& key, const std::string& peer, const Uploads& uploads) {
  const auto found = old_drafts_.find(key);
  if (found == old_drafts_.end() || catalogs_.known().FindDraft(key.version) == nullptr) return;
  OldDraft& old = found->second;
  old.peers_uploads[peer] = uploads;
  const Uploads own = intake_.ListUploads(key);
  for (const auto& [upload, progress] : uploads) {
    if (!own.contains(upload)) old.missed.insert(upload);
  }
  Uploads whole = LackedUploads(key, old, peer);
  std::erase_if(whole, [](const auto& upload) { return !upload.second.finished; });
  if (!whole.empty()) intake_.Regain(key, std::move(whole), peer);
}

// An absent peer that gives no answer is taken to say kNotFound.
void CatchUp::Ask(const std::string& peer, uint16_t type, const CopyKey& key, Bytes request, ReplyTask done) {
  if (!asking_.emplace(peer, type, key).second) return;
  context_.host.Call(catalogs_.known().members.at(peer).node.info.address, type, std::move(request),
                     kAskTimeout, [this, peer, type, key, done = std::move(done)](Result<Bytes> reply) {
                       asking_.erase({peer, type, key});
                       if (!reply.ok() && link_.absent_peers().contains(peer))
                         reply = Error(Code::kNotFound, peer, " is absent");
                       done(std::move(reply));
                       if (asking_.empty()) Review();
                     });
}

}  // namespace sheaf
