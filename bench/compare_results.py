"""The record of a comparison, one line of JSON for each run, and the tables that compare.py makes of it."""

import json
import statistics
from collections.abc import Iterable
from dataclasses import asdict, dataclass
from pathlib import Path

from bench.runs import Report

PEERS = ("valkey", "memcached")

# For each case that is not a search: the figures of its runs that are shown.
FIGURES = {
    "half": (
        "p99_ms",
        "p999_ms",
        "hedge_share",
        "cache_hit_share",
        "worst_cutover_cache_hit_share",
        "worst_2s_on_time_share",
        "worst_cutover_cache_fetched_bytes",
    ),
    "lossy": ("passed", "on_time_share", "worst_cutover_on_time_share", "p99_ms", "hedge_share"),
    "overload": ("spike_rate", "spike_goodput", "spike_recovery_s"),
    "balance": ("worst_settled_second_shard_ratio", "worst_second_shard_ratio"),
    "publishing": (
        "memory_over_row_bytes",
        "delta_memory_share",
        "lookup_cpu_after_deltas",
        "publish_over_disk_time",
        "delta_over_full_time",
    ),
}


@dataclass(frozen=True)
class Run:
    case: str
    round: int
    system: str
    kind: str  # Only "probe", the best probe of a search, and "full" count towards a max rate.
    command: str
    report: Report


class Results:
    """Runs are appended to the file as they end, so a comparison can be stopped, and added to later."""

    def __init__(self, path: Path) -> None:
        self.path = path
        lines = path.read_text().splitlines() if path.exists() else []
        self.runs = [Run(**json.loads(line)) for line in lines]

    def add(self, run: Run) -> None:
        self.runs.append(run)
        with self.path.open("a") as file:
            print(json.dumps(asdict(run)), file=file)

    def next_round(self, case: str) -> int:
        return 1 + max((run.round for run in self.runs if run.case == case), default=0)

    def latest(self, case: str) -> list[Run]:
        return [run for run in self.runs if run.case == case and run.round == self.next_round(case) - 1]

    def best_runs(self, case: str, system: str) -> dict[int, Run]:
        """Each round's fastest pass, or else its slowest failure. Probes count only without full runs."""
        runs = [run for run in self.runs if (run.case, run.system) == (case, system)]
        runs = [run for run in runs if run.kind == "full"] or [run for run in runs if run.kind == "probe"]
        runs = [run for run in runs if not is_void(run)]
        runs.sort(key=lambda run: (passed_rate(run), -run.report["rate"]))
        return {run.round: run for run in runs}

    def max_rate(self, case: str, system: str) -> float:
        """The median of the rounds, or 0 if there is none."""
        return statistics.median([passed_rate(run) for run in self.best_runs(case, system).values()] or [0])

    def tables(self) -> str:
        void = sum(run.report.get("void_runs", 0) for run in self.runs)
        return "\n".join([*self._rate_table(), "", *self._figure_table(), "", f"Void runs, left out: {void}"])

    def _rate_table(self) -> Iterable[str]:
        yield "| Case | System | Shown by | Max requests/s | Times | CPU us a request |"
        yield "|---|---|---|---|---|---|"
        for case, system in dict.fromkeys((run.case, run.system) for run in self.runs):
            best = self.best_runs(case, system)
            if case in FIGURES or not best:
                continue
            rates = [passed_rate(run) for run in best.values()]
            cpu = statistics.median(run.report["cpu_us_per_request"] for run in best.values())
            kind = next(iter(best.values())).kind
            spread = f"{statistics.median(rates):,.0f} ({min(rates):,.0f} to {max(rates):,.0f})"
            ratio = "" if system in PEERS else self._ratio(case, system, best)
            yield f"| {case} | {system} | {len(best)} x {kind} | {spread} | {ratio} | {cpu:,.0f} |"

    def _ratio(self, case: str, system: str, best: dict[int, Run]) -> str:
        """To the best peer of the same round; for TLS, to the headline in plain text."""
        bases = {number: self.max_rate("headline", system) if case == "tls" else 0 for number in best}
        for peer in PEERS:
            for number, run in self.best_runs(case, peer).items():
                bases[number] = max(bases.get(number, 0), passed_rate(run))
        ratios = [passed_rate(run) / bases[number] for number, run in best.items() if bases[number]]
        base = "plain" if case == "tls" else "the best peer"
        return f"{statistics.median(ratios):.2f} x {base} (worst {min(ratios):.2f})" if ratios else ""

    def _figure_table(self) -> Iterable[str]:
        runs = [run for run in self.runs if run.case in FIGURES and not is_void(run)]
        if runs:
            yield "| Case | System | Run | Requests/s | Figures |"
            yield "|---|---|---|---|---|"
        for run in runs:
            figures = ", ".join(f"{key} {json.dumps(run.report.get(key))}" for key in FIGURES[run.case])
            yield f"| {run.case} | {run.system} | {run.kind} | {run.report.get('rate', '')} | {figures} |"


def is_void(run: Run) -> bool:
    return bool(run.report.get("void"))


def passed_rate(run: Run) -> float:
    return float(run.report["rate"]) if run.report["passed"] else 0
