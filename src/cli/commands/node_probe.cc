#include "cli/commands/node_probe.h"

#include <condition_variable>
#include <mutex>
#include <random>

#include "base/random.h"
#include "batch/denial.h"
#include "model/shard_call.h"
#include "net/keyring.h"
#include "net/resolver.h"

namespace sheaf {
namespace {

constexpr std::chrono::microseconds kTimeout = 2s;
constexpr int kMostTries = 5;  // while some seed is silent, and no other gives a view
constexpr size_t kSecondOpinions = 16;

bool IsOlder(const View& view, const View& other) {
  return GetViewRequest{.known = view.revision, .known_version = view.mark()}.IsOlderThan(other);
}

// Nothing if the server has no sound view of that model.
Result<std::optional<View>> ReadView(const Result<Bytes>& bytes, const GetViewRequest& request) {
  if (!bytes.ok()) return bytes.status();
  SHEAF_ASSIGN(GetViewReply reply, Decode<GetViewReply>(*bytes));
  if (reply.view && (!reply.view->Validate().ok() || reply.view->model != request.model)) reply.view.reset();
  return std::move(reply.view);
}

Bytes EncodeCall(const Manifest& manifest, const NodeProbe::Question& question) {
  const uint32_t count = question.row ? 1 : 0;
  Buffer call(sizeof(ShardCallHeader) + count * (sizeof(uint64_t) + sizeof(CallSection)));
  Store(call.data(), ShardCallHeader{.model = manifest.model_serial,
                                     .number = manifest.number,
                                     .version = manifest.identity,
                                     .shard = question.shard,
                                     .id_count = count,
                                     .section_count = count,
                                     .remaining_us = kTimeout.count()});
  if (question.row) {
    Store(call.data() + sizeof(ShardCallHeader), question.row->id);
    Store(call.data() + sizeof(ShardCallHeader) + sizeof(uint64_t), CallSection{question.row->table, 1});
  }
  return std::move(call).Freeze();
}

NodeProbe::Reply DecodeReply(const Manifest& manifest, const NodeProbe::Question& question,
                             const Bytes& reply) {
  const size_t row_bytes = question.row ? manifest.tables[question.row->table].shape.row_bytes() : 0;
  if (reply.size() != ShardReplyBytes(row_bytes, question.row ? 1 : 0)) {
    return Error(Code::kCorrupt, "the reply has the wrong size");
  }
  const auto header = Load<ShardReplyHeader>(reply.data());
  if (header.version != manifest.identity || header.shard != question.shard) {
    return Error(Code::kCorrupt, "the reply is for another version or shard");
  }
  if (!question.row || Load<RowStatus>(&reply.span().back()) != RowStatus::kFound)
    return std::optional<Bytes>();
  return std::optional(reply.Slice(sizeof header, row_bytes));
}

}  // namespace

Result<std::unique_ptr<NodeProbe>> NodeProbe::Connect(const ClusterConfig& config) {
  SHEAF_ASSIGN(Security security, Security::Load(config.credentials));
  return std::make_unique<NodeProbe>(config, std::move(security));
}

NodeProbe::NodeProbe(const ClusterConfig& config, Security security)
    : entry_points_(security.resolver()->FindServers(config.seeds, Resolver::kUsualPatience)),
      controllers_(config.controllers),
      model_(config.model),
      security_(std::move(security)),
      moved_seeds_(entry_points_),
      rpc_(security_, {.on_hello =
                           [this](const std::string& address, const Hello& hello) {
                             const std::lock_guard lock(mutex_);
                             hellos_[address] = hello;
                           },
                       .on_health =
                           [this](const std::string& address, Health health) {
                             const std::lock_guard lock(mutex_);
                             healths_[address] = health;
                           }}) {
  security_.identity().BindToFirstAnswer(false);
  std::ranges::copy(security_.resolver()->FindServers(config.routers, Resolver::kUsualPatience),
                    std::back_inserter(entry_points_));
}

Result<View> NodeProbe::FetchView() {
  SHEAF_ASSIGN(std::vector<View> views, Fetch({{.model = model_}}));
  if (views[0].mark() < mark_)
    return Error(Code::kUnavailable, "the nodes that answer have yet to hear of version ", mark_);
  mark_ = views[0].mark();
  return std::move(views[0]);
}

Result<std::vector<View>> NodeProbe::FetchAllViews() {
  const std::string first = SomeCoveredModel(security_);
  SHEAF_ASSIGN(const std::vector<View> listing,
               Fetch({{.model = first, .lists_models = true, .only_covered = true}}));
  std::vector<GetViewRequest> requests = {{.model = first}};
  for (const auto& [model, serial] : listing[0].models) {
    if (model != first) requests.push_back({.model = model});
  }
  return requests.size() == 1 ? listing : Fetch(requests);
}

Result<std::vector<View>> NodeProbe::Fetch(const std::vector<GetViewRequest>& requests) {
  if (entry_points_.empty())
    return Error(Code::kInvalidArgument, "the configuration lists no seeds or routers");
  in_doubt_ = true;
  Result<std::vector<View>> views = FetchFrom(entry_points_, requests);
  if (!views.ok()) {
    // The seeds may all have been replaced, or disagree.
    Result<std::vector<View>> from_leader = FetchFrom(FindControllers(), requests);
    if (from_leader.ok()) return from_leader;
  }
  const auto was_silent = [&](const std::string& address) { return silent_.erase(address) > 0; };
  for (int tries = 1;
       !views.ok() && tries < kMostTries && std::ranges::count_if(entry_points_, was_silent) > 0; ++tries)
    views = FetchFrom(entry_points_, requests);
  if (views.ok()) {
    // The seeds that answered may be cut off from the rest.
    Result<std::vector<View>> others = FetchFrom(SomeOtherNodes(views->front()), requests);
    for (size_t i = 0; others.ok() && i < requests.size(); ++i) {
      if (IsOlder((*views)[i], (*others)[i])) (*views)[i] = std::move((*others)[i]);
    }
    for (View& view : *views) moved_seeds_.Move(view);
  }
  return views;
}

std::vector<std::string> NodeProbe::SomeOtherNodes(const View& view) const {
  const auto is_worth_asking = [&](const std::string& address) {
    return std::ranges::count(entry_points_, address) == 0 && !silent_.contains(address);
  };
  std::vector<std::string> others;
  for (const NodeInfo& node : view.nodes) {
    if (is_worth_asking(node.address)) others.push_back(node.address);
  }
  std::ranges::shuffle(others, std::mt19937_64(RandomSeed()));
  others.resize(std::min(others.size(), kSecondOpinions));
  for (const std::string& address : moved_seeds_.Doubted(view)) {
    if (is_worth_asking(address) && std::ranges::count(others, address) == 0) others.push_back(address);
  }
  return others;
}

Result<std::vector<View>> NodeProbe::FetchFrom(const std::vector<std::string>& addresses,
                                               const std::vector<GetViewRequest>& requests) {
  std::vector<Call> calls;
  for (const GetViewRequest& request : requests) {
    for (const std::string& address : addresses) calls.push_back({address, Encode(request)});
  }
  const std::vector<Result<Bytes>> replies = CallAll(kGetView, calls);
  std::vector<View> views;
  for (const GetViewRequest& request : requests) {
    std::map<std::string, View> offers;
    Status failure = Error(Code::kUnavailable, "no seed has heard from a controller yet");
    for (size_t i = 0; i < addresses.size(); ++i) {
      const Result<Bytes>& bytes = replies[(views.size() * addresses.size()) + i];
      bytes.ok() ? moved_seeds_.OnAnswer(addresses[i]) : moved_seeds_.OnFailure(addresses[i]);
      Result<std::optional<View>> view = ReadView(bytes, request);
      if (!view.ok()) {
        failure = view.status().Within(Cat("no seed answers (", addresses.size(), " tried)"));
      } else if (std::optional<View>& given = *view; given) {
        offers[addresses[i]] = *std::move(given);
      }
    }
    SHEAF_TRY(Bind(offers, request));
    NoteHellos();
    if (offers.empty()) return failure;
    for (const auto& [address, view] : offers) in_doubt_ = in_doubt_ && !IsANodeUnderLease(address);
    views.push_back(
        std::move(std::ranges::max_element(offers, IsOlder, &decltype(offers)::value_type::second)->second));
  }
  return views;
}

Status NodeProbe::Bind(std::map<std::string, View>& offers, const GetViewRequest& request) {
  LocalIdentity& identity = security_.identity();
  FirstViews first;
  const auto add = [&](const std::string& address, const View& view) {
    if (identity.founded() || view.cluster.empty()) return;
    const std::lock_guard lock(mutex_);
    const Hello& server = hellos_.at(address);
    first.Add(address, SourceOf(server), view, server.name, !MayBeStale(healths_.at(address)));
  };
  const auto add_hellos = [&] {
    const std::lock_guard lock(mutex_);
    for (const auto& [address, hello] : hellos_) first.OnHello(address, hello.cluster);
  };
  for (const auto& [address, view] : offers) add(address, view);
  add_hellos();
  if (first.NeedsSecondOpinion()) {
    std::vector<Call> calls;
    for (const std::string& address : FindControllers()) {
      if (!silent_.contains(address)) calls.push_back({address, Encode(request)});
    }
    const std::vector<Result<Bytes>> replies = CallAll(kGetView, calls);
    for (size_t i = 0; i < calls.size(); ++i) {
      const Result<std::optional<View>> view = ReadView(replies[i], request);
      if (view.ok()) add(calls[i].address, view->value_or(View()));
    }
    add_hellos();
  }
  if (!first.empty()) {
    SHEAF_ASSIGN(const View chosen, first.Decide());
    identity.SetFounding(chosen.cluster);
  }
  std::erase_if(
      offers, [own = identity.cluster().founding](const auto& offer) { return offer.second.cluster != own; });
  return {};
}

std::vector<std::string> NodeProbe::FindControllers() const {
  return security_.resolver()->FindServers(controllers_, Resolver::kUsualPatience);
}

void NodeProbe::NoteHellos() {
  ClusterId own = security_.identity().cluster();
  std::unique_lock lock(mutex_);
  for (const auto& [address, hello] : hellos_) {
    if (own.Contradicts(hello.cluster)) continue;
    moved_seeds_.OnHello(address, hello.name);
    if (own.name.empty() && hello.cluster.founding == own.founding) own.name = hello.cluster.name;
  }
  lock.unlock();
  security_.identity().SetCluster(own);
}

std::vector<NodeProbe::Reply> NodeProbe::Ask(const Manifest& manifest,
                                             const std::vector<Question>& questions) {
  std::vector<Reply> replies(questions.size(), Status(Code::kDeadlineExceeded, "no answer in time"));
  std::vector<size_t> asked;
  std::vector<Call> calls;
  for (size_t i = 0; i < questions.size(); ++i) {
    if (silent_.contains(questions[i].node.address)) continue;
    asked.push_back(i);
    calls.push_back({questions[i].node.address, EncodeCall(manifest, questions[i])});
  }
  const std::vector<Result<Bytes>> answers = CallAll(kShardCall, calls);
  for (size_t call = 0; call < calls.size(); ++call) {
    const Result<Bytes>& bytes = answers[call];
    replies[asked[call]] =
        bytes.ok() ? DecodeReply(manifest, questions[asked[call]], *bytes) : bytes.status();
  }
  return replies;
}

bool NodeProbe::IsANodeUnderLease(const std::string& address) {
  const std::lock_guard lock(mutex_);
  return hellos_.at(address).role == Role::kShard && !MayBeStale(healths_.at(address));
}

bool NodeProbe::HasGreeted(const std::string& address) {
  const std::lock_guard lock(mutex_);
  return hellos_.contains(address);
}

std::map<std::string, std::string> NodeProbe::GreetedNames() {
  std::map<std::string, std::string> names;
  const std::lock_guard lock(mutex_);
  for (const auto& [address, hello] : hellos_) names[address] = hello.name;
  return names;
}

std::vector<Result<Bytes>> NodeProbe::CallAll(uint16_t type, const std::vector<Call>& calls) {
  std::mutex mutex;
  std::condition_variable finished;
  size_t pending = calls.size();
  std::vector<Result<Bytes>> replies(calls.size(), Bytes());
  for (size_t i = 0; i < calls.size(); ++i) {
    rpc_.async().Call(calls[i].address, type, calls[i].payload, kTimeout, [&, i](Result<Bytes> reply) {
      const std::lock_guard lock(mutex);
      replies[i] = std::move(reply);
      if (--pending == 0) finished.notify_one();
    });
  }
  std::unique_lock lock(mutex);
  finished.wait(lock, [&] { return pending == 0; });
  for (size_t i = 0; i < calls.size(); ++i) {
    if (replies[i].status().code() == Code::kDeadlineExceeded) silent_.insert(calls[i].address);
  }
  return replies;
}

std::string SomeCoveredModel(const Security& security) {
  const auto keys = security.keys();
  if (!keys || keys->own.models.Covers(kDefaultModelName)) return kDefaultModelName;
  const std::string& pattern = keys->own.models.patterns.front();
  return pattern.substr(0, pattern.find('*'));
}

Result<const VersionView*> ChooseVersion(const View& view, std::optional<uint64_t> number) {
  if (const VersionView* version = number ? view.Find(*number) : view.Newest()) return version;
  if (!view.has_model()) return Denial(NoSuchModel(view.model), /*in_doubt=*/view.cluster.empty());
  if (number && std::ranges::count(view.others, *number) > 0) return OfAnotherModel(*number, view.model);
  return number ? Error(Code::kVersionUnavailable, "version ", *number, " is retired or not published")
                : Error(Code::kVersionUnavailable, "nothing is published yet");
}

}  // namespace sheaf
