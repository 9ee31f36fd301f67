"""Measures a mirror over a long link, and prints one JSON object. It needs root.

    sheaf-faults enter python -m bench.mirror FOLDER

Every packet between the mirror and the source's processes is delayed. It times a whole copy, for which
the source's nodes share one rate, and then follows a delta a second. A delta's bytes are TCP's payload, with
TLS, both ways.
"""

import argparse
import contextlib
import json
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

import sheaf
from tests.checker.service import PROGRAMS, eventually, has_stopped
from tests.interfaces.cuts import obeying
from tests.scenarios.support import Cluster

ID_BYTES = 8


def port_of(process: dict[str, Any]) -> str:
    return str(process["address"].rpartition(":")[2])


def tc(words: str) -> None:
    subprocess.run(["tc", *words.split()], check=True)


@contextlib.contextmanager
def capped(source: Cluster, bytes_per_s: int) -> Iterator[None]:
    """The link's queue holds 70 ms."""
    tc("qdisc add dev lo root handle 1: htb")
    tc(f"class add dev lo parent 1: classid 1:2 htb rate {bytes_per_s}bps burst 1m cburst 1m quantum 65536")
    tc(f"qdisc add dev lo parent 1:2 bfifo limit {bytes_per_s * 7 // 100}")
    for node in source.processes().values():
        if node["role"] == "shard":
            tc(f"filter add dev lo parent 1: u32 match ip sport {port_of(node)} 0xffff flowid 1:2")
    try:
        yield
    finally:
        tc("qdisc del dev lo root")


def capped_bytes() -> int:
    shown = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
    return int(re.findall(r"Sent (\d+)", shown)[0])


@contextlib.contextmanager
def far_mirrors(
    source: Cluster, count: int, round_trip_ms: float, *flags: object
) -> Iterator[list[subprocess.Popen[str]]]:
    """They start once their delay is in force."""
    command = [
        "sh",
        "-c",
        'kill -STOP $$; exec "$@"',
        "sh",
        PROGRAMS / "sheaf",
        "mirror",
        "--json",
        "--cluster",
        source.path,
        *flags,
    ]
    mirrors = [
        subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) for _ in range(count)
    ]
    pairs = [(mirror.pid, server["pid"]) for mirror in mirrors for server in source.processes().values()]
    rules = [f"delay link {a} {b} {round_trip_ms / 2}" for pair in pairs for a, b in (pair, pair[::-1])]
    try:
        assert eventually(lambda: all(has_stopped(mirror.pid) for mirror in mirrors))
        with obeying(rules):
            for mirror in mirrors:
                mirror.send_signal(signal.SIGCONT)
            yield mirrors
    finally:
        for mirror in mirrors:
            mirror.kill()
            mirror.wait()


def link_bytes(source: Cluster, mirrors: list[subprocess.Popen[str]]) -> dict[str, int]:
    """By connection."""
    ports = {port_of(process) for process in source.processes().values()}
    counts = {}
    for line in subprocess.check_output(["ss", "-tinpOH"], text=True).splitlines():
        local, peer = line.split()[3:5]
        if peer.rpartition(":")[2] in ports and any(f"pid={mirror.pid}," in line for mirror in mirrors):
            counts[f"{local} {peer}"] = sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", line)))
    return counts


def copy_whole(source: Cluster, copy: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    flags = ("--to", copy.path, "--streams", options.streams)
    with (
        capped(source, options.link_mb_s * 10**6),
        far_mirrors(source, options.mirrors, options.round_trip_ms, *flags) as mirrors,
    ):
        began = time.monotonic()
        samples = []
        while any(mirror.poll() is None for mirror in mirrors):
            samples.append((time.monotonic() - began, capped_bytes()))
            time.sleep(0.1)
        moved = [json.loads(mirror.communicate()[0])["bytes"] for mirror in mirrors]
        seconds = time.monotonic() - began
    size = options.rows * (options.row_bytes + ID_BYTES)
    return {
        "bytes": size,
        "moved": moved,
        "seconds": seconds,
        "s_until_1_50_90_99_percent_had_crossed": [
            round(next((at for at, sent in samples if sent >= share * samples[-1][1]), seconds), 1)
            for share in (0.01, 0.5, 0.9, 0.99)
        ],
        "share_of_link": size / seconds / options.link_mb_s / 1e6,
    }


def follow(
    source: Cluster, copy: Cluster, tables: dict[str, Any], options: argparse.Namespace
) -> dict[str, Any]:
    """A delta's lag runs from the start of its publish until a ranker has read it or a later one."""
    draw = np.random.default_rng(2)
    began: dict[int, float] = {}
    returned: dict[int, float] = {}
    read_at: dict[int, float] = {}
    stop = threading.Event()
    first = next(iter(tables))

    def read() -> None:
        with sheaf.Client(copy.path) as client:
            while not stop.wait(0.01):
                step = int(
                    client.lookup({first: [options.rows]}, deadline_ms=5000)[first][0][:4].view(np.uint32)[0]
                )
                read_at.setdefault(step, time.monotonic())

    def publish(step: int) -> None:
        each = options.delta_rows // len(tables)
        delta = {
            name: (
                draw.choice(len(rows), each, replace=False),
                draw.integers(0, 256, (each, options.row_bytes), np.uint8),
            )
            for name, rows in tables.items()
        }
        delta[first][0][0] = options.rows
        delta[first][1][0, :4] = np.array([step], np.uint32).view(np.uint8)
        began[step] = time.monotonic()
        sheaf.publish(source.path, delta, delta=True)
        returned[step] = time.monotonic()

    reader = threading.Thread(target=read)
    reader.start()
    try:
        with far_mirrors(
            source, options.mirrors, options.round_trip_ms, "--to", copy.path, "--follow"
        ) as mirrors:
            publish(1)
            assert eventually(lambda: 1 in read_at)
            before, start, steps = link_bytes(source, mirrors), time.monotonic(), range(2, options.deltas + 2)
            for step in steps:
                time.sleep(max(0, start + step - 2 - time.monotonic()))
                publish(step)
            assert eventually(lambda: steps[-1] in read_at)
            moved = sum(count - before.get(pair, 0) for pair, count in link_bytes(source, mirrors).items())
    finally:
        stop.set()
        reader.join()
    seen = {step: min(at for later, at in read_at.items() if later >= step) for step in steps}

    def spread(since: dict[int, float]) -> list[float]:
        return [
            round(float(each), 2)
            for each in np.quantile([seen[step] - since[step] for step in steps], [0.5, 0.9, 1])
        ]

    return {
        "deltas_per_s": len(steps) / (began[steps[-1]] - start + 1),
        "skipped": sum(step not in read_at for step in steps),
        "lag_s_p50_p90_max": spread(began),
        "after_publish_returned": spread(returned),
        "bytes_over_changed_rows": moved
        / (len(steps) * (options.delta_rows // len(tables)) * len(tables) * options.row_bytes),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    defaults = {
        **{
            "rows": 8_000_000,
            "row-bytes": 256,
            "tables": 8,
            "replicas": 3,
            "delta-rows": 14_000,
            "deltas": 60,
        },
        **{
            "round-trip-ms": 70,
            "link-mb-s": 200,
            "mirrors": 1,
            "streams": 8,
            "source-shards": 2,
            "copy-shards": 3,
        },
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    rows = np.random.default_rng(1).integers(
        0, 256, (options.rows // options.tables, options.row_bytes), np.uint8
    )
    tables = {f"table{number}": rows for number in range(options.tables)}
    with obeying(["mtu 1500"]):  # It stays. This also fails anywhere but in a network of the tool's own.
        pass
    with contextlib.ExitStack() as stack:
        source, copy = Cluster(options.folder / "source"), Cluster(options.folder / "copy")
        for cluster, shards in ((source, options.source_shards), (copy, options.copy_shards)):
            cluster.path.parent.mkdir(parents=True)
            stack.callback(cluster.remove)
            cluster.up(
                "--shards", shards, "--replicas", options.replicas, "--routers", 1, "--router-threads", 1
            )
        sheaf.publish(source.path, tables)
        report = {"whole": copy_whole(source, copy, options)}
        if options.deltas:
            report["following"] = follow(source, copy, tables, options)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
