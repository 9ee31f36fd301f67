"""Tables with a large set of hot rows, and rankers that read them and check what they get."""

import contextlib
import itertools
import multiprocessing
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

import sheaf

TABLES = [f"t{number:02}" for number in range(40)]
ROW_BYTES = 256
IDS_A_TABLE = 100  # in a request
HOT_SHARE = 0.95  # of lookups. The first half of each table's IDs are hot.
STORM_IDS = 500
STORM_MOVES_S = 2
PROCESSES, RANKERS_A_PROCESS, RATE_A_RANKER = 6, 4, 50
FEW_CHANGED_IN = 6  # This version changes one hot row in a hundred. The other deltas change them all.

Ids = NDArray[np.uint64]


@dataclass(frozen=True)
class Tables:
    hot: int  # rows in each

    def written(self, version: int) -> Ids:
        end, step = self.hot * (2 if version == 1 else 1), 100 if version == FEW_CHANGED_IN else 1
        return np.arange(0, end, step, dtype=np.uint64)

    def word(self, version: int, table: int | Ids, ids: Ids) -> Ids:
        """Every 8 bytes of these rows."""
        kept = (ids % 100 != 0) & (version == FEW_CHANGED_IN)
        written_in = np.where(ids < self.hot, version - kept, 1).astype(np.uint64)
        return np.asarray((ids << 20) + (written_in << 10) + table, np.uint64)

    def publish(self, cluster: Path, version: int) -> None:
        ids = self.written(version)
        words = {name: self.word(version, table, ids) for table, name in enumerate(TABLES)}
        rows = {n: (ids, np.repeat(w[:, None], ROW_BYTES // 8, 1).view(np.uint8)) for n, w in words.items()}
        published = sheaf.publish(cluster, rows, delta=version > 1, on_progress=lambda *_: None)
        if published != version:
            raise RuntimeError(f"version {version} got the number {published}")


@dataclass(frozen=True)
class Rankers:
    cluster: Path
    tables: Tables
    path: Literal["auto", "routers", "direct"] = "routers"
    cache_bytes: int = 0
    hot: int = 0  # If set, they favour only this many of a table's hot rows.
    pinned: int = 0  # a version
    storms_from: float = float("inf")  # a Unix time

    @contextlib.contextmanager
    def running(self) -> Iterator[list[int]]:
        """Afterwards the list has the counts of right, wrong and failed lookups."""
        context = multiprocessing.get_context("spawn")
        stop, results = context.Event(), context.Queue()
        processes = [context.Process(target=self._run, args=(stop, results)) for _ in range(PROCESSES)]
        for process in processes:
            process.start()
        counts: list[int] = []
        try:
            yield counts
        finally:
            stop.set()
            counts += np.sum([results.get(timeout=60) for _ in processes], axis=0).tolist()

    def _run(self, stop: Event, results: "Queue[list[int]]") -> None:
        with ThreadPoolExecutor(RANKERS_A_PROCESS) as pool:
            results.put(np.sum(list(pool.map(self._rank, [stop] * RANKERS_A_PROCESS)), axis=0).tolist())

    def _draw(self, random: np.random.Generator) -> Ids:
        count, hot = len(TABLES) * IDS_A_TABLE, self.tables.hot
        ids = np.where(
            random.random(count) < HOT_SHARE,
            random.integers(self.hot or hot, size=count),
            random.integers(hot, 2 * hot, count),
        )
        if (since_s := time.time() - self.storms_from) > 0:
            storm = int(self.storms_from / STORM_MOVES_S) + int(since_s / STORM_MOVES_S)
            ids[:: count // STORM_IDS] = hot + (np.arange(STORM_IDS) + STORM_IDS * storm) % hot
        return ids.astype(np.uint64)

    def _rank(self, stop: Event) -> list[int]:
        client = sheaf.Client(self.cluster, path=self.path, cache_bytes=self.cache_bytes)
        reader = client.snapshot(self.pinned) if self.pinned else client
        random, parent = np.random.default_rng(), os.getppid()
        table_of = np.repeat(np.arange(len(TABLES), dtype=np.uint64), IDS_A_TABLE)
        right = wrong = failed = 0
        for due in itertools.count(time.time() + random.random() / RATE_A_RANKER, 1 / RATE_A_RANKER):
            if stop.is_set() or os.getppid() != parent:
                break
            if (early_s := due - time.time()) < -1 / RATE_A_RANKER:
                continue
            time.sleep(max(early_s, 0))
            ids = self._draw(random)
            try:
                result = reader.lookup(
                    sheaf.Jagged(TABLES, ids, [IDS_A_TABLE] * len(TABLES)), allow_partial=True
                )
            except sheaf.SheafError:
                failed += 1
                continue
            got = np.concatenate([result[table].view(np.uint64)[:, -1] for table in range(len(TABLES))])
            differs = got != self.tables.word(result.version, table_of, ids)
            is_wrong = bool((differs & ((got != 0) | result.complete)).any())
            wrong += is_wrong
            right += result.complete and not is_wrong
            failed += not result.complete and not is_wrong
        return [right, wrong, failed]
