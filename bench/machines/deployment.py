"""Which machine runs what, in a cluster on separate machines."""

import json
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

REPLICAS = 3  # one in each zone
CONTROLLER_PORT, ETCD_PORT, ETCD_PEER_PORT, ROUTER_PORT, SHARD_PORT = 7100, 7200, 7201, 7300, 8000
SEEDS_A_ZONE = 2


@dataclass(frozen=True)
class Server:
    role: str  # shard, spare, router, controller or etcd
    host: str
    port: int
    zone: int
    shard: int | None = None

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def name(self) -> str:
        return f"{self.role}-{self.host}-{self.port}"


@dataclass
class Zone:
    """Host names. A machine may have several roles."""

    shard: list[str]  # which share one replica of every shard, in order; one named twice gets two shares
    router: list[str]
    ranker: list[str] = field(default_factory=list)
    control: list[str] = field(default_factory=list)  # etcd and a controller
    spare: list[str] = field(default_factory=list)  # with as many nodes as a shard machine


@dataclass
class Deployment:
    shards: int
    publisher: str  # It also reads every server's counters, which would slow a ranker's machine.
    zones: list[Zone]
    # Each makes and uploads a part of a seeded workload's versions. A host may be named more than once.
    writers: list[str] = field(default_factory=list)
    # Further keys for the configuration of "shard", "router" or "controller".
    settings: dict[str, dict[str, object]] = field(default_factory=dict)

    @staticmethod
    def read(path: Path) -> "Deployment":
        fields: dict[str, Any] = json.loads(path.read_text())
        fields["zones"] = [Zone(**zone) for zone in fields["zones"]]
        return Deployment(**fields)

    def servers(self) -> list[Server]:
        servers = []
        for number, zone in enumerate(self.zones):
            nodes: Counter[str] = Counter()
            for shard in range(self.shards):
                host = zone.shard[shard * len(zone.shard) // self.shards]  # So its shards are of one lane.
                servers.append(Server("shard", host, SHARD_PORT + nodes[host], number, shard))
                nodes[host] += 1
            each = max(nodes.values())
            for host in zone.spare:
                servers += [Server("spare", host, SHARD_PORT + place, number) for place in range(each)]
            servers += [Server("router", host, ROUTER_PORT, number) for host in zone.router]
            servers += [Server("etcd", host, ETCD_PORT, number) for host in zone.control]
            servers += [Server("controller", host, CONTROLLER_PORT, number) for host in zone.control]
        return servers

    def having(self, role: str) -> list[Server]:
        return [server for server in self.servers() if server.role == role]

    def seeds(self) -> list[str]:
        hosts = (list(dict.fromkeys(zone.shard))[:SEEDS_A_ZONE] for zone in self.zones)
        return [f"{host}:{SHARD_PORT}" for some in hosts for host in some]

    def rankers(self) -> dict[str, int]:
        """The zone of each of their machines."""
        return {host: number for number, zone in enumerate(self.zones) for host in zone.ranker}

    def target_of(self, fault: dict[str, Any]) -> Server:
        """For a fault of a workload."""
        servers = self.having(fault["role"])
        index: int = fault["replica"]
        if fault["role"] == "shard":
            index = index % REPLICAS * self.shards + fault["shard"] % self.shards
        return servers[index % len(servers)]
