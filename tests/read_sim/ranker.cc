#include "read_sim/ranker.h"

#include "flight/tuning.h"

namespace sheaf::read_sim {

Ranker::Ranker(World& world, Machine& machine, std::string own_name, const Reader::Options& options)
    : name(std::move(own_name)),
      path(options.path),
      process{.machine = &machine},
      reader(Reader::Make(world, process, options)) {
  process.Later(1ms, [this] { Connect(); });
}

// As a client does.
void Ranker::Connect() {
  const Time now = process.machine->now();
  if (patient_until_ == kNever && reader->catalog()->sequence > 0) {
    patient_until_ = now + tuning::kSilence + 10ms;
    if (reader->currency().IsInDoubtSince(Time())) reader->PrepareForDoubt();
  }
  if (patient_until_ == kNever || (now < patient_until_ && !reader->settled()))
    return process.Later(5ms, [this] { Connect(); });
  ready_at_ = now;
}

void Ranker::LookUp(Asked asked, Done done) {
  Submit(std::make_shared<Attempt>(Attempt{std::move(asked), std::move(done), {}}));
}

void Ranker::Submit(const std::shared_ptr<Attempt>& attempt) {
  const Asked& asked = attempt->asked;
  PendingLookup lookup(asked.ids.ToRequest(asked.allowed), asked.at,
                       [this, attempt](const AnswerPtr& answer) { OnAnswer(attempt, *answer); });
  lookup.request.allow_partial = asked.allow_partial;
  lookup.exact.number = asked.snapshot;
  if (asked.snapshot == 0) {
    gate_.Enter(attempt->place, asked.min_version);
    lookup.request.min_version = attempt->place.mark();
    lookup.if_current = true;
  }
  process.machine->Run(process.life, [this, lookup] { reader->Submit(lookup); });
}

// No answer waits for older lookups, which makes as many of those stale as can be.
void Ranker::OnAnswer(const std::shared_ptr<Attempt>& attempt, const Answer& answer) {
  if (answer.status().code() == Code::kCancelled) return;  // the run is over
  if (attempt->asked.snapshot != 0) return attempt->done(attempt->asked, answer);
  const bool is_stale =
      answer.status().ok() && gate_.Arrive(attempt->place, answer.version(), /*insist=*/true, nullptr) ==
                                  VersionGate::Verdict::kStale;
  if (!is_stale) attempt->done(attempt->asked, answer);
  gate_.Leave(attempt->place);
  if (is_stale) LookUp(attempt->asked, attempt->done);
}

}  // namespace sheaf::read_sim
