#include "read_sim/router.h"

#include "base/status.h"
#include "model/refusals.h"

namespace sheaf::read_sim {
namespace {

constexpr Duration kOverloadMemory = 100ms;
constexpr Duration kHealthInterval = 50ms;

}  // namespace

Router::Router(World& world, uint32_t rank)
    : world_(world),
      reader_(Reader::Make(world, process,
                           {.path = LookupPath::kDirect,
                            .zone = world.scenario.leases ? World::ZoneOf(rank) : "",
                            .router_rank = rank})) {
  process.machine = &world.AddMachine(world.scenario.link_bytes_per_s);
  process.lag = world.scenario.router_lag;
  if (world.scenario.leases) process.Later(0ns, [this] { UpdateHealth(); });
}

void Router::OnCall(const Bytes& payload, Time arrived, uint64_t caller, Respond respond) {
  const ShardCall call = *ShardCall::Parse(payload);
  const ShardCallHeader& header = call.header;
  if (!catalog()->Has(header.model)) {
    reader_->views().Refresh();
    const bool is_gone = catalog()->WasDropped(header.model) && !currency().IsCutOff(now());
    return respond(is_gone ? RemovedError(header.number) : UnservedModelError(), 0);
  }
  if (!world_.scenario.leases) news_.Update(reader_->warm_version(), {}, now());
  if (call.IsSuperseded(news_.required())) return respond(call.SupersededReply(news_.newest()), 0);
  PendingLookup lookup({.ids = call.ids,
                        .deadline = header.remaining_us * 1us,
                        .allow_partial = (header.flags & ShardCallHeader::kAllowPartial) != 0},
                       arrived, nullptr);
  lookup.relayed = true;
  lookup.sections = call.sections;
  lookup.exact = {.model = header.model, .number = header.number, .identity = header.version};
  lookup.doubted_at = &identity_.doubted_at();
  lookup.caller = caller;
  lookup.share_sent = DecodeShare(header.share_sent);
  lookup.patience = header.patience_us * 1us;
  if (world_.scenario.leases) {
    lookup.if_current = (header.flags & ShardCallHeader::kIfCurrent) != 0;
    const Status admitted = Currency::Admit(lease_, currency().Vouches(lease_, now()), lookup);
    if (!admitted.ok()) return respond(admitted, 0);
  }
  lookup.done = [this, payload, call, respond = std::move(respond)](const AnswerPtr& answer) {
    if (answer->status().code() == Code::kCancelled) return;  // the run is over
    if (answer->status().code() == Code::kOverloaded) overloaded_until_ = now() + kOverloadMemory;
    const Result<Bytes> reply =
        EncodeReply(call.header, *answer, reader_->warm_version(), 0, reader_->load());
    respond(reply, reply.ok() ? RealRowsOf(call) : 0);
  };
  reader_->Submit(std::move(lookup));
}

Health Router::HealthAt(Time now) const {
  const Health health = identity_.health(now);
  return health == Health::kServing && now < overloaded_until_ ? Health::kOverloaded : health;
}

RouterState Router::state() const {
  const Routes& routes = catalog()->routes;
  return {.version = routes.has_model ? news_.required() : routes.released,
          .revision = {.sequence = catalog()->sequence}};
}

void Router::OnTerms(Time sent, const LeaseTerms& terms) {
  lease_.OnTerms(sent, terms);
  lease_.Update(state(), catalog()->routes.released, now());
  if (!lease_.Holds(sent)) reader_->views().Refresh();
}

void Router::UpdateHealth() {
  news_.Update(reader_->warm_version(), *catalog()->cut_overs, now());
  lease_.Update(state(), catalog()->routes.released, now());
  const Health health = currency().HealthOf(lease_, now());
  if (health == Health::kInDoubt) identity_.doubted_at() = now();
  identity_.SetHealth(health);
  process.Later(kHealthInterval, [this] { UpdateHealth(); });
}

}  // namespace sheaf::read_sim
