#!/usr/bin/env python3
"""Draws the two plots of docs/reference/performance.md from a sitting's raw results.

It reads the lines that begin with `curve`. bench/results/README.md describes their columns.
"""

import argparse
import math
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

DEADLINE_MS = 12
SYSTEMS = {
    "new": ("Sheaf 0.3.0, TLS", "#0072b2"),
    "old": ("Sheaf 0.2.0, TLS", "#999999"),
    "valkey": ("Valkey, plain text", "#d55e00"),
}
RATE, ON_TIME, P50, P99 = 4, 8, 10, 11

# By system and offered rate, the columns of each probe.
Probes = dict[str, dict[float, list[list[str]]]]


def read(path: Path) -> Probes:
    probes: Probes = {system: defaultdict(list) for system in SYSTEMS}
    for line in path.read_text().splitlines():
        if line.startswith("curve "):
            cells = line.split()
            probes[cells[1]][float(cells[RATE])].append(cells)
    return probes


def medians(probes: dict[float, list[list[str]]], column: int) -> dict[float, float]:
    """By rate. A latency beyond the deadline is infinite."""
    return {
        rate: statistics.median(math.inf if cells[column] == "-" else float(cells[column]) for cells in rows)
        for rate, rows in sorted(probes.items())
    }


def draw_latency(axes: Any, probes: Probes) -> None:
    for system, (name, colour) in SYSTEMS.items():
        p50, p99 = medians(probes[system], P50), medians(probes[system], P99)
        rates = [rate for rate in p99 if p99[rate] < math.inf]
        axes.plot(rates, [p99[rate] for rate in rates], marker=".", color=colour, label=name)
        axes.plot(rates, [p50[rate] for rate in rates], "--", color=colour)
    axes.set(ylabel="ms: p99 solid, p50 dashed", ylim=(0, DEADLINE_MS))


def draw_goodput(axes: Any, probes: Probes) -> None:
    for system, (name, colour) in SYSTEMS.items():
        shares = medians(probes[system], ON_TIME)
        goodput = [rate * percent / 100 for rate, percent in shares.items()]
        axes.plot(list(shares), goodput, marker=".", color=colour, label=name)
    axes.set(ylabel=f"answers/s within {DEADLINE_MS} ms", ylim=(0, None))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="a file of bench/results")
    parser.add_argument("out_dir", type=Path, help="gets latency.svg and goodput.svg")
    options = parser.parse_args()
    probes = read(options.results)
    if missing := [system for system in SYSTEMS if not probes[system]]:
        parser.error(f"{options.results} has no line that begins with `curve {missing[0]}`")
    # Text stays text, and the same results give the same bytes.
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "sheaf"})
    for name, draw in ("latency", draw_latency), ("goodput", draw_goodput):
        figure = Figure(figsize=(6.5, 3.4), layout="constrained")
        axes = figure.add_subplot()
        draw(axes, probes)
        axes.set(xlabel="offered requests/s", xlim=(0, None))
        axes.grid(alpha=0.3)
        figure.legend(loc="outside upper center", ncols=len(SYSTEMS), frameon=False)
        figure.savefig(options.out_dir / f"{name}.svg", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
