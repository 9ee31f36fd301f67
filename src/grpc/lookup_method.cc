#include "grpc/lookup_method.h"

#include <algorithm>

#include "base/out_of_memory.h"
#include "grpc/lookup_messages.h"

namespace sheaf {
namespace {

using std::chrono::microseconds;

// Room for the largest request, so that the limit on IDs speaks first.
constexpr size_t kMaxRequestBytes = size_t{16} << 20;
constexpr size_t kRoutingBytesPerId = 32;
constexpr Duration kDefaultDeadline = 1s;
// A partial result is of use only if it arrives, so its lookup gets less than the whole of the call's time.
constexpr int kPartialPercent = 75;

Time DueTime(const GrpcCall& call, bool allow_partial) {
  const Time now = Now();
  if (!call.deadline()) return now + kDefaultDeadline;
  const Duration left = *call.deadline() - now;
  return now + std::min(allow_partial ? left / 100 * kPartialPercent : left, GrpcCall::kLongestDeadline);
}

Status MadeAnew() {
  return Error(
      Code::kVersionUnavailable,
      "the cluster has been made anew, and its numbers name other versions; start again from min_version 0");
}

// One call's entry in the account of callers.
class Tally {
 public:
  Tally(std::shared_ptr<Callers> callers, const GrpcCall& call) : callers_(std::move(callers)) {
    callers_->Join(meter_,
                   {.name = call.caller().grant.holder, .host = call.caller().host, .release = "grpc"});
  }

  Status Admit(size_t ids) { return meter_.Admit(ids, Now()) ? Status() : meter_.OverLimit(); }
  Status CheckNotBarred() { return meter_.IsBarred() ? Admit(0) : Status(); }
  void End(const Status& status, bool complete) {
    if (!status.ok()) meter_.NoteRefusal(status);
    LookupReport report{.outcomes = std::vector<uint64_t>(kLookupEndNames.size())};
    report.outcomes[static_cast<size_t>(EndOf(status, complete))] = 1;
    callers_->NoteReport(meter_, report);
  }

 private:
  std::shared_ptr<Callers> callers_;
  CallerMeter meter_;
};

// It is on its connection's thread, except that a routing thread has it from Ask until it posts OnAnswer.
class LookupCall final : public AnswerMemory, public std::enable_shared_from_this<LookupCall> {
 public:
  LookupCall(const GrpcCall& call, std::shared_ptr<Callers> callers, Security security, RouterLookup router,
             std::shared_ptr<MemoryBudget> work)
      : call_(call),
        security_(std::move(security)),
        router_(std::move(router)),
        tally_(std::move(callers), call),
        charge_(std::make_shared<Holdings::Charge>(call.holdings())) {
    work_.Join(std::move(work));
  }

  void Start(const std::string& message) {
    const Status admitted = UnlessOutOfMemory([&] { return Admit(message); });
    if (admitted.ok() && !MeansAnother(Origin()))
      security_.identity().NoteSeen({}, lookup_.min_version.value_or(lookup_.exact_version.value_or(0)));
    admitted.ok() ? Ask(lookup_.min_version.value_or(0)) : Fail(admitted);
  }

 private:
  Status Admit(const std::string& message) {
    SHEAF_TRY(work_.TryHold(kParsedBytesPerByte * message.size()));
    SHEAF_ASSIGN(lookup_, ParseLookup(message));
    work_.Hold(0);
    SHEAF_TRY(call_.caller().grant.models.Check(lookup_.model));
    // An empty bag has no ID, but costs a vector.
    SHEAF_TRY(tally_.Admit(std::max(lookup_.ids.size(), lookup_.bags.lengths.size())));
    SHEAF_TRY(ValidateModelName(lookup_.model));
    if (!lookup_.min_version && !lookup_.exact_version) {
      return Error(Code::kInvalidArgument,
                   "set min_version to the highest version that you have seen, or to 0 at first");
    }
    if (lookup_.exact_version == 0)
      return Error(Code::kInvalidArgument, "exact_version is 0, but the first version is 1");
    if (const Uid origin = Origin();
        names_version() && !lookup_.cluster.empty() && !origin.empty() && MeansAnother(origin))
      return MadeAnew();
    due_ = DueTime(call_, lookup_.allow_partial);
    return charge_->Set(lookup_.bytes() + Holdings::kUpkeepBytes);
  }

  void Ask(uint64_t floor) {
    const auto left = std::chrono::duration_cast<microseconds>(due_ - Now());
    if (left <= 0us)
      return Fail(Error(Code::kDeadlineExceeded, "the deadline passed before the lookup began"));
    floor_ = floor;
    asked_of_ = Origin();
    const auto take = [self = shared_from_this()](const Answer& answer) {
      self->answer_ = UnlessOutOfMemory([&] { return self->Copy(answer); });
      self->call_.Post([self] { self->OnAnswer(); });
    };
    router_({lookup_.tables, lookup_.lengths, lookup_.ids, left, floor_, lookup_.allow_partial},
            lookup_.exact_version.value_or(0), take, lookup_.model, this);
  }

  // For the nodes' replies, and for the copy of them, so that no rows are fetched in vain.
  Status Reserve(size_t row_bytes) override {
    fetched_bytes_ = row_bytes + (lookup_.ids.size() * kRoutingBytesPerId);
    return work_.TryHold(fetched_bytes_ + (lookup_.bags.features.empty() ? row_bytes : 0));
  }

  Result<CopiedAnswer> Copy(const Answer& answer) {
    SHEAF_ASSIGN(const size_t bytes, AnswerBytes(lookup_, answer));
    work_.Hold(fetched_bytes_);
    SHEAF_TRY(charge_->Set(lookup_.bytes() + Holdings::kUpkeepBytes + bytes));
    return CopyAnswer(lookup_, answer);
  }

  void OnAnswer() {
    const Result<CopiedAnswer> answer = std::exchange(answer_, CopiedAnswer());
    work_.Hold(0);
    ReplyOrder* order = call_.order();
    if (!answer.ok()) {
      // The cluster has been restored or made anew, and this caller has not asked for what it lost.
      if (order != nullptr && answer.status().code() == Code::kVersionUnavailable && lookup_.min_version &&
          floor_ > *lookup_.min_version) {
        order->ResetFloor(lookup_.model);
      }
      return Fail(answer.status());
    }
    if (order == nullptr) return Fail(Error(Code::kCancelled, "the caller had gone"));
    if (Origin() != asked_of_) return Ask(floor_);
    const std::string cluster = asked_of_.ToString();
    if (names_version()) order->SetReliesOnOrigin(lookup_.model, lookup_.cluster.empty());
    if (names_version() && MeansAnother(asked_of_)) return Fail(MadeAnew());
    order->SetOriginRead(lookup_.model, asked_of_);
    if (const uint64_t floor = order->Floor(lookup_.model); lookup_.min_version && answer->version < floor)
      return Ask(floor);

    auto reply = UnlessOutOfMemory(
        [&]() -> Result<std::vector<Bytes>> { return FrameAnswer(lookup_, *answer, cluster); });
    if (!reply.ok()) return Fail(reply.status());
    tally_.End({}, answer->complete);
    const auto send = [call = call_, reply = *std::move(reply), charge = charge_] {
      call.Send(reply, charge);
      call.Finish({});
    };
    lookup_.min_version ? call_.InTurn(lookup_.model, answer->version, send) : send();
  }

  // A restored cluster goes on with its ancestors' numbers, so to a caller they are all one.
  Uid Origin() const { return security_.identity().origin(); }

  bool names_version() const { return lookup_.exact_version || lookup_.min_version != 0U; }
  // By the caller's word, or else by what it has read on this connection.
  bool MeansAnother(const Uid& origin) const {
    if (!lookup_.cluster.empty()) return lookup_.cluster != origin.ToString();
    const ReplyOrder* order = call_.order();
    const Uid read = order != nullptr ? order->OriginRead(lookup_.model) : Uid();
    return !read.empty() && read != origin;
  }

  void Fail(const Status& why) {
    tally_.End(why, /*complete=*/false);
    call_.Finish(why);
  }

  const GrpcCall call_;
  const Security security_;
  const RouterLookup router_;
  Tally tally_;
  const std::shared_ptr<Holdings::Charge> charge_;
  MemoryBudget::Share work_;  // for what the caller cannot hold up
  size_t fetched_bytes_ = 0;
  GrpcLookup lookup_;
  Time due_;
  uint64_t floor_ = 0;
  Uid asked_of_;  // The cluster's origin at the last Ask.
  Result<CopiedAnswer> answer_ = CopiedAnswer();
};

}  // namespace

Status CheckNotBarred(const std::shared_ptr<Callers>& callers, const GrpcCall& call) {
  return Tally(callers, call).CheckNotBarred();
}

GrpcMethod LookupMethod(std::shared_ptr<Callers> callers, const Security& security, RouterLookup lookup) {
  return {.serve =
              [callers, security, lookup = std::move(lookup), work = std::make_shared<MemoryBudget>()](
                  const GrpcCall& call, const std::string& message) {
                std::make_shared<LookupCall>(call, callers, security, lookup, work)->Start(message);
                return Status();
              },
          .rights = kReadRight,
          .max_request_bytes = kMaxRequestBytes,
          .is_ordered = true,
          .screen = std::bind_front(CheckNotBarred, callers),
          .on_refusal = [callers](const GrpcCall& call,
                                  const Status& why) { Tally(callers, call).End(why, /*complete=*/false); }};
}

}  // namespace sheaf
