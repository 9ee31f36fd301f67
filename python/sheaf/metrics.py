"""What a client knows of its own lookups and of the servers that it calls."""

import dataclasses
from typing import Literal, TypeAlias, get_args

# In the order of the C++ PeerState, from best to worst.
PeerState: TypeAlias = Literal[
    "serving", "connecting", "slow", "overloaded", "unhealthy", "silent", "unreachable"
]
PEER_STATES: tuple[PeerState, ...] = get_args(PeerState)


@dataclasses.dataclass(frozen=True)
class Peer:
    """A shard node or a router. `detail` says why it is not serving."""

    name: str
    address: str
    is_router: bool
    state: PeerState
    detail: str


@dataclasses.dataclass(frozen=True)
class ClientMetrics:
    """Totals since the client connected, which include its snapshots."""

    outcomes: dict[str, int]  # lookups, by "ok" or their error's code
    partial: int  # of those that were "ok", the ones that were not complete
    latency: dict[float, int]  # how many were answered within so many seconds; the last bound is infinite
    total_latency_s: float
    ids: int
    cached_ids: int  # from the client's or a router's hot cache
    calls: int  # messages to shard nodes and routers, not counting hedges
    hedges: int
    refused: int  # lookups that the client itself refused for overload
    cache_fetched_bytes: int
    peers: list[Peer]
    in_doubt: int = 0  # of the lookups that were "ok", the ones that were marked so
