"""Ranks machines by the time that their hosts withheld, so that a deployment can leave out the worst.

Usage: quietest.py FOLDER STEP...

FOLDER has each machine's --out folder, under the machine's name. Prints each machine's stolen time over its
busy time in those steps, as JSON with the best first.
"""

import json
import sys
from pathlib import Path


def stolen_over_busy(machine: Path, steps: list[str]) -> float:
    spans = [span for step in steps for span in json.loads((machine / step / "meters.json").read_text())]
    return float(sum(span["stolen_s"] for span in spans) / sum(span["busy_s"] for span in spans))


def main() -> None:
    folder, *steps = sys.argv[1:]
    scores = sorted((stolen_over_busy(machine, steps), machine.name) for machine in Path(folder).iterdir())
    print(json.dumps({name: round(score, 3) for score, name in scores}))


if __name__ == "__main__":
    main()
