// Which piece of a copy to ask which peer for, and when.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.h"

namespace sheaf {

// A table comes in numbered pieces, and any peer can send any of them. Each peer has several requests at
// once, so that no round trip sets the pace. A peer must sort a table before it sends any of it, so each
// works on tables of its own while there are enough. One that fails, or is far slower than another, rests for
// a while, and its last pieces are asked of an idle one too. It owns no clock.
class FetchSchedule {
 public:
  struct Request {
    size_t peer = 0;
    size_t table = 0;
    uint64_t piece = 0;
    Time asked_at;
    Duration timeout{};
  };

  // For each table, its number of pieces if that is known. A peer other than `first_peer` is only a last
  // resort until it is admitted.
  FetchSchedule(const std::vector<std::optional<uint64_t>>& pieces, size_t peers, size_t first_peer);

  void Admit(size_t peer) { peers_[peer].admitted = true; }
  bool IsAdmitted(size_t peer) const { return peers_[peer].admitted; }

  // Each request is owed one call of OnReply or OnFailure.
  std::optional<Request> Next(Time now);
  // `is_last` means that no piece follows. Returns whether the piece was still needed.
  bool OnReply(const Request& request, bool is_last, Time now);
  void OnFailure(const Request& request, Time now);

  bool IsComplete(size_t table) const;
  bool complete() const { return begun_ == tables_.size() && open_.empty(); }
  const std::set<size_t>& PeersAskedFor(size_t table) const { return tables_[table].peers; }
  // In a row, while every peer was failing.
  uint32_t failures() const { return failures_; }

 private:
  struct Peer {
    bool admitted = false;
    uint32_t in_flight = 0;
    uint32_t window = 1;
    uint32_t failures = 0;  // in a row
    std::optional<size_t> table;
    Time asked_at;
    Time heard_at;  // of a reply or a failure
    Time rests_until;
    Duration last_piece{};
    Duration piece_time{};  // the shorter of the last two, since a table's first includes the sorting
  };
  struct Piece {
    std::set<size_t> peers;  // that it is awaited from
    Time asked_at;
  };
  struct Table {
    std::optional<uint64_t> end;
    uint64_t next = 0;
    uint64_t received = 0;
    std::map<uint64_t, Piece> missing;  // below `next`
    std::set<size_t> peers;
  };

  std::optional<Request> NextFor(size_t peer, Time now);
  std::optional<uint64_t> Unasked(size_t table) const;
  Request Ask(size_t peer, size_t table, uint64_t piece, Time now);

  std::vector<Peer> peers_;
  std::vector<Table> tables_;
  size_t begun_ = 0;
  std::set<size_t> open_;  // tables that are begun and not complete
  uint32_t failures_ = 0;
};

}  // namespace sheaf
