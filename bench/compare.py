#!/usr/bin/env python3
"""Compares Sheaf with Valkey and memcached on one workload, in one sitting, and draws the result.

The systems take turns, so that a machine's drift falls on all of them. Sheaf runs with the workload's
trouble and publishes; the peers run calm. Leaves results.json, rate-p99.png and timeline.png in OUT_DIR.
"""

import argparse
import json
import math
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

Report = dict[str, Any]

PEERS = {"valkey": ["--backend", "valkey"], "memcached": ["--backend", "memcached"]}
SYSTEMS = PEERS | {"sheaf-routed": [], "sheaf-direct": ["--direct"]}
COLOURS = {"valkey": "#d55e00", "memcached": "#e69f00", "sheaf-routed": "#0072b2", "sheaf-direct": "#009e73"}
CURVE_SHARES = (0.1, 0.25, 0.4, 0.55, 0.7, 0.85, 1.0, 1.15)
RATE_PER_RANKER = 100
FIRST_QUIET_GUESS = 3000


class Bench:
    """Runs sheaf-bench with the flags that every run of the comparison shares."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options

    def run(self, system: str, rate: float, *flags: str) -> list[Report]:
        """`rate` is roughly the one that will be offered, which sets the number of quiet rankers."""
        options = self.options
        command = [str(options.bench), "run", str(options.workload), "--json", *SYSTEMS[system], *flags]
        if system not in PEERS and not options.tls:
            command.append("--insecure")
        if system not in PEERS and options.shards:
            command += ["--shards", str(options.shards)]
        if options.quiet:
            command += ["--rankers", str(max(round(rate / RATE_PER_RANKER), 1))]
        if options.duration and "--rates" not in flags:
            command += ["--duration", str(options.duration)]
        print("+", *command, file=sys.stderr)
        # A run that misses the gate exits with 1, and still prints its figures.
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
        reports = [json.loads(line) for line in output.splitlines()]
        if not reports or any(report["wrong"] for report in reports):
            sys.exit(f"{system} could not be measured, or gave a wrong answer")
        return reports

    def first_guess(self, system: str) -> float:
        """Probes only. Quiet rankers are probed twice, because their number follows from the rate."""
        rate = float(FIRST_QUIET_GUESS)
        for _ in range(2 if self.options.quiet else 1):
            rate = self.run(system, rate, "--find-max", "--no-confirm", "--guess", str(rate))[0]["rate"]
        return rate


def max_rates(results: Report, system: str) -> list[float]:
    return [run["rate"] if run["passed"] else 0 for run in results["max"][system]]


def measure(options: argparse.Namespace) -> Report:
    bench = Bench(options)
    results: Report = {"max": {system: [] for system in options.systems}, "curves": {}, "timelines": {}}

    def save() -> None:
        (options.out_dir / "results.json").write_text(json.dumps(results))

    guesses = {system: bench.first_guess(system) for system in options.systems}
    for _ in range(options.rounds):
        for system, guess in guesses.items():
            results["max"][system] += bench.run(system, guess, "--find-max", "--guess", str(guess))
            save()
    for system, guess in guesses.items():
        top = statistics.median(max_rates(results, system)) or guess
        rates = ",".join(str(math.ceil(top * share)) for share in CURVE_SHARES)
        results["curves"][system] = bench.run(system, top, "--rates", rates)
        if system not in PEERS:
            path = options.out_dir / f"{system}.timeline.json"
            bench.run(system, top / 2, "--rate", str(math.ceil(top / 2)), "--timeline", str(path))
            results["timelines"][system] = json.loads(path.read_text())
        save()
    return results


def table(results: Report) -> str:
    """Each round's ratio is to the best peer of that same round."""
    peers = [max_rates(results, system) for system in results["max"] if system in PEERS]
    best_peer = [max(rates) for rates in zip(*peers, strict=False)]
    lines = ["| System | Max requests/s | Times the best peer | CPU us a request |", "|---|---|---|---|"]
    for system, runs in results["max"].items():
        rates = max_rates(results, system)
        if not rates:
            continue
        ratios = [rate / peer for rate, peer in zip(rates, best_peer, strict=False) if peer]
        ratio = f"{statistics.median(ratios):.2f} (worst {min(ratios):.2f})" if ratios else ""
        cpu = statistics.median(run["cpu_us_per_request"] for run in runs)
        spread = f"{statistics.median(rates):,.0f} ({min(rates):,.0f} to {max(rates):,.0f})"
        lines.append(f"| {system} | {spread} | {ratio} | {cpu:,.0f} |")
    return "\n".join(lines)


def draw_curves(curves: dict[str, list[Report]], deadline_ms: float, path: Path) -> None:
    figure = Figure(figsize=(9, 4.5), layout="constrained")
    axes = figure.add_subplot()
    for system, runs in curves.items():
        rates = [run["rate"] for run in runs]
        p99 = [run["p99_ms"] or deadline_ms for run in runs]
        label = f"{system}, {'calm' if system in PEERS else 'with pauses'}"
        axes.plot(rates, p99, marker=".", color=COLOURS[system], label=label)
        missed = [run["rate"] for run in runs if run["p99_ms"] is None]
        axes.plot(missed, [deadline_ms] * len(missed), "x", color=COLOURS[system], markersize=9)
    axes.axhline(deadline_ms, color="grey", linestyle=":", label="deadline (x: over 1% missed it)")
    axes.set(xlabel="offered requests/s", ylabel="p99, ms", ylim=(0, deadline_ms * 1.08), xlim=(0, None))
    figure.legend(loc="outside upper center", ncols=3, frameon=False)
    figure.savefig(path, dpi=120)


def draw_timelines(timelines: dict[str, Report], path: Path) -> None:
    figure = Figure(figsize=(11, 3.4 * len(timelines)), layout="constrained")
    for row, (name, timeline) in enumerate(timelines.items(), 1):
        axes = figure.add_subplot(len(timelines), 1, row)
        deadline_ms, end_s = timeline["deadline_ms"], timeline["report"]["duration_s"]
        slices = [piece for piece in timeline["slices"] if piece["offered"]]
        times = [piece["at_s"] for piece in slices]
        for key, colour in ("p99_ms", "#0072b2"), ("p50_ms", "#56b4e9"):
            values = [piece[key] or deadline_ms for piece in slices]
            axes.plot(times, values, color=colour, linewidth=1, label=key.removesuffix("_ms"))
        for cut in timeline["cutovers"]:
            axes.axvspan(cut["started_s"], cut["switched_s"] or end_s, color="#009e73", alpha=0.15)
            axes.text(cut["started_s"], deadline_ms * 1.03, f"{cut['kind']} {cut['version']}", fontsize=8)
        pauses = []
        for fault in timeline["faults"]:
            if fault["action"] == "pause" and fault["process"].startswith("shard"):
                pauses.append(fault["at_s"])
                continue
            axes.axvline(fault["at_s"], color="#d55e00", linewidth=0.7)
            text = f"{fault['action']} {fault['process']}"
            axes.text(fault["at_s"], deadline_ms * 0.97, text, rotation=90, va="top", ha="right", fontsize=7)
        axes.plot(pauses, [deadline_ms * 0.015] * len(pauses), "|", color="grey", label="a replica pauses")
        axes.axhline(deadline_ms, color="grey", linestyle=":", label="deadline")
        axes.set(xlim=(0, end_s), ylim=(0, deadline_ms * 1.12), xlabel="seconds", ylabel="ms, in each 100 ms")
        axes.set_title(f"{name} at {timeline['report']['rate']:,.0f} requests/s", loc="left")
        if row == 1:
            figure.legend(loc="outside upper right", ncols=4, frameon=False)
    figure.savefig(path, dpi=120)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, metavar="WORKLOAD_DIR")
    parser.add_argument("out_dir", type=Path, metavar="OUT_DIR")
    parser.add_argument("--bench", type=Path, default=Path(__file__).parents[1] / "build/release/sheaf-bench")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration", type=float, help="seconds for a full run; default: the workload's")
    parser.add_argument("--shards", type=int, help="Sheaf's; default: 60")
    parser.add_argument("--quiet", action="store_true", help="rankers at about 100 requests/s each")
    parser.add_argument("--tls", action="store_true", help="Sheaf keeps TLS, though the peers have none")
    parser.add_argument("--redraw", action="store_true", help="measure nothing; use OUT_DIR/results.json")
    parser.add_argument("--timeline", type=Path, help="only draw this file from `sheaf-bench run --timeline`")
    options = parser.parse_args()
    if options.rounds < 1:
        parser.error("--rounds must be at least 1")

    deadline_ms = json.loads((options.workload / "workload.json").read_text())["deadline_ms"]
    options.out_dir.mkdir(parents=True, exist_ok=True)
    if options.timeline:
        timeline = json.loads(options.timeline.read_text())
        draw_timelines({timeline["report"]["setup"]["backend"]: timeline}, options.out_dir / "timeline.png")
        return
    results = (
        json.loads((options.out_dir / "results.json").read_text()) if options.redraw else measure(options)
    )
    draw_curves(results["curves"], deadline_ms, options.out_dir / "rate-p99.png")
    if results["timelines"]:
        draw_timelines(results["timelines"], options.out_dir / "timeline.png")
    print(table(results))


if __name__ == "__main__":
    try:
        main()
    except OSError as error:
        sys.exit(str(error))
