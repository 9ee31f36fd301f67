"""The gate while emulated hosts are lost, lossy or slow. It needs root.

Run it from the top of the checkout: python -m experiments.growth.troubles --help

Probes find the max rate first, and each trouble then comes at a fixed share of it.

Nine hosts in three zones hold the shard nodes, a third of which are spares, and each zone has a router. Every
host has its own share of the cores that this program may use, and a quarter of them are the rankers'.
"""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench.machines.variant import make_variant
from tests.checker.service import PROGRAMS, eventually, is_healthy
from tests.hosts.deployment import Deployment
from tests.hosts.host import BRIDGE, Host, enter_namespaces, loss_rules, make_switch, run

NODE_HOSTS = 9
ROUTERS = 3
EVERYONE = ["0.0.0.0/0"]
LOSS_PERCENT = 0.1
SLOW_MS = 10
RATE_PER_RANKER = 100
TIME_TO_WARM_UP_S = 7
TROUBLE_AT_S = 1
ZONE_AWAY_S = 4
PROBE_S = 2
DEGRADED_SHARE = 0.5  # of the max rate
LOST_SHARE = 0.6


def share(cores: list[int], index: int, count: int) -> list[int]:
    first = index * len(cores) // count
    return cores[first : max((index + 1) * len(cores) // count, first + 1)]


class Experiment:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        cores = sorted(os.sched_getaffinity(0))
        clients, servers = len(cores) // 4, 5 * len(cores) // 8
        routers, nodes = cores[clients:servers], cores[servers:]
        # The rankers inherit this. So do the control plane and the delay lines, which would stall servers.
        os.sched_setaffinity(0, cores[:clients])
        self._deployment = Deployment(
            arguments.folder,
            arguments.shards,
            NODE_HOSTS,
            ROUTERS,
            nodes_per_host=-(-arguments.shards // 2),
            router_threads=max(len(routers) // ROUTERS, 1),
        )
        self._service = self._deployment.service
        self._hosts = self._deployment.hosts
        for hosts, theirs in ((self._deployment.routers, routers), (self._deployment.nodes, nodes)):
            for index, host in enumerate(hosts):
                host.pin(share(theirs, index, len(hosts)))
        for host in self._hosts:
            host.set_mtu(arguments.mtu)
            host.boot()
        run("ip", "link", "set", BRIDGE, "mtu", arguments.mtu, "gso_max_segs", 1)
        self._workload = arguments.folder / "workload"
        make_variant(arguments.workload.absolute(), self._workload, arguments.deadline_ms, ids=0)
        self._await_health()
        self._service.ask("publish", self._workload / "v1").json()
        self._max_rate = self._probe(arguments.rates)

    def _status(self) -> dict[str, Any]:
        reply = self._service.ask("status")
        return reply.json() if reply.code == "ok" else {"leader": None, "under_replicated": None}

    def _await_health(self) -> None:
        if not eventually(lambda: is_healthy(self._status())):
            raise RuntimeError(f"the cluster is not healthy: {self._status()}")

    def _bench(self, *words: object) -> subprocess.Popen[str]:
        command = [PROGRAMS / "sheaf-bench", "run", self._workload, "--cluster", self._service.path]
        command += ["--loaded", 1, "--calm", "--json"]
        command += ["--direct"] * self._arguments.direct
        with (self._arguments.folder / "bench.log").open("a") as log:
            return subprocess.Popen(
                [str(word) for word in (*command, *words)], stdout=subprocess.PIPE, stderr=log, text=True
            )

    def _show(self, name: str, bench: subprocess.Popen[str]) -> list[dict[str, Any]]:
        results = [json.loads(line) for line in bench.communicate()[0].splitlines()]
        if not results:
            raise RuntimeError(f"{name} did not run; see {self._arguments.folder / 'bench.log'}")
        for result in results:
            keys = ("rate", "passed", "wrong", "on_time_share", "p50_ms", "p99_ms", "hedge_share")
            print(name, json.dumps({key: result[key] for key in keys}), flush=True)
        return results

    def _probe(self, rates: str) -> float:
        rankers = max(int(rates.split(",")[-1]) // RATE_PER_RANKER, 1)
        results = self._show(
            "probe", self._bench("--rates", rates, "--duration", PROBE_S, "--rankers", rankers)
        )
        passed: list[float] = [result["rate"] for result in results if result["passed"]]
        if not passed:
            raise RuntimeError("no probe passed: give lower --rates")
        return max(passed)

    def _during(self, name: str, share_of_max: float, duration_s: int, trouble: Callable[[], object]) -> None:
        rate = round(share_of_max * self._max_rate)
        start = time.time() + TIME_TO_WARM_UP_S
        flags = ["--rate", rate, "--duration", duration_s, "--rankers", max(rate // RATE_PER_RANKER, 1)]
        bench = self._bench(
            *flags, "--start-at", start, "--timeline", self._arguments.folder / f"{name}.json"
        )
        time.sleep(max(start + TROUBLE_AT_S - time.time(), 0))
        trouble()
        self._show(name, bench)

    def _lose_packets(self, senders: list[str]) -> None:
        for host in self._hosts:
            host.drop_incoming(senders, LOSS_PERCENT)
        run("nft", "-f", "-", text=loss_rules(senders, LOSS_PERCENT))

    def _cut(self, hosts: list[Host], cut: bool = True) -> None:
        """Silently and at one instant, as when a switch fails."""
        wires = "".join(
            f"link set {host.name} {'nomaster' if cut else f'master {BRIDGE}'}\n" for host in hosts
        )
        run("ip", "-batch", "-", text=wires)

    def _time_replication(self) -> None:
        start = time.monotonic()
        whole = eventually(lambda: self._status()["under_replicated"] == 0)
        print(f"fully replicated: {whole}, after {time.monotonic() - start:.1f} s", flush=True)

    def calm(self) -> None:
        self._during("calm", LOST_SHARE, 6, lambda: None)

    def loss(self) -> None:
        self._lose_packets(EVERYONE)
        self._during("loss", DEGRADED_SHARE, 6, lambda: None)
        self._lose_packets([])

    def _slow(self, name: str, host: Host) -> None:
        self._during(name, DEGRADED_SHARE, 6, lambda: host.delay_incoming(SLOW_MS))
        host.delay_incoming(0)

    def slow_node(self) -> None:
        self._slow("slow-node", self._deployment.nodes[0])

    def slow_router(self) -> None:
        self._slow("slow-router", self._deployment.routers[0])

    def host(self) -> None:
        """The run outlasts the spares' wait of 15 s and their copying."""
        lost = self._deployment.nodes[-1:]

        def lose() -> None:
            self._cut(lost)
            start = time.monotonic()
            eventually(lambda: self._status()["under_replicated"])
            self._time_replication()
            print(f"{time.monotonic() - start:.1f} s after the loss", flush=True)

        self._during("host", LOST_SHARE, 22, lose)

    def zone(self) -> None:
        lost = [host for host in self._hosts if host.zone == self._hosts[0].zone]

        def lose() -> None:
            self._cut(lost)
            time.sleep(ZONE_AWAY_S)
            self._cut(lost, cut=False)
            self._time_replication()

        self._during("zone", LOST_SHARE, 10, lose)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m experiments.growth.troubles", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, for logs and timelines")
    parser.add_argument("workload", type=Path)
    parser.add_argument(
        "steps", nargs="+", choices=["calm", "loss", "slow-node", "slow-router", "zone", "host"]
    )
    parser.add_argument("--rates", required=True, help="to probe, in rising order: RATE,RATE...")
    parser.add_argument("--shards", type=int, default=30)
    parser.add_argument("--mtu", type=int, default=9000)
    parser.add_argument("--deadline-ms", type=float, default=12)
    parser.add_argument("--direct", action="store_true")
    arguments = parser.parse_args()
    enter_namespaces()
    make_switch()
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")  # as the hosts have
    arguments.folder = arguments.folder.absolute()
    arguments.folder.mkdir()
    experiment = Experiment(arguments)
    for step in arguments.steps:
        getattr(experiment, step.replace("-", "_"))()


if __name__ == "__main__":
    main()
