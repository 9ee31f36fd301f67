"""What the leader and the nodes cost at rest, and while a zone stays down under deltas and rebuilds.

    scripts/in-env.sh python -m tests.timing.lasting_outage

It kills a third of the nodes and routers, with the leader, and reads every version back. It prints one JSON
object, and fails if a publish does, if a live node is called down, or if the leader takes a third of a core.
"""

import argparse
import json
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from tests.checker.service import eventually, spawn
from tests.scenarios.support import Cluster, Tables, new_rows

REST_S = 10
ROWS = 2000
DELTA_ROWS = 100
DELTAS_PER_REBUILD = 3
MOST_LEADER_CORES = 1 / 3


class Meter:
    """The processor time of some processes, from now on."""

    def __init__(self, cluster: Cluster, names: list[str]) -> None:
        processes = cluster.processes()
        # As clock_getcpuclockid() numbers them.
        self._clocks = [(~processes[name]["pid"] << 3) | 2 for name in names]
        self._began, self._before = time.monotonic(), self._seconds()

    def cores(self) -> float:
        return round((self._seconds() - self._before) / (time.monotonic() - self._began), 3)

    def _seconds(self) -> float:
        return sum(map(time.clock_gettime, self._clocks))


def bring_up(cluster: Cluster, *options: object) -> None:
    """However long that takes."""
    process = spawn("cluster", "up", "--dir", cluster.path, *options)
    _, errors = process.communicate()
    if process.returncode != 0:
        sys.exit(errors)


def at_rest(cluster: Cluster, nodes: list[str]) -> dict[str, float]:
    meters = {
        "leader_cores": Meter(cluster, [cluster.status()["leader"]]),
        "node_cores": Meter(cluster, nodes),
    }
    time.sleep(REST_S)
    return {name: meter.cores() for name, meter in meters.items()}


def keep_publishing(
    cluster: Cluster, tables: Tables, live: list[str], options: argparse.Namespace
) -> dict[str, Any]:
    leaders = {cluster.status()["leader"]}
    meter = Meter(cluster, list(leaders))
    seconds: dict[str, list[float]] = {"rebuild": [], "delta": []}
    failures, called_down = [], set()
    end, turn = time.monotonic() + options.outage_s, 0
    while (began := time.monotonic()) < end:
        kind = "delta" if turn % (DELTAS_PER_REBUILD + 1) < DELTAS_PER_REBUILD else "rebuild"
        name = list(tables)[turn % len(tables)]
        rows = (
            {name: new_rows(range(DELTA_ROWS))}
            if kind == "delta"
            else {each: new_rows(range(ROWS)) for each in tables}
        )
        reply = cluster.ask("publish", *["--delta"] * (kind == "delta"), cluster.folder(rows))
        seconds[kind].append(round(time.monotonic() - began, 2))
        print(kind, reply.code, seconds[kind][-1], "s", file=sys.stderr)
        if reply.code == "ok":
            for each, changed in rows.items():
                tables[each] |= changed
            cluster.assert_serves(reply.json()["version"], {name: tables[name]})
        else:
            failures.append(reply.err.splitlines()[-1])
        status = cluster.status()
        leaders.add(status["leader"])
        called_down |= {node["name"] for node in status["nodes"] if node["state"] == "down"} & set(live)
        turn += 1
        time.sleep(max(0, began + options.publish_every_s - time.monotonic()))
    return {
        "leader_cores": meter.cores(),
        "leaders": len(leaders),
        "failed_publishes": failures,
        "live_nodes_called_down": len(called_down),
    } | {
        kind: {"count": len(each), "median_s": statistics.median_high(each), "longest_s": max(each)}
        for kind, each in seconds.items()
        if each
    }


def measure(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    bring_up(cluster, "--shards", options.shards, "--spares", 1, "--routers", 3, "--router-threads", 1)
    servers = cluster.names("shard", "router")
    cluster.kill(*servers)
    for name in servers:
        cluster.config(name).write_text(f'{cluster.config(name).read_text()}\nzone = "z{name[-1]}"\n')
    bring_up(cluster)
    tables = {f"table{number}x": new_rows(range(ROWS)) for number in range(options.tables)}
    cluster.publish(tables)
    cluster.await_health()
    report: dict[str, Any] = {"healthy": at_rest(cluster, cluster.names("shard"))}

    leader = cluster.status()["leader"]
    live = [name for name in cluster.names("shard") if not name.endswith("2")]
    cluster.kill(leader, *(name for name in servers if name.endswith("2")))
    eventually(lambda: json.loads(cluster.ask("status").out or "{}").get("leader"))
    report["outage"] = keep_publishing(cluster, tables, live, options)
    report["outage_at_rest"] = at_rest(cluster, live)

    began, meter = time.monotonic(), Meter(cluster, [cluster.status()["leader"]])
    bring_up(cluster)
    cluster.await_health()
    report["return"] = {"seconds": round(time.monotonic() - began, 1), "leader_cores": meter.cores()}
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--shards", type=int, default=333)
    parser.add_argument("--tables", type=int, default=40)
    parser.add_argument("--outage-s", type=float, default=300)
    parser.add_argument("--publish-every-s", type=float, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch))
        try:
            report = measure(cluster, options)
        finally:
            cluster.remove()
    print(json.dumps(report))
    outage = report["outage"]
    has_failed = outage["failed_publishes"] or outage["live_nodes_called_down"] or outage["leaders"] > 1
    sys.exit(bool(has_failed) or outage["leader_cores"] >= MOST_LEADER_CORES)


if __name__ == "__main__":
    main()
