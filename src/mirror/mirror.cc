#include "mirror/mirror.h"

#include <algorithm>
#include <condition_variable>
#include <thread>

#include "base/thread.h"
#include "writer/guarded_publisher.h"

namespace sheaf {
namespace {

constexpr Duration kClaimPeriod = kClaimLasts / 4;
// While the missing parts are other mirrors'.
constexpr Duration kIdleClaimPeriod = 100ms;
constexpr Duration kShortestPause = 50ms;
constexpr Duration kLongestPause = 2s;
// After an attempt that moved every row, so that a copy which cannot take them does not fill the link.
constexpr Duration kCostlyPause = 30s;
constexpr int kMostTries = 8;  // without --follow
// A draft keeps its finished parts through so many failures. It may then be the draft that is at fault.
constexpr int kMostTroubles = 3;

// Whether another mirror, or a version that retired, may be all that went wrong.
bool IsRace(const Status& failure) {
  const Code code = failure.code();
  return code == Code::kConflict || code == Code::kCancelled || code == Code::kVersionUnavailable ||
         code == Code::kUnknownOutcome;
}

// Those of the versions after `since`, as far as the source's catalog has them.
Result<CarriedKeys> KeysSince(ControlClient& source, const WatchedVersion& target, uint64_t since) {
  CarriedKeys carried = target.carried;
  if (carried.keys.size() == SourceWatch::kKeys && carried.keys.front().number > since) {
    SHEAF_ASSIGN(WatchedVersion whole,
                 FetchVersion(source, target.manifest.number, target.manifest.identity, kRememberedKeys));
    carried = std::move(whole.carried);
  }
  std::erase_if(carried.keys, [&](const UsedKey& key) { return key.number <= since; });
  return carried;
}

}  // namespace

PublisherOptions Mirror::OptionsFor(const std::string& cluster) {
  const auto report = [this](const Progress& progress) {
    if (progress.stage == Progress::Stage::kNotice) options_.notice(progress.notice);
  };
  return {.cluster = cluster,
          .on_progress = report,
          .interrupted = [this] { return abandons_parts_ || options_.interrupted(); },
          .model = options_.model};
}

Result<std::unique_ptr<Mirror>> Mirror::Connect(MirrorOptions options) {
  if (options.streams < 1 || options.streams > kMostMirrorStreams)
    return Error(Code::kInvalidArgument, "a mirror has 1 to ", kMostMirrorStreams, " streams, not ",
                 options.streams);
  std::unique_ptr<Mirror> mirror(new Mirror(std::move(options)));
  mirror->copiers_.resize(mirror->options_.streams);
  SHEAF_ASSIGN(mirror->source_, ControlLink::Connect(mirror->OptionsFor(mirror->options_.source)));
  SHEAF_ASSIGN(mirror->copy_, ControlLink::Connect(mirror->OptionsFor(mirror->options_.copy)));
  SHEAF_ASSIGN(mirror->watch_, SourceWatch::Start(mirror->source_->cluster(), mirror->options_.follows));
  return mirror;
}

Result<Mirrored> Mirror::Run() {
  Status last_failure;
  int tries = 0;
  for (Duration pause = kShortestPause; !options_.interrupted();) {
    const Result<bool> is_done = Step();
    if (is_done.ok()) {
      if (*is_done && !options_.follows) break;
      if (!last_failure.ok()) options_.notice("the mirror goes on");
      std::tie(last_failure, tries, pause) = std::tuple(Status(), 0, kShortestPause);
      continue;
    }
    if (options_.interrupted()) break;
    ++failures_;
    const Status& failure = is_done.status();
    const Code code = failure.code();
    const bool gives_up = !options_.follows && (!IsRace(failure) || ++tries == kMostTries);
    if (!refusal_.ok() || gives_up || code == Code::kInvalidArgument || code == Code::kPermissionDenied) {
      watch_->Release();
      return failure;
    }
    if (failure.message() != last_failure.message())
      options_.notice(Cat("trying again after: ", failure.message()));
    last_failure = failure;
    const Time until = Now() + (code == Code::kCorrupt || code == Code::kNoSpace ? kCostlyPause : pause);
    while (Now() < until && !options_.interrupted()) std::this_thread::sleep_for(kShortestPause);
    pause = std::min(2 * pause, kLongestPause);
  }
  // A follower that restarts soon still finds its base.
  if (options_.follows) return mirrored_;
  watch_->Release();
  if (options_.interrupted()) return Error(Code::kCancelled, "interrupted; another run goes on from here");
  return mirrored_;
}

Result<bool> Mirror::Step() {
  const Result<WatchedModel> found = copy_->control().Watch({});
  SHEAF_TRY(found.status().Within("the copy"));
  const WatchedModel& copy = *found;
  const Time asked_at = Now();
  const VersionSource* copied = copy.version ? copy.version->manifest.copied_from() : nullptr;
  const uint64_t base = copied != nullptr ? copied->number : 0;
  std::shared_ptr<const WatchedModel> source;
  Result<CopyStanding> standing = CopyStanding::kAhead;
  for (const bool is_fresh : {false, true}) {
    if (!standing.ok() || *standing != CopyStanding::kAhead) break;
    SHEAF_ASSIGN(source, watch_->Take(base, is_fresh ? asked_at : Time::min(), options_.interrupted));
    standing = JudgeCopy(*source, copy, is_fresh, options_.overwrites);
  }
  if (!standing.ok()) return refusal_ = standing.status();

  const Manifest& newest = source->version->manifest;
  if (goal_ == 0) goal_ = newest.number;
  const bool is_current = *standing == CopyStanding::kCurrent;
  const uint64_t behind = BaseOf(*source, copy).number;
  copied_ = is_current ? newest.number : behind < newest.number ? behind : 0;
  watch_->NoteCopied(copied_);
  if (copied_ != 0) mirrored_ = {copy.version->manifest.number, source->cluster, copied_};
  if (!options_.follows && copied_ >= goal_) {
    // Whoever committed it may not have waited for its readers.
    const DraftRef& made_by = copy.version->made_by;
    if (!made_by.id.empty()) SHEAF_TRY(copy_->control().Commit({.draft = made_by}));
    return true;
  }
  if (is_current) {
    watch_->AwaitOtherThan(newest.identity);
    return true;
  }

  const Result<CopyJob> found_job = copy.copying ? Join(*source, copy) : Begin(*source, copy, *standing);
  if (found_job.status().code() == Code::kConflict && refusal_.ok() && !copy.copying && WasOvertaken(copy))
    return false;
  SHEAF_TRY(found_job.status());
  const CopyJob& job = *found_job;
  const DraftRef& draft = job.copying.draft;
  if (const Status written = WriteParts(job); !written.ok()) {
    if (std::exchange(troubled_draft_, draft.id) != draft.id) troubles_ = 0;
    if (!options_.interrupted() &&
        (++troubles_ >= kMostTroubles || written.code() == Code::kVersionUnavailable))
      GiveUp(draft);
    return written;
  }
  const Status committed = copy_->control().Commit({.draft = draft, .wait_for_routers = false}).status();
  // A new leader may lack a part that the last had yet to save. The next step writes it again.
  if (committed.code() == Code::kInvalidArgument) return Status(Code::kConflict, committed.message());
  SHEAF_TRY(committed);
  last_target_ = job.target;
  return false;
}

bool Mirror::WasOvertaken(const WatchedModel& copy) {
  const Result<WatchedModel> now = copy_->control().Watch({});
  const auto number_of = [](const WatchedModel& model) {
    return model.version ? model.version->manifest.number : 0;
  };
  return now.ok() && (now->copying || number_of(*now) != number_of(copy));
}

Result<WatchedVersion> Mirror::FindInSource(const WatchedModel& source, const VersionId& id) {
  if (source.version->manifest.identity == id.identity) return *source.version;
  watch_->Keep(id.number);
  return FetchVersion(source_->control(), id.number, id.identity);
}

Result<std::optional<ErasureEdit>> Mirror::ReadErasures(const WatchedModel& source, const WatchedModel& copy,
                                                        CopyStanding standing) {
  const bool is_foreign = standing == CopyStanding::kForeign || !copy.version;
  if (!is_foreign && !NeedsErasures(source, copy)) return std::optional<ErasureEdit>();
  ErasureListing list;
  if (source.version->erasures != 0) {
    SHEAF_ASSIGN(list, erasures_.Read(source_->control()));
  }
  if (list.mark != source.version->erasures)
    return Error(Code::kVersionUnavailable, "the source has changed its erased IDs again");
  if (is_foreign) {
    const Result<ErasureListing> own = ErasureReader().Read(copy_->control());
    if (own.status().code() != Code::kNotFound) SHEAF_TRY(own.status().Within("the copy"));
    if (own.ok()) refusal_ = CheckLiftsNothing(own->ids, list.ids);
    SHEAF_TRY(refusal_);
  }
  return std::optional(ErasureEdit{.ids = std::move(list.ids), .mode = ErasureMode::kSet});
}

Result<CopyJob> Mirror::Begin(const WatchedModel& source, const WatchedModel& copy, CopyStanding standing) {
  SHEAF_ASSIGN(std::optional<ErasureEdit> erasures, ReadErasures(source, copy, standing));
  const WatchedVersion& target = *source.version;
  const VersionId since = BaseOf(source, copy);
  std::optional<WatchedVersion> base = std::exchange(last_target_, std::nullopt);
  if (base && base->manifest.identity != since.identity) base.reset();
  if (!base && since.number != 0) {
    Result<WatchedVersion> retained = FindInSource(source, since);
    if (retained.status().code() != Code::kVersionUnavailable) {
      SHEAF_ASSIGN(base, std::move(retained));
    }
  }
  Crossing crossing =
      ChooseCrossing(target, copy.version ? &*copy.version : nullptr, base ? &*base : nullptr);
  SHEAF_ASSIGN(PartCopier* const copier, CopierOf(0));
  if (copy.version) SHEAF_TRY(copier->Sample(target, copy.version->manifest.number, crossing));
  SHEAF_ASSIGN(const auto counts, copier->Count(target, since, crossing.patched));
  BeginDraft request = DescribeCopy(source, copy, crossing, counts);
  request.erasures = std::move(erasures);
  request.min_copies = options_.min_copies;
  CopyTerms terms = request.copy.value_or(CopyTerms());
  SHEAF_ASSIGN(terms.carried, KeysSince(source_->control(), target, since.number));
  request.copy = terms;
  SHEAF_ASSIGN(const DraftStatus draft, copy_->control().Begin(request));
  if (draft.part_count > 1 || !crossing.compared.empty()) {
    options_.notice(Cat("copying ", source.cluster, ':', target.manifest.number, " in ", draft.part_count,
                        " parts", crossing.compared.empty() ? "" : ", by comparing the checksums of rows"));
  }
  return CopyJob{target, copy.version, {{draft.id, draft.key}, std::move(terms)}};
}

Result<CopyJob> Mirror::Join(const WatchedModel& source, const WatchedModel& copy) {
  const OpenCopy& copying = *copy.copying;
  const VersionSource& theirs = copying.terms.source;
  if (theirs.founding != source.founding && !options_.overwrites) {
    return Error(Code::kConflict, "another mirror is copying the model from ", theirs.cluster,
                 ": stop it, or pass --overwrite");
  }
  if (copying.terms.since.number != 0) watch_->Keep(copying.terms.since.number);
  Result<WatchedVersion> target =
      FindInSource(source, {.number = theirs.number, .identity = theirs.identity});
  if (target.status().code() == Code::kVersionUnavailable) GiveUp(copying.draft);
  SHEAF_TRY(target.status());
  return CopyJob{*std::move(target), copy.version, copying};
}

void Mirror::GiveUp(const DraftRef& draft) { std::ignore = copy_->control().Cancel(draft); }

Result<PartCopier*> Mirror::CopierOf(size_t stream) {
  if (!copiers_[stream]) {
    SHEAF_ASSIGN(copiers_[stream],
                 PartCopier::Connect(OptionsFor(options_.source), OptionsFor(options_.copy), pool_, moved_));
  }
  return copiers_[stream].get();
}

// Each stream carries one part at a time, on a thread of its own. This thread claims the parts.
Status Mirror::WriteParts(const CopyJob& job) {
  struct Stream {
    uint32_t part = 0;
    std::thread thread;
    std::optional<Status> outcome;  // guarded by the mutex
  };
  std::vector<Stream> streams(options_.streams);
  std::mutex mutex;
  std::condition_variable ended;
  const auto has_ended = [](const Stream& stream) { return stream.outcome.has_value(); };
  const auto is_idle = [](const Stream& stream) { return !stream.thread.joinable(); };
  const auto start = [&](uint32_t part) -> Status {
    const auto stream = std::ranges::find_if(streams, is_idle);
    if (stream == streams.end()) return {};
    SHEAF_ASSIGN(PartCopier* const copier, CopierOf(stream - streams.begin()));
    const BlockSignals blocked;
    stream->part = part;
    stream->thread = std::thread([&, copier, stream, part] {
      Status outcome = UnlessShort(Code::kNoSpace, [&] { return copier->Copy(job, part); });
      const std::lock_guard lock(mutex);
      stream->outcome = std::move(outcome);
      ended.notify_one();
    });
    return {};
  };
  ClaimParts claims{.draft = job.copying.draft.id, .job = job_};
  const auto dispatch = [&]() -> Status {
    while (true) {
      claims.wanted = static_cast<uint32_t>(std::ranges::count_if(streams, is_idle));
      SHEAF_ASSIGN(const ClaimedParts claimed, copy_->control().Claim(claims));
      if (claimed.missing == 0) return {};
      for (const uint32_t part : claimed.parts) {
        SHEAF_TRY(start(part));
        claims.writing.insert(part);
      }
      std::unique_lock lock(mutex);
      ended.wait_for(lock, claims.writing.empty() ? kIdleClaimPeriod : kClaimPeriod,
                     [&] { return std::ranges::any_of(streams, has_ended); });
      for (Stream& stream : streams) {
        if (!stream.outcome) continue;
        stream.thread.join();
        claims.writing.erase(stream.part);
        SHEAF_TRY(*stream.outcome);
        stream.outcome.reset();
      }
      SHEAF_TRY(copy_->CheckInterrupt());
    }
  };
  const Status status = dispatch();
  // A part that is recorded may still be waiting to hear so.
  abandons_parts_ = true;
  for (Stream& stream : streams) {
    if (stream.thread.joinable()) stream.thread.join();
  }
  abandons_parts_ = false;
  return status;
}

}  // namespace sheaf
