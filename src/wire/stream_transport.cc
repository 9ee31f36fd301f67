#include "wire/stream_transport.h"

#include <algorithm>

#include "base/cpu.h"
#include "base/status.h"
#include "model/read_messages.h"

namespace sheaf {

StreamTransport::~StreamTransport() {
  for (PeerId peer = 0; peer < links_.size(); ++peer) Close(peer);
}

Status StreamTransport::Open(PeerId peer, const Peer& server) {
  links_.resize(std::max<size_t>(links_.size(), peer + 1));
  Connection::Handlers handlers;
  handlers.on_frame = [this, peer](Connection&, Frame frame) { OnFrame(peer, std::move(frame)); };
  handlers.on_open = [this, peer](Connection&) { listener_.OnOpen(peer); };
  handlers.on_close = [this, peer](const Status& why) {
    Close(peer);
    listener_.OnClosed(peer, why);
  };
  const Role role = server.kind == PeerKind::kRouter ? Role::kRouter : Role::kShard;
  SHEAF_ASSIGN(links_[peer].connection,
               Connection::Dial(loop_, server.info.address, security_, std::move(handlers),
                                {.expected = AnyOf(role), .purpose = kShardCall}));
  return {};
}

void StreamTransport::Close(PeerId peer) {
  if (peer >= links_.size() || !links_[peer].connection) return;
  const Link link = std::exchange(links_[peer], {});
  link.connection->Close();
  if (link.replies_owed > 0) std::erase(owing_, peer);
}

bool StreamTransport::ReachesMachine(PeerId peer) const {
  const Connection& connection = *links_[peer].connection;
  return connection.open() ? !connection.LosesPackets() : connection.Delivered();
}

Time StreamTransport::LastArrival(PeerId peer) const { return links_[peer].connection->last_arrival(); }

void StreamTransport::Send(PeerId peer, uint64_t number, const Bytes& call) {
  Link& link = links_[peer];
  if (link.replies_owed++ == 0) owing_.push_back(peer);
  link.connection->Send(kShardCall, number, call);
}

void StreamTransport::OnFrame(PeerId peer, Frame frame) {
  if (uint32_t& owed = links_[peer].replies_owed; owed > 0 && --owed == 0) std::erase(owing_, peer);
  listener_.OnReply(peer, std::move(frame));
}

void StreamTransport::Flush(std::span<const PeerId> last) {
  for (const PeerId peer : owing_) Mute(links_[peer], !last.empty() && std::ranges::count(last, peer) == 0);
}

int StreamTransport::FlushForCaller(PeerId last) {
  for (const PeerId peer : owing_) Mute(links_[peer], true);
  return links_[last].connection->descriptor();
}

void StreamTransport::Mute(Link& link, bool muted) {
  if (std::exchange(link.is_muted, muted) != muted) link.connection->Mute(muted);
}

void StreamTransport::Poll() {
  // A reply can change any link.
  to_read_.clear();
  for (const PeerId peer : owing_) {
    if (!links_[peer].is_muted) continue;
    to_read_.push_back(peer);
    PrefetchBytes(links_[peer].connection.get(), sizeof(Connection));
  }
  for (const PeerId peer : to_read_) {
    if (links_[peer].is_muted) std::shared_ptr(links_[peer].connection)->Poll();
  }
}

}  // namespace sheaf
