#include "view/directory.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/out_of_memory.h"

namespace sheaf {
namespace {

constexpr size_t kPanelSize = 5;
constexpr size_t kRouterPanelSize = 2;
constexpr size_t kDenialsToBelieve = 16;  // where a name stands for hundreds
constexpr Duration kWideningInterval = 1s;
constexpr Duration kCallTimeout = 2s;
constexpr Duration kRouterPollInterval = 250ms;
constexpr Duration kClientPollInterval = kCallerWindow;  // replies tell a client of new versions
constexpr Duration kSearchInterval = 50ms;
constexpr Duration kRefreshInterval = 10ms;
constexpr Duration kClientRefreshInterval = 250ms;  // thousands may meet the same slow shard
constexpr Duration kWaitForFavourite = 100ms;
constexpr int kTriesAtFavourite = 4;
constexpr Duration kWaitForStragglers = 200ms;
constexpr Duration kWaitForSecondOpinion = 1s;
constexpr Duration kFindInterval = 2s;
constexpr Duration kAfterFailures = 300ms;
constexpr Duration kControllersInterval = 5s;
constexpr Duration kSilenceBeforeRollCall = 1s;
constexpr Duration kRollCallTime = 500ms;
constexpr Duration kRollCallInterval = 1s;
constexpr int kPollsPerFavourite = 8;  // one that is cut off from the rest would never have news
// Going through the nodes costs a connection to each, and at a cut-over the news is usually on its way.
constexpr size_t kSeeksBeforeSweeping = 5;
constexpr size_t kSeeksPerSweep = 40;  // in a large cluster
constexpr size_t kFewNodes = 32;       // whose sweeps need no rest

}  // namespace

Directory::Directory(Listener& listener, std::unique_ptr<DirectoryIo> io, ClusterConfig config,
                     Security security, bool in_router)
    : listener_(listener),
      io_(std::move(io)),
      config_(std::move(config)),
      security_(std::move(security)),
      in_router_(in_router),
      chooses_cluster_(!in_router || config_.model == kDefaultModelName),
      usual_source_(config_.path == LookupPath::kDirect ? Source::kNode : Source::kRouter),
      moved_seeds_(config_.seeds) {
  io_->Open(security_, {.expected = AnyOf(Role::kShard, Role::kRouter, Role::kController),
                        .idle_timeout = 2 * kClientPollInterval,
                        .on_refusal = std::bind_front(&Directory::OnRefusal, this),
                        .on_hello = std::bind_front(&Directory::OnHello, this),
                        .on_health = [this](const std::string&, Health health) { last_health_ = health; }});
  security_.identity().BindToFirstAnswer(false);
}

void Directory::Start() {
  io_->Post([this] { Poll(); });
}

std::shared_ptr<const View> Directory::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

Status Directory::outage() const {
  const std::lock_guard lock(mutex_);
  return outage_;
}

bool Directory::WaitUntil(std::unique_lock<std::mutex>& lock, Time until,
                          const std::function<bool()>& holds) {
  while (!holds() && now() < until) io_->Wait(changed_, lock, until);
  return holds();
}

Status Directory::Sync(Duration timeout, const std::function<bool()>& interrupted) {
  if (config_.seeds.empty() && config_.routers.empty()) {
    return Error(Code::kInvalidArgument, "the configuration names no seeds and no routers");
  }
  const Time deadline = now() + timeout;
  uint64_t answers_before = 0;
  io_->Run([&] {
    answers_before = answers_;
    AskSeveral();
  });
  std::unique_lock lock(mutex_);
  const auto denied = [&] {
    return view_ ? asking_.empty() && last_error_.code() == Code::kPermissionDenied
                 : IsDenied(now() >= deadline);
  };
  const bool had_view = view_ != nullptr;
  const auto has_news = [&] {
    return answers_ > answers_before || denied() || !outage_.ok() || (!view_ && AllHaveRefused());
  };
  constexpr Duration kPollInterval = 50ms;
  while (!WaitUntil(lock, std::min(deadline, now() + kPollInterval), has_news) && now() < deadline) {
    lock.unlock();
    if (interrupted && interrupted()) return Error(Code::kCancelled, "interrupted");
    lock.lock();
  }
  if (had_view)
    WaitUntil(lock, std::min(deadline, now() + kWaitForStragglers), [&] { return asking_.empty(); });
  if (view_) {
    lock.unlock();
    SHEAF_TRY(BindToModel(deadline, interrupted));
    return outage();
  }
  if (denied()) return denial_;
  if (AllHaveRefused()) {
    const auto& [address, why] = *refusals_.begin();
    return Error(Code::kUnavailable, "cannot reach the cluster: ", address, ": ", why);
  }
  return Error(Code::kUnavailable, "cannot reach the cluster", last_error_.ok() ? "" : ": ",
               last_error_.message());
}

// A server that is cut off may know only an earlier model of the name.
Status Directory::BindToModel(Time deadline, const std::function<bool()>& interrupted) {
  if (has_synced_ || in_router_) return {};
  if (view()->model_serial != kDefaultModel) SHEAF_TRY(SeekSecondOpinion(Time(), deadline, interrupted));
  io_->Run([this] {
    has_synced_ = true;
    keeps_model_ |= !currency_.IsInDoubtSince(Time());
    ReviewOutage(view_.get());
  });
  return {};
}

Status Directory::KeepModel(uint32_t serial) {
  uint32_t kept = model_serial_;
  if (kept == kDefaultModel && serial != kept && model_serial_.compare_exchange_strong(kept, serial)) {
    io_->Post([this] { ReviewOutage(view_.get()); });
    return {};
  }
  return kept == serial || serial == kDefaultModel ? Status() : Dropped(/*has_successor=*/true);
}

Status Directory::SeekSecondOpinion(Time moment, Time deadline, const std::function<bool()>& interrupted) {
  const Time end = std::min(deadline, now() + kWaitForSecondOpinion);
  while (currency_.IsInDoubtSince(moment) && now() < end) {
    if (interrupted && interrupted()) return Error(Code::kCancelled, "interrupted");
    io_->Post([this] { AskNextNodes(NodesAtATime()); });
    std::unique_lock lock(mutex_);
    WaitUntil(lock, std::min(end, now() + kSearchInterval),
              [&] { return !currency_.IsInDoubtSince(moment); });
  }
  return {};
}

bool Directory::AllHaveRefused() const {
  const auto refused = [&](const std::string& address) { return refusals_.contains(address); };
  return std::ranges::all_of(servers_.seeds, refused) && std::ranges::all_of(servers_.routers, refused);
}

// A denial speaks only for its server, which may be a stranger at a reused address.
bool Directory::IsDenied(bool is_out_of_time) const {
  if (last_error_.ok()) return false;
  const auto has_failed = [&](const std::string& address) { return first_failures_.contains(address); };
  const size_t denials = std::ranges::count(first_failures_ | std::views::values, Code::kPermissionDenied);
  if (denials >= kDenialsToBelieve) return true;
  const bool all_have_failed =
      std::ranges::all_of(servers_.seeds, has_failed) && std::ranges::all_of(servers_.routers, has_failed);
  return is_out_of_time ? denials > 0 : all_have_failed && 2 * denials > first_failures_.size();
}

void Directory::Refresh() {
  if (refresh_wanted_.exchange(true)) return;
  io_->Post([this] {
    FindServers();
    AskSeveral();
    io_->After(in_router_ ? kRefreshInterval : kClientRefreshInterval, [this] { refresh_wanted_ = false; });
  });
}

void Directory::FetchFrom(const std::string& address) {
  io_->Post([this, address] { Ask(address); });
}

// Preparing for a version costs as much as several lookups, so each client takes its own moment in the grace.
void Directory::OnNewer(const std::string& address, Duration grace) {
  if (fetch_wanted_.load(std::memory_order_relaxed) || fetch_wanted_.exchange(true)) return;
  const Duration spare = std::min(grace, CutOverPlan::kLongestGrace) - CutOverPlan::kTimeToPrepare;
  io_->Post([this, address, spare] {
    const Duration delay(in_router_ || spare <= 0s ? 0 : random_.Below(spare.count()));
    io_->After(delay, std::bind_front(&Directory::Fetch, this, address, view_));
  });
}

void Directory::Fetch(const std::string& teller, const std::shared_ptr<const View>& known) {
  // The favourite is connected already, and is nearly always as new, or will be in a moment.
  const auto ask = [this, teller, known] {
    view_ == known ? Ask(in_router_ || favourite_.empty() ? teller : favourite_) : fetch_wanted_.store(false);
  };
  ask();
  for (int again = 1; !in_router_ && again < kTriesAtFavourite; ++again)
    io_->After(kWaitForFavourite * again / kTriesAtFavourite, ask);
  io_->After(in_router_ ? kRefreshInterval : kWaitForFavourite, [this, teller, known] {
    if (view_ == known) Ask(teller);
    fetch_wanted_ = false;
  });
}

void Directory::Seek() {
  seeks_a_number_ = true;
  SeekAnyVersion();
}

void Directory::SeekAnyVersion() {
  if (seeks_wanted_.fetch_add(1) == 0) io_->Post([this] { SeekNow(); });
}

void Directory::SeekNow() {
  seeks_wanted_ = 1;
  AskSeveral();
  const bool widely =
      seeks_a_number_.exchange(false) || currency_.IsInDoubtSince(now() - kWaitForSecondOpinion);
  if (++seeks_without_news_ > kSeeksBeforeSweeping && is_bound()) Sweep(widely);
  io_->After(kRefreshInterval, [this] {
    if (seeks_wanted_.fetch_sub(1) > 1) SeekNow();
  });
}

void Directory::Sweep(bool widely) {
  if (!widely && !stand_in_.empty()) return Ask(stand_in_);
  if (!widely && (usual_source_ == Source::kNode || seeks_without_news_ % kSeeksBeforeSweeping != 1)) return;
  const size_t nodes = view_->nodes.size();
  const size_t count = widely ? NodesAtATime() : 1;
  if (nodes <= kFewNodes || sweep_pace_.Take(count, nodes, now())) AskNextNodes(count);
}

void Directory::FindNodes() {
  if (find_wanted_.exchange(true)) return;
  io_->Post([this] {
    AskSeeds();
    const auto ask_doubted = [this] {
      for (const std::string& address : moved_seeds_.Doubted(view_ ? *view_ : View())) Ask(address);
    };
    ask_doubted();
    io_->After(kWaitForStragglers, ask_doubted);
    io_->After(kFindInterval, [this] { find_wanted_ = false; });
  });
}

// Asking

bool Directory::FindServers() {
  Servers found{io_->FindServers(config_.seeds), io_->FindServers(config_.routers),
                io_->FindServers(config_.controllers)};
  if (found == servers_) return false;
  moved_seeds_.SetSeeds(found.seeds);
  {
    const std::lock_guard lock(mutex_);
    std::swap(servers_, found);
  }
  if (view_ && servers_.routers != found.routers) RunsWithinMemory([&] { Show(*view_); });
  return true;
}

void Directory::AskSome(std::vector<std::string> candidates, size_t count) {
  while (count > 0 && !candidates.empty()) {
    std::swap(candidates[random_.Below(candidates.size())], candidates.back());
    count -= asking_.contains(candidates.back()) ? 0 : 1;
    Ask(candidates.back());
    candidates.pop_back();
  }
}

// All, unless a name stands for many: it may have every node's address.
void Directory::AskSeeds() {
  FindServers();
  AskSome(servers_.seeds, std::max(config_.seeds.size(), kPanelSize));
}

// Where a view may be had. Only when asking `widely` do sources of other kinds count.
std::vector<std::string> Directory::Candidates(bool widely) const {
  std::vector<std::string> addresses;
  const auto add = [&](const std::vector<std::string>& configured, std::vector<NodeInfo> View::* listed) {
    if (!is_bound() || widely) addresses.insert(addresses.end(), configured.begin(), configured.end());
    if (!view_) return;
    for (const NodeInfo& node : (*view_).*listed) addresses.push_back(node.address);
  };
  if (widely || usual_source_ == Source::kNode) add(servers_.seeds, &View::nodes);
  if (widely || usual_source_ == Source::kRouter) add(servers_.routers, &View::routers);
  return addresses;
}

void Directory::Poll() {
  if (favourite_.empty() || !is_bound() || asking_.contains(favourite_)) {
    favourite_.clear();
    AskSeveral();
  } else {
    Ask(favourite_);
  }
  Report();
  if (!moves_.empty()) FindNodes();  // A move rests on what two addresses said, and either may have changed.
  if (wants_better_favourite_ && is_bound()) AskNextNodes(NodesAtATime());
  if (++polls_ % kPollsPerFavourite == 0 && is_bound()) {
    if (const std::vector<std::string> others = Candidates(false); !others.empty())
      Ask(favourite_ = others[random_.Below(others.size())]);
  }
  const Duration usual = in_router_ || currency_.unanswered_since() < now() - kWaitForStragglers
                             ? kRouterPollInterval
                             : kClientPollInterval;
  // Clients that started together would otherwise poll together, and all prepare for a version at once.
  const bool takes_turn = view_ && usual == kClientPollInterval && !std::exchange(polls_in_turn_, true);
  const Duration interval = takes_turn ? std::chrono::duration_cast<Duration>(usual * turn_) : usual;
  io_->After(view_ ? interval : kSearchInterval, [this] { Poll(); });
}

void Directory::Report() {
  const std::string& server = favourite_.empty() ? last_to_answer_ : favourite_;
  if (server.empty()) return;
  if (const std::optional<LookupReport> report = listener_.TakeReport())
    io_->Call(server, kReportLookups, Encode(*report), kCallTimeout, [](const Result<Bytes>&) {});
}

void Directory::AskSeveral() {
  // Each further source costs a connection, and thousands of clients meet the same trouble together.
  const Time since = currency_.unanswered_since();
  const bool in_trouble = since != kNever && (asking_.empty() || now() - since > kWaitForStragglers);
  const bool is_first_round = asking_.empty();
  const bool has_new_servers = (!is_bound() || in_trouble) && FindServers();
  const size_t size = usual_source_ == Source::kRouter ? kRouterPanelSize : kPanelSize;
  const std::vector<std::string> panel = std::exchange(panel_, {});
  for (const std::string& address : panel) Ask(address);
  AskSome(Candidates(false), size - std::min(size, asking_.size()));
  // Only shard nodes can be trusted to say which cluster this is.
  if (!is_bound() && (is_first_round || has_new_servers) && usual_source_ == Source::kRouter)
    AskSome(servers_.seeds, kRouterPanelSize);
  if (!in_trouble && !asking_.empty()) return;
  if (is_bound() && !stand_in_.empty() &&
      (!asking_.contains(stand_in_) || std::ranges::count(io_->SlowPeers(), stand_in_) > 0))
    return Ask(stand_in_);
  const size_t further = TakeFurtherSources(since);
  AskSome(Candidates(true), further);
  if (in_trouble && (in_router_ || (!view_ && further == kPanelSize) ||
                     TakeTurnAtControllers(since, is_first_round && further == kPanelSize)))
    AskSome(servers_.controllers, kPanelSize);
}

// Several servers that are only slow are most likely busy with other clients' handshakes. But they may be
// paused.
size_t Directory::TakeFurtherSources(Time unanswered_since) {
  const size_t first_asked =
      (view_ || !first_views_.empty() ? 1 : 2) * kRouterPanelSize;  // a new client asks seeds too
  const bool is_crowded = !in_router_ && io_->SlowPeers().size() >= first_asked;
  if (is_crowded && now() - kWideningInterval < std::max(unanswered_since, widened_at_)) return 0;
  widened_at_ = now();
  return is_crowded ? 1 : kPanelSize;
}

// Thousands of running clients lose every server together, so each waits its own time, and then asks seldom.
// Servers that are only slow get much longer than those that have failed.
bool Directory::TakeTurnAtControllers(Time unanswered_since, bool all_failed) {
  const auto spread = [&](Duration least) {
    return std::chrono::duration_cast<Duration>(least * (1 + (2 * turn_)));
  };
  if (now() - unanswered_since < spread(all_failed ? kAfterFailures : kControllersInterval)) return false;
  if (currency_.node_answered_at() < asked_controllers_at_ &&
      now() < asked_controllers_at_ + spread(kControllersInterval))
    return false;
  asked_controllers_at_ = now();
  return true;
}

size_t Directory::NodesAtATime() const { return std::max(kPanelSize, view_->nodes.size() / kSeeksPerSweep); }

void Directory::AskNextNodes(size_t count) {
  const std::shared_ptr<const View> view = view_;
  const size_t nodes = view->nodes.size();
  for (size_t i = 0; i < std::min(count, nodes); ++i) Ask(view->nodes[next_node_++ % nodes].address);
}

void Directory::Ask(const std::string& address) {
  {
    const std::lock_guard lock(mutex_);
    if (!asking_.insert(address).second) return;
  }
  currency_.OnAsked(now());
  std::erase(panel_, address);  // it regains its place by answering
  GetViewRequest request = encoded_view_ ? encoded_view_->request() : GetViewRequest();
  request.model = config_.model;
  request.lists_models = in_router_ && config_.model == kDefaultModelName;
  io_->Call(address, kGetView, Encode(request), kCallTimeout,
            [this, address, asked_at = now(), base = encoded_view_](const Result<Bytes>& bytes) {
              OnReply(address, asked_at, UnlessOutOfMemory([&]() -> Result<GetViewReply> {
                        SHEAF_TRY(bytes.status());
                        SHEAF_ASSIGN(GetViewReply reply, Decode<GetViewReply>(*bytes));
                        return base ? base->Complete(std::move(reply))
                                    : Result<GetViewReply>(std::move(reply));
                      }));
            });
}

// Answers

void Directory::OnHello(const std::string& address, const Hello& hello) {
  greeted_[address] = {SourceOf(hello), hello.name};
  if (!is_bound()) {
    first_views_.OnHello(address, hello.cluster);
    FindServers();  // Dialling a name has looked it up.
  }
  moved_seeds_.OnHello(address, hello.name);
}

void Directory::OnReply(const std::string& address, Time asked_at, Result<GetViewReply> reply) {
  Status status = reply.status();
  status.ok() ? moved_seeds_.OnAnswer(address) : moved_seeds_.OnFailure(address);
  if (has_lost_cluster()) {
    status = Error(Code::kUnavailable, "cluster ", view_->cluster, " is gone: the router has joined another");
    SetOutage(status);
  }
  if (status.ok() && cut_overs_.Hear(reply->cut_overs, now()) && view_) listener_.OnCutOvers();
  if (status.ok() && reply->view)
    status = UnlessOutOfMemory([&] {
               return Consider(address, std::move(reply->view).value_or(View()));
             }).Within(address);
  if (status.ok() && ((!view_ && first_views_.empty()) || has_left_view()))
    status = Error(Code::kUnavailable, address, " has not joined a cluster yet");
  Remember(address, asked_at, status.ok(), reply.ok() && reply->is_outranked);
  if (view_ && moved_seeds_.MovesFrom(*view_) != moves_) RunsWithinMemory([&] { Show(*view_); });
  {
    const std::lock_guard lock(mutex_);
    asking_.erase(address);
    if (status.ok() && first_views_.empty()) ++answers_;
    if (!status.ok()) last_error_ = status;
    if (!view_) first_failures_[address] = status.code();
    if (!view_ && status.code() == Code::kPermissionDenied) denial_ = status;
    if (!first_views_.empty()) last_error_ = {};  // or Sync() would take one server's refusal for everybody's
    changed_.notify_all();
  }
  if (asking_.empty() && !first_views_.empty()) DecideFirstViews();
}

void Directory::Remember(const std::string& address, Time asked_at, bool answered, bool is_outranked) {
  const Source source = greeted_[address].first;  // known if it has answered
  // A client takes the word of a router that reaches a node. A router's own may be this very process.
  if (answered && (source != Source::kRouter || (!in_router_ && last_health_ != Health::kCutOff))) {
    if (roll_call_) roll_call_->OnOwn();
    SetOutage({});
  }
  if (answered) currency_.OnAnswer(source, last_health_, asked_at, now(), is_outranked);
  const bool doubts = answered && MayBeStale(last_health_);
  if (answered && !doubts && !is_outranked && has_synced_ && !std::exchange(keeps_model_, true))
    ReviewOutage(view_.get());
  if (answered && source != Source::kController) last_to_answer_ = address;
  if (!answered && last_to_answer_ == address) last_to_answer_.clear();
  if (!answered || doubts || is_outranked) {
    if (stand_in_ == address) stand_in_.clear();
  } else if (source == Source::kNode && usual_source_ == Source::kRouter) {
    stand_in_ = address;
  }

  const bool has_no_routers = view_ && view_->routers.empty() && config_.routers.empty();
  if (answered && (source == usual_source_ || (source == Source::kNode && has_no_routers))) {
    if (favourite_.empty() || (wants_better_favourite_ && !doubts)) favourite_ = address;
    // A router speaks from its view. A client's lookups seek their own second opinions.
    if (favourite_ == address) wants_better_favourite_ = doubts && in_router_;
    panel_.push_back(address);
    if (panel_.size() > (source == Source::kRouter ? kRouterPanelSize : kPanelSize))
      panel_.erase(panel_.begin());
  } else if (favourite_ == address) {
    favourite_.clear();
  }
}

Status Directory::Consider(const std::string& address, View view) {
  SHEAF_TRY(view.Validate());
  if (view.model != config_.model) return Error(Code::kUnavailable, "its release has no models");
  if (is_bound()) {
    if (view.cluster.empty()) return {};
    if (view.cluster != security_.identity().cluster().founding)
      return Error(Code::kUnavailable, "it belongs to another cluster");
    if (view.cluster != view_->cluster) {
      Adopt(std::move(view));
      SetOutage({});
      return {};
    }
    // A node that loses the leader releases what the others hold back, so an older catalog can have a higher
    // mark. What that lacks was not dropped.
    if (view.published >= view_->published && GetViewRequest::Knowing(*view_).IsOlderThan(view))
      Adopt(std::move(view));
  } else if (view.mark() > 0) {
    if (first_views_.empty()) AwaitFirstViews();
    const auto& [source, name] = greeted_[address];
    first_views_.Add(address, source, std::move(view), name, !MayBeStale(last_health_));
  } else {
    // Its leader may have found etcd empty, while the disks that have the cluster are away.
    if (view.cluster.empty() && !in_router_) last_health_ = Health::kCutOff;
    if (!view_ || view != *view_) Adopt(std::move(view));
  }
  return {};
}

void Directory::AwaitFirstViews() {
  currency_.SetWeighsFirstViews(true);
  first_views_timer_ = io_->After(kWaitForStragglers, [this] { DecideFirstViews(); });
}

// Before asking each of many seeds, which may be slow because thousands of clients are starting.
bool Directory::WaitsForASlowSeed() {
  const std::vector<std::string> slow = io_->SlowPeers();
  if (servers_.seeds.size() <= kPanelSize || std::ranges::find_first_of(slow, servers_.seeds) == slow.end())
    return false;
  if (slow_seed_by_ == kNever) {
    slow_seed_by_ = now() + kCallTimeout;
    AskSome(servers_.seeds, kRouterPanelSize);  // in case it is paused
  }
  return now() < slow_seed_by_;
}

void Directory::DecideFirstViews() {
  io_->Cancel(first_views_timer_);
  if (first_views_.NeedsSecondOpinion() && !security_.identity().founded()) {
    if (second_opinion_by_ == kNever) {
      if (WaitsForASlowSeed()) return AwaitFirstViews();
      second_opinion_by_ = now() + kWaitForSecondOpinion;
      AskSeeds();
    }
    if (!asking_.empty() && now() < second_opinion_by_) return AwaitFirstViews();
    // Thousands of clients whose seeds are only slow must not turn to the controllers.
    if ((asking_.empty() || in_router_) && servers_.seeds.size() > 1 && !servers_.controllers.empty() &&
        !std::exchange(sought_leaders_opinion_, true)) {
      second_opinion_by_ = now() + kWaitForSecondOpinion;
      AskSome(servers_.controllers, kPanelSize);
      return AwaitFirstViews();
    }
  }
  second_opinion_by_ = slow_seed_by_ = kNever;
  Result<View> view = first_views_.Decide();
  Status status = view.status();
  if (status.ok()) {
    first_views_ = {};
    if (chooses_cluster_) security_.identity().SetFounding(view->cluster, view->ancestors);
    if (!RunsWithinMemory([&] { Adopt(*std::move(view)); })) status = Error(Code::kNoSpace, "out of memory");
  }
  sought_leaders_opinion_ = false;
  currency_.SetWeighsFirstViews(false);
  const std::lock_guard lock(mutex_);
  if (status.ok()) ++answers_;
  if (!status.ok()) last_error_ = status;
  changed_.notify_all();
}

// If memory runs out, it keeps the view that it had, and so is sent this one again.
void Directory::Adopt(View view) {
  if (view_ && view_->model_serial == model_serial_) lost_in_restore_ = view_->cluster != view.cluster;
  auto encoded = view.mark() == 0 ? nullptr : std::make_shared<const EncodedView>(view);
  // A lookup must meet the outage before another model's versions, and its own model's before the outage
  // ends.
  if (outage_.ok()) ReviewOutage(&view);
  Show(view);
  seeks_without_news_ = 0;
  sweep_pace_ = {};
  encoded_view_ = std::move(encoded);
  {
    const std::lock_guard lock(mutex_);
    view_ = std::make_shared<const View>(std::move(view));
  }
  ReviewOutage(view_.get());
}

void Directory::Show(View view) {
  MovedSeeds::Moves moves = moved_seeds_.Move(view);
  listener_.OnView(view);
  moves_ = std::move(moves);
}

// Another cluster

void Directory::OnRefusal(const std::string& address, const Refusal& refusal) {
  if (refusal.kind == Refusal::Kind::kAnotherCluster) OnStranger(refusal.peer);
  if (view_) return;
  const std::lock_guard lock(mutex_);
  refusals_[address] = refusal.why;
  changed_.notify_all();
}

void Directory::OnStranger(const Hello& stranger) {
  // One stranger among sound servers is not worth thousands of clients' calling everyone.
  const bool worried = in_router_ || currency_.unanswered_since() < now() - kSilenceBeforeRollCall;
  // A router that has joined a cluster is refused by the next, even if it never got a version.
  const bool has_cluster =
      is_bound() || (chooses_cluster_ && !security_.identity().cluster().founding.empty());
  has_met_kin_ |= stranger.cluster.origin() == security_.identity().origin();
  if (!roll_call_ && view_ && has_cluster && worried && now() >= next_roll_call_) {
    roll_call_.emplace();
    io_->Post([this] {
      for (const std::string& known : Candidates(true)) Ask(known);
      if (std::exchange(has_met_kin_, false) || in_router_) {
        for (const std::string& controller : servers_.controllers) Ask(controller);
      }
      io_->After(kRollCallTime, [this] { FinishRollCall(); });
    });
  }
  if (roll_call_)
    roll_call_->OnStranger(SourceOf(stranger), stranger.cluster, stranger.in_doubt, stranger.name);
}

void Directory::FinishRollCall() {
  const RollCall roll_call = std::exchange(roll_call_, std::nullopt).value_or(RollCall());
  const ClusterId own = security_.identity().cluster();
  const Status outage = roll_call.Outage(own);
  // While its own cluster answers, a stranger may stay for long.
  next_roll_call_ = now() + (roll_call.any_own() ? 10 * kRollCallInterval : kRollCallInterval);
  if (!has_left_view()) SetOutage(outage);
  if (!chooses_cluster_) return;
  std::optional<ClusterId> next = roll_call.Heir(own);
  if (!next && in_router_) next = roll_call.Successor(own, !config_.controllers.empty());
  const size_t listed = view_ ? view_->nodes.size() : 0;
  const size_t seeds = servers_.seeds.size();
  if (next &&
      !roll_call.HasTakenOver(*next, listed == 0 || seeds == 0 ? listed + seeds : std::min(listed, seeds)))
    return;
  if (next) Join(*next);
}

// A client keeps its view until the new cluster gives one, since that has the addresses to ask.
void Directory::Join(const ClusterId& cluster) {
  const Status gone = Error(Code::kUnavailable, "cluster ", security_.identity().cluster().ToString(),
                            " is gone: joining cluster ", cluster.ToString());
  LogWarning(gone.message());
  SetOutage(gone);
  encoded_view_ = nullptr;
  if (in_router_)
    Adopt({.cluster = cluster.founding, .model = config_.model, .ancestors = cluster.ancestors});
  security_.identity().SetFounding(cluster.founding, cluster.ancestors);
  asked_controllers_at_ = Time::min();  // They may be all of it that the reader can find.
  AskSeveral();
}

void Directory::SetOutage(const Status& outage) {
  gone_ = outage;
  ReviewOutage(view_.get());
}

Status Directory::Dropped(bool has_successor) const {
  return Error(Code::kNotFound, "the model ", config_.model,
               lost_in_restore_ ? " was lost in a restore" : " was dropped",
               has_successor ? ": connect again to read the new one of that name" : "");
}

// The outage is never remembered, but follows from gone_ and the view.
void Directory::ReviewOutage(const View* view) {
  Status outage = gone_;
  if (view != nullptr) {
    if (uint32_t none = kDefaultModel; keeps_model_)
      model_serial_.compare_exchange_strong(none, view->model_serial);
    const uint32_t kept = model_serial_;
    if (outage.ok() && kept != kDefaultModel && kept != view->model_serial)
      outage = Dropped(view->has_model());
  }
  if (outage.code() == outage_.code() && outage.message() == outage_.message()) return;
  listener_.OnOutage(outage);
  const std::lock_guard lock(mutex_);
  outage_ = outage;
  changed_.notify_all();
}

}  // namespace sheaf
