#include "client/router_pool.h"

#include <algorithm>
#include <list>
#include <thread>

#include "routing/links.h"
#include "routing/router_call.h"

namespace sheaf {
namespace {

constexpr size_t kConnectedRouters = 3;
// For each thread, counting a lookup as its IDs and some more.
constexpr size_t kMaxIdsInFlight = size_t{16} << 20;
constexpr size_t kIdsPerLookup = 256;

size_t WeightOf(const PendingLookup& lookup) { return lookup.request.ids.size() + kIdsPerLookup; }

}  // namespace

class RouterPool::Worker {
 public:
  Worker(RouterPool& pool, const Security& security, size_t index)
      : pool_(pool), loop_(pool.crew_.loop(index)) {
    loop_.Call([&] {
      using enum HedgedCaller::Defences;
      links_ = std::make_unique<Links>(
          loop_, Links::Options{.security = security,
                                .type = kRouterLookup,
                                .defences = pool.options_.defences ? kEscorts : kNone,
                                .counters = pool.call_counters_,
                                .on_failure = [&pool](PeerId peer) { pool.ResolveAgain(peer); }});
    });
  }

  // `ranked` is best first.
  void SetRouters(std::vector<Peer> peers, std::vector<PeerId> ranked) {
    loop_.Post([this, peers = std::move(peers), ranked = std::move(ranked)]() mutable {
      const size_t connected = AddStandby(ranked, kConnectedRouters, peers, pool_.options_.cluster.zone);
      auto orders = std::make_shared<Orders>(kOrders, ranked);
      for (size_t turn = 0; turn < kOrders; ++turn) {
        const auto first_few = std::span((*orders)[turn]).first(std::min(ranked.size(), kConnectedRouters));
        OrderByPreference(first_few, peers, pool_.options_.cluster.zone, turn);
      }
      orders_ = std::move(orders);
      links_->Keep(peers, ranked, connected);
    });
  }

  void Submit(PendingLookup lookup) {
    const size_t weight = WeightOf(lookup);
    if (ids_in_flight_.fetch_add(weight) > kMaxIdsInFlight) {
      ids_in_flight_ -= weight;
      pool_.refused_.Add();
      return lookup.Fail({Code::kOverloaded, "too many lookups are in flight"});
    }
    if (!loop_.Post([this, lookup]() mutable { Start(std::move(lookup)); })) lookup.Cancel();
  }

  size_t ids_in_flight() const { return ids_in_flight_.load(std::memory_order_relaxed); }

  // Ok once every link has been tried and one works.
  Status Readiness(bool patient) {
    Status status;
    loop_.Call([&] {
      if (links_->any_connected() && (!patient || links_->settled())) return;
      const Status& why = links_->last_error();
      status = Error(why.code() == Code::kPermissionDenied ? why.code() : Code::kUnavailable,
                     "no router can be reached", why.ok() ? "" : ": ", why.message());
    });
    return status;
  }

  void Stop() {
    loop_.Call([this] {
      for (Call& call : calls_) links_->caller().Cancel(call);
      links_.reset();
      for (const Call& call : std::exchange(calls_, {})) call.lookup.Cancel();
    });
  }

 private:
  using Orders = std::vector<std::vector<PeerId>>;
  static constexpr size_t kOrders = 6;  // even turns for one, two or three routers

  struct Call final : HedgedCaller::Call {
    Call(Worker& owner, PendingLookup asked) : worker(owner), lookup(std::move(asked)) {}

    Status Accept(Bytes reply, PeerId /*peer*/) override {
      SHEAF_ASSIGN(answer, ParseRouterReply(std::move(reply), lookup));
      return {};
    }
    void OnEnd(const Status& outcome, Time /*now*/) override { worker.Finish(*this, outcome); }

    Worker& worker;
    PendingLookup lookup;
    std::shared_ptr<const Orders> orders;
    std::list<Call>::iterator self;
    AnswerPtr answer;
  };

  void Start(PendingLookup lookup) {
    if (!links_) return lookup.Cancel();
    Call& call = calls_.emplace_front(*this, std::move(lookup));
    call.self = calls_.begin();
    const Time now = Now();
    const Duration remaining = call.lookup.deadline - now;
    if (remaining <= 0ns)
      return Finish(call, {Code::kDeadlineExceeded, "the deadline passed before the lookup was sent"});
    // The router gives up a little early, so that its partial result or its reason arrives in time.
    call.payload = EncodeRouterCall(call.lookup, remaining - (remaining / 8));
    if (call.lookup.exact_version != 0) call.final_if_unanimous = Code::kVersionUnavailable;
    call.orders = orders_;
    call.candidates = (*orders_)[turn_++ % kOrders];
    call.wanted_by = call.deadline = call.lookup.deadline;
    links_->caller().Start(call, now);
    links_->Rearm();
  }

  void Finish(Call& call, const Status& outcome) {
    std::list<Call> finished;
    finished.splice(finished.end(), calls_, call.self);
    const size_t weight = WeightOf(call.lookup);
    HandOver(call, outcome);
    ids_in_flight_ -= weight;  // only now, so that a slow callback counts as load
  }

  void HandOver(Call& call, const Status& outcome) {
    if (outcome.ok()) return call.lookup.done(std::move(call.answer));
    if (outcome.code() == Code::kOverloaded) pool_.refused_.Add();
    if (outcome.code() != Code::kUnavailable) return call.lookup.Fail(outcome);
    pool_.directory_->Refresh();
    call.lookup.Fail(outcome.Within("through routers"));
  }

  RouterPool& pool_;
  std::atomic<size_t> ids_in_flight_ = 0;
  EventLoop& loop_;
  std::unique_ptr<Links> links_;
  std::shared_ptr<const Orders> orders_ = std::make_shared<Orders>(kOrders);
  std::list<Call> calls_;
  size_t turn_ = 0;
};

RouterPool::RouterPool(EngineOptions options, const Security& security)
    : options_(std::move(options)), crew_("sheaf-client", options_.threads, options_.cpus) {
  for (int i = 0; i < options_.threads; ++i) workers_.push_back(std::make_unique<Worker>(*this, security, i));
  const std::lock_guard lock(starting_);
  directory_ = std::make_unique<Directory>(options_.cluster, security, Directory::Sources::kRouters,
                                           [this](const View& view) { SetRouters(view.routers); });
  directory_->Post([this] {
    if (listed_.empty()) SetRouters({});
  });
}

RouterPool::~RouterPool() {
  directory_->Stop();
  for (const auto& worker : workers_) worker->Stop();
  crew_.Stop();
}

// Routers are known by address, since the configuration may list some that the view does not, or not yet.
void RouterPool::SetRouters(std::vector<NodeInfo> routers) {
  const std::lock_guard lock(starting_);
  listed_ = routers;
  for (const std::string& address : options_.cluster.routers) {
    if (std::ranges::find(routers, address, &NodeInfo::address) == routers.end())
      routers.push_back({.address = address});
  }
  for (NodeInfo& router : routers) router.name = router.address;
  std::ranges::sort(routers, {}, [&](const NodeInfo& router) { return Checksum(router.address, seed_); });
  const auto repeats = std::ranges::unique(routers, {}, &NodeInfo::address);
  routers.erase(repeats.begin(), repeats.end());

  std::vector<PeerId> ranked = peer_table_.Update(routers);
  OrderByPreference(ranked, peer_table_.peers(), options_.cluster.zone, 0);
  for (const auto& worker : workers_) {
    worker->SetRouters(peer_table_.peers(), ranked);
    OrderByPreference(ranked, peer_table_.peers(), options_.cluster.zone, kConnectedRouters);  // the next few
  }
}

void RouterPool::ResolveAgain(PeerId peer) {
  directory_->Post([this, peer] {
    if (peer_table_.ResolveAgain(peer, Now())) SetRouters(listed_);
  });
}

Status RouterPool::WaitUntilReady(Duration timeout) {
  constexpr Duration kWaitForAllLinks = 200ms;  // a paused router never settles
  const Time deadline = Now() + timeout;
  SHEAF_TRY(directory_->Sync(timeout));
  const Time patient_until = std::min(deadline, Now() + kWaitForAllLinks);
  for (const auto& worker : workers_) {
    for (;;) {
      const Time now = Now();
      const Status ready = worker->Readiness(now < patient_until);
      if (ready.ok()) break;
      if (now >= deadline || ready.code() == Code::kPermissionDenied) return ready;
      std::this_thread::sleep_for(1ms);
    }
  }
  return {};
}

void RouterPool::Submit(PendingLookup lookup) {
  if (const Status valid = ValidateRequest(lookup.request); !valid.ok()) return lookup.Fail(valid);
  // Threads take turns, but one that has stalled soon has the most in flight, and is passed over.
  const size_t turn = next_worker_++;
  Worker* best = workers_[turn % workers_.size()].get();
  for (size_t step = 1; step < workers_.size(); ++step) {
    Worker* next = workers_[(turn + step) % workers_.size()].get();
    if (next->ids_in_flight() < best->ids_in_flight()) best = next;
  }
  best->Submit(std::move(lookup));
}

ClientCounters RouterPool::counters() const {
  return {.calls = call_counters_.calls.value(),
          .hedges = call_counters_.hedges.value(),
          .refused = refused_.value()};
}

}  // namespace sheaf
