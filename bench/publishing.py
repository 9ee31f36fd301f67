#!/usr/bin/env python3
"""Measures publishing and memory on an idle local cluster, and prints one JSON object.

It publishes a workload's first version and then a series of deltas, each changing its own random 5% of
the rows. It reports the time against the disk's, the memory of nodes and publisher, and the cost of
checked lookups before and after the deltas.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

DELTA_SHARE = 0.05
SETTLE_S = 3
PROBE_WRITERS = 16
PROBE_BLOCK_BYTES = 1 << 20
LOOKUP_PROBES = 3


def anonymous_bytes(pid: int) -> int:
    """Resident memory apart from mapped files."""
    _, resident, file_backed = map(int, Path(f"/proc/{pid}/statm").read_text().split()[:3])
    return (resident - file_backed) * os.sysconf("SC_PAGE_SIZE")


def disk_seconds(folder: Path, size: int) -> float:
    """The time that plain parallel writes take to put this many bytes on the disk and sync them."""
    block = os.urandom(PROBE_BLOCK_BYTES)

    def write(_: int) -> None:
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            for left in range(size // PROBE_WRITERS, 0, -len(block)):
                file.write(block[:left])
            os.fsync(file.fileno())
            synced.append(time.monotonic())

    synced: list[float] = []
    began = time.monotonic()
    with ThreadPoolExecutor(PROBE_WRITERS) as pool:
        list(pool.map(write, range(PROBE_WRITERS)))
    return max(synced) - began


def write_delta(base: Path, delta: Path, seed: int) -> None:
    random = np.random.default_rng(seed)
    for table in sorted(base.iterdir()):
        vectors = np.load(table / "vectors.npy", mmap_mode="r")
        has_ids = (table / "ids.npy").exists()
        ids = np.load(table / "ids.npy", mmap_mode="r") if has_ids else np.arange(len(vectors))
        chosen = ids[random.random(len(ids)) < DELTA_SHARE]
        bits = random.bytes(len(chosen) * vectors.shape[1] * vectors.itemsize)
        (delta / table.name).mkdir(parents=True)
        np.save(delta / table.name / "ids.npy", chosen)
        np.save(
            delta / table.name / "vectors.npy",
            np.frombuffer(bits, vectors.dtype).reshape(-1, vectors.shape[1]),
        )
    for file in delta.glob("*/*.npy"):  # Or their writing would be timed with the publish.
        with file.open("rb") as opened:
            os.fsync(opened.fileno())


class Experiment:
    """A cluster, and beside it a workload that lists whatever has been published, for checking lookups."""

    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options = options
        self.folder = folder
        self.cluster = str(folder / "cluster")
        self.spec = json.loads((options.workload / "workload.json").read_text())
        self.base = options.workload.resolve() / self.spec["versions"][0]["dir"]
        self.spec |= {"versions": [], "faults": []}
        self.version = 0
        (folder / "requests").symlink_to(options.workload.resolve() / "requests")

    def sheaf(self, *arguments: str) -> str:
        command = [str(self.options.bin / "sheaf"), *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def footprint(self) -> dict[str, int]:
        processes = json.loads(self.sheaf("cluster", "ps", "--dir", self.cluster, "--json"))
        nodes = [process for process in processes if process["role"] == "shard"]
        disk = 0
        for file in (file for node in nodes for file in Path(node["data_dir"]).rglob("*")):
            with contextlib.suppress(FileNotFoundError):  # Retired meanwhile.
                disk += file.stat().st_size
        return {"memory_bytes": sum(anonymous_bytes(node["pid"]) for node in nodes), "disk_bytes": disk}

    def publish(self, path: Path, *flags: str) -> dict[str, float]:
        command = [str(self.options.bin / "sheaf"), "publish", "--cluster", self.cluster, "--json", *flags]
        began, peak = time.monotonic(), 0
        with subprocess.Popen([*command, str(path)], stdout=subprocess.PIPE, text=True) as publisher:
            while publisher.poll() is None:
                peak = max(peak, anonymous_bytes(publisher.pid))
                time.sleep(0.005)
            seconds = time.monotonic() - began
            if publisher.returncode != 0:
                raise subprocess.CalledProcessError(publisher.returncode, command)
            self.version = json.loads(publisher.communicate()[0])["version"]
        return {"seconds": round(seconds, 3), "publisher_memory_bytes": peak}

    def publish_and_list(self, path: Path, *, delta: bool) -> dict[str, float]:
        self.spec["versions"].append({"dir": str(path), "kind": "delta" if delta else "full", "at_s": None})
        (self.folder / "workload.json").write_text(json.dumps(self.spec))
        return self.publish(path, *(["--delta"] if delta else []))

    def lookup_cpu_us(self) -> list[float]:
        """The shard nodes' CPU time for a request, with no cache in the way."""
        command = [str(self.options.bin / "sheaf-bench"), "run", str(self.folder), "--json", "--calm"]
        command += ["--cluster", self.cluster, "--loaded", str(self.version), "--direct", "--no-cache"]
        command += ["--threads", "1", "--rates", ",".join([str(self.options.rate)] * LOOKUP_PROBES)]
        lines = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
        return [json.loads(line)["server_cpu_us_per_request"]["shard"] for line in lines]

    def run(self) -> dict[str, Any]:
        row_bytes = sum(np.load(path, mmap_mode="r").nbytes for path in self.base.glob("*/vectors.npy"))
        empty = self.footprint()
        full = self.publish_and_list(self.base, delta=False)
        time.sleep(SETTLE_S)
        fresh = self.footprint()
        version_memory = fresh["memory_bytes"] - empty["memory_bytes"]
        disk_s = disk_seconds(self.folder, fresh["disk_bytes"] - empty["disk_bytes"])
        fresh_lookups = self.lookup_cpu_us()

        before_deltas = self.footprint()
        deltas = []
        for index in range(self.options.deltas):
            write_delta(self.base, self.folder / f"delta-{index}", index)
            published = self.publish_and_list(self.folder / f"delta-{index}", delta=True)
            time.sleep(SETTLE_S)
            deltas.append(published | self.footprint())
        time.sleep(self.options.retire_wait)
        at_rest = self.footprint()
        later_lookups = self.lookup_cpu_us()

        # A publisher whose memory does not grow with the rows needs as much for one table as for all.
        one_table = self.publish(self.base, "--table", self.spec["tables"][-1]["name"])
        first_delta_memory = deltas[0]["memory_bytes"] - before_deltas["memory_bytes"]
        return {
            "memory_over_row_bytes": round(version_memory / (row_bytes * self.options.replicas), 3),
            "delta_memory_share": round(first_delta_memory / version_memory, 3),
            "publish_over_disk_time": round(full["seconds"] / disk_s, 2),
            "delta_over_full_time": round(
                float(np.median([d["seconds"] for d in deltas])) / full["seconds"], 3
            ),
            "lookup_cpu_after_deltas": round(float(np.median(later_lookups) / np.median(fresh_lookups)), 3),
            "disk_seconds": round(disk_s, 3),
            "lookup_cpu_us": {"fresh": fresh_lookups, "after_deltas": later_lookups},
            "empty": empty,
            "full": full | fresh,
            "deltas": deltas,
            "at_rest": at_rest,
            "one_table": one_table,
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, metavar="WORKLOAD_DIR")
    parser.add_argument("--bin", type=Path, default=Path(__file__).parents[1] / "build/release")
    parser.add_argument("--work-dir", type=Path, default=Path("/var/tmp"), help="on a real disk")
    parser.add_argument("--shards", type=int, default=60)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--deltas", type=int, default=24)
    parser.add_argument("--rate", type=int, default=3000, help="requests/s at which lookups are costed")
    parser.add_argument("--retire-wait", type=float, default=30, help="seconds to rest after the last delta")
    parser.add_argument("--insecure", action="store_true")
    options = parser.parse_args()
    if options.deltas < 1:
        parser.error("--deltas must be at least 1")

    with tempfile.TemporaryDirectory(prefix="sheaf-publishing-", dir=options.work_dir) as folder:
        experiment = Experiment(options, Path(folder).resolve())
        size = ["--shards", str(options.shards), "--replicas", str(options.replicas)]
        try:
            experiment.sheaf(
                "cluster", "up", "--dir", experiment.cluster, *size, *["--insecure"] * options.insecure
            )
            print(json.dumps(experiment.run()))
        finally:
            experiment.sheaf("cluster", "down", "--dir", experiment.cluster)


if __name__ == "__main__":
    try:
        main()
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))
