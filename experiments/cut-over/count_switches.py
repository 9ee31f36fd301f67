"""Counts the rankers that switch early, while replicas pause: count_switches.py SHEAF FOLDER

One loop makes a lookup with each ranker in turn. A ranker is early if it has the new version over two rounds
before the median one.
"""

import json
import os
import random
import signal
import statistics
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import sheaf

SHEAF, CLUSTER = sys.argv[1:]
RANKERS = 30


def cluster(*words: str) -> str:
    command = [SHEAF, "cluster", *words, "--dir", CLUSTER]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def publish() -> int:
    return sheaf.publish(CLUSTER, {"t": np.random.default_rng().random((20_000, 4), np.float32)})


def make_round(rankers: list[sheaf.Client], nodes: list[int]) -> list[int]:
    paused = random.choice(nodes)
    os.kill(paused, signal.SIGSTOP if random.random() < 0.1 else signal.SIGCONT)
    resume = threading.Timer(0.05, os.kill, (paused, signal.SIGCONT))
    resume.start()
    versions = [ranker.lookup({"t": np.arange(2000)}, deadline_ms=10_000).version for ranker in rankers]
    resume.join()
    return versions


def main() -> None:
    cluster("up", "--shards", "3", "--insecure")
    try:
        publish()
        nodes = [
            process["pid"] for process in json.loads(cluster("ps", "--json")) if process["role"] == "shard"
        ]
        rankers = [sheaf.Client(CLUSTER, threads=1) for _ in range(RANKERS)]
        for _ in range(8):
            rounds = [make_round(rankers, nodes) for _ in range(30)]
            with ThreadPoolExecutor(1) as pool:
                published = pool.submit(publish)
                while not published.done():
                    rounds.append(make_round(rankers, nodes))
            rounds.append(make_round(rankers, nodes))
            firsts = [versions.index(published.result()) for versions in zip(*rounds, strict=True)]
            early = sum(first < statistics.median(firsts) - 2 for first in firsts)
            print(f"{early} early; {max(firsts) - min(firsts)} rounds with two versions", flush=True)
    finally:
        cluster("down")


main()
