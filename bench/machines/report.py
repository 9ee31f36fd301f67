"""Adds up what `machine.py` left on every machine, and prints the figures of each step.

Usage: report.py PROGRAMS_FOLDER FOLDER STEP...

FOLDER has each machine's --out folder. CPU is in ms a request, for the role's own processes and then for its
whole machines. Busy and stolen are the mean and the most among a role's machines.
"""

import functools
import json
import math
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.machines.breakdown import describe_breakdown
from bench.machines.step import Step

KEYS = "passed offered wrong on_time_share p50_ms p99_ms fates fanout_mean calls_per_request hedge_share"
BALANCE_KEYS = "busiest_shard_ratio largest_shard_ratio cache_hit_share"
FULL_RUN_KEYS = "worst_cutover_on_time_share publish_s visible_s failures"
PLAN_KEYS = ("lanes", "wide_shards")
QUIETEST_KEYS = ("on_time_share", "within_12_ms", "p50_ms", "p99_ms")
PERIOD_TENTHS = 20  # of a second. Time is folded over this, to show stalls that recur.
WORST_MACHINES = 12
BRIEF_MS = 12  # The share of answers within it is given at any deadline.


@dataclass
class Outcome:
    figures: dict[str, Any]
    misses: list[int] = field(default_factory=list)  # in each tenth of a second
    breakdown: dict[str, Any] | None = None


def read(path: Path) -> Any:
    return json.loads(path.read_text())


def rounded(value: Any) -> Any:
    if isinstance(value, list):
        return [rounded(each) for each in value]
    return round(value, 4 if value < 1 else 2) if isinstance(value, float) else value


def merge_sheaf(programs: Path, parts: list[Path], step: Step) -> Outcome:
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder) / "timeline"
        command = [str(word) for word in (programs / "sheaf-bench", "merge", *parts, "--timeline", path)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not path.exists():
            return Outcome({"error": done.stderr})
        timeline = read(path)
    result = timeline["report"]
    keys = f"{KEYS} {BALANCE_KEYS} {FULL_RUN_KEYS if step.full_run else ''}".split()
    misses = [round(span["offered"] * (span["late_share"] or 0)) for span in timeline["slices"]]
    figures = {key: result[key] for key in keys} | {key: result["setup"].get(key) for key in PLAN_KEYS}
    quantiles = timeline["quantiles_ms"]
    figures["within_12_ms"] = sum(ms is not None and ms <= BRIEF_MS for ms in quantiles) / len(quantiles)
    return Outcome(figures, misses, result.get("breakdown"))


def merge_bare(began: float, parts: list[Path], step: Step) -> Outcome:
    each = [part.read_text().split() for part in parts]
    if not all(words and words[-1][-1].isdigit() for words in each):
        return Outcome({"error": "a ranker did not finish"})
    numbers = [float(word) for words in each for word in words]
    sent, latencies = numbers[::2], numbers[1::2]
    percentiles = statistics.quantiles(latencies, n=100)
    late = Counter(
        int((at - began) * 10) for at, ms in zip(sent, latencies, strict=True) if ms > step.deadline_ms
    )
    figures = {
        "offered": len(sent),
        "on_time_share": 1 - late.total() / len(sent),
        "p50_ms": percentiles[49],
        "p99_ms": percentiles[98],
    }
    return Outcome(figures, [late[tenth] for tenth in range(int((max(sent) - began) * 10) + 1)])


def print_outcome(
    label: str, merge: Callable[[list[Path]], Outcome], rankers: list[Path], others: list[Path]
) -> Outcome:
    missing = [part for part in others + rankers if not part.exists()]
    for part in missing:
        print(
            f"  PROBLEM on {part.parents[1].name}: it left no {part.name}, so the next figures are without it"
        )
    rankers, others = ([part for part in some if part not in missing] for some in (rankers, others))
    if not rankers:
        return Outcome({})
    whole = merge(others + rankers)
    print(f"  {label}", *(f"{key}={rounded(value)}" for key, value in whole.figures.items()))
    shares = sorted(merge([part]).figures.get("on_time_share", 0) for part in rankers)
    print("    on time, on the worst rankers' machines:", *rounded(shares[:WORST_MACHINES]))
    if any(misses := whole.misses):
        print("    misses, by second:", *(sum(misses[at : at + 10]) for at in range(0, len(misses), 10)))
        print("    by tenth of every 2 s:", *(sum(misses[at::PERIOD_TENTHS]) for at in range(PERIOD_TENTHS)))
    return whole


def print_quietest(merge: Callable[[list[Path]], Outcome], rankers: list[Path], probe: int) -> None:
    """The third of the rankers' machines whose hosts withheld least."""
    ranked = sorted(rankers, key=lambda folder: read(folder / "meters.json")[probe]["stolen_s"])
    parts = [folder / f"part.{probe}" for folder in ranked[: math.ceil(len(ranked) / 3)]]
    if parts := list(filter(Path.exists, parts)):
        figures = merge(parts).figures
        print("    the quietest third:", *(f"{key}={rounded(figures.get(key))}" for key in QUIETEST_KEYS))


def describe_load(role: str, machines: list[dict[str, Any]], rate: float) -> str:
    own = sum(machine["roles"][role] / machine["wall_s"] for machine in machines)
    whole = sum(machine["busy_s"] / machine["wall_s"] for machine in machines)
    text = f"{role}: {own:.3f} cores, CPU {1000 * own / rate:.2f}/{1000 * whole / rate:.2f}"
    for kind in ("busy", "stolen"):
        shares = [machine[f"{kind}_s"] / machine["all_s"] for machine in machines]
        text += f" {kind} {statistics.mean(shares):.0%}/{max(shares):.0%}"
    return text


def report_events(machines: list[Path]) -> None:
    faults: Counter[str] = Counter()
    for folder in machines:
        for problem in read(folder / "step.json")["problems"]:
            print(f"  PROBLEM on {folder.parent.name}: {problem}")
        if (path := folder / "load.json").exists():
            print(f"  loaded in {read(path)['took_s']:.1f} s")
        if (path := folder / "replication.json").exists():
            print("  fully replicated, from each Unix time:", read(path))
        if (path := folder / "faults.log").exists():
            faults.update(line.split()[1] for line in path.read_text().splitlines())
    if faults:
        print("  faults applied:", dict(faults))


def report_memory(machines: list[Path]) -> None:
    processes = [process for folder in machines for process in read(folder / "memory.json")]
    for role in sorted({role for role, _ in processes}):
        now, peak = ([used[key] / 1e9 for own, used in processes if own == role] for key in ("now", "peak"))
        fullest = f"{max(now):.2f} in the fullest, and {max(peak):.2f} at the highest peak"
        print(f"  {role} memory, GB: {sum(now):.2f} in all, {fullest}")


def report(programs: Path, machines: list[Path]) -> None:
    report_events(machines)
    notes = {folder: read(folder / "step.json") for folder in machines}
    step, start = Step(**notes[machines[0]]["step"]), notes[machines[0]]["start"]
    if step.rates:
        report_memory(machines)
    rankers = [folder for folder in machines if notes[folder]["ranks"]]
    chosen = {key: value for key, value in vars(step).items() if value != getattr(Step(step.name), key)}
    print(f"  {len(rankers)} rankers' machines:", json.dumps(chosen))
    publishers = [folder for folder in machines if folder not in rankers and (folder / "bench.log").exists()]
    meters = [read(folder / "meters.json") for folder in machines]
    for probe, (rate, (begin, _)) in enumerate(zip(step.rates, step.spans(), strict=True)):
        if step.sheaf:
            parts = ([folder / f"part.{probe}" for folder in some] for some in (rankers, publishers))
            merge = functools.partial(merge_sheaf, programs, step=step)
            breakdown = print_outcome(f"{rate}/s from={start + begin:.0f}", merge, *parts).breakdown
            print_quietest(merge, rankers, probe)
            if breakdown:
                hosts = {
                    folder.parent.name: spans[probe] for folder, spans in zip(machines, meters, strict=True)
                }
                print(describe_breakdown(breakdown, hosts, rate))
        if step.bare:
            merge = functools.partial(merge_bare, start + begin, step=step)
            print_outcome(f"{rate}/s bare", merge, [folder / f"latencies.{probe}" for folder in rankers], [])
        for role in sorted({role for spans in meters for role in spans[probe]["roles"]}):
            if used := [spans[probe] for spans in meters if role in spans[probe]["roles"]]:
                print("   ", describe_load(role, used, rate))


def main() -> None:
    programs, folder, *steps = sys.argv[1:]
    for step in steps:
        machines = sorted(path.parent for path in Path(folder).glob(f"*/{step}/step.json"))
        print(f"{step}, on {len(machines)} machines")
        if machines:
            report(Path(programs), machines)


if __name__ == "__main__":
    main()
