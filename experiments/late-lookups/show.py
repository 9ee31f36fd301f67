"""show.py OUT FROM_S TO_S: draws the misses, and the threads on each role's cores, in OUT/run.png."""

import re
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

ROLES = {"nodes": range(12, 24), "routers": range(10, 12), "rankers": range(10)}
SLICES = 600
SAMPLES_PER_S = 997
ON_TIME = 1


def main(out: Path, begin: float, end: float) -> None:
    edges = np.linspace(begin, end, SLICES + 1)
    _, axes = plt.subplots(1 + len(ROLES), 1, figsize=(20, 12), sharex=True)
    due_us, fates = np.loadtxt(out / "attempts", usecols=(0, 2), unpack=True)
    axes[0].hist(due_us[fates != ON_TIME] / 1e6, edges)
    axes[0].set_ylabel("misses")

    start = int((out / "start").read_text()) / 1e9
    command = ["perf", "script", "-i", str(out / "perf.data"), "-F", "comm,cpu,time"]
    samples = re.findall(r"(\S+)\s+\[(\d+)\]\s+([\d.]+):", subprocess.check_output(command, text=True))
    for axis, (role, cores) in zip(axes[1:], ROLES.items(), strict=True):
        times: dict[str, list[float]] = defaultdict(list)
        for thread, core, time in samples:
            if int(core) in cores and thread != "swapper":
                times[re.sub(r"[/\d].*", "", thread)].append(float(time) - start)
        names = sorted(times, key=lambda name: -len(times[name]))[:10]
        busy = [np.histogram(times[name], edges)[0] / SAMPLES_PER_S / np.diff(edges) for name in names]
        axis.stackplot(edges[:-1], busy, labels=names)
        axis.legend(ncol=10, loc="lower left")
        axis.set_ylabel(f"cores of the {role}")
    plt.savefig(out / "run.png")


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]))
