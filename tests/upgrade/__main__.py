"""Upgrades running clusters of the last release to today's programs: python -m tests.upgrade FOLDER [NAME...]

Each run is roll.py, under the clients and the judge of that release's, or today's, outside checker.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from tests.checker.service import PROGRAMS, ROOT
from tests.scenarios.namespaces import UNSHARE

LAST_RELEASE = "f33c41fc"


@dataclass(frozen=True)
class Run:
    options: str
    todays_clients: bool = False


RUNS = {
    "nodes-first": Run("--order shard router controller"),
    "controllers-first": Run("--order controller router shard --insecure"),
    "routers-first": Run("--order router controller shard"),
    "controllers-last": Run("--order router shard controller --insecure"),
    "shuffled": Run("--seed 10 --elections"),
    "local-founding": Run("--seed 5 --local-founding"),
    "clients-first": Run("--seed 3", todays_clients=True),
    "plain-clients-first": Run("--order controller shard router --insecure", todays_clients=True),
}


def build(release: str) -> None:
    programs = ("sheaf", "sheaf-checker-reader")
    if not all((ROOT / "build" / release / "build" / "release" / each).exists() for each in programs):
        subprocess.run([ROOT / "scripts" / "build-commit.sh", release, *programs], check=True)


def perform(name: str, folder: Path) -> bool:
    run = RUNS[name]
    old_tree = (ROOT / "build" / LAST_RELEASE).resolve()
    old_programs = old_tree / "build" / "release"
    tree, programs = (ROOT, PROGRAMS) if run.todays_clients else (old_tree, old_programs)
    command = [*UNSHARE, sys.executable, Path(__file__).with_name("roll.py"), folder / name]
    command += ["--old", old_programs / "sheaf", "--new", PROGRAMS / "sheaf", *run.options.split()]
    environment = {"PYTHONPATH": str(tree), "SHEAF_PROGRAMS": str(programs), "PYTHONDONTWRITEBYTECODE": "1"}
    done = subprocess.run(
        list(map(str, command)), env=os.environ | environment, capture_output=True, text=True, check=False
    )
    print(f"== {name}: {'FAILED' if done.returncode else 'ok'}\n{done.stdout}{done.stderr}", flush=True)
    return done.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.upgrade")
    parser.add_argument("folder", type=Path, help="a new one, where the records go")
    parser.add_argument("names", nargs="*", help=f"of runs; by default all: {', '.join(RUNS)}")
    parser.add_argument("--at-once", type=int, default=1, help="how many clusters run side by side")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - RUNS.keys():
        parser.error(f"no such run: {', '.join(unknown)}")
    names = arguments.names or list(RUNS)
    build(LAST_RELEASE)
    with ThreadPoolExecutor(arguments.at_once) as pool:
        runs = [pool.submit(perform, name, arguments.folder.resolve()) for name in names]
    return 0 if all(run.result() for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())
