#include "shard/fetch_schedule.h"

#include <algorithm>
#include <utility>

namespace sheaf {
namespace {

constexpr uint32_t kWidestWindow = 8;
// For each request at the peer, and each failure in a row: it may be sorting a large table on a busy core.
constexpr Duration kTimeoutStep = 2s;
constexpr Duration kRestAfterFailure = 2s;
// A peer is slow if a piece takes it this long, and so many times as long as another.
constexpr Duration kSlowPiece = 200ms;
constexpr int kSlowFactor = 4;
constexpr int kRestPerSlowPiece = 10;

}  // namespace

FetchSchedule::FetchSchedule(const std::vector<std::optional<uint64_t>>& pieces, size_t peers,
                             size_t first_peer)
    : peers_(peers) {
  for (const std::optional<uint64_t>& end : pieces) tables_.push_back({.end = end});
  Admit(first_peer);
}

std::optional<FetchSchedule::Request> FetchSchedule::Next(Time now) {
  bool any_is_working = false;
  for (size_t number = 0; number < peers_.size(); ++number) {
    const Peer& peer = peers_[number];
    const bool is_fit = peer.admitted && now >= peer.rests_until;
    any_is_working = any_is_working || is_fit || peer.in_flight > 0;
    if (!is_fit || peer.in_flight >= peer.window) continue;
    if (const std::optional<Request> request = NextFor(number, now)) return request;
  }
  if (any_is_working) return std::nullopt;
  const auto least_bad = std::ranges::min_element(
      peers_, {}, [](const Peer& peer) { return std::pair(peer.failures > 0, peer.asked_at); });
  return NextFor(least_bad - peers_.begin(), now);
}

std::optional<FetchSchedule::Request> FetchSchedule::NextFor(size_t peer, Time now) {
  if (const std::optional<size_t> own = peers_[peer].table) {
    if (const std::optional<uint64_t> piece = Unasked(*own)) return Ask(peer, *own, *piece, now);
  }
  // What is begun goes first, since it takes memory in the peers, unless another peer is on it.
  for (const size_t table : open_) {
    const auto is_on_it = [&](const Peer& other) { return other.table == table && other.in_flight > 0; };
    const std::optional<uint64_t> piece = Unasked(table);
    if (piece && (begun_ == tables_.size() || std::ranges::none_of(peers_, is_on_it)))
      return Ask(peer, table, *piece, now);
  }
  if (begun_ < tables_.size()) return Ask(peer, *open_.insert(begun_++).first, 0, now);

  if (peers_[peer].in_flight > 0) return std::nullopt;
  const Time overdue = now - std::max(kSlowPiece, kSlowFactor * peers_[peer].piece_time);
  for (const size_t table : open_) {
    for (const auto& [number, piece] : tables_[table].missing) {
      if (piece.asked_at <= overdue) return Ask(peer, table, number, now);
    }
  }
  return std::nullopt;
}

// With no known end, it asks for only as many more as have come.
std::optional<uint64_t> FetchSchedule::Unasked(size_t table) const {
  const Table& state = tables_[table];
  for (const auto& [number, piece] : state.missing) {
    if (piece.peers.empty()) return number;
  }
  return state.next < state.end.value_or(2 * state.received + 1) ? std::optional(state.next) : std::nullopt;
}

FetchSchedule::Request FetchSchedule::Ask(size_t peer, size_t table, uint64_t piece, Time now) {
  Table& state = tables_[table];
  state.next = std::max(state.next, piece + 1);
  state.missing[piece].peers.insert(peer);
  state.missing[piece].asked_at = now;
  state.peers.insert(peer);
  Peer& asked = peers_[peer];
  asked.table = table;
  asked.asked_at = now;
  return {peer, table, piece, now, kTimeoutStep * (++asked.in_flight + asked.failures + failures_)};
}

bool FetchSchedule::OnReply(const Request& request, bool is_last, Time now) {
  Peer& peer = peers_[request.peer];
  --peer.in_flight;
  peer.failures = failures_ = 0;
  const Duration took = now - std::max(request.asked_at, std::exchange(peer.heard_at, now));
  peer.piece_time = std::min(took, std::exchange(peer.last_piece, took));
  peer.window = took < kSlowPiece ? std::min(peer.window + 1, kWidestWindow) : 1;
  const auto is_far_faster = [&](const Peer& other) {
    return other.admitted && other.failures == 0 && kSlowFactor * other.piece_time < peer.piece_time;
  };
  const bool is_slow = peer.piece_time >= kSlowPiece && std::ranges::any_of(peers_, is_far_faster);
  peer.rests_until = is_slow ? now + kRestPerSlowPiece * peer.piece_time : now;

  Table& table = tables_[request.table];
  if (table.missing.erase(request.piece) == 0) return false;
  ++table.received;
  if (is_last) {
    table.end = table.next = request.piece + 1;
    table.missing.erase(table.missing.upper_bound(request.piece), table.missing.end());
  }
  if (IsComplete(request.table)) open_.erase(request.table);
  return true;
}

void FetchSchedule::OnFailure(const Request& request, Time now) {
  Peer& peer = peers_[request.peer];
  --peer.in_flight;
  std::map<uint64_t, Piece>& missing = tables_[request.table].missing;
  if (const auto piece = missing.find(request.piece); piece != missing.end())
    piece->second.peers.erase(request.peer);
  if (peer.failures > 0 && request.asked_at < peer.heard_at) return;  // Those in flight together fail as one.
  ++peer.failures;
  peer.window = 1;
  peer.heard_at = now;
  peer.rests_until = now + kRestAfterFailure;
  if (std::ranges::all_of(peers_, [](const Peer& each) { return each.failures > 0; })) ++failures_;
}

bool FetchSchedule::IsComplete(size_t table) const {
  return tables_[table].missing.empty() && tables_[table].next == tables_[table].end;
}

}  // namespace sheaf
