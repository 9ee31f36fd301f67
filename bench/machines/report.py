"""Adds up what `machine.py` left on every machine, and prints the figures of each step.

Usage: report.py PROGRAMS_FOLDER FOLDER STEP...

FOLDER has each machine's --out folder. CPU is in ms a request, for the role's own processes and then for its
whole machines. Busy and stolen are the mean and the most among a role's machines.
"""

import functools
import json
import statistics
import subprocess
import sys
from collections import Counter
from pathlib import Path
from typing import Any

KEYS = "passed offered wrong on_time_share p50_ms p99_ms fates fanout_mean calls_per_request hedge_share"
BALANCE_KEYS = "busiest_shard_ratio largest_shard_ratio cache_hit_share"
FULL_RUN_KEYS = "worst_cutover_on_time_share publish_s visible_s failures"
PERIOD_TENTHS = 20  # of a second


def read(path: Path) -> Any:
    return json.loads(path.read_text())


def rounded(value: Any) -> Any:
    if isinstance(value, list):
        return [rounded(each) for each in value]
    return round(value, 4 if value < 1 else 2) if isinstance(value, float) else value


def merge_sheaf(programs: Path, parts: list[Path], step: dict[str, Any]) -> dict[str, Any]:
    command = [str(word) for word in (programs / "sheaf-bench", "merge", *parts, "--json")]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if not done.stdout:
        return {"error": done.stderr}
    result = json.loads(done.stdout)
    keys = f"{KEYS} {BALANCE_KEYS} {FULL_RUN_KEYS if step['full_run'] else ''}".split()
    return {key: result[key] for key in keys} | {"lanes": result["setup"].get("lanes")}


def merge_bare(parts: list[Path], step: dict[str, Any]) -> dict[str, Any]:
    each = [part.read_text().split() if part.exists() else [] for part in parts]
    if not all(words and words[-1][-1].isdigit() for words in each):
        return {"error": "a ranker did not finish"}
    latencies = [float(word) for words in each for word in words[1::2]]
    percentiles = statistics.quantiles(latencies, n=100)
    on_time = sum(ms <= step["deadline_ms"] for ms in latencies) / len(latencies)
    return {"on_time_share": on_time, "p50_ms": percentiles[49], "p99_ms": percentiles[98]}


def misses_by_phase(rankers: list[Path], probe: int, step: dict[str, Any]) -> list[int]:
    """Folds time over a period, to show stalls that recur. Sheaf's probes keep no timeline."""
    misses: Counter[int] = Counter()
    for folder in rankers:
        if step["bare"]:
            words = [float(word) for word in (folder / f"latencies.{probe}").read_text().split()]
            late = [at for at, ms in zip(words[::2], words[1::2], strict=True) if ms > step["deadline_ms"]]
            misses.update(int(at * 10) % PERIOD_TENTHS for at in late)
        else:
            for tenth, span in enumerate(read(folder / "timeline")["slices"]):
                misses[tenth % PERIOD_TENTHS] += round(span["offered"] * (span["late_share"] or 0))
    return [misses[tenth] for tenth in range(PERIOD_TENTHS)]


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
    step = notes[machines[0]]["step"]
    if step["rates"]:
        report_memory(machines)
    rankers = [folder for folder in machines if notes[folder]["ranks"]]
    print(f"  {len(rankers)} rankers' machines:", json.dumps(step))
    publishers = [folder for folder in machines if folder not in rankers and (folder / "bench.log").exists()]
    meters = [read(folder / "meters.json") for folder in machines]
    for probe, rate in enumerate(step["rates"]):
        merge = merge_bare if step["bare"] else functools.partial(merge_sheaf, programs)
        part = f"{'latencies' if step['bare'] else 'part'}.{probe}"
        result = merge([folder / part for folder in publishers + rankers], step)
        print(f"  {rate}/s", *(f"{key}={rounded(value)}" for key, value in result.items()))
        shares = [merge([folder / part], step).get("on_time_share", 0) for folder in rankers]
        print("    on time, by rankers' machine:", *rounded(sorted(shares)))
        if (step["bare"] or step["full_run"]) and "error" not in result:
            print("    misses, by tenth of every 2 s:", *misses_by_phase(rankers, probe, step))
        for role in ("router", "shard", "ranker", "controller", "etcd"):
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
