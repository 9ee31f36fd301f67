#!/usr/bin/env python3
"""Publishes a workload's versions in turn to an idle local cluster, and prints what each one cost.

Usage: publish_cost.py SHEAF WORKLOAD_DIR [--shards N] [--lanes N] [--tls] [--perf PREFIX]

The CPU time of a publish runs until the nodes have settled, so it includes folding and retirement.
`machine` is every core's busy time, with the kernel's own threads: it means something only on a quiet one.
"""

import argparse
import collections
import contextlib
import json
import os
import resource
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

SETTLE_S = 3


def cpu_by_thread(processes: list[dict[str, str]]) -> collections.Counter[str]:
    """Microseconds, by the name of a shard node's thread, and by role for other processes."""
    used: collections.Counter[str] = collections.Counter()
    for process in processes:
        for task in Path(f"/proc/{process['pid']}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name = (task / "comm").read_text().strip() if process["role"] == "shard" else "others"
                used[name] += int((task / "schedstat").read_text().split()[0]) // 1000
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    used["publisher"] = round((children.ru_utime + children.ru_stime) * 1e6)
    return used


def machine_cpu_s() -> float:
    user, nice, system, _idle, _wait, hard, soft = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + hard + soft) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def profiled(path: str | None) -> Iterator[None]:
    if path is None:
        yield
        return
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    command = ["perf", "record", "-q", "-e", "cpu-clock", "-F", "2000", "-g", "-C", cores, "-o", path]
    with subprocess.Popen(command) as perf:
        time.sleep(0.5)
        try:
            yield
        finally:
            perf.send_signal(signal.SIGINT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sheaf")
    parser.add_argument("workload", type=Path)
    parser.add_argument("--shards", default="15")
    parser.add_argument("--lanes", default="1")
    parser.add_argument("--versions", type=int, default=4, help="how many of the workload's to publish")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--perf", help="profiles go to PERF.v1, PERF.v2 and so on")
    options = parser.parse_args()

    def sheaf(*arguments: str) -> str:
        done = subprocess.run([options.sheaf, *arguments], capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise SystemExit(done.stderr)
        return done.stdout

    versions = json.loads((options.workload / "workload.json").read_text())["versions"]
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as folder:
        cluster = f"{folder}/cluster"
        try:
            security = [] if options.tls else ["--insecure"]
            sheaf("cluster", "up", "--dir", cluster, "--shards", options.shards, *security)
            processes = json.loads(sheaf("cluster", "ps", "--dir", cluster, "--json"))
            time.sleep(SETTLE_S)
            for version in versions[: options.versions]:
                flags = ["--delta"] if version["kind"] == "delta" else ["--lanes", options.lanes]
                with profiled(options.perf and f"{options.perf}.{version['dir']}"):
                    before, machine, began = cpu_by_thread(processes), machine_cpu_s(), time.monotonic()
                    sheaf("publish", str(options.workload / version["dir"]), "--cluster", cluster, *flags)
                    wall = time.monotonic() - began
                    time.sleep(SETTLE_S)
                    used, machine = cpu_by_thread(processes) - before, machine_cpu_s() - machine
                parts = ", ".join(f"{name} {micros / 1e6:.2f}" for name, micros in used.most_common(5))
                print(
                    f"{version['dir']} {version['kind']:5}: wall {wall:.2f} s, machine {machine:.2f}, "
                    f"CPU {used.total() / 1e6:.2f} ({parts})",
                    flush=True,
                )
        finally:
            sheaf("cluster", "down", "--dir", cluster)


if __name__ == "__main__":
    main()
