#!/usr/bin/env python3
"""Compares Sheaf with Valkey and memcached in one sitting, and draws the result.

The systems take turns, so that a machine's drift falls on all of them. Sheaf runs with the workload's
trouble and publishes; the peers run calm. Clients are quiet rankers, except in the case `busy`.
Each run is appended to OUT_DIR/runs.jsonl, and a later call adds to those and starts from their rates.
Also leaves rate-p99.png and timeline.png there.
"""

import argparse
import json
import math
import shlex
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))

from bench.compare_plots import draw_curves, draw_timelines
from bench.compare_results import PEERS, Results, Run, is_void, passed_rate
from bench.runs import Report, rankers_for, run_bench

SYSTEMS = {
    "valkey": ["--backend", "valkey"],
    "memcached": ["--backend", "memcached"],
    "sheaf": [],
    "sheaf-routed": ["--routed"],
    "sheaf-direct": ["--direct"],
    "sheaf-no-cache": ["--no-cache"],
    "sheaf-first-plan": ["--no-rebalance"],
    "baseline": [],
}
# The arguments of `generate` for the workloads that lie beside WORKLOAD_DIR.
WORKLOADS = {name: [name] for name in ("flat", "storm", "gusty", "heavy")} | {
    "wide": ["kestrel", "--dim", "128"]
}
CASES = {
    "headline": "the max rate of each of --systems, --rounds times",
    "curves": "rate against p99",
    "half": "a full run at half the max rate, drawn over time, and a calm one",
    "lossy": "a full run at half the max rate, with 0.1% of packets lost and a round trip of 0.5 ms",
    "tls": "the max rate with TLS",
    "flat": "the max rate on flat, and Valkey's",
    "storm": "the same on storm",
    "gusty": "the same on gusty",
    "heavy": "the same on heavy",
    "wide": "the same on kestrel with rows of 256 bytes",
    "processes": "the same with a process for each ranker, and nothing pinned",
    "busy": "the same with one busy client, Sheaf's direct",
    "probes": "probes alone: each path, the cache off, before the first rebalance, and of --baseline",
    "overload": "twice the max rate, offered for a while",
    "balance": "the busiest shard on storm, with and without the cache",
    "publishing": "publishing.py",
}
CASE_FLAGS = {"processes": ["--processes"], "lossy": ["--loss-percent", "0.1", "--delay-ms", "0.25"]}
CURVE_SHARES = (0.1, 0.25, 0.4, 0.55, 0.7, 0.85, 1.0, 1.15)
FIRST_GUESS = 8000
RIGHT_SIZE = 1.25  # A search whose result is further from its guess had the wrong number of rankers.
VOID_REPEATS = 2
PROBE_S = "2"
SHORT_RUN_S = "15"
FULL_OVER_PROBE = 0.93  # Where the first full run is tried.
STEP = 1.07
STEP_GROWTH = 1.5  # An exponent.
LOWEST_RATE = 10


@dataclass(frozen=True)
class Trial:
    """One system in one round of one case."""

    case: str
    round: int
    system: str


class Comparison:
    def __init__(self, options: argparse.Namespace, results: Results) -> None:
        self.options = options
        self.results = results

    def measure(self, case: str) -> None:
        options = self.options
        ours = [system for system in options.systems if system not in PEERS]
        if case == "headline":
            for _ in range(options.rounds):
                self.search(case, options.systems)
        elif case == "tls":
            self.search(case, ["sheaf"])
        elif case == "busy":
            self.search(case, ["valkey", "sheaf-direct"])
        elif case == "processes" or case in WORKLOADS:
            self.search(case, ["valkey", "sheaf"])
        elif case == "probes":
            unused = ["memcached"] if options.baseline else ["memcached", "baseline"]
            self.search(case, [system for system in SYSTEMS if system not in unused])
        elif case == "curves":
            for trial in self.trials(case, options.systems):
                top = self.top(trial.system)
                rates = ",".join(str(math.ceil(top * share)) for share in CURVE_SHARES)
                self.run(trial, "curve", top, "--rates", rates, "--probe-duration", PROBE_S)
        elif case == "half":
            for trial in self.trials(case, ours):
                path = options.out_dir / f"{trial.system}.timeline.json"
                self.run_full(trial, self.top(trial.system) / 2, "--timeline", str(path))
                self.run_calm(trial, self.top(trial.system) / 2)
        elif case == "lossy":
            for trial in self.trials(case, ours):
                self.run_full(trial, self.top(trial.system) / 2)
        elif case == "overload":
            for trial in self.trials(case, ours):
                self.run_calm(trial, self.top(trial.system), "--overload")
        elif case == "balance":
            for trial in self.trials(case, ["sheaf", "sheaf-no-cache"]):
                self.run_calm(trial, self.top("sheaf") / 4)
        else:
            script = Path(__file__).with_name("publishing.py")
            command = [sys.executable, str(script), str(options.workload), "--bin", str(options.bench.parent)]
            command += ["--shards", str(options.shards)] if options.shards else []
            command += [] if options.tls else ["--insecure"]
            report = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
            self.results.add(Run(case, 1, "sheaf", "idle", shlex.join(command), report))

    def trials(self, case: str, systems: Sequence[str]) -> list[Trial]:
        return [Trial(case, self.results.next_round(case), system) for system in systems]

    def top(self, system: str) -> float:
        rate = self.results.max_rate("headline", system) or self.options.guess.get(f"headline/{system}")
        if not rate:
            sys.exit(f"the max rate of {system} is not known: run the case `headline`, or give a --guess")
        return float(rate)

    def search(self, case: str, systems: Sequence[str]) -> None:
        """One round. A guess that is given holds until there is a result to start from."""
        for trial in self.trials(case, systems):
            known = self.results.max_rate(case, trial.system)
            guess = known or self.options.guess.get(f"{case}/{trial.system}")
            if case == "probes" or (trial.system in PEERS and not self.options.confirm_peers):
                self.probe(trial, guess)
            else:
                self.bracket(trial, guess or self.probe(trial, None) * FULL_OVER_PROBE)

    def probe(self, trial: Trial, guess: float | None) -> float:
        rate = guess or self.results.max_rate("headline", trial.system) or FIRST_GUESS
        for is_last in False, True:
            flags = ["--find-max", "--no-confirm", "--guess", f"{rate:.0f}", "--probe-duration", PROBE_S]
            runs = self.execute(trial, "probe", rate, *flags)
            sized_for, rate = rate, runs[0].report["rate"]
            if is_last or trial.case == "busy" or 1 / RIGHT_SIZE <= rate / sized_for <= RIGHT_SIZE:
                break
            self.results.add(replace(runs[0], kind="sizing"))
        self.results.add(runs[0])
        return float(rate)

    def bracket(self, trial: Trial, rate: float) -> None:
        """Full runs, in growing steps and then halving the gap, until a pass is within 11% of a failure."""
        good, bad, step = 0.0, math.inf, STEP
        while rate >= LOWEST_RATE:
            if passed_rate(self.run_full(trial, rate, "--stop-early")):
                good = rate
            else:
                bad = rate
            if bad <= good * STEP**STEP_GROWTH * 1.001:
                return
            rate = rate / step if not good else rate * step if bad == math.inf else math.sqrt(good * bad)
            step **= STEP_GROWTH

    def run_full(self, trial: Trial, rate: float, *flags: str) -> Run:
        duration = ["--duration", str(self.options.duration)] if self.options.duration else []
        return self.run(trial, "full", rate, "--rate", f"{rate:.0f}", *duration, *flags)[0]

    def run_calm(self, trial: Trial, rate: float, *flags: str) -> None:
        duration = str(self.options.duration or SHORT_RUN_S)
        self.run(trial, "calm", rate, "--rate", f"{rate:.0f}", "--calm", "--duration", duration, *flags)

    def workload(self, case: str) -> Path:
        name = "storm" if case == "balance" else case
        path: Path = self.options.workload
        if name in WORKLOADS:
            path = path.absolute().with_name(name)
            if not (path / "workload.json").exists():
                generator, *flags = WORKLOADS[name]
                subprocess.run([self.options.bench, "generate", generator, path, *flags], check=True)
        return path

    def run(self, trial: Trial, kind: str, rate: float, *flags: str) -> list[Run]:
        """Records what it runs. A void run is repeated, a few times at most."""
        for _ in range(1 + VOID_REPEATS):
            runs = self.execute(trial, kind, rate, *flags)
            for run in runs:
                self.results.add(run)
            if not any(is_void(run) for run in runs):
                break
        return runs

    def execute(self, trial: Trial, kind: str, rate: float, *flags: str) -> list[Run]:
        """`rate` is roughly the one that will be offered, which sets the number of quiet rankers."""
        options, system = self.options, trial.system
        program = options.baseline if system == "baseline" else options.bench
        command = [str(program), "run", str(self.workload(trial.case)), "--json", *SYSTEMS[system], *flags]
        if system not in PEERS and not options.tls and trial.case != "tls":
            command.append("--insecure")
        if system not in PEERS and options.shards:
            command += ["--shards", str(options.shards)]
        command += CASE_FLAGS.get(trial.case, [])
        if trial.case != "busy":
            command += rankers_for(rate)
        command += options.flags.get(f"{trial.case}/{system}", options.flags.get(system, []))
        text = shlex.join(command)
        return [Run(trial.case, trial.round, system, kind, text, report) for report in run_bench(command)]


def draw(results: Results, deadline_ms: float, out_dir: Path) -> None:
    curves: dict[str, list[Report]] = {}
    for run in results.latest("curves"):
        curves.setdefault(run.system, []).append(run.report)
    if curves:
        draw_curves(curves, deadline_ms, out_dir / "rate-p99.png")
    paths = sorted(out_dir.glob("*.timeline.json"))
    if paths:
        timelines = {path.name.split(".")[0]: json.loads(path.read_text()) for path in paths}
        draw_timelines(timelines, out_dir / "timeline.png")


def guess(text: str) -> tuple[str, float]:
    name, _, rate = text.partition("=")
    case, _, system = name.partition("/")
    if case not in CASES or system not in SYSTEMS or not LOWEST_RATE <= float(rate) < math.inf:
        raise ValueError(text)
    return name, float(rate)


def extra_flags(text: str) -> tuple[str, list[str]]:
    name, _, flags = text.partition("=")
    case, _, system = name.rpartition("/")
    if (case and case not in CASES) or system not in SYSTEMS:
        raise ValueError(text)
    return name, shlex.split(flags)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="cases:\n" + "\n".join(f"  {name:12}{what}" for name, what in CASES.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("workload", type=Path, metavar="WORKLOAD_DIR")
    add("out_dir", type=Path, metavar="OUT_DIR")
    add("--cases", nargs="+", choices=[*CASES, "all"], default=["headline", "curves", "half"], metavar="CASE")
    add("--systems", nargs="+", choices=SYSTEMS, default=["valkey", "memcached", "sheaf"])
    add("--rounds", type=int, default=3)
    add(
        "--guess", nargs="+", type=guess, default=[], metavar="CASE/SYSTEM=RATE", help="the first rate to try"
    )
    add(
        "--flags",
        nargs="+",
        type=extra_flags,
        default=[],
        metavar="[CASE/]SYSTEM=FLAGS",
        help="more for `run`",
    )
    add("--confirm-peers", action="store_true", help="full runs for the peers too; probes flatter them")
    add("--bench", type=Path, default=Path(__file__).parents[1] / "build/release/sheaf-bench")
    add("--baseline", type=Path, help="an earlier sheaf-bench, with its sheaf beside it")
    add("--duration", type=float, help="seconds for a full run; default: the workload's")
    add("--shards", type=int, help="Sheaf's; default: 60")
    add("--tls", action="store_true", help="Sheaf keeps TLS, though the peers have none")
    add("--redraw", action="store_true", help="measure nothing; use what OUT_DIR holds")
    add("--timeline", type=Path, help="only draw this file from `sheaf-bench run --timeline`")
    options = parser.parse_args()
    if options.rounds < 1:
        parser.error("--rounds must be at least 1")
    if "baseline" in options.systems and not options.baseline:
        parser.error("the system `baseline` needs --baseline")
    options.guess, options.flags = dict(options.guess), dict(options.flags)
    return options


def main() -> None:
    options = parse_options()
    deadline_ms = json.loads((options.workload / "workload.json").read_text())["deadline_ms"]
    options.out_dir.mkdir(parents=True, exist_ok=True)
    if options.timeline:
        timeline = json.loads(options.timeline.read_text())
        draw_timelines({timeline["report"]["setup"]["backend"]: timeline}, options.out_dir / "timeline.png")
        return
    results = Results(options.out_dir / "runs.jsonl")
    try:
        for case in [] if options.redraw else CASES if "all" in options.cases else options.cases:
            Comparison(options, results).measure(case)
    finally:
        draw(results, deadline_ms, options.out_dir)
        print(results.tables())


if __name__ == "__main__":
    try:
        main()
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))
