"""Measures a hot cache of 2.4 million rows of 256 B on three routers, under load, on a local cluster.

It prints a line for each case. It needs the Python package, about 20 GB of memory and four minutes.
"""

import argparse
import contextlib
import itertools
import signal
import statistics
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from bench.cache.load import (
    FEW_CHANGED_IN,
    PROCESSES,
    RANKERS_A_PROCESS,
    RATE_A_RANKER,
    ROW_BYTES,
    STORM_IDS,
    STORM_MOVES_S,
    TABLES,
    Rankers,
    Tables,
)
from bench.machines.meters import memory_bytes
from tests.checker.service import LocalCluster, eventually

TICK_S = 0.1
FITTING_SHARE = 0.97  # of the cache's rows are hot
WARM_HIT_SHARE = 0.9
RANKER_CACHE_BYTES = 32 << 20
PAUSE_S = 15
STORMS = 5
ABSORBED_SHARE = 0.2  # of a storm's IDs still reach the nodes
IDS, HITS = "sheaf_engine_ids_total", "sheaf_engine_cache_hits_total"
FETCHED, SERVED = "sheaf_cache_fetched_bytes_total", "sheaf_shard_rows_served_total"

Reading = dict[str, float]


def read(process: dict[str, object]) -> Reading:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{process['http_address']}/metrics", timeout=5) as page:
        lines = [line.split() for line in page.read().decode().splitlines()]
    metrics = {line[0]: float(line[1]) for line in lines if line and line[0] in (IDS, HITS, FETCHED, SERVED)}
    memory = memory_bytes(Path(f"/proc/{process['pid']}"))["now"]
    return dict.fromkeys((IDS, HITS, FETCHED, SERVED), 0.0) | metrics | {"memory": memory, "at": time.time()}


def hit_share(first: Reading, last: Reading) -> float | None:
    return (last[HITS] - first[HITS]) / (last[IDS] - first[IDS]) if last[IDS] > first[IDS] else None


class Experiment:
    def __init__(self, cluster: LocalCluster, rows: int) -> None:
        self._cluster = cluster
        self._cache_bytes = rows * ROW_BYTES
        self._tables = Tables(int(rows * FITTING_SHARE / len(TABLES)))
        self._rankers = Rankers(cluster.path, self._tables)
        self._versions = itertools.count(1)
        cluster.up("--shards", 12, "--routers", 3, "--router-threads", 3)
        cluster.configure({"router": f"cache_bytes = {self._cache_bytes}"})
        self._publish()
        self._empty_bytes = max(read(router)["memory"] for router in self._having("router"))

    def _having(self, role: str) -> list[dict[str, object]]:
        return [process for process in self._cluster.processes().values() if process["role"] == role]

    def _publish(self) -> None:
        self._tables.publish(self._cluster.path, next(self._versions))

    @contextlib.contextmanager
    def _watching(self, role: str) -> Iterator[list[list[Reading]]]:
        """For each process, a reading every tick."""
        processes, stop, start = self._having(role), threading.Event(), time.time()
        histories: list[list[Reading]] = [[] for _ in processes]

        def watch(process: dict[str, object], history: list[Reading]) -> None:
            while not stop.wait(max(start + len(history) * TICK_S - time.time(), 0)):
                history.append(read(process))

        with ThreadPoolExecutor(len(processes)) as pool:
            watchers = pool.map(watch, processes, histories)
            try:
                yield histories
            finally:
                stop.set()
        list(watchers)

    def _report(self, name: str, event: Callable[[], object], after_s: float = 6) -> None:
        with self._watching("router") as histories:
            time.sleep(1)
            began = time.time()
            event()
            took_s = time.time() - began
            time.sleep(after_s)
        shares = [
            [s for pair in itertools.pairwise(h) if (s := hit_share(*pair)) is not None] for h in histories
        ]
        memory = [
            [(reading["memory"] - self._empty_bytes) / self._cache_bytes for reading in h] for h in histories
        ]
        fetched = max(history[-1][FETCHED] - history[0][FETCHED] for history in histories)
        print(
            f"{name}: {took_s:.1f} s; by router, hits at first and in the worst 100 ms",
            *(f"{statistics.mean(s[:9]):.2f}/{min(s):.2f}" if s else "idle" for s in shares),
            f"; memory {max(map(max, memory)):.2f} x, then {max(m[-1] for m in memory):.2f} x;",
            f"fetched {fetched / 1e6:.0f} MB",
            flush=True,
        )

    def _is_warm(self) -> bool:
        with self._watching("router") as histories:
            time.sleep(1)
        return all((hit_share(history[0], history[-1]) or 0) > WARM_HIT_SHARE for history in histories)

    def _publish_pausing(self, *nodes: str) -> None:
        """From when the routers begin to fetch."""
        router = self._having("router")[0]
        with ThreadPoolExecutor(1) as pool:
            fetched = read(router)[FETCHED]
            published = pool.submit(self._publish)
            eventually(lambda: published.done() or read(router)[FETCHED] > fetched + self._cache_bytes / 20)
            self._cluster.signal(signal.SIGSTOP, *nodes)
            time.sleep(PAUSE_S)
            self._cluster.signal(signal.SIGCONT, *nodes)
            published.result()

    def cut_overs(self) -> None:
        with self._rankers.running() as counts:
            began = time.time()
            print("warm:", eventually(self._is_warm), f"after {time.time() - began:.0f} s", flush=True)
            self._report("steady", lambda: time.sleep(15))
            self._report("every row changed", self._publish)
            self._report("a replica paused", lambda: self._publish_pausing("shard-3-0"))
            self._report("a shard paused", lambda: self._publish_pausing(*(f"shard-5-{r}" for r in range(3))))
        print("right, wrong and failed lookups:", *counts)
        self._cluster.kill("router-0")
        self._cluster.start("router-0")
        with self._rankers.running() as counts:  # New ones, since the old would keep to the other routers.
            time.sleep(2)
            self._report("a router just restarted", self._publish)
            with replace(self._rankers, pinned=FEW_CHANGED_IN - 1).running():
                self._report("1% changed, and half of the readers pinned", self._publish)
        print("right, wrong and failed lookups:", *counts)
        time.sleep(6)
        with replace(self._rankers, pinned=FEW_CHANGED_IN - 1).running() as counts:
            time.sleep(8)
            self._report("all pinned to a version whose cache had gone", lambda: None, after_s=1)
        print("right, wrong and failed lookups:", *counts)

    def _storms(self, name: str, rankers: Rankers) -> None:
        """Judged by the rows that the shard nodes serve, above those before the first storm."""
        start = time.time() + 20
        rate = PROCESSES * RANKERS_A_PROCESS * RATE_A_RANKER
        with replace(rankers, storms_from=start).running() as counts:
            time.sleep(start - 1 - time.time())
            with self._watching("shard") as histories:
                time.sleep(1 + STORMS * STORM_MOVES_S)
        served = [sum(reading[SERVED] for reading in tick) for tick in zip(*histories, strict=False)]
        rows = [(after - before) / TICK_S / rate for before, after in itertools.pairwise(served)]
        first, each = round(1 / TICK_S), round(STORM_MOVES_S / TICK_S)
        calm = statistics.median(rows[:first])
        storms = [rows[first + storm * each :][: each - 1] for storm in range(STORMS)]
        ticks = [
            max((i + 1 for i, r in enumerate(s) if r > calm + ABSORBED_SHARE * STORM_IDS), default=0)
            for s in storms
        ]
        print(f"{name}: absorbed within", *(f"{tick * TICK_S:.1f}" for tick in ticks), "s;", end=" ")
        print(
            f"the nodes served {calm:.0f} rows a lookup before, and {max(rows):.0f} at most; lookups:",
            *counts,
            flush=True,
        )

    def storms(self) -> None:
        hot = min(int(RANKER_CACHE_BYTES / ROW_BYTES / len(TABLES) * 0.8), self._tables.hot)
        rankers = replace(self._rankers, path="auto", cache_bytes=RANKER_CACHE_BYTES, hot=hot)
        self._storms("storms", rankers)
        self._cluster.kill(*self._cluster.names("controller"))
        self._storms("storms, controllers down", rankers)
        self._storms("storms, controllers down, direct", replace(rankers, path="direct"))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.cache", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for the cluster; only its logs are left")
    parser.add_argument("--rows", type=int, default=2_400_000, help="that a router's cache holds")
    parser.add_argument("--only", choices=["cut-overs", "storms"])
    arguments = parser.parse_args()
    cluster = LocalCluster(arguments.folder)
    try:
        experiment = Experiment(cluster, arguments.rows)
        if arguments.only != "storms":
            experiment.cut_overs()
        if arguments.only != "cut-overs":
            experiment.storms()
    finally:
        cluster.remove()


if __name__ == "__main__":
    main()
