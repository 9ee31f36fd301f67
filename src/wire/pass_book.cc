#include "wire/pass_book.h"

#include <algorithm>
#include <ctime>
#include <ranges>

#include "net/resolver.h"
#include "wire/outbox.h"

namespace sheaf {
namespace {

constexpr Duration kReviewInterval = 1s;
// At a random time from half of this, so that a fleet does not ask together.
constexpr Duration kTicketIsUsedFor = 20min;
constexpr Duration kRetryInterval = 30s;  // of a renewal that no issuer has answered
constexpr Duration kAskTimeout = 1s;
// While an issuer is asking a server, or a name is being looked up, the wait doubles from this.
constexpr Duration kFirstRetry = 4ms;
constexpr uint32_t kMostTries = 9;

// One of the family that the pass is for.
std::optional<SocketAddress> AddressOf(const std::string& server, const Pass& pass,
                                       const Resolver& resolver) {
  if (const Result<SocketAddress> numeric = SocketAddress::Parse(server); numeric.ok()) return *numeric;
  const Result<SocketAddresses> all = resolver.Latest(server);
  if (!all.ok()) return std::nullopt;
  const auto found = std::ranges::find_if(
      *all, [&](const SocketAddress& each) { return IsIpv4(HostOf(each)) == IsIpv4(pass.host); });
  return found == all->end() ? all->front() : *found;
}

}  // namespace

PassBook::PassBook(EventLoop& loop, const Security& security, std::string model)
    : loop_(loop),
      security_(security),
      model_(std::move(model)),
      cluster_(watch_.Current()),
      keys_(security.keys()),
      trust_(Trust::JudgeBy(keys_)) {
  Reconnect();
}

void PassBook::Reconnect() {
  is_asking_ = false;
  rpc_.emplace(loop_, security_,
               RpcOptions{.expected = AnyOf(Role::kShard, Role::kRouter),
                          .idle_timeout = kAskTimeout,
                          .on_grant = [this](const Grant& grant) { answerer_ = grant; }});
}

PassBook::~PassBook() {
  loop_.Call([this] {
    *is_alive_ = false;
    loop_.Cancel(timer_);
    rpc_.reset();
  });
}

void PassBook::Follow(const std::vector<NodeInfo>& routers, const std::vector<NodeInfo>& nodes) {
  // All readers choose the same nodes, since an issuer must dial every server.
  constexpr size_t kMostNodes = 3;
  std::vector<std::string> issuers;
  for (const NodeInfo& router : routers) issuers.push_back(router.address);
  std::ranges::sort(issuers, {}, [&](const std::string& address) {
    return Checksum(address, std::bit_cast<uint64_t>(lot_));
  });
  for (const NodeInfo& node : nodes | std::views::take(kMostNodes)) issuers.push_back(node.address);
  SetIssuers(std::move(issuers));
  for (const auto* servers : {&routers, &nodes}) {
    for (const NodeInfo& server : *servers) Find(server.address);
  }
}

void PassBook::SetIssuers(std::vector<std::string> addresses) {
  const std::lock_guard lock(mutex_);
  if (addresses == issuers_) return;
  issuers_ = std::move(addresses);
  failures_ = 0;
  RunSoon();
}

PassBook::Entry PassBook::Find(const std::string& address) {
  const std::lock_guard lock(mutex_);
  DropIfClusterChanged();
  const auto [place, is_new] = records_.try_emplace(address, Record{.entry = {.is_pending = true}});
  if (is_new) RunSoon();
  const Entry& entry = place->second.entry;
  return {entry.ticket, entry.is_pending && !issuers_.empty()};
}

void PassBook::Doubt(const std::string& address, const std::shared_ptr<const DatagramTicket>& ticket) {
  const std::lock_guard lock(mutex_);
  Record& record = records_[address];
  if (record.entry.ticket != ticket || record.entry.is_pending) return;
  record = {.entry = {ticket, /*is_pending=*/true}, .is_doubted = ticket != nullptr};
  RunSoon();
}

void PassBook::Watch(const void* watcher, std::function<void()> on_change) {
  const std::lock_guard lock(mutex_);
  watchers_[watcher] = std::move(on_change);
}

void PassBook::Unwatch(const void* watcher) {
  const std::lock_guard lock(mutex_);
  watchers_.erase(watcher);
}

void PassBook::Announce() const {
  for (const auto& on_change : watchers_ | std::views::values) on_change();
}

void PassBook::DropIfClusterChanged() {
  const uint64_t cluster = watch_.Current();
  if (std::exchange(cluster_, cluster) == cluster) return;
  for (Record& record : records_ | std::views::values) record = {.entry = {.is_pending = true}};
  RunSoon();
  Announce();
}

void PassBook::RunSoon() {
  if (runs_at_ == Time()) return;
  loop_.Post([this, is_alive = is_alive_] {
    if (*is_alive) Run();
  });
  runs_at_ = {};
}

void PassBook::Run() {
  security_.Refresh();
  const Time now = Now();
  const std::lock_guard lock(mutex_);
  DropIfClusterChanged();
  ReviewCertificates(now);
  runs_at_ = now + kReviewInterval;
  GetPasses request{.model = model_};
  // Those that are awaited come first.
  for (const bool is_pending : {true, false}) {
    for (const auto& [address, record] : records_) {
      if (record.ask_at > now) {
        runs_at_ = std::min(runs_at_, record.ask_at);
      } else if (record.entry.is_pending == is_pending && request.servers.size() < GetPasses::kMostServers) {
        request.servers.push_back(
            {address, record.is_doubted ? std::optional(record.entry.ticket->permit) : std::nullopt});
      }
    }
  }
  loop_.Cancel(timer_);
  timer_ = loop_.At(runs_at_, [this] { Run(); });
  if (request.servers.empty() || is_asking_ || issuers_.empty()) return;
  for (const GetPasses::Server& server : request.servers) {
    if (!SocketAddress::Parse(server.address).ok())
      std::ignore = security_.resolver()->Refresh(server.address);
  }
  rpc_->CallMessage<Passes>(issuers_[failures_ % issuers_.size()], kGetPasses, request, kAskTimeout,
                            std::bind_front(&PassBook::OnReply, this, request, cluster_));
  is_asking_ = true;
}

void PassBook::OnReply(const GetPasses& request, uint64_t cluster, const Result<Passes>& reply) {
  is_asking_ = false;
  if (const std::lock_guard lock(mutex_); cluster == cluster_) {
    const Time now = Now();
    const bool is_sound =
        reply.ok() && reply->servers.size() == request.servers.size() && Pass::Read(AsBytes(reply->pass));
    if (!is_sound) ++failures_;
    for (size_t i = 0; i < request.servers.size(); ++i) {
      const auto found = records_.find(request.servers[i].address);
      if (found == records_.end()) continue;
      Record& record = found->second;
      if (is_sound) {
        Settle(found->first, record, *reply, i, now);
      } else if (++record.tries >= std::min<size_t>(issuers_.size(), kMostTries)) {
        // What it has may well go on working.
        record = {.entry = {record.entry.ticket},
                  .ask_at = record.entry.ticket ? now + kRetryInterval : kNever};
      }
    }
    Announce();
  }
  Run();
}

void PassBook::Settle(const std::string& address, Record& record, const Passes& passes, size_t index,
                      Time now) {
  const Passes::ForServer& issued = passes.servers[index];
  const std::optional<PassKey> key = issued.granted ? KeyIn(*issued.granted) : std::nullopt;
  const std::optional<SocketAddress> resolved =
      key ? AddressOf(address, *Pass::Read(AsBytes(passes.pass)), *security_.resolver()) : std::nullopt;
  if ((issued.is_pending || (key && !resolved)) && record.tries < kMostTries) {
    record.ask_at = now + (kFirstRetry * (1 << record.tries++));
    return;
  }
  std::shared_ptr<const DatagramTicket> before = record.entry.ticket;
  record = {.ask_at = kNever};
  if (!resolved) return;
  DatagramTicket ticket{*resolved, issued.granted->role, issued.granted->permit,        passes.pass,
                        *key,      issued.server,        CertificateMark::Of(answerer_)};
  if (TermOf(ticket).At(time(nullptr)) == Trust::Standing::kEnded) return;
  record.ask_at = RenewalOf(ticket, now);
  record.entry.ticket =
      before && *before == ticket ? before : std::make_shared<DatagramTicket>(std::move(ticket));
}

Trust::Term PassBook::TermOf(const DatagramTicket& ticket) const {
  return trust_.TermOf({ticket.server, ticket.issuer});
}

// Well before any of its certificates ends, since that may have been renewed.
Time PassBook::RenewalOf(const DatagramTicket& ticket, Time now) const {
  const int64_t ends_unix_s = std::min({TermOf(ticket).good_until_unix_s, ticket.permit.issuer.expires_unix_s,
                                        Pass::Read(AsBytes(ticket.pass))->holder.expires_unix_s});
  const Duration life = std::clamp<int64_t>((ends_unix_s - time(nullptr)) / 2, 2, kTicketIsUsedFor / 1s) * 1s;
  return now + std::chrono::duration_cast<Duration>(life * (1 + lot_) / 2);
}

void PassBook::ReviewCertificates(Time now) {
  const std::shared_ptr<const Keys> keys = security_.keys();
  const bool are_keys_new = std::exchange(keys_, keys) != keys;
  if (are_keys_new) {
    trust_.Replace(Trust::JudgeBy(keys), now);
    Reconnect();  // A pass names the certificate of the connection that it came by.
  }
  trust_.Age(now);
  const int64_t unix_s = time(nullptr);
  bool has_dropped = false;
  for (Record& record : records_ | std::views::values) {
    if (!record.entry.ticket) continue;
    if (TermOf(*record.entry.ticket).At(unix_s) == Trust::Standing::kEnded) {
      record = {.entry = {.is_pending = true}};
      has_dropped = true;
    } else if (are_keys_new) {
      // Its own certificate may be new. The issuer is asked about a lapsing one.
      record.ask_at = now;
      record.is_doubted = TermOf(*record.entry.ticket).At(unix_s) != Trust::Standing::kGood;
    }
  }
  if (has_dropped) Announce();
}

}  // namespace sheaf
