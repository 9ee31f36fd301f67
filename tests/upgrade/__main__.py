"""Upgrades running clusters of the last release to today's programs: python -m tests.upgrade FOLDER [NAME...]

Each run is roll.py, under the clients and the judge of one release's outside checker.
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

LAST_RELEASE = "58e08e7"


@dataclass(frozen=True)
class Run:
    options: str
    todays_clients: bool = False


RUNS = {
    "nodes-first": Run("--order shard router controller"),
    "controllers-first": Run("--order controller router shard --insecure"),
    "routers-first": Run("--order router controller shard --unnamed"),
    "controllers-last": Run("--order router shard controller --unnamed --insecure"),
    "shuffled": Run("--seed 10 --elections --unnamed --insecure"),
    "clients-first": Run("--seed 3", todays_clients=True),
    "unnamed-clients-first": Run("--order controller shard router --unnamed --insecure", todays_clients=True),
}


def build_last_release() -> Path:
    subprocess.run(
        [ROOT / "scripts" / "build-commit.sh", LAST_RELEASE, "sheaf", "sheaf-checker-reader"], check=True
    )
    return ROOT / "build" / LAST_RELEASE


def perform(name: str, folder: Path, old_tree: Path) -> bool:
    run, old_programs = RUNS[name], old_tree / "build" / "release"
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
    parser.add_argument("--old", type=Path, help=f"a built checkout of {LAST_RELEASE}; by default it is made")
    parser.add_argument("--at-once", type=int, default=1, help="how many clusters run side by side")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - RUNS.keys():
        parser.error(f"no such run: {', '.join(unknown)}")
    old_tree = (arguments.old or build_last_release()).resolve()
    with ThreadPoolExecutor(arguments.at_once) as pool:
        runs = [
            pool.submit(perform, name, arguments.folder.resolve(), old_tree)
            for name in arguments.names or RUNS
        ]
    return 0 if all(run.result() for run in runs) else 1


if __name__ == "__main__":
    sys.exit(main())
