"""Runs sheaf-bench for the scripts that compare its results."""

import json
import shlex
import subprocess
import sys
from typing import Any

Report = dict[str, Any]

RATE_PER_RANKER = 100


def rankers_for(rate: float) -> list[str]:
    return ["--rankers", str(max(round(rate / RATE_PER_RANKER), 1))]


def run_bench(command: list[str]) -> list[Report]:
    """Ends the program if nothing was measured, or an answer was wrong."""
    print("+", shlex.join(command), file=sys.stderr)
    # A run that misses the gate exits with 1, and still prints its figures.
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
    reports: list[Report] = [json.loads(line) for line in output.splitlines()]
    if not reports or any(report["wrong"] for report in reports):
        sys.exit(f"that could not be measured, or gave a wrong answer: {output}")
    return reports
