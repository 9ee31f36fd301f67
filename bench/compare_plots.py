"""The pictures of compare.py."""

from pathlib import Path

from matplotlib.figure import Figure

from bench.compare_results import PEERS
from bench.runs import Report

COLOURS = {"valkey": "#d55e00", "memcached": "#e69f00", "sheaf": "#0072b2"}


def draw_curves(curves: dict[str, list[Report]], deadline_ms: float, path: Path) -> None:
    figure = Figure(figsize=(9, 4.5), layout="constrained")
    axes = figure.add_subplot()
    for system, runs in curves.items():
        rates = [run["rate"] for run in runs]
        p99 = [run["p99_ms"] or deadline_ms for run in runs]
        label = f"{system}, {'calm' if system in PEERS else 'with pauses'}"
        (line,) = axes.plot(rates, p99, marker=".", color=COLOURS.get(system), label=label)
        missed = [run["rate"] for run in runs if run["p99_ms"] is None]
        axes.plot(missed, [deadline_ms] * len(missed), "x", color=line.get_color(), markersize=9)
    axes.axhline(deadline_ms, color="grey", linestyle=":", label="deadline (x: over 1% missed it)")
    axes.set(xlabel="offered requests/s", ylabel="p99, ms", ylim=(0, deadline_ms * 1.08), xlim=(0, None))
    figure.legend(loc="outside upper center", ncols=3, frameon=False)
    figure.savefig(path, dpi=120)


def draw_timelines(timelines: dict[str, Report], path: Path) -> None:
    figure = Figure(figsize=(11, 4 * len(timelines)), layout="constrained")
    for row, (name, timeline) in enumerate(timelines.items(), 1):
        axes = figure.add_subplot(len(timelines), 1, row)
        deadline_ms, end_s = timeline["deadline_ms"], timeline["report"]["duration_s"]
        slices = [piece for piece in timeline["slices"] if piece["offered"]]
        times = [piece["at_s"] for piece in slices]
        for key, colour in ("p99_ms", "#0072b2"), ("p50_ms", "#56b4e9"):
            values = [piece[key] or deadline_ms for piece in slices]
            axes.plot(times, values, color=colour, linewidth=1, label=key.removesuffix("_ms"))
        missed = [piece["at_s"] for piece in slices if piece["p99_ms"] is None]
        axes.plot(missed, [deadline_ms] * len(missed), "x", color="#0072b2", label="over 1% missed")
        for cut in timeline["cutovers"]:
            if cut["started_s"] < end_s:
                axes.axvspan(cut["started_s"], cut["switched_s"] or end_s, color="#009e73", alpha=0.15)
                text = f" {cut['kind']} {cut['version']}"
                axes.text(cut["started_s"], deadline_ms * 0.05, text, fontsize=8, clip_on=True)
        pauses = []
        for fault in timeline["faults"]:
            if fault["action"] == "pause" and fault["process"].startswith("shard"):
                pauses.append(fault["at_s"])
                continue
            until_s = fault["at_s"] + fault["for_ms"] / 1000
            axes.axvline(fault["at_s"], color="#d55e00", linewidth=0.7)
            axes.plot([fault["at_s"], until_s], [deadline_ms * 1.04] * 2, color="#d55e00", linewidth=3)
            text = f"{fault['action']}\n{fault['process']}"
            axes.text(
                fault["at_s"], deadline_ms * 1.07, text, rotation=90, va="bottom", ha="right", fontsize=7
            )
        axes.plot(pauses, [deadline_ms * 0.015] * len(pauses), "|", color="grey", label="a replica pauses")
        axes.axhline(deadline_ms, color="grey", linestyle=":", label="deadline")
        axes.set(xlim=(0, end_s), ylim=(0, deadline_ms * 1.35), xlabel="seconds", ylabel="ms, in each 100 ms")
        axes.set_title(f"{name} at {timeline['report']['rate']:,.0f} requests/s", loc="left")
        if row == 1:
            figure.legend(loc="outside upper right", ncols=5, frameon=False)
    figure.savefig(path, dpi=120)
