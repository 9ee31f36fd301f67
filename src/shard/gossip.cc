#include "shard/gossip.h"

#include <algorithm>
#include <utility>

#include "protocol/node_place.h"
#include "protocol/write_messages.h"

namespace sheaf {
namespace {

constexpr Duration kHeadStartForControllers = 200ms;
constexpr Duration kRoundInterval = 1s;
constexpr Duration kLongestStrangersInterval = 30s;
constexpr Duration kLongestElection = 10s;
constexpr Duration kWitnessesWordLasts = 10s;
constexpr size_t kNeighboursAsked = 4;
constexpr size_t kMembersAsked = 4;
constexpr size_t kSeedsAsked = 3;
constexpr uint32_t kTimeoutsBeforeReplacing = 5;
constexpr uint32_t kRoundsBeforeGoingAlone = 2;

// Within one history a later catalog never has a lower version. Between two, the ballots say nothing, and a
// restore or an accepted loss goes on above the numbers of the history that it leaves.
bool Outnumbers(const CatalogStamp& one, const CatalogStamp& other) {
  return one.cluster == other.cluster && !one.unwitnessed && !other.unwitnessed && IsNewer(other, one) &&
         one.published > other.published;
}

bool Outranks(const CatalogStamp& one, const CatalogStamp& other) {
  return Outnumbers(one, other) || (Supersedes(one, other) && !Outnumbers(other, one));
}

bool AddsAddress(const Catalog& offered, const Catalog& known) {
  const auto locate_servers = [](const Catalog& catalog) {
    std::set<std::pair<std::string_view, std::string_view>> servers;
    for (const auto& [name, member] : catalog.members) servers.emplace(name, member.node.info.address);
    for (const NodeInfo& router : catalog.routers) servers.emplace(router.name, router.address);
    return servers;
  };
  return !std::ranges::includes(locate_servers(known), locate_servers(offered));
}

bool MovesAnother(const Catalog& offered, const Catalog& known, const std::string& self) {
  return std::ranges::any_of(known.members, [&](const auto& member) {
    const auto theirs = offered.members.find(member.first);
    return member.first != self && theirs != offered.members.end() &&
           theirs->second.node.info.address != member.second.node.info.address;
  });
}

}  // namespace

Gossip::Gossip(NodeContext& context, CatalogKeeper& catalogs, const Witness& witness,
               const ControllerLink& link)
    : context_(context), catalogs_(catalogs), witness_(witness), link_(link) {}

void Gossip::Start() {
  seeds_ = context_.host.FindServers(context_.options.seeds);
  asked_seeds_ = seeds_.empty();
  if (IsInDoubt() || !witness_.report().synced.stored.cluster.empty())
    leases_.Grant(kAnyNode, 0, 0, context_.host.Now());
  context_.host.After(kHeadStartForControllers, [this] { BeginRound(); });
}

bool Gossip::OnNotice(const LeaderNotice& notice) {
  const Catalog& known = catalogs_.known();
  // With no cluster, it could not tell its own leader from any other that lists its address.
  if (known.stamp.cluster.empty() || !link_.finds_no_leader() || HasSeenElsewhere(notice.witnesses))
    return false;
  std::set<std::string_view> addresses = {context_.options.self.info.address};
  for (const auto& [name, member] : known.members) addresses.insert(member.node.info.address);
  const auto is_known = [&](const auto& witness) { return addresses.contains(witness.second); };
  if (known.stamp.published == 0 || std::ranges::all_of(notice.witnesses, is_known)) return true;
  NoteSuccessors(notice.witnesses);
  return false;
}

// Either the loss of most of our witnesses was accepted, or a copy's administrator has accepted it.
void Gossip::NoteSuccessors(const DiskAddresses& witnesses) {
  const Catalog& known = catalogs_.known();
  const auto is_kept = [&](const WitnessId& witness) { return witnesses.contains(witness.disk); };
  if (2 * std::ranges::count_if(known.witnesses, is_kept) <= std::ssize(known.witnesses))
    disputed_ = known.stamp;
}

bool Gossip::HasSeenElsewhere(const DiskAddresses& disks) const {
  const Time lately = context_.host.LeaseNow() - kWitnessesWordLasts;
  return std::ranges::any_of(catalogs_.known().members, [&](const auto& member) {
    const std::string& address = member.second.node.info.address;
    if (member.first == context_.name() && address != context_.options.self.info.address) return false;
    const Answers answers = AnswersOf(member.first);
    const auto theirs = disks.find(answers.disk);
    return answers.last > lately && theirs != disks.end() && theirs->second != address;
  });
}

// A copy's first catalog has only a new ballot or a repair note to show for it.
bool Gossip::HasMetLeaderOf(const CatalogStamp& stamp) const {
  const CatalogStamp& known = catalogs_.known().stamp;
  const WitnessState record = witness_.report().taken;
  return stamp.noted <= known.noted &&
         (stamp.ballot() == known.ballot() || stamp.ballot() == record.promised ||
          stamp.ballot() == record.stored.ballot());
}

// A copy gets proof only from witnesses at its own addresses, and until then has a repair note.
bool Gossip::IsOfSeeds(const Catalog& offered) const {
  if (seeds_.empty() && offered.witnesses.empty()) return true;  // There is nothing to go by.
  return offered.stamp.noted == Revision() && std::ranges::any_of(offered.members, [&](const auto& member) {
           const std::string& address = member.second.node.info.address;
           return (Lists(seeds_, address) || address == context_.options.self.info.address) &&
                  (offered.witnesses.empty() ||
                   std::ranges::count(offered.witnesses, member.first, &WitnessId::name) > 0);
         });
}

bool Gossip::HearCaller(const Catalog& offered) {
  const Catalog& known = catalogs_.known();
  if (offered.stamp == witness_.report().taken.stored) return true;
  if (offered.stamp.cluster != known.stamp.cluster) return IsOfSeeds(offered);
  if (HasMetLeaderOf(offered.stamp) && !AddsAddress(offered, known)) return true;
  if (link_.vouched() || HasSeenElsewhere(LocateWitnesses(offered))) return false;
  if (known.stamp.published == 0 || known.witnesses.empty()) return true;
  if (!compared_ || !link_.finds_no_leader()) return false;
  // Alone, it cannot tell a move from a copy. Its answers are marked until a seed or a controller tells it.
  if (!IsBorneOut()) return !MovesAnother(offered, known, context_.name());
  if (Supersedes(offered.stamp, known.stamp)) NoteSuccessors(LocateWitnesses(offered));
  return false;
}

void Gossip::OnOtherCluster(const std::string& address, bool is_heir) {
  heir_among_seeds_ |= is_heir && Lists(seeds_, address);
}

CatalogNews Gossip::OnAsked(CatalogNews news) {
  const Catalog& known = catalogs_.known();
  for (const std::string& lessee : {news.lessee, news.lessees_place}) {
    if (!lessee.empty() && (news.stamp.cluster == known.stamp.cluster || news.stamp.cluster.empty()))
      leases_.Grant(lessee, news.stamp.published, known.stamp.published, context_.host.Now());
  }
  if (!news.catalog.empty()) {
    const Result<Catalog> offered = ReadCatalog(news.catalog.span());
    if (offered.ok() && !HearCaller(*offered)) news = {.stamp = news.stamp};
  }
  return Compare(news);
}

CatalogNews Gossip::Compare(const CatalogNews& news) {
  Learn(news);
  catalogs_.Learn(news.checksums);
  const CatalogStamp& stamp = catalogs_.known().stamp;
  if (Outnumbers(news.stamp, stamp)) outnumbered_by_ = news.stamp;
  return {.stamp = stamp,
          .catalog = Supersedes(stamp, news.stamp) && !IsGivenUp() ? Encode(catalogs_.known()) : Bytes(),
          .checksums = catalogs_.checksums(),
          .disk = witness_.report().synced.disk,
          .in_doubt = IsInDoubt(),
          .catching_up = IsCatchingUp(),
          .abstains = Abstains(),
          .incarnation = link_.incarnation()};
}

bool Gossip::IsGivenUp() const {
  return link_.refusal().code() == kOtherHistory || catalogs_.diverged() || left_behind();
}

bool Gossip::IsInDoubt() const { return !catalogs_.unread().ok() || !witness_.unread().ok(); }

bool Gossip::left_behind() const {
  return Outnumbers(outnumbered_by_, catalogs_.known().stamp) && !IsBorneOut();
}

// A save that most witnesses have stored may be in force, and confirmed, without any of them knowing. A
// leader that vouches for this node outwaits the leases that it gives, but only to members, and while it is a
// witness.
bool Gossip::Abstains() const {
  if (!link_.refusal().ok() || HasMetHeir()) return true;
  if (disputed_ == catalogs_.known().stamp || IsListedElsewhere()) return true;
  const Witness::Lead lead = witness_.LeadOver(catalogs_.known());
  return lead.in_nodes || (lead.in_versions && context_.host.LeaseNow() >= link_.lease_end());
}

// A copy of its disk may be voting there.
bool Gossip::IsListedElsewhere() const {
  const auto listed = catalogs_.known().members.find(context_.name());
  return listed != catalogs_.known().members.end() &&
         PlaceOf(listed->second.node) != PlaceOf(context_.options.self);
}

// The loss of a node that has been frozen may have been accepted meanwhile, as if it had stopped.
bool Gossip::IsCatchingUp() const {
  return catching_up_ ||
         context_.host.LeaseNow() - round_began_ > kRoundInterval + kCompareTimeout + kAnswerLasts;
}

bool Gossip::HasPeers() const { return lonely_rounds_ < kMostLonelyRounds && !left_behind(); }

bool Gossip::up_to_date() const { return link_.has_proven_leader() || (HasPeers() && IsBorneOut()); }

Time Gossip::LeaseEnd() const {
  // No leader waits for a node that it does not list.
  if (!catalogs_.known().members.contains(context_.name())) return Time::min();
  if (!HasPeers() || !link_.refusal().ok() || HasMetHeir()) return link_.lease_end();
  const Time with_all = WhenAllAnswered(&Answers::vouching, /*from_own_disks=*/true);
  return std::max(link_.lease_end(),
                  std::max(with_all, WhenMostAnswered(&Answers::caught_up)) + kAnswerLasts);
}

bool Gossip::IsBorneOut() const {
  return link_.vouched() || context_.host.LeaseNow() < vouched_until_ || WitnessesBearOut();
}

// A witness whose node answers from another disk knows nothing, but there is no use in waiting for it either.
bool Gossip::WitnessesBearOut() const {
  return std::max(WhenMostAnswered(&Answers::last),
                  WhenAllAnswered(&Answers::last, /*from_own_disks=*/false)) >
         context_.host.LeaseNow() - kWitnessesWordLasts;
}

// Of the witnesses' own disks.
Time Gossip::WhenMostAnswered(Time Answers::* kind) const {
  return WhenMostWitnesses(catalogs_.known(), context_.host.LeaseNow(), [&](const WitnessId& witness) {
    const Answers answers = AnswersOf(witness.name);
    return answers.disk == witness.disk ? answers.*kind : Time::min();
  });
}

Time Gossip::WhenAllAnswered(Time Answers::* kind, bool from_own_disks) const {
  Time when = context_.host.LeaseNow();
  for (const auto* group : {&catalogs_.known().witnesses, &catalogs_.known().incoming}) {
    for (const WitnessId& witness : *group) {
      const Answers answers = AnswersOf(witness.name);
      when = std::min(when, from_own_disks && answers.disk != witness.disk ? Time::min() : answers.*kind);
    }
  }
  return when;
}

Gossip::Answers Gossip::AnswersOf(const std::string& name) const {
  if (name == context_.name()) {
    Answers own;
    if (!IsInDoubt())
      own.Add(witness_.report().synced.disk, context_.host.LeaseNow(), Abstains(), IsCatchingUp());
    return own;
  }
  const auto member = catalogs_.known().members.find(name);
  if (member == catalogs_.known().members.end()) return {};
  const auto answers = answers_.find(member->second.node.info.address);
  return answers == answers_.end() ? Answers() : answers->second;
}

void Gossip::Answers::Add(const Uid& from_disk, Time asked_at, bool abstains, bool catching_up) {
  if (from_disk != disk) *this = {.disk = from_disk};
  last = asked_at;
  if (!abstains) vouching = asked_at;
  if (!abstains && !catching_up) caught_up = asked_at;
}

std::set<std::string> Gossip::ChooseWitnesses() const {
  std::set<std::string> addresses;
  const Catalog& known = catalogs_.known();
  for (const auto* group : {&known.witnesses, &known.incoming}) {
    for (const WitnessId& witness : *group) {
      const auto member = known.members.find(witness.name);
      if (member != known.members.end() && witness.name != context_.name())
        addresses.insert(member->second.node.info.address);
    }
  }
  return addresses;
}

void Gossip::Learn(const CatalogNews& news) {
  const CatalogStamp& known = catalogs_.known().stamp;
  if (news.catalog.empty() || !Supersedes(news.stamp, known) || Outnumbers(known, news.stamp)) return;
  if (news.stamp.cluster != catalogs_.known().stamp.cluster) {
    if (!asked_seeds_) {
      CatalogNews& best = early_news_[news.stamp.cluster];
      if (Outranks(news.stamp, best.stamp)) best = news;
      return;
    }
    if (!MayJoin(news)) return;
  }
  if (const Result<Catalog> offered = ReadCatalog(news.catalog.span()); offered.ok()) {
    // Only the leader chooses among snapshots, and it may have chosen already.
    if (offered->just_restored) return;
    // A member that was alone may have been taken in by a copy.
    if (!HasMetLeaderOf(news.stamp) && news.stamp.ballot() != known.ballot() &&
        HasSeenElsewhere(LocateWitnesses(*offered))) {
      return;
    }
  }
  if (!catalogs_.Offer(news.catalog)) return;
  // Others may be behind too.
  strangers_at_ = {};
  strangers_interval_ = {};
}

// A cluster's catalog binds the disk for good, so one peer's word is not enough.
bool Gossip::MayJoin(const CatalogNews& news) {
  const Uid& awaited = link_.awaited_founding();
  if (link_.vouched() || (!awaited.empty() && awaited != news.stamp.cluster)) return false;
  for (const auto& [address, cluster] : seeds_clusters_) {
    if (cluster.empty() || cluster == news.stamp.cluster) continue;
    if (!std::exchange(warned_of_seeds_, true))
      context_.host.Warn(
          Cat("the seed ", address, " and another peer are of different clusters; waiting for a controller"));
    return false;
  }
  return true;
}

void Gossip::BeginRound() {
  leases_.Expire(context_.host.Now());
  catching_up_ = MayHaveBeenLost();
  round_began_ = context_.host.LeaseNow();
  if (link_.vouched() && !catalogs_.empty()) {
    compared_ = true;
    outnumbered_by_ = {};
    disputed_.reset();
    heir_among_seeds_ = false;
    vouched_until_ = context_.host.LeaseNow() + kWitnessesWordLasts;
    // Once the leader's word has lapsed, only a peer's will do. So they are asked before that.
    if (!link_.is_late()) lonely_rounds_ = kMostLonelyRounds;
    strangers_at_ = {};
    strangers_interval_ = {};
    strangers_wait_until_ =
        context_.host.Now() + kLongestElection +
        (context_.random.Below((kLongestStrangersInterval - kLongestElection) / 1ms) * 1ms);
    if (!link_.is_late()) {
      PingNext();
      return context_.host.After(kRoundInterval, [this] { BeginRound(); });
    }
  }
  const auto round = std::make_shared<Round>();
  std::set<std::string> neighbours = Sample(ListNeighbours(), kNeighboursAsked);
  neighbours.merge(ChooseWitnesses());
  for (const std::string& address : neighbours) Ask(address, false, round);
  const Time now = context_.host.Now();
  if (now >= strangers_at_ && (now >= strangers_wait_until_ || round_began_ >= LeaseEnd())) {
    round->asked_strangers = true;
    for (const std::string& address : ChooseStrangers()) {
      if (!neighbours.contains(address)) Ask(address, true, round);
    }
  }
  if (round->pending > 0) return;
  if (catalogs_.known().members.size() == 1) lonely_rounds_ = 0;
  EndRound({.anyone_answered = true});
}

// One in each round comes to all of them well before a connection counts as idle.
void Gossip::PingNext() {
  std::set<std::string> addresses = ListNeighbours();
  addresses.merge(ChooseWitnesses());
  if (addresses.empty()) return;
  const auto next = addresses.upper_bound(pinged_);
  pinged_ = next == addresses.end() ? *addresses.begin() : *next;
  context_.host.Call(pinged_, kWriterPing, Encode(Empty()), kCompareTimeout, [](const Result<Bytes>&) {});
}

void Gossip::Ask(const std::string& address, bool stranger, const std::shared_ptr<Round>& round) {
  ++round->pending;
  const auto on_reply = [this, address, stranger, round,
                         asked_at = context_.host.LeaseNow()](Result<CatalogNews> theirs) {
    if (theirs.ok() && theirs->incarnation == link_.incarnation())
      theirs = Status(Code::kUnavailable, "the address is this node's own");
    seeds_clusters_.erase(address);
    if (theirs.ok()) {
      if (Lists(seeds_, address)) seeds_clusters_[address] = theirs->stamp.cluster;
      round->anyone_answered = true;
      round->stranger_answered = round->stranger_answered || stranger;
      if (const CatalogNews ours = Compare(*theirs); !ours.catalog.empty()) {
        context_.host.Call(address, kCompareCatalogs, Encode(ours), kCompareTimeout,
                           [](const Result<Bytes>&) {});
      }
      NoteAnswer(address, *theirs, asked_at);
    }
    if (const auto kept = strangers_.find(address); kept != strangers_.end()) {
      const bool slow = theirs.status().code() == Code::kDeadlineExceeded;
      kept->second = slow ? kept->second + 1 : 0;
      if (!theirs.ok() && (!slow || kept->second == kTimeoutsBeforeReplacing)) strangers_.erase(kept);
    }
    if (--round->pending == 0) EndRound(*round);
  };
  CatalogNews question{.stamp = catalogs_.known().stamp};
  if (catalogs_.DiskFits().ok() && !IsGivenUp()) {
    question.lessee = context_.name();
    question.lessees_place = PlaceOf(context_.options.self);
  }
  context_.host.CallMessage<CatalogNews>(address, kCompareCatalogs, question, kCompareTimeout, on_reply);
}

void Gossip::NoteAnswer(const std::string& address, const CatalogNews& theirs, Time asked_at) {
  std::erase_if(answers_,
                [&](const auto& entry) { return entry.second.last < asked_at - kWitnessesWordLasts; });
  const CatalogStamp& ours = catalogs_.known().stamp;
  if (!theirs.in_doubt && !Supersedes(theirs.stamp, ours) && !Outnumbers(theirs.stamp, ours)) {
    // A disk keeps its identity when it is stamped for another cluster.
    const bool is_foreign = !theirs.stamp.cluster.empty() && theirs.stamp.cluster != ours.cluster;
    answers_[address].Add(is_foreign ? Uid() : theirs.disk, asked_at, theirs.abstains, theirs.catching_up);
  }
  if (theirs.stamp.cluster.empty() || theirs.stamp.cluster != catalogs_.known().stamp.cluster) return;
  lonely_rounds_ = 0;
  if (Lists(seeds_, address)) seed_agrees_until_ = context_.host.Now() + 2 * kLongestStrangersInterval;
}

void Gossip::EndRound(const Round& round) {
  asked_seeds_ = true;
  for (const auto& [cluster, news] : std::exchange(early_news_, {})) Learn(news);
  if (round.asked_strangers && lonely_rounds_ < kMostLonelyRounds) ++lonely_rounds_;
  compared_ = compared_ || round.anyone_answered || ++rounds_ >= kRoundsBeforeGoingAlone;
  if (compared_ && link_.refusal().ok()) catalogs_.OfferSpare();
  if (round.stranger_answered && !catalogs_.empty()) {
    strangers_at_ = context_.host.Now() + strangers_interval_;
    strangers_interval_ = std::clamp(2 * strangers_interval_, kRoundInterval, kLongestStrangersInterval);
  }
  context_.host.After(compared_ ? kRoundInterval : kHeadStartForControllers, [this] { BeginRound(); });
}

std::set<std::string> Gossip::ListNeighbours() const {
  const Catalog& catalog = catalogs_.known();
  std::set<std::string> addresses;
  const auto add_groups_with_self = [&](const Holders& groups) {
    for (const auto& names : groups) {
      if (!Lists(names, context_.name())) continue;
      for (const std::string& name : names) {
        if (!name.empty() && name != context_.name())
          addresses.insert(catalog.members.at(name).node.info.address);
      }
    }
  };
  add_groups_with_self(catalog.replicas);
  for (const VersionRecord* current : catalog.CurrentVersions()) add_groups_with_self(current->holders);
  return addresses;
}

std::set<std::string> Gossip::ChooseStrangers() {
  std::set<std::string> members;
  for (const auto& [name, member] : catalogs_.known().members) members.insert(member.node.info.address);
  if (context_.host.Now() >= new_strangers_at_) {
    strangers_.clear();
    new_strangers_at_ = context_.host.Now() + kLongestStrangersInterval;
  }
  seeds_ = context_.host.FindServers(context_.options.seeds);
  std::set<std::string> chosen = KeepSome({seeds_.begin(), seeds_.end()}, kSeedsAsked);
  for (const std::string& seed : chosen) members.erase(seed);
  chosen.merge(KeepSome(std::move(members), kMembersAsked));
  std::erase_if(strangers_, [&](const auto& kept) { return !chosen.contains(kept.first); });
  for (const std::string& address : chosen) strangers_.try_emplace(address);
  return chosen;
}

// `count` of the addresses: those in use first, then others at random.
std::set<std::string> Gossip::KeepSome(std::set<std::string> addresses, size_t count) {
  std::set<std::string> chosen;
  for (const auto& [address, timeouts] : strangers_) {
    if (chosen.size() < count && addresses.erase(address) == 1) chosen.insert(address);
  }
  chosen.merge(Sample(addresses, count - chosen.size()));
  return chosen;
}

std::set<std::string> Gossip::Sample(const std::set<std::string>& addresses, size_t count) {
  std::vector<std::string> others(addresses.begin(), addresses.end());
  std::erase(others, context_.options.self.info.address);
  context_.Shuffle(others);
  others.resize(std::min(others.size(), count));
  return {others.begin(), others.end()};
}

}  // namespace sheaf
