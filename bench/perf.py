#!/usr/bin/env python3
"""Compares the speed of two builds on new data, in a few minutes.

It finds the highest probe of each. Then they take turns at one rate, in shortened runs that have every fault
and cut-over, so that a machine's drift falls on both. Other flags are passed to `sheaf-bench run`.
"""

import argparse
import math
import random
import shlex
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from bench.runs import Report, rankers_for, run_bench

RATE_OVER_PROBE = 0.8
FIGURES = {
    "cpu_us_per_request": ".0f",
    "client_cpu_us_per_request": ".0f",
    "p50_ms": ".2f",
    "p99_ms": ".2f",
    "on_time_share": ".2%",
    "worst_cutover_on_time_share": ".2%",
    "stolen_cores": ".2f",
}


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("base", type=Path, help="a folder with sheaf and sheaf-bench")
    parser.add_argument("new", type=Path, help="another")
    parser.add_argument("--workload", default="kestrel", help="as for `generate`, such as 'varied --seed 7'")
    parser.add_argument("--guess", type=float, default=12000, help="the first rate to probe")
    parser.add_argument("--rate", type=float, help="skips the probes; default: 80%% of the base's highest")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--duration", default="30", help="seconds for each run")
    return parser.parse_known_args()


def describe(reports: list[Report], figure: str) -> str:
    """The median, and then every run. A latency is null if too many lookups missed."""
    values = [math.inf if report[figure] is None else report[figure] for report in reports]
    median, *each = (format(value, FIGURES[figure]) for value in [statistics.median(values), *values])
    return f"{median} ({' '.join(each)})"


def verdict(report: Report) -> str:
    return "void" if report["void"] else "passed" if report["passed"] else "failed"


def compare(options: argparse.Namespace, flags: list[str], workload: Path) -> None:
    builds: list[Path] = [options.base, options.new]

    def run(build: Path, rate: float, *more: str) -> Report:
        command = [str(build / "sheaf-bench"), "run", str(workload), "--json"]
        return run_bench([*command, *rankers_for(rate), *more, *flags])[-1]

    rows = {"": ["base", "new"]}
    rate = options.rate
    if rate is None:
        search = ["--find-max", "--no-confirm", "--probe-duration", "2", "--guess", str(options.guess)]
        probes = [run(build, options.guess, *search) for build in builds]
        rows["highest probe"] = [f"{probe['rate']:.0f} {verdict(probe)}" for probe in probes]
        rate = probes[0]["rate"] * RATE_OVER_PROBE
    shortened = ["--rate", f"{rate:.0f}", "--duration", options.duration]
    runs: list[list[Report]] = [[], []]
    for _ in range(options.rounds):
        for build, reports in zip(builds, runs, strict=True):
            reports.append(run(build, rate, *shortened))
    rows[f"at {rate:.0f} requests/s"] = [" ".join(map(verdict, reports)) for reports in runs]
    rows |= {figure: [describe(reports, figure) for reports in runs] for figure in FIGURES}
    for name, (base, new) in rows.items():
        print(f"{name:<30}{base:<36}{new}")


def main() -> None:
    options, flags = parse_options()
    name, *drawn = shlex.split(options.workload)
    if "--seed" not in drawn:
        drawn += ["--seed", str(random.randrange(1, 2**31))]
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        workload = Path(folder) / name
        subprocess.run([options.new / "sheaf-bench", "generate", name, workload, *drawn], check=True)
        compare(options, flags, workload)


if __name__ == "__main__":
    main()
