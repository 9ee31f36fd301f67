#include "wire/issuer.h"

#include <algorithm>
#include <ranges>

#include "wire/outbox.h"

namespace sheaf {
namespace {

// With a reader's own 20 minutes, that is well within the hour for which a secret outlasts its last permit.
constexpr Duration kPermitIsUsedFor = 10min;
constexpr Duration kRetryInterval = 10s;
// However many readers ask.
constexpr Duration kLeastFetchInterval = 1s;
constexpr Duration kLeastListInterval = 100ms;
constexpr Duration kFetchTimeout = 1s;
constexpr size_t kMostFetches = 32;

Result<Pass> PassFor(const Connection& reader, const std::string& model) {
  const ModelScope& scope = reader.peer_models();
  if (model == "*" && !scope.all()) return Error(Code::kPermissionDenied, "this needs rights to all models");
  SHEAF_TRY(model == "*" ? Status() : ValidateModelName(model));
  SHEAF_TRY(scope.Check(model));
  SHEAF_ASSIGN(const SocketAddress source, SocketAddress::Parse(reader.peer_host() + ":0"));
  const Callers::Who who = WhoIs(reader, reader.peer());
  return Pass{.holder = CertificateMark::Of(reader.peer_grant()),
              .host = HostOf(source),
              .is_server = who.is_server,
              .name = who.name.substr(0, Pass::kMaxTextBytes),
              .model = scope.all() ? "" : model,
              .release = who.release.substr(0, Pass::kMaxTextBytes)};
}

}  // namespace

Issuer::Issuer(EventLoop& loop, const Security& security, Members members, bool is_eager)
    : loop_(loop),
      security_(security),
      list_members_(std::move(members)),
      is_eager_(is_eager),
      keys_(security.keys()) {
  Reconnect();
}

void Issuer::Reconnect() {
  rpc_.emplace(loop_, security_,
               RpcOptions{.expected = AnyOf(Role::kShard, Role::kRouter),
                          .idle_timeout = kFetchTimeout,
                          .on_grant = [this](const Grant& grant) { answerer_ = grant; }});
  fetching_ = 0;
  for (Member& member : members_ | std::views::values) {
    member.is_fetching = false;
    member.renew_at = {};
  }
}

Result<Passes> Issuer::Issue(const GetPasses& request, const Connection& reader) {
  if (request.servers.size() > GetPasses::kMostServers)
    return Error(Code::kTooLarge, "ask for at most ", GetPasses::kMostServers, " passes at once");
  SHEAF_ASSIGN(const Pass pass, PassFor(reader, request.model));
  const Time now = Now();
  const auto is_unknown = [&](const GetPasses::Server& asked) { return !members_.contains(asked.address); };
  if (cluster_ != watch_.Current() ||
      (now >= listed_ + kLeastListInterval && std::ranges::any_of(request.servers, is_unknown))) {
    Review();
  }
  Passes passes{.pass = pass.Write()};
  for (const GetPasses::Server& asked : request.servers)
    passes.servers.push_back(IssueOne(asked, AsBytes(passes.pass), now));
  if (std::ranges::any_of(passes.servers, &Passes::ForServer::is_pending)) FetchSome();
  return passes;
}

Passes::ForServer Issuer::IssueOne(const GetPasses::Server& asked, ByteSpan pass, Time now) {
  const auto found = members_.find(asked.address);
  if (found == members_.end()) return {};
  Member& member = found->second;
  member.is_wanted = true;
  if ((!member.granted || member.granted->permit == asked.doubted) &&
      (!member.tried || now >= *member.tried + kLeastFetchInterval)) {
    member.is_doubted = true;
    return {.is_pending = true};
  }
  const std::optional<PassKey> key =
      member.granted ? DerivePassKey(*KeyIn(*member.granted), pass) : std::nullopt;
  if (!key) return {};
  return {.granted = PermitReply{member.granted->permit, std::string(AsText(*key)), member.granted->role},
          .server = member.mark};
}

void Issuer::Tick() {
  Review();
  FetchSome();
}

void Issuer::Review() {
  listed_ = Now();
  const uint64_t cluster = watch_.Current();
  if (std::exchange(cluster_, cluster) != cluster) members_.clear();
  // A permit names the certificate that it was fetched with.
  const std::shared_ptr<const Keys> keys = security_.keys();
  if (std::exchange(keys_, keys) != keys) Reconnect();
  std::map<std::string, Member> before = std::exchange(members_, {});
  for (const std::string& address : list_members_()) {
    members_.insert(before.extract(address));
    members_[address].is_wanted |= is_eager_;
  }
}

// Those that a reader awaits come first.
void Issuer::FetchSome() {
  const Time now = Now();
  for (const bool only_doubted : {true, false}) {
    for (auto& [address, member] : members_) {
      if (fetching_ == kMostFetches) return;
      const bool is_due = only_doubted ? member.is_doubted : member.is_wanted && now >= member.renew_at;
      if (!is_due || member.is_fetching) continue;
      rpc_->CallMessage<PermitReply>(address, kGetPermit, Empty(), kFetchTimeout,
                                     std::bind_front(&Issuer::OnFetched, this, address, cluster_));
      member.is_fetching = true;
      ++fetching_;
    }
  }
}

void Issuer::OnFetched(const std::string& address, uint64_t cluster, const Result<PermitReply>& reply) {
  --fetching_;
  if (const auto found = members_.find(address); found != members_.end() && cluster == cluster_) {
    Member& member = found->second;
    const bool is_sound = reply.ok() && KeyIn(*reply) && (answerer_.rights & RightsFor(reply->role)) != 0;
    if (is_sound) {
      // A new counter alone would give readers new tickets for nothing.
      const bool is_news = !member.granted || member.granted->permit.secret != reply->permit.secret ||
                           member.granted->permit.issuer != reply->permit.issuer;
      if (is_news) member.granted = *reply;
      member.mark = CertificateMark::Of(answerer_);
    }
    member.is_fetching = member.is_doubted = false;
    member.tried = Now();
    member.renew_at = Now() + (is_sound ? kPermitIsUsedFor : kRetryInterval);
  }
  FetchSome();
}

}  // namespace sheaf
