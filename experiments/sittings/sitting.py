"""Runs a plan of plans.py, for two checkouts and Valkey in turn.

A call works for some minutes and prints one page of results. The next call goes on where it ended.
"""

import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

ROOT = Path(__file__).resolve().parents[2]
CHECKOUTS = {
    "new": ROOT,
    "valkey": ROOT,
    "old": ROOT.parent / "start",
    "base": Path("/tmp/baseline"),
    "before": Path("/tmp/before"),
}
STATE, DATA = Path("/tmp/sitting.json"), Path("/var/tmp/workload")
CORES = os.environ.get("CORES", "0-23")
PEER = "--backend valkey --calm"
CALL_S, STEP_S, PAGE = 480, 300, 1950

Report = dict[str, Any]


class OutOfTimeError(Exception):
    pass


def program(system: str) -> str:
    return os.environ.get("PROGRAM") or str(CHECKOUTS[system] / "build/release/sheaf-bench")


def execute(*command: object, cwd: Path | None = None) -> subprocess.CompletedProcess[str]:
    words = ["timeout", "-k", "10", str(STEP_S), *map(str, command)]
    return subprocess.run(words, capture_output=True, text=True, check=False, cwd=cwd)


def line(report: Report) -> str:
    def number(value: float | None, factor: int = 1, digits: int = 2) -> str:
        return "-" if value is None else f"{round(value * factor, digits):g}"

    roles, setup = report.get("server_cpu_us_per_request", {}), report.get("setup", {})
    cpu = [report["cpu_us_per_request"], report["client_cpu_us_per_request"], roles.get("router")]
    cells = [
        setup.get("clients", "-").split()[0],
        "/".join(re.findall(r"\d+", setup.get("cores", ""))),
        number(report["rate"], digits=0),
        number(report.get("duration_s"), digits=0),
        ("P" if report["passed"] else "F") + ("V" if report.get("void") else ""),
        str(report["wrong"]),
        *(number(report[key], 100) for key in ("on_time_share", "worst_cutover_on_time_share")),
        *(number(report[key]) for key in ("p50_ms", "p99_ms", "p999_ms")),
        *(number(us, digits=0) for us in (*cpu, roles.get("shard"))),
        number(report.get("calls_per_request"), digits=1),
    ]
    if "spike_goodput" in report:
        cells += ["spike", *(number(report[f"spike_{key}"]) for key in ("rate", "goodput", "recovery_s"))]
    return " ".join(cells)


class Sitting:
    """Remembers what each step gave, so that a plan can be replayed up to its first new step."""

    def __init__(self, minutes: float) -> None:
        fresh: dict[str, Any] = {"steps": [], "text": "", "shown": 0, "began": time.time()}
        self.state = json.loads(STATE.read_text()) if STATE.exists() else fresh
        self.end = self.state["began"] + minutes * 60
        self.pause = min(time.time() + CALL_S, self.end)
        self.at = 0
        self.name = ""
        self.zen5 = bool(re.search(r"cpu family\s*: 26", Path("/proc/cpuinfo").read_text()))
        self.step(self.prepare)

    def step(self, work: Callable[[], Any]) -> Any:
        if self.at == len(self.state["steps"]):
            if time.time() > self.pause:
                raise OutOfTimeError
            self.state["steps"].append(work())
            self.save()
        self.at += 1
        return self.state["steps"][self.at - 1]

    def save(self) -> None:
        STATE.write_text(json.dumps(self.state))

    def say(self, text: str) -> None:
        self.state["text"] += text + "\n"

    def prepare(self) -> None:
        np.ones(int(os.environ.get("TOUCH_GIB", "40")) << 30, np.uint8)
        facts = re.findall(r"(?:cpu family|model|model name)\s*: (.*)", Path("/proc/cpuinfo").read_text())
        self.say(f"# {facts[2]}, family {facts[0]}, model {facts[1]}")

    def generate(self, name: str, recipe: str, ids_a_table: int | None = None, by: str = "new") -> float:
        """Returns the mean IDs of a request."""

        def work() -> float:
            shutil.rmtree(DATA, ignore_errors=True)
            kind, *flags = recipe.split()
            done = execute(program(by), "generate", kind, DATA, *flags)
            said = done.stdout.strip() if kind == "varied" else ""
            self.say(f"# {name}: generate {recipe} {said}{done.stderr[-200:] if done.returncode else ''}")
            lengths = np.load(DATA / "requests/lengths.npy")
            if ids_a_table:
                starts = np.cumsum(lengths, dtype=np.int64) - lengths.ravel()
                ids = np.load(DATA / "requests/ids.npy")[(starts[:, None] + np.arange(ids_a_table)).ravel()]
                lengths[:] = ids_a_table
                np.save(DATA / "requests/ids.npy", ids)
                np.save(DATA / "requests/lengths.npy", lengths)
            return float(lengths.sum() / len(lengths))

        self.name = name
        return float(self.step(work))

    def run(self, system: str, flags: str, label: str = "") -> list[Report]:
        def work() -> list[Report]:
            began = time.time()
            words = f"{flags} {PEER if system == 'valkey' else ''}".split()
            done = execute("taskset", "-c", CORES, program(system), "run", DATA, "--json", *words)
            reports = [json.loads(text) for text in done.stdout.splitlines() if text.startswith("{")]
            head = f"{self.name}{label} {system}"
            for report in reports:
                self.say(f"{head} {line(report)}")
            if "--find-max" in flags:
                probes = re.findall(
                    r"(\d+) requests/s for \S+ s: \w+, ([\d.]+)%|(starting again)", done.stderr
                )
                tried = " ".join("|" if again else f"{rate}:{share}" for rate, share, again in probes)
                self.say(f"  tried {tried} ({time.time() - began:.0f} s)")
            elif "--rate " in flags and reports and not reports[0]["passed"]:
                cuts = re.findall(r"visible after (\S+) s, (\S+)%", done.stderr)
                most = re.findall(r"(\d+) at ([\d.]+) s", done.stderr)[:3]
                fates = (f"{key}={n}" for key, n in reports[0].get("fates", {}).items() if key != "on_time")
                words = [*fates, "cuts", *map(":".join, cuts), "most", *map("@".join, most)]
                self.say("  " + " ".join(words))
            if "--breakdown" in flags:
                self.say("\n".join(text for text in done.stderr.splitlines() if re.match(r"\| [^-]", text)))
            if not reports or any(report["wrong"] for report in reports):
                self.say(f"{head} ERROR {done.returncode} {done.stderr[-300:]}")
            return reports

        return list(self.step(work))

    def search(
        self, system: str, guess: float, flags: str = "", label: str = "", quiet: bool = True
    ) -> float:
        """The highest probe that passed, or 0."""
        rankers = f"--rankers {round(guess / 100)}" if quiet else ""
        search = f"--find-max --no-confirm --probe-duration 2 --guess {guess:.0f} {rankers} {flags}"
        return max((r["rate"] for r in self.run(system, search, label) if r["passed"]), default=0)

    def climb(self, system: str, first: float, flags: str, label: str = "") -> float:
        """The highest pass of probes that rise by 8% until two fail in a row."""

        def work() -> float:
            began = time.time()
            rates = ",".join(f"{first * 1.08**step:.0f}" for step in range(18))
            words = f"--rates {rates} --probe-duration 2 {flags} {PEER if system == 'valkey' else ''}".split()
            command = ["timeout", str(STEP_S), "taskset", "-c", CORES, program(system), "run", DATA, "--json"]
            reports: list[Report] = []
            with (
                tempfile.TemporaryFile("w+") as log,
                subprocess.Popen([*map(str, command), *words], stdout=subprocess.PIPE, stderr=log) as bench,
            ):
                for text in bench.stdout or ():
                    reports.append(json.loads(text))
                    failed = [not (r["passed"] or r.get("void")) for r in reports[-2:]]
                    if failed == [True, True]:
                        bench.terminate()
                        break
                log.seek(0)
                if not reports or any(report["wrong"] for report in reports):
                    self.say(f"{self.name}{label} {system} ERROR {log.read()[-300:]}")
                    return -1
            passed = [report for report in reports if report["passed"] and not report.get("void")]
            self.say(f"{self.name}{label} {system} {line(passed[-1] if passed else reports[0])}")
            tried = (
                f"{r['rate']:.0f}:{r['on_time_share'] * 100:.1f}{'V' * r.get('void', 0)}" for r in reports
            )
            self.say(f"  tried {' '.join(tried)} ({time.time() - began:.0f} s)")
            return float(passed[-1]["rate"]) if passed else 0

        best = float(self.step(work))
        return best if best or first < 200 else self.climb(system, first * 0.6, flags, label)

    def interfaces(self, system: str, sizes: str) -> None:
        def work() -> None:
            environment = ["env", "PYTHONPATH=build/release/python", "scripts/in-env.sh"]
            timing = ["python", "-m", "tests.timing.compare_interfaces", "--ids", *sizes.split()]
            done = execute(*environment, *timing, cwd=CHECKOUTS[system])
            for part in re.split(r"(?m)^(?=\d+ IDs)", done.stdout)[1:]:
                rows = re.findall(r"(?m)^  (.*?) +(\d+) us .*? (\d+) us", part)
                self.say(f"interfaces {system} {part.split()[0]}: " + "; ".join(map(" ".join, rows)))
            if done.returncode:
                self.say(f"interfaces {system} ERROR {done.stderr[-500:]}")

        self.step(work)

    def full(self, system: str, rate: float, flags: str = "", label: str = "") -> Report:
        rankers = round(rate / 100)
        reports = self.run(system, f"--rate {rate:.0f} --rankers {rankers} --stop-early {flags}", label)
        return reports[0] if reports else {"passed": False}

    def page(self) -> str:
        text: str = self.state["text"][self.state["shown"] :]
        if len(text) > PAGE:
            text = text[: text.rfind("\n", 0, PAGE) + 1 or PAGE]
        self.state["shown"] += len(text)
        self.save()
        return text


def sit(plan: Callable[[Sitting], None], minutes: float) -> None:
    os.environ["PATH"] += ":/tmp/v/bin"
    sitting = Sitting(minutes)
    try:
        with contextlib.suppress(OutOfTimeError):
            plan(sitting)
    finally:
        print(sitting.page(), end="")
