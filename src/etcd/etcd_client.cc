#include "etcd/etcd_client.h"

#include <absl/synchronization/mutex.h>
#include <grpcpp/grpcpp.h>
#include <poll.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <functional>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/file.h"
#include "base/status.h"
#include "base/unchecked_by_tsan.h"
#include "etcd.grpc.pb.h"
#include "net/keyring.h"
#include "net/resolver.h"

namespace sheaf {
namespace {

namespace pb = ::etcdserverpb;
using Channel = std::shared_ptr<grpc::Channel>;

// A repeatable call tries each member in turn, first briefly, since a paused member must not cost a lease,
// then more patiently, since a member with a busy disk is slow too.
constexpr Duration kFirstAttemptTimeout = 400ms;
// While answers are slow, the first try is this many times as long as they take, so that it can succeed.
constexpr int kPatienceFactor = 2;
constexpr int kAnswersRemembered = 8;
constexpr int kTimeoutsPerPause = 8;  // The pause after each round grows with the timeout.
constexpr Duration kCallTimeout = 3s;
const char kAnyKey[] = "/";

// True if the member understood the request and rejected it, so that no other member would take it either.
bool IsRejection(const grpc::Status& status) {
  return status.error_code() == grpc::INVALID_ARGUMENT || status.error_code() == grpc::NOT_FOUND ||
         status.error_code() == grpc::OUT_OF_RANGE;
}

Status FromGrpc(const grpc::Status& status) {
  if (status.ok()) return {};
  const Code code = status.error_code() == grpc::NOT_FOUND ? Code::kNotFound
                    : IsRejection(status)                  ? Code::kInvalidArgument
                                                           : Code::kUnavailable;
  return Error(code, "etcd: ", status.error_message());
}

// gRPC takes a list of one family only. It connects to an IPv4 address that is written as IPv6 in either way.
std::string TargetOf(const SocketAddresses& addresses) {
  const auto is_v4 = [](const SocketAddress& address) { return address.storage.sin6_family == AF_INET; };
  const bool all_v4 = std::ranges::all_of(addresses, is_v4);
  std::string list;
  for (const SocketAddress& address : addresses) {
    std::string text = address.ToString();
    if (!all_v4 && is_v4(address)) text = Cat("[::ffff:", text.insert(text.rfind(':'), "]"));
    list += Cat(list.empty() ? "" : ",", text);
  }
  return Cat(all_v4 ? "ipv4:" : "ipv6:", list);
}

// In PEM, after a call. Empty if it had no TLS connection.
std::string ServersCertificate(const grpc::ClientContext& context) {
  const std::shared_ptr<const grpc::AuthContext> server = context.auth_context();
  if (!server) return {};
  const std::vector<grpc::string_ref> shown = server->FindPropertyValues(GRPC_X509_PEM_CERT_PROPERTY_NAME);
  return shown.empty() ? std::string() : std::string(shown[0].begin(), shown[0].end());
}

// The connection to whichever member last answered. Thread-safe.
class Members {
 public:
  using Call = std::function<grpc::Status(const Channel&, grpc::ClientContext&)>;

  struct Member {
    std::string endpoint;  // as configured: the name that its certificate must have
    std::string address;
  };

  static Result<std::unique_ptr<Members>> Create(const EtcdOptions& options) {
    // Debian builds Abseil with deadlock detection on, which slows every lock inside gRPC.
    absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
    if (options.endpoints.empty()) return Error(Code::kInvalidArgument, "no etcd member is configured");
    auto members = std::make_unique<Members>();
    members->options_ = options;
    if (!options.insecure) {
      if (options.ca_path.empty() || options.cert_path.empty() || options.key_path.empty()) {
        return Error(Code::kInvalidArgument,
                     "etcd_ca, etcd_cert and etcd_key are required unless insecure = true");
      }
      SHEAF_ASSIGN(members->proven_, PemTexts::Read(members->files()));
    }
    members->Find(0s);
    return members;
  }

  // `patience` is as for Resolver::FindServers.
  std::vector<Member> Find(Duration patience) {
    std::vector<Member> found;
    for (const std::string& endpoint : options_.endpoints) {
      for (std::string& address : resolver_->FindServers({endpoint}, patience))
        found.push_back({endpoint, std::move(address)});
    }
    count_ = found.size();
    return found;
  }

  // The next call goes to the member at this position among those found.
  void MoveTo(size_t member) {
    const UncheckedByTsan in_grpc;
    const std::lock_guard lock(mutex_);
    channel_ = nullptr;
    failed_visits_ = 0;
    current_ = member;
  }

  void DoWithoutLeader() { needs_leader_ = false; }

  // Makes a call that is safe to repeat, on one member after another, until one answers. If it fails and a
  // try was cut short, the next call gives its whole time to one. If that fails too, tries are brief again.
  Status Retry(const Call& call) {
    const Time give_up = Now() + kCallTimeout;
    Duration timeout =
        needs_whole_time_ ? kCallTimeout
                          : std::clamp(kPatienceFactor * slowest_.load(), kFirstAttemptTimeout, kCallTimeout);
    const bool is_brief = timeout < kCallTimeout;
    bool was_cut_short = false;
    for (size_t attempt = 1;; ++attempt) {
      const Time sent = Now();
      const grpc::Status status = Once(call, std::min(timeout, give_up - sent));
      if (status.ok()) NoteAnswer(std::min(Now() - sent, timeout));
      if (status.ok() || IsRejection(status)) return FromGrpc(status);
      const bool round_over = attempt % count_ == 0;
      const Duration pause = round_over ? timeout / kTimeoutsPerPause : 0s;
      was_cut_short |= status.error_code() == grpc::DEADLINE_EXCEEDED;
      if (Now() + pause >= give_up) {
        needs_whole_time_ = is_brief && was_cut_short;
        slowest_ = std::min(slowest_.load(), kCallTimeout / 2 / kPatienceFactor);
        return FromGrpc(status);
      }
      std::this_thread::sleep_for(pause);
      if (round_over) timeout *= 2;
    }
  }

  // Sends the call to the current member, and moves on to the next if it gives no answer.
  grpc::Status Once(const Call& call, Duration timeout = kCallTimeout) {
    const UncheckedByTsan in_grpc;
    const Time give_up = Now() + timeout;
    const Result<Channel> current = Current(timeout);
    if (!current.ok()) return {grpc::UNAVAILABLE, current.status().message()};
    const Channel& channel = *current;
    grpc::ClientContext context;
    if (needs_leader_) context.AddMetadata("hasleader", "true");  // One that is cut off then fails at once.
    grpc::Status status = CallWithin(give_up - Now(), call, channel, context);
    status.ok() || IsRejection(status) ? Keep(channel) : Abandon(channel);
    return status;
  }

  // Comes before a call that must not be repeated: a linearizable read finds a member that has a
  // quorum, so that a dead member or a lost quorum is a plain failure instead of an unknown outcome.
  // `key` is any that the caller may read.
  Status FindLiveMember(const std::string& key) {
    pb::RangeRequest request;
    request.set_key(key);
    request.set_count_only(true);
    return Range(request).status();
  }

  Result<pb::RangeResponse> Range(const pb::RangeRequest& request) {
    pb::RangeResponse response;
    SHEAF_TRY(Retry([&](const Channel& channel, grpc::ClientContext& context) {
      return pb::KV::Stub(channel).Range(&context, request, &response);
    }));
    return response;
  }

 private:
  // gRPC's own deadlines wait for the wall clock, so they come as late as that clock is set back.
  static grpc::Status CallWithin(Duration timeout, const Call& call, const Channel& channel,
                                 grpc::ClientContext& context) {
    std::promise<void> ended;
    const std::jthread watchdog([&context, timeout, end = ended.get_future()] {
      const UncheckedByTsan in_grpc;
      if (end.wait_for(timeout) == std::future_status::timeout) context.TryCancel();
    });
    const grpc::Status status = call(channel, context);
    ended.set_value();
    return status.error_code() == grpc::CANCELLED ? grpc::Status(grpc::DEADLINE_EXCEEDED, "no answer in time")
                                                  : status;
  }

  Credentials files() const {
    return {.ca = options_.ca_path, .cert = options_.cert_path, .key = options_.key_path};
  }

  // Only etcd can say whether it takes a pair. So rounds with the files' and with the last that worked
  // alternate. Needs the mutex.
  std::shared_ptr<grpc::ChannelCredentials> NextCredentials() {
    if (options_.insecure) return grpc::InsecureChannelCredentials();
    // Not as Sheaf's own renewals: etcd may trust another authority than the one that signed its members.
    const auto loads = [&](const PemTexts& texts) {
      return Keys::Load(files(), texts, Role::kClient, /*renewal=*/false).ok();
    };
    if (const Result<std::string> ca = ReadFile(options_.ca_path);
        ca.ok() && loads({*ca, proven_.cert, proven_.key}))
      proven_.ca = *ca;
    in_use_ = proven_;
    if (Result<PemTexts> read = PemTexts::Read(files()); read.ok() && loads(*read)) {
      in_use_.ca = read->ca;
      if ((failed_visits_ / count_) % 2 == 0) in_use_ = *std::move(read);
    }
    return grpc::SslCredentials(
        {.pem_root_certs = in_use_.ca, .pem_private_key = in_use_.key, .pem_cert_chain = in_use_.cert});
  }

  // Each visit to a member gets a new channel. A channel that has failed waits out a back-off, and a
  // connection to a machine that vanished stays open for minutes.
  Result<Channel> Current(Duration timeout) {
    std::unique_lock lock(mutex_);
    if (channel_) return channel_;
    const size_t member = current_;
    lock.unlock();
    const std::vector<Member> found = Find(0s);
    const auto& [endpoint, address] = found[member % found.size()];
    const Result<SocketAddresses> addresses = AddressesOf(address, timeout);
    lock.lock();
    if (!channel_ && !addresses.ok()) {
      if (current_ == member) ++current_;
      return addresses.status().Within(endpoint);
    }
    if (!channel_) {
      current_ = member;
      grpc::ChannelArguments arguments;
      arguments.SetMaxReceiveMessageSize(-1);
      arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
      arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
      arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
      arguments.SetString(GRPC_ARG_DEFAULT_AUTHORITY, endpoint);
      channel_ = grpc::CreateCustomChannel(TargetOf(*addresses), NextCredentials(), arguments);
    }
    return channel_;
  }

  // A look-up may take longer than any attempt, so it goes on by itself, and the last answer is used
  // meanwhile.
  Result<SocketAddresses> AddressesOf(const std::string& endpoint, Duration timeout) {
    if (const Result<SocketAddress> numeric = SocketAddress::Parse(endpoint); numeric.ok())
      return SocketAddresses{*numeric};
    const Result<std::shared_ptr<const Fd>> ended = resolver_->Refresh(endpoint);
    if (ended.ok() && !resolver_->Latest(endpoint).ok()) {
      pollfd waiting{.fd = (*ended)->get(), .events = POLLIN};
      poll(&waiting, 1, static_cast<int>(std::max<int64_t>(timeout / 1ms, 0)));
    }
    return resolver_->Latest(endpoint);
  }

  void NoteAnswer(Duration took) {
    needs_whole_time_ = false;
    const Duration before = slowest_;
    slowest_ = std::max(took, before - (before / kAnswersRemembered));
  }

  void Keep(const Channel& channel) {
    const std::lock_guard lock(mutex_);
    if (channel_ != channel) return;
    proven_ = in_use_;
    failed_visits_ = 0;
  }

  void Abandon(const Channel& channel) {
    const std::lock_guard lock(mutex_);
    if (channel_ != channel) return;  // Another thread has moved on already.
    channel_ = nullptr;
    ++failed_visits_;
    ++current_;
  }

  EtcdOptions options_;
  bool needs_leader_ = true;
  const std::shared_ptr<Resolver> resolver_ = std::make_shared<Resolver>();
  std::atomic<size_t> count_ = 0;  // of those last found
  std::atomic<bool> needs_whole_time_ = false;
  std::atomic<Duration> slowest_{};  // Of the recent answers; it fades with each quicker one.
  std::mutex mutex_;                 // Guards those below.
  PemTexts proven_;                  // The last pair that worked, or the first, with the latest authorities.
  PemTexts in_use_;
  size_t failed_visits_ = 0;
  size_t current_ = 0;  // modulo their count
  Channel channel_;
};

// The first key after all those that start with `prefix`. To etcd, one zero byte means no end.
std::string PrefixEnd(std::string prefix) {
  while (!prefix.empty() && prefix.back() == '\xff') prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

KvEntry ToEntry(const pb::KeyValue& entry) {
  return {entry.key(), entry.value(), entry.mod_revision(), entry.lease()};
}

std::string AnyKeyOf(const KvTransaction& transaction) {
  if (!transaction.conditions.empty()) return transaction.conditions.front().key;
  if (!transaction.puts.empty()) return transaction.puts.front().key;
  return transaction.deletes.empty() ? kAnyKey : transaction.deletes.front();
}

pb::TxnRequest ToRequest(const KvTransaction& transaction) {
  pb::TxnRequest request;
  for (const KvTransaction::Condition& condition : transaction.conditions) {
    pb::Compare& compare = *request.add_compare();
    compare.set_target(pb::Compare::MOD);
    compare.set_key(condition.key);
    compare.set_mod_revision(condition.mod_revision);
  }
  for (const KvTransaction::Put& put : transaction.puts) {
    pb::PutRequest& operation = *request.add_success()->mutable_request_put();
    operation.set_key(put.key);
    operation.set_value(put.value);
    operation.set_lease(put.lease);
  }
  for (const std::string& key : transaction.deletes) {
    request.add_success()->mutable_request_delete_range()->set_key(key);
  }
  return request;
}

class EtcdStore final : public KvStore {
 public:
  explicit EtcdStore(std::unique_ptr<Members> members) : members_(std::move(members)) {}

  Result<std::optional<KvEntry>> Get(const std::string& key) override {
    pb::RangeRequest request;
    request.set_key(key);
    SHEAF_ASSIGN(const pb::RangeResponse response, members_->Range(request));
    return response.kvs().empty() ? std::nullopt : std::optional(ToEntry(response.kvs(0)));
  }

  Result<KvRange> List(const std::string& prefix) override {
    pb::RangeRequest request;
    request.set_key(prefix);
    request.set_range_end(PrefixEnd(prefix));
    SHEAF_ASSIGN(const pb::RangeResponse response, members_->Range(request));
    KvRange range{.revision = response.header().revision()};
    for (const pb::KeyValue& entry : response.kvs()) range.entries.push_back(ToEntry(entry));
    return range;
  }

  KvCommit Commit(const KvTransaction& transaction) override {
    Status ready = transaction.Validate();
    if (ready.ok()) ready = members_->FindLiveMember(AnyKeyOf(transaction));
    if (!ready.ok()) return {KvOutcome::kFailed, 0, std::move(ready)};

    pb::TxnResponse response;
    const grpc::Status status = members_->Once([&](const Channel& channel, grpc::ClientContext& context) {
      return pb::KV::Stub(channel).Txn(&context, ToRequest(transaction), &response);
    });
    if (IsRejection(status)) return {KvOutcome::kFailed, 0, FromGrpc(status)};
    if (!status.ok()) {
      return {KvOutcome::kUnknown, 0, Error(Code::kUnknownOutcome, "etcd: ", status.error_message())};
    }
    if (!response.succeeded()) return {KvOutcome::kConflict};
    return {KvOutcome::kCommitted, response.header().revision()};
  }

  Result<LeaseId> GrantLease(std::chrono::seconds ttl) override {
    pb::LeaseGrantRequest request;
    request.set_ttl(ttl.count());
    pb::LeaseResponse response;
    // A repeat may leave a lease that nobody knows of. It has no keys, and expires.
    SHEAF_TRY(members_->Retry([&](const Channel& channel, grpc::ClientContext& context) {
      return pb::Lease::Stub(channel).LeaseGrant(&context, request, &response);
    }));
    return response.id();
  }

  Result<bool> RenewLease(LeaseId lease) override {
    pb::LeaseRequest request;
    request.set_id(lease);
    pb::LeaseResponse response;
    SHEAF_TRY(members_->Retry([&](const Channel& channel, grpc::ClientContext& context) {
      pb::Lease::Stub stub(channel);
      const auto stream = stub.LeaseKeepAlive(&context);
      const bool answered = stream->Write(request) && stream->WritesDone() && stream->Read(&response);
      const grpc::Status status = stream->Finish();
      if (answered) return grpc::Status::OK;
      return status.ok() ? grpc::Status(grpc::UNAVAILABLE, "the member closed the stream") : status;
    }));
    return response.ttl() > 0;
  }

  Result<bool> IsLeaseOverdue(LeaseId lease) override {
    pb::LeaseRequest request;
    request.set_id(lease);
    pb::LeaseResponse response;
    SHEAF_TRY(members_->Retry([&](const Channel& channel, grpc::ClientContext& context) {
      return pb::Lease::Stub(channel).LeaseTimeToLive(&context, request, &response);
    }));
    return response.ttl() < 0;
  }

  Status RevokeLease(LeaseId lease) override {
    pb::LeaseRequest request;
    request.set_id(lease);
    pb::Ignored response;
    const Status status = members_->Retry([&](const Channel& channel, grpc::ClientContext& context) {
      return pb::Lease::Stub(channel).LeaseRevoke(&context, request, &response);
    });
    return status.code() == Code::kNotFound ? Status() : status;
  }

  Status Compact(int64_t revision) override {
    pb::CompactionRequest request;
    request.set_revision(revision);
    pb::Ignored response;
    const Status status = members_->Retry([&](const Channel& channel, grpc::ClientContext& context) {
      const grpc::Status done = pb::KV::Stub(channel).Compact(&context, request, &response);
      // It concerns every prefix, so an etcd may keep it to its owner. That is no fault of the member.
      return done.error_code() == grpc::PERMISSION_DENIED
                 ? grpc::Status(grpc::INVALID_ARGUMENT, done.error_message())
                 : done;
    });
    // etcd gives a past and a future revision the same code.
    return status.message().ends_with("has been compacted") ? Status() : status;
  }

 private:
  std::unique_ptr<Members> members_;
};

std::vector<EtcdMember> ToMembers(const google::protobuf::RepeatedPtrField<pb::Member>& members) {
  std::vector<EtcdMember> list;
  for (const pb::Member& member : members) {
    list.push_back({member.id(), member.name(), member.peer_urls().empty() ? "" : member.peer_urls(0)});
  }
  return list;
}

}  // namespace

Result<std::unique_ptr<KvStore>> ConnectToEtcd(const EtcdOptions& options) {
  SHEAF_ASSIGN(auto members, Members::Create(options));
  return std::unique_ptr<KvStore>(std::make_unique<EtcdStore>(std::move(members)));
}

bool IsUnsafeEtcdRelease(const std::string& release) {
  const auto is_before = [&](const char* other) { return strverscmp(release.c_str(), other) < 0; };
  return is_before("3.4.22") || (!is_before("3.5.0") && is_before("3.5.6"));
}

EtcdInspection InspectEtcd(const EtcdOptions& options) {
  EtcdInspection found;
  bool all_refuse = !options.insecure;
  const Result<std::unique_ptr<Members>> members = Members::Create(options);
  if (!members.ok()) return found;
  size_t position = 0;
  for (const Members::Member& member : (*members)->Find(kFirstAttemptTimeout)) {
    (*members)->MoveTo(position++);
    pb::StatusResponse response;
    std::string certificate;
    const auto ask = [&](const Channel& channel, grpc::ClientContext& context) {
      grpc::Status status = pb::Maintenance::Stub(channel).Status(&context, {}, &response);
      certificate = ServersCertificate(context);
      return status;
    };
    const grpc::Status answer = (*members)->Once(ask, kFirstAttemptTimeout);
    const grpc::StatusCode code = answer.error_code();
    all_refuse = all_refuse && code == grpc::UNAVAILABLE;
    if (code == grpc::OK && IsUnsafeEtcdRelease(response.version())) {
      found.troubles.push_back(Cat("etcd at ", member.address, " is release ", response.version(),
                                   ", which can lose commits: upgrade it to at least 3.4.22, or 3.5.6"));
    }
    // gRPC tells no more of a certificate that it refused than these words of OpenSSL's.
    if (answer.error_message().find("certificate verify failed") != std::string::npos) {
      found.first_end_unix_s = std::min<int64_t>(found.first_end_unix_s, time(nullptr));
      found.troubles.push_back(
          Cat("the certificate of etcd at ", member.address, " has expired, or etcd_ca lacks its authority"));
    }
    const Result<int64_t> end_unix_s = EndUnixSeconds(certificate);
    if (!end_unix_s.ok()) continue;
    found.first_end_unix_s = std::min(found.first_end_unix_s, *end_unix_s);
    if (std::chrono::seconds(*end_unix_s - time(nullptr)) < Keyring::kWarnAhead)
      found.troubles.push_back(
          Cat("the certificate of etcd at ", member.address, " expires within two weeks"));
  }
  if (all_refuse)
    found.troubles.emplace_back("etcd refuses new connections: check etcd_ca, etcd_cert and etcd_key");
  return found;
}

Result<std::vector<EtcdMember>> ListEtcdMembers(const EtcdOptions& options) {
  SHEAF_ASSIGN(const auto members, Members::Create(options));
  members->DoWithoutLeader();  // There may be none until the caller has joined.
  pb::MemberListResponse listed;
  SHEAF_TRY(members->Retry([&](const Channel& channel, grpc::ClientContext& context) {
    return pb::Cluster::Stub(channel).MemberList(&context, {}, &listed);
  }));
  return ToMembers(listed.members());
}

Result<std::vector<EtcdMember>> ReplaceEtcdMember(const EtcdOptions& options, const std::string& peer_url) {
  SHEAF_ASSIGN(std::vector<EtcdMember> list, ListEtcdMembers(options));
  const auto old = std::ranges::find(list, peer_url, &EtcdMember::peer_url);
  if (old != list.end() && old->name.empty()) return list;  // An earlier attempt added it.
  if (const auto joining = std::ranges::find(list, "", &EtcdMember::name); joining != list.end()) {
    return Error(Code::kUnavailable, "etcd: the member at ", joining->peer_url, " is joining");
  }
  SHEAF_ASSIGN(const auto members, Members::Create(options));
  SHEAF_TRY(members->FindLiveMember(kAnyKey));
  if (old != list.end()) {
    pb::MemberRemoveRequest request;
    request.set_id(old->id);
    pb::Ignored ignored;
    SHEAF_TRY(FromGrpc(members->Once([&](const Channel& channel, grpc::ClientContext& context) {
      return pb::Cluster::Stub(channel).MemberRemove(&context, request, &ignored);
    })));
  }
  pb::MemberAddRequest request;
  request.add_peer_urls(peer_url);
  pb::MemberAddResponse added;
  SHEAF_TRY(FromGrpc(members->Once([&](const Channel& channel, grpc::ClientContext& context) {
    return pb::Cluster::Stub(channel).MemberAdd(&context, request, &added);
  })));
  return ToMembers(added.members());
}

}  // namespace sheaf
