#include "fleet.h"

#include <array>
#include <cstdint>
#include <deque>
#include <queue>
#include <random>
#include <utility>
#include <vector>

#include "governor.h"

namespace overload {
namespace {

constexpr int kReplicas = 3;
constexpr double kWarmUp = 1000;
constexpr double kSlice = 2;
constexpr double kNever = 1e18;
constexpr double kHandshake = 0.6;

enum class Kind : uint8_t { kArrival, kTrouble, kReady, kTurnEnd, kStart, kCall, kReply, kTimer };

struct Event {
  double at;
  Kind kind;
  int process;
  int id;
  bool operator<(const Event& other) const { return at > other.at; }
};

struct Peer {
  double avoided_until = 0, back_off = 0, wait = 0, transit = 0, least_transit = kNever, heard = -kNever;
  double speed = 0, usual = 0;
  std::vector<double> owed;  // when each call was sent
  int overdue = 0;
  bool dialled = false;
  Advice advice;
};

// What a reader knows of one shard, or of the routers.
struct Group {
  std::array<Peer, kReplicas> peers;
  int home = 0;
  bool spread = false;
  double spread_until = 0, speed = 1, usual = 0, busy = 0;
  Advice advice;
  double heard = 0;
};

struct Process {
  std::deque<Event> inbox;
  bool shares = false, awake = false, dead = false;
  double paused_until = 0, dozes_until = 0, link_free = 0, lag = 0, slowness = 1;
  // As a server.
  Governor governor;
  double worked = 0, metered = 0, metered_at = 0, calls = 1, calls_work = 1, busy = 0;
  bool crowded = false;
  // As a reader.
  std::vector<Group> groups;
  int in_flight = 0;
  double tokens = 0, window = 64, own_share = 1, streak = 0, slow_at = 0, typical = 0, cut_for = 0,
         cut_at = 0, next_send = 0, latency = 1;
  double detour_until = 0;
};

struct Flight {
  int reader = 0, parent = -1;  // a router's answers that call
  double due = 0, began = 0, time = 0, rank = 0, share = 1, half = 0, timer = kNever;
  int first = 0, parts = 0, answered = 0;
  bool done = false, hopeless = false;
};

struct Part {
  int group = 0, earliest = 0, last = 0, tried = 0;
  bool done = false;
};

struct Call {
  int flight = 0, part = 0, replica = 0;
  double sent = 0, remaining = 0, echo = -1, wait = 0, held = 0, speed = 0, busy = 0, declared = 1;
  Advice advice;
  bool refused = false, crowded = false, overdue = false, dials = false;
};

class Fleet {
 public:
  Fleet(const Settings& s, double peak)
      : s_(s),
        peak_(peak),
        shards_(static_cast<int>(s.shards)),
        wide_(s.routers != 0 ? static_cast<int>(s.wide_shards) : 0),
        routers_(shards_ + wide_),
        first_ranker_((routers_ + 1) * kReplicas),
        end_(kWarmUp + s.length + (s.spike != 0 ? 1500 : 0)),
        free_cores_(static_cast<int>(s.cores)),
        random_(static_cast<uint64_t>(s.seed)),
        processes_(first_ranker_ + static_cast<size_t>(s.rankers)),
        tenths_(static_cast<size_t>(end_ / 100) + 1) {
    for (int i = 0; i < std::ssize(processes_); ++i) {
      Process& p = processes_[i];
      p.shares = s.cores != 0 && (IsNode(i) || s.ranker_cost != 0);
      if (IsNode(i)) continue;
      if (i < first_ranker_) p.lag = s.router_lag;
      p.tokens = 99;
      p.groups.resize(routers_ + 1);
      // A fleet that gathers has long since spread, unless it is nearly idle.
      for (Group& group : p.groups) group.spread = s.choice == 3;
      for (Group& group : p.groups)
        group.home = (s.choice == 2 && s.load < 0.15) || s.choice == 3 ? 0 : i % kReplicas;
    }
  }

  Outcome Run() {
    events_.push({0, Kind::kArrival, 0, 0});
    events_.push({kWarmUp, Kind::kTrouble, 0, 0});
    while (!events_.empty() && events_.top().at < end_ + 1000) {
      const Event event = events_.top();
      events_.pop();
      now_ = event.at;
      Dispatch(event);
    }
    return Summarise();
  }

 private:
  struct Tally {
    double offered = 0, on_time = 0;
  };

  bool IsNode(int process) const { return process < routers_ * kReplicas; }
  double Draw() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  int Below(double limit) { return static_cast<int>(Draw() * limit); }
  double Exponential(double mean) { return -std::log1p(-Draw()) * mean; }
  bool Counts(double due) const { return due >= kWarmUp && due < kWarmUp + s_.length; }

  // Processors.

  void Dispatch(const Event& event) {
    if (event.kind == Kind::kArrival) return Arrive();
    if (event.kind == Kind::kTrouble) return MakeTrouble(event.id);
    Process& p = processes_[event.process];
    if (event.kind == Kind::kReady) return Ready(event.process, s_.wake_cost);
    if (event.kind == Kind::kTurnEnd) return EndTurn(event.process);
    if (p.dead || (event.kind == Kind::kTimer && flights_[event.id].done)) return;
    if (event.process >= first_ranker_ && !p.shares) {
      if (now_ >= p.paused_until) return Handle(event);
      return events_.push({p.paused_until, event.kind, event.process, event.id});
    }
    p.inbox.push_back(event);
    if (!std::exchange(p.awake, true))
      events_.push({std::max(now_, p.dozes_until), Kind::kReady, event.process, 0});
  }

  void Ready(int process, double wake_cost) {
    Process& p = processes_[process];
    if (now_ < p.paused_until) return events_.push({p.paused_until, Kind::kReady, process, 0});
    if (p.shares && free_cores_ == 0) return runnable_.push_back(process);
    free_cores_ -= p.shares ? 1 : 0;
    const double began = now_;
    if (process < first_ranker_) p.dozes_until = now_ + s_.beat;
    now_ += wake_cost;
    while (!p.inbox.empty() && now_ < began + kSlice) {
      Handle(p.inbox.front());
      p.inbox.pop_front();
    }
    p.worked += now_ - began;
    if (IsNode(process) && Counts(began)) node_work_ += now_ - began;
    events_.push({now_, Kind::kTurnEnd, process, 0});
    now_ = began;
  }

  void EndTurn(int process) {
    Process& p = processes_[process];
    free_cores_ += p.shares ? 1 : 0;
    while (free_cores_ > 0 && !runnable_.empty()) {
      const int next = runnable_.front();
      runnable_.pop_front();
      Ready(next, s_.wake_cost);
    }
    p.awake = !p.inbox.empty();
    if (!p.awake) return;
    if (now_ < p.dozes_until) return events_.push({p.dozes_until, Kind::kReady, process, 0});
    Ready(process, 0);
  }

  void Handle(const Event& event) {
    if (event.kind == Kind::kStart) return Start(event.id);
    if (event.kind == Kind::kCall) return Serve(event);
    if (event.kind == Kind::kReply) return OnReply(event.id);
    if (!flights_[event.id].done && event.at >= flights_[event.id].timer) OnTime(event.id);
  }

  void Post(const Process& from, double at, Kind kind, int to, int id) {
    events_.push({at + from.lag + s_.one_way + Exponential(s_.one_way / 4), kind, to, id});
  }

  // Load and trouble.

  void Arrive() {
    if (now_ >= end_) return;
    double load = s_.spike != 0 && Counts(now_) ? s_.spike : s_.load;
    load *= std::min(1.0, 0.2 + (now_ / kWarmUp));
    if (s_.gusts != 0) load *= std::fmod(now_, 400) < 25 ? 4 : 0.8;
    events_.push({now_ + Exponential(1 / (load * peak_)), Kind::kArrival, 0, 0});
    const int reader = first_ranker_ + Below(s_.rankers);
    flights_.push_back({.reader = reader, .due = now_, .time = Draw() < s_.patient ? 1000 : s_.deadline});
    flights_.back().rank = Draw();
    Dispatch({now_, Kind::kStart, reader, static_cast<int>(flights_.size()) - 1});
  }

  void Pause(Process& p, double length) const { p.paused_until = std::max(p.paused_until, now_ + length); }

  // Each millisecond.
  void MakeTrouble(int tick) {
    if (now_ < end_) events_.push({now_ + 1, Kind::kTrouble, 0, tick + 1});
    const int servers = s_.routers != 0 ? first_ranker_ : routers_ * kReplicas;
    if (s_.pauses != 0 && tick % static_cast<int>(1000 / s_.pauses) == 0)
      Pause(processes_[Below(servers)], 50);
    for (int i = first_ranker_; s_.ranker_stalls != 0 && i < std::ssize(processes_); ++i)
      if (Draw() < s_.ranker_stalls / 1000) Pause(processes_[i], Exponential(8));
    for (int i = 0; i < servers; ++i) {
      Process& p = processes_[i];
      if (s_.jitter != 0 && Draw() < s_.jitter / 1000) Pause(p, 5 * Draw());
      if (s_.stall != 0 && tick % 1500 == 200) Pause(p, s_.stall);
      if (tick != 200) continue;
      if (i % (3 * kReplicas) == 0) p.lag += s_.slow;
      if (i == 0 && s_.weak != 0) p.slowness = s_.weak;
      p.dead = (s_.dead_zone != 0 && i % kReplicas == 0) || (s_.dead_shard != 0 && i < kReplicas);
    }
  }

  // Servers.

  void Serve(const Event& event) {
    Process& p = processes_[event.process];
    Call& call = calls_[event.id];
    const Flight flight = flights_[call.flight];
    const int group = event.process / kReplicas;
    call.wait = now_ - event.at;
    call.held = event.at;
    const double place = flight.rank / flight.share;
    const double patience = s_.ranked == 1 ? s_.patience * (1 - (place / 2)) : s_.patience;
    const Advice& advice = p.governor.advice();
    call.refused = call.wait > call.remaining * patience ||
                   (s_.ranked == 2 && flight.rank > advice.share && flight.time <= advice.up_to);
    const double queued = std::max(0.0, p.link_free - now_);
    const double beyond = s_.sees_link == 1 ? queued : (s_.sees_link == 2 ? call.echo : -1);
    p.governor.OnCall(s_, now_, {call.wait, beyond, call.declared, call.remaining, call.refused});
    p.calls += 1;
    if (now_ - p.metered_at >= 25) {
      p.busy += (((p.worked - p.metered) / (now_ - p.metered_at)) - p.busy) / 8;
      p.calls *= 0.9;
      p.calls_work = (p.calls_work + p.worked - p.metered) * 0.9;
      p.crowded = (p.worked - p.metered) * 3 > now_ - p.metered_at;
      p.metered = p.worked;
      p.metered_at = now_;
    }
    double cost = s_.call_cost * (group == 0 ? s_.hot : 1);
    // A router merges its small calls, and a ranker cannot.
    if (group >= shards_) cost = s_.wide_cost * (flight.parent < 0 ? 3 : 1);
    if (group == routers_) cost = s_.router_cost;
    now_ += cost * p.slowness * (call.refused ? s_.refusal_cost : 0.75 + (Draw() / 2));
    if (call.dials) now_ += kHandshake;
    if (group != routers_ || call.refused) return Reply(event.process, event.id);
    flights_.push_back(
        {.reader = event.process, .parent = event.id, .due = event.at, .time = call.remaining});
    flights_.back().rank = flight.rank;
    flights_.back().share = flight.share;
    Start(static_cast<int>(flights_.size()) - 1);
  }

  void Reply(int server, int id) {
    Process& p = processes_[server];
    Call& call = calls_[id];
    call.advice = p.governor.advice();
    call.crowded = p.crowded || (s_.queue_crowds != 0 && call.advice.wait > s_.queue_crowds * s_.deadline);
    call.busy = p.busy;
    call.speed = p.calls / p.calls_work;
    call.held = now_ - call.held;
    for (int group = shards_; !IsNode(server) && group < routers_; ++group) {
      const double share = ShareOf(p.groups[group], call.remaining);
      if (share < call.advice.share)
        call.advice = {share, p.groups[group].advice.up_to, call.advice.wait, call.advice.queue};
    }
    p.link_free = std::max(p.link_free, now_) + (call.refused ? 0 : s_.link_cost);
    Post(p, p.link_free, Kind::kReply, flights_[call.flight].reader, id);
  }

  // Readers.

  double ShareOf(const Advice& advice, double heard, double time) const {
    if (advice.share == 1 || time > advice.up_to || now_ - heard > s_.expiry) return 1;
    return std::min(1.0, std::max(advice.share, s_.least_share) * std::exp2((now_ - heard) / s_.doubling));
  }

  double ShareOf(const Group& group, double time) const {
    const double last = ShareOf(group.advice, group.heard, time);
    if (s_.pooled == 0 || last == 1 || !group.spread) return last;
    double sum = 0, count = 0, most = 0;
    for (const Peer& peer : group.peers) {
      if (IsAvoided(peer) || (s_.pooled == 3 && now_ - peer.heard > s_.fresh)) continue;
      const double share = ShareOf(peer.advice, peer.heard, time);
      sum += share;
      count += 1;
      most = std::max(most, share);
    }
    if (count == 0) return last;
    return s_.pooled == 2 ? most : sum / count;
  }

  int DrawReplica(const Group& group) {
    std::array<double, kReplicas> weights{};
    for (int i = 0; i < kReplicas; ++i) {
      const Peer& peer = group.peers[i];
      const double wait = s_.weigh_smooth != 0 ? peer.advice.wait : peer.wait;
      weights[i] = s_.weigh != 0 ? 1 / (s_.weigh + wait) : 1;
      if (s_.by_speed == 2) weights[i] *= ShareOf(peer.advice, peer.heard, 0);
      if (s_.by_speed == 1) weights[i] *= peer.speed != 0 ? peer.speed : group.speed;
      if (IsAvoided(peer)) weights[i] = 1e-9;
    }
    const double draw = Draw() * (weights[0] + weights[1] + weights[2]);
    return draw < weights[0] ? 0 : (draw < weights[0] + weights[1] ? 1 : 2);
  }

  bool IsAvoided(const Peer& peer) const {
    return now_ < peer.avoided_until || (s_.avoid_owing != 0 && peer.overdue > 0);
  }

  bool Detours(const Process& p, const Flight& flight) const {
    const Group& routers = p.groups[routers_];
    const int rule = static_cast<int>(s_.detour);
    return ((rule & 1) != 0 && now_ < p.detour_until) ||
           ((rule & 2) != 0 && flight.rank > ShareOf(routers, flight.time));
  }

  void AddParts(const Process& p, Flight& flight) {
    flight.first = static_cast<int>(parts_.size());
    const auto add = [&](int first, int count) {
      for (int i = 0; i < count; ++i) parts_.push_back({.group = first + i});
    };
    if (flight.parent >= 0) {
      add(shards_, wide_);
    } else {
      const int first = Below(shards_);
      for (int i = 0; i < s_.fan_out; ++i) add((first + i) % shards_, 1);
      if (wide_ > 0) Detours(p, flight) ? add(shards_, wide_) : add(routers_, 1);
    }
    flight.parts = static_cast<int>(parts_.size()) - flight.first;
  }

  bool Admits(Process& p, Flight& flight) {
    flight.share = s_.local == 2 ? p.own_share : 1;
    for (int i = flight.first; i < flight.first + flight.parts; ++i) {
      flight.share = std::min(flight.share, ShareOf(p.groups[parts_[i].group], flight.time));
      flight.hopeless |= s_.dead_shard != 0 && parts_[i].group == 0;
    }
    const auto jammed = [&](const Peer& peer) {
      return !peer.owed.empty() && now_ - peer.owed.front() > s_.jam * flight.time;
    };
    for (int i = flight.first; s_.jam != 0 && i < flight.first + flight.parts; ++i)
      if (std::ranges::all_of(p.groups[parts_[i].group].peers, jammed)) return false;
    if (flight.rank > flight.share || (s_.bound != 0 && p.in_flight >= s_.bound)) return false;
    if (s_.local != 1 || flight.time > s_.ample * p.cut_for) return true;
    if (p.in_flight >= std::ceil(p.window) || now_ < p.next_send) return false;
    if (p.window < 1) p.next_send = now_ + (p.latency * ((1 / p.window) - 1));
    return true;
  }

  void Start(int id) {
    Flight& flight = flights_[id];
    Process& p = processes_[flight.reader];
    AddParts(p, flight);
    const bool admitted = flight.parent >= 0 || Admits(p, flight);
    if (flight.parent < 0) now_ += s_.ranker_cost;
    if (!admitted || now_ > flight.due + flight.time) {
      refused_ += Counts(flight.due) && !flight.hopeless && !admitted ? 1 : 0;
      ++p.in_flight;
      return Finish(flight, false);
    }
    ++p.in_flight;
    flight.began = now_;
    p.tokens = std::min(s_.savings != 0 ? s_.savings : std::max(3, flight.parts),
                        p.tokens + (s_.budget * flight.parts));
    for (int i = flight.first; i < flight.first + flight.parts; ++i)
      Send(id, i, Choose(p.groups[parts_[i].group], 0));
    OnTime(id);
  }

  int Choose(const Group& group, int tried) {
    const int first = group.spread ? DrawReplica(group) : (s_.choice == 1 ? Below(kReplicas) : group.home);
    const int step = 1 + Below(2);
    int best = -1;
    double least = kNever;
    for (int i = 0; i < kReplicas; ++i) {
      const int replica = (first + (i * step)) % kReplicas;
      const Peer& peer = group.peers[replica];
      const double cost =
          (IsAvoided(peer) ? 1e6 + peer.back_off + peer.overdue : 0) +
          (s_.least_owing != 0 ? std::floor(static_cast<double>(peer.owed.size()) / s_.least_owing) : 0);
      if ((tried >> replica & 1) != 0 || cost >= least) continue;
      least = cost;
      best = replica;
    }
    return best;
  }

  void Send(int id, int index, int replica) {
    const Flight& flight = flights_[id];
    Process& p = processes_[flight.reader];
    Part& part = parts_[index];
    Peer& peer = p.groups[part.group].peers[replica];
    if (flight.parent < 0) now_ += s_.ranker_cost;
    if (Counts(flight.due)) (part.tried == 0 ? first_calls_ : hedges_) += 1;
    if (part.tried == 0) part.earliest = static_cast<int>(calls_.size());
    part.tried |= 1 << replica;
    part.last = static_cast<int>(calls_.size());
    peer.owed.push_back(now_);
    Call call{.flight = id, .part = index, .replica = replica, .sent = now_, .advice = {}};
    call.declared = flight.share;
    if (s_.by_speed == 2) {
      double sum = 0;
      for (const Peer& other : p.groups[part.group].peers) sum += ShareOf(other.advice, other.heard, 0);
      call.declared *= ShareOf(peer.advice, peer.heard, 0) * kReplicas / sum;
    }
    call.remaining = flight.due + flight.time - now_;
    if (now_ - peer.heard < s_.fresh) call.echo = peer.transit - peer.least_transit;
    const bool is_detour = flight.parent < 0 && part.group >= shards_ && part.group < routers_;
    call.dials = is_detour && !std::exchange(peer.dialled, true);
    calls_.push_back(call);
    Post(p, now_, Kind::kCall, (part.group * kReplicas) + replica, part.last);
  }

  // How long the shard takes, or the replicas that a hedge could go to.
  double Usual(const Group& group, int tried) const {
    if (s_.of_others == 0) return group.usual;
    double least = kNever;
    for (int i = 0; i < kReplicas; ++i) {
      const Peer& peer = group.peers[i];
      const bool counts = s_.of_others == 2 || (tried >> i & 1) == 0;
      if (counts && peer.usual != 0 && !IsAvoided(peer)) least = std::min(least, peer.usual);
    }
    return least == kNever ? group.usual : least;
  }

  void Blend(double& usual, double latency) const {
    usual += (latency - usual) * (usual == 0 ? 1 : (latency > usual ? s_.usual_up : s_.usual_down));
  }

  double HedgeTime(const Process& p, const Flight& flight, const Part& part) const {
    const Call& call = calls_[part.last];
    if (s_.hedge == 0 || call.overdue || (flight.share < 1 && s_.hedge_steered == 0)) return kNever;
    const double floor = std::max(s_.least_delay, s_.hedge_floor * flight.time);
    double delay = s_.lone * flight.time;
    const double usual = Usual(p.groups[part.group], part.tried);
    if (s_.typical != 0 && usual != 0) delay = std::min(delay, std::max(floor, s_.typical * usual));
    if (flight.half != 0) delay = std::min(delay, std::max(floor, s_.after_half * flight.half));
    delay = std::max(delay, s_.usual * usual);
    return call.sent + delay + (s_.queue_off * p.groups[part.group].advice.queue) +
           (s_.put_off * p.groups[part.group].peers[call.replica].wait);
  }

  void Avoid(Peer& peer) {
    if (now_ < peer.avoided_until) return;
    peer.back_off = std::clamp(peer.back_off * 2, s_.avoid, std::max(s_.avoid, s_.longest_avoid));
    peer.avoided_until = now_ + (peer.back_off * (0.5 + Draw()));
  }

  void Hedge(int id, int index) {
    Process& p = processes_[flights_[id].reader];
    const Part& part = parts_[index];
    Group& group = p.groups[part.group];
    Call& call = calls_[part.last];
    Peer& peer = group.peers[call.replica];
    call.overdue = true;
    ++peer.overdue;
    if (s_.avoid_beaten == 0) Avoid(peer);
    const auto avoided = [&](const Peer& one) { return IsAvoided(one); };
    if (part.group == routers_ && std::ranges::all_of(group.peers, avoided)) p.detour_until = now_ + 1000;
    const int replica = Choose(group, part.tried);
    if (replica < 0 || p.tokens < 1 || group.busy > s_.hedge_busy) return;
    if (s_.only_sound != 0 && IsAvoided(group.peers[replica])) return;
    p.tokens -= 1;
    Send(id, index, replica);
  }

  void OnTime(int id) {
    Flight& flight = flights_[id];
    Process& p = processes_[flight.reader];
    double next = flight.due + flight.time;
    for (int i = flight.first; now_ >= next && i < flight.first + flight.parts; ++i) {
      Group& group = p.groups[parts_[i].group];
      const Call& call = calls_[parts_[i].last];
      if (s_.avoid_beaten == 1 && !parts_[i].done &&
          group.peers[call.replica].heard < flight.began - s_.silence)
        Avoid(group.peers[call.replica]);
    }
    if (now_ >= next) return Finish(flight, false);
    for (int i = flight.first; i < flight.first + flight.parts; ++i) {
      if (parts_[i].done) continue;
      if (HedgeTime(p, flight, parts_[i]) <= now_) Hedge(id, i);
      next = std::min(next, HedgeTime(p, flight, parts_[i]));
    }
    if (std::exchange(flight.timer, next) != next) events_.push({next, Kind::kTimer, flight.reader, id});
  }

  void Learn(Group& group, const Call& call) {
    Peer& peer = group.peers[call.replica];
    peer.owed.erase(std::ranges::find(peer.owed, call.sent));
    peer.overdue -= call.overdue ? 1 : 0;
    peer.wait = s_.smooth_wait == 1
                    ? call.advice.wait
                    : (s_.smooth_wait == 2 ? std::min(call.wait + 1, call.advice.wait) : call.wait);
    if (s_.avoid_beaten == 2 && !call.overdue && call.sent > peer.avoided_until) peer.back_off = 0;
    if (s_.avoid_beaten == 2 && call.overdue && call.sent > peer.avoided_until) {
      const double late = now_ - call.sent - (s_.excuse * call.wait);
      peer.back_off =
          std::min(s_.longest_avoid, std::max(peer.back_off * s_.avoid_growth, late * s_.avoid_first));
      peer.avoided_until = now_ + peer.back_off;
    }
    peer.heard = now_;
    peer.transit = now_ - call.sent - call.held;
    peer.least_transit = std::min(peer.least_transit, peer.transit);
    group.advice = call.advice;
    group.heard = now_;
    peer.advice = call.advice;
    group.busy = call.busy;
    peer.speed = group.speed = call.speed;
    if (s_.choice == 3 && call.crowded) group.spread_until = now_ + Exponential(s_.spread);
    if (s_.choice == 3 && (call.crowded || call.replica == 0)) group.spread = now_ < group.spread_until;
    if (s_.choice != 2 || call.replica != group.home) return;
    const double wait = s_.sees_link != 0 ? std::max(call.wait, call.advice.wait) : call.wait;
    const double leave =
        (call.crowded ? s_.leave_crowded : 0) + (std::clamp(wait - s_.beat, 0.0, 10.0) / s_.leave_wait);
    if (Draw() < leave) {
      group.home = (group.home + 1 + Below(2)) % kReplicas;
    } else if (!call.crowded && Draw() < s_.come_back) {
      group.home = 0;
    }
  }

  // What a reader can judge alone, from how long half of a lookup's calls took.
  void Adapt(Process& p, const Flight& flight) const {
    const double latency = now_ - flight.began;
    p.latency = latency;
    if (p.typical == 0) p.typical = std::min(latency, flight.time);
    const bool limited = now_ - p.cut_at < 1000 && p.cut_at != 0;
    const double base = s_.local_base * std::min(p.typical, flight.time);
    if (latency < flight.time && (!limited || latency < p.typical)) p.typical += (latency - p.typical) / 64;
    if (latency < base + (s_.local_target * (flight.time - base))) {
      p.window = std::min(4096.0, p.window + (s_.local_up * (p.window < 1 ? 1 : 4)));
      p.own_share = std::min(1.0, p.own_share + s_.local_up);
      if (s_.sticky == 0 || now_ - p.cut_at > s_.sticky * flight.time) p.streak = 0;
    } else if (flight.began > p.slow_at) {
      p.slow_at = now_;
      if (++p.streak < s_.streak) return;
      const double down =
          std::clamp(std::pow(s_.local_target * flight.time / latency, s_.steep), 0.4, s_.local_down);
      p.cut_at = now_;
      p.cut_for = flight.time;
      p.window = std::max(0.01, std::min(p.window, p.in_flight + s_.local_slack) * down);
      p.own_share = std::max(s_.least_share, p.own_share * s_.local_down);
    }
  }

  void OnReply(int id) {
    const Call call = calls_[id];
    Flight& flight = flights_[call.flight];
    Process& p = processes_[flight.reader];
    Part& part = parts_[call.part];
    if (flight.parent < 0) now_ += s_.ranker_cost;
    Learn(p.groups[part.group], call);
    if (part.done) return;
    if (call.refused && part.last == id && !flight.done) Finish(flight, false);
    if (call.refused && !flight.done) return;
    part.done = true;
    Group& group = p.groups[part.group];
    if (s_.avoid_beaten != 2) group.peers[call.replica].back_off = 0;
    const double latency = now_ - call.sent;
    if (id != part.earliest && !call.overdue) p.tokens += s_.refund;
    Blend(group.usual,
          s_.usual_cap != 0 && group.usual != 0 ? std::min(latency, s_.usual_cap * group.usual) : latency);
    Blend(group.peers[call.replica].usual, latency);
    if (s_.avoid_beaten == 1 && id != part.earliest) Avoid(group.peers[calls_[part.earliest].replica]);
    if (++flight.answered == (flight.parts + 1) / 2) {
      flight.half = now_ - flight.began;
      if (s_.local_full == 0) Adapt(p, flight);
      if (!flight.done && flight.answered < flight.parts) OnTime(call.flight);
    }
    if (s_.local_full != 0 && flight.answered == flight.parts) Adapt(p, flight);
    if (!flight.done && flight.answered == flight.parts) Finish(flight, now_ <= flight.due + flight.time);
  }

  void Finish(Flight& flight, bool on_time) {
    flight.done = true;
    --processes_[flight.reader].in_flight;
    if (flight.parent >= 0) {
      calls_[flight.parent].refused = !on_time;
      return Reply(flight.reader, flight.parent);
    }
    if (flight.hopeless) return;
    const auto add = [&](Tally& tally) {
      tally.offered += 1;
      tally.on_time += on_time ? 1 : 0;
    };
    add(tenths_[static_cast<size_t>(flight.due / 100)]);
    if (!Counts(flight.due)) return;
    add(all_);
    if (flight.time != s_.deadline) add(patient_);
    latencies_.push_back(static_cast<float>(on_time ? now_ - flight.due : 999));
  }

  Outcome Summarise() {
    const auto p99 = latencies_.begin() + (std::ssize(latencies_) * 99 / 100);
    std::ranges::nth_element(latencies_, p99);
    Outcome outcome{.on_time = 100 * all_.on_time / all_.offered,
                    .goodput = 100 * all_.on_time / s_.length / peak_,
                    .refused = 100 * refused_ / all_.offered,
                    .patient_on_time = 100 * patient_.on_time / std::max(1.0, patient_.offered),
                    .hedges = 100 * hedges_ / first_calls_,
                    .node_us = 1000 * node_work_ / all_.offered,
                    .p99 = *p99};
    for (size_t i = 0; i < tenths_.size(); ++i) {
      const double after = (static_cast<double>(i + 1) * 100) - kWarmUp - s_.length;
      if (after > 0 && tenths_[i].on_time < 0.97 * tenths_[i].offered) outcome.recovery = after;
      if (std::getenv("OVERLOAD_TRACE") != nullptr) std::printf("%.0f ", tenths_[i].on_time / peak_);
    }
    return outcome;
  }

  const Settings s_;
  const double peak_;
  // Groups are the shards, the wide shards, and then the routers. Each has three processes.
  const int shards_, wide_, routers_, first_ranker_;
  const double end_;
  double now_ = 0;  // within a turn, that of the process
  int free_cores_;
  std::mt19937_64 random_;
  std::priority_queue<Event> events_;
  std::deque<int> runnable_;
  std::vector<Process> processes_;
  std::deque<Flight> flights_;
  std::deque<Part> parts_;
  std::deque<Call> calls_;
  std::vector<Tally> tenths_;
  Tally all_, patient_;
  std::vector<float> latencies_;
  double refused_ = 0, hedges_ = 0, first_calls_ = 0, node_work_ = 0;
};

}  // namespace

Outcome Simulate(const Settings& settings, double peak) { return Fleet(settings, peak).Run(); }

}  // namespace overload
