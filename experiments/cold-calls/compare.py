#!/usr/bin/env python3
"""Compares the CPU time of cold calls.

Each variant has its own nodes and rankers. The first runs beside two others at a time, on the same cores.
"""

import argparse
import mmap
import os
import random
import signal
import statistics
import struct
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path


def cpu_us(processes: list[subprocess.Popen[str]]) -> float:
    return sum(time.clock_gettime_ns((~each.pid << 3) | 2) for each in processes) / 1000


def first_line(process: subprocess.Popen[str]) -> str:
    assert process.stdout
    line: str = process.stdout.readline().strip()
    assert line, "a process has ended"
    return line


class Fleet:
    def __init__(self, variant: str, options: argparse.Namespace, stack: ExitStack) -> None:
        self.name, program, security, *settings = variant.split(",")
        environment = os.environ | dict(setting.split("=", 1) for setting in settings)
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        subprocess.run([program, "certify", folder], check=True)
        counts = Path(folder, "counts")
        counts.write_bytes(bytes(16))
        self.counts = mmap.mmap(os.open(counts, os.O_RDWR), 16)
        self.samples: list[list[float]] = []
        self.gaps: list[float] = []

        def start(role: str, cores: list[int], *arguments: object) -> subprocess.Popen[str]:
            command = ["taskset", "-c", ",".join(map(str, cores)), program, role]
            command += map(str, (folder if security == "tls" else "plain", options.row_bytes, *arguments))
            pipe = subprocess.PIPE
            process = stack.enter_context(
                subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, env=environment)
            )
            stack.callback(process.kill)
            return process

        cores = sorted(os.sched_getaffinity(0))[:21]
        ranking, serving = cores[: len(cores) // 2], cores[len(cores) // 2 :]
        self.nodes = [start("node", [serving[i % len(serving)]]) for i in range(options.calls)]
        addresses = [first_line(node) for node in self.nodes]
        self.rankers = [
            start("ranker", ranking, options.ids, options.period_us, counts, *addresses)
            for _ in range(options.rankers)
        ]
        for ranker in self.rankers:
            first_line(ranker)
        self.signal(signal.SIGSTOP)

    def signal(self, number: int) -> None:
        for ranker in self.rankers:
            assert ranker.poll() is None, "a ranker has ended"
            ranker.send_signal(number)

    def read(self) -> list[float]:
        requests, latency_us = struct.unpack("QQ", self.counts)
        rankers, nodes = cpu_us(self.rankers), cpu_us(self.nodes)
        return [requests, rankers + nodes, rankers, nodes, latency_us]


def run_together(fleets: list[Fleet]) -> None:
    for fleet in fleets:
        fleet.signal(signal.SIGCONT)
    time.sleep(0.1)
    before = [fleet.read() for fleet in fleets]
    time.sleep(0.3)
    after = [fleet.read() for fleet in fleets]
    for fleet, first, last in zip(fleets, before, after, strict=True):
        fleet.signal(signal.SIGSTOP)
        requests, *costs = (end - start for start, end in zip(first, last, strict=True))
        fleet.samples.append([cost / requests for cost in costs])
        fleet.gaps.append(fleet.samples[-1][0] - fleets[0].samples[-1][0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", nargs="+", metavar="NAME,PROGRAM,tls|plain[,VARIABLE=VALUE...]")
    parser.add_argument("--rankers", type=int, default=50, help="of a lane")
    parser.add_argument("--calls", type=int, default=11, help="of a request")
    parser.add_argument("--ids", type=int, default=365, help="of a call")
    parser.add_argument("--row-bytes", type=int, default=64)
    parser.add_argument("--period-us", type=int, default=10_000)
    parser.add_argument("--rounds", type=int, default=15)
    options = parser.parse_args()
    with ExitStack() as stack:
        fleets = [Fleet(variant, options, stack) for variant in options.variants]
        for _ in range(options.rounds):
            others = random.sample(fleets[1:], len(fleets) - 1)
            for i in range(0, len(others), 2):
                run_together([fleets[0], *{others[i - 1], others[i]}])
    print("us a request: all = rankers + nodes | less the first's (quartiles) | latency")
    for fleet in fleets:
        both, rankers, nodes, latency = map(statistics.median, zip(*fleet.samples, strict=True))
        low, middle, high = statistics.quantiles(fleet.gaps)
        costs = f"{both:.0f} = {rankers:.0f} + {nodes:.0f}"
        print(f"{fleet.name} {costs} | {middle:+.0f} ({low:+.0f} {high:+.0f}) | {latency:.0f}")


if __name__ == "__main__":
    main()
