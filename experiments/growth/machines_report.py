"""Adds up what `machine.py` left on every machine, and prints a line for each probe.

Usage: machines_report.py PROGRAMS_FOLDER FOLDER STEP...

FOLDER has each machine's --out folder. CPU is in ms a request, for the role's own processes and then for its
whole machines. Busy is the mean and the most among a role's machines.
"""

import json
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

KEYS = "passed wrong on_time_share p50_ms p99_ms fanout_mean calls_per_request hedge_share"
FULL_RUN_KEYS = (
    "worst_cutover_on_time_share publish_s visible_s busiest_shard_ratio largest_shard_ratio failures"
)


def merge_sheaf(programs: Path, parts: list[Path], step: dict[str, Any]) -> dict[str, Any]:
    command = [str(word) for word in (programs / "sheaf-bench", "merge", *parts, "--json")]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if not done.stdout:
        return {"error": done.stderr}
    result = json.loads(done.stdout)
    keys = f"offered {KEYS} {FULL_RUN_KEYS if step['full_run'] else ''}".split()
    return {key: result[key] for key in keys}


def merge_bare(parts: list[Path], step: dict[str, Any]) -> dict[str, Any]:
    each = [part.read_text().split() if part.exists() else [] for part in parts]
    if not all(each):
        return {"error": "a ranker did not finish"}
    latencies = [float(word) for words in each for word in words]
    percentiles = statistics.quantiles(latencies, n=100)
    on_time = sum(ms <= step["deadline_ms"] for ms in latencies) / len(latencies)
    return {"on_time_share": on_time, "p50_ms": percentiles[49], "p99_ms": percentiles[98]}


def describe_load(used: list[dict[str, float]], rate: float) -> str:
    def each(key: str) -> float:
        return sum(machine[key] / machine["wall_s"] for machine in used) / rate

    busy = [machine["busy_s"] / machine["all_s"] for machine in used]
    stolen = max(machine["stolen_s"] / machine["all_s"] for machine in used)
    return (
        f"CPU {1000 * each('own_s'):.2f}/{1000 * each('busy_s'):.2f}"
        f" busy {statistics.mean(busy):.0%}/{max(busy):.0%} stolen {stolen:.0%}"
        f" segments {each('segments'):.0f} resent {each('resent'):.2f}"
    )


def report(programs: Path, machines: dict[Path, Any]) -> None:
    """For the machines of one cluster."""
    first, meters = next(iter(machines.items()))
    step, leader = meters["step"], f"*/{first.name}/lead{meters['cluster']}-part"
    rankers = [folder for folder, meters in machines.items() if meters["role"] == "ranker"]
    for probe, rate_each in enumerate(step["rates"]):
        if step["bare_fanout"]:
            result = merge_bare([folder / f"latencies.{probe}" for folder in rankers], step)
        else:
            parts = [*first.parents[1].glob(f"{leader}.{probe}"), *(f / f"part.{probe}" for f in rankers)]
            result = merge_sheaf(programs, parts, step)
        rate = rate_each * step["units"]
        print(
            f"  {rate}/s", *(f"{k}={round(v, 4) if isinstance(v, float) else v}" for k, v in result.items())
        )
        for role in ("router", "shard", "ranker"):
            used = [meters["used"][probe] for meters in machines.values() if meters["role"] == role]
            print(f"    {role}s:", describe_load(used, rate))


def main() -> None:
    programs, folder, *steps = sys.argv[1:]
    for step in steps:
        machines = {
            path.parent: json.loads(path.read_text()) for path in Path(folder).glob(f"*/{step}/meters.json")
        }
        for cluster in sorted({meters["cluster"] for meters in machines.values()}):
            print(f"{step}, cluster {cluster}")
            report(
                Path(programs), {k: meters for k, meters in machines.items() if meters["cluster"] == cluster}
            )


if __name__ == "__main__":
    main()
