"""The checker's command line. Run it from the top of the checkout: python -m tests.checker --help"""

import argparse
import dataclasses
import os
import signal
import sys
import time
import uuid
from pathlib import Path

from tests.checker.availability import Limits
from tests.checker.check import check
from tests.checker.record import EventLog
from tests.checker.run import SPLIT_SHARDS, WIND_UP, Options, run_local, run_remote
from tests.checker.service import PROGRAMS, Service

# Set for the second start of this program, inside its own namespaces.
INSIDE = "SHEAF_CHECKER_INSIDE"


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m tests.checker")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser(
        "run", help="make a local cluster, record it under faults, and check the record"
    )
    record = commands.add_parser("record", help="record this machine's clients of a new cluster elsewhere")
    note = commands.add_parser("note", help="add to a record a fault that something else applied")
    judge = commands.add_parser("check", help="check a record")

    for command in (run, record, note):
        command.add_argument("folder", type=Path, help="where the record goes")
    for command in (run, record):
        command.add_argument("--duration-s", type=float, default=0)
        for name in ("seed", "model", "readers", "publishers", "read_pause_us", "publish_pause_s"):
            default = getattr(Options, name)
            command.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    run.add_argument("--faults", type=int, default=0, help="go on until there were this many")
    run.add_argument("--publishes", type=int, default=0, help="go on until there were this many")
    run.add_argument("--disasters", type=int, default=0, help="go on until each kind has struck this often")
    run.add_argument(
        "--only", default="", metavar="PATTERN", help="leave out disasters whose names lack this"
    )
    run.add_argument(
        "--operations", type=int, default=0, help="instead of faults, do each live operation this often"
    )
    run.add_argument("--drills", action="store_true", help="first take fixed steps that chance seldom takes")
    run.add_argument("--shards", type=int, default=Options.shards)
    run.add_argument(
        "--split",
        action="store_true",
        help=f"keep to a split plan, on {SPLIT_SHARDS} shards, for mixed lookups",
    )
    run.add_argument(
        "--whole-lanes", action="store_true", help="each shard is a whole lane, and lanes come and go"
    )
    run.add_argument(
        "--rollouts",
        action="store_true",
        help="also hold, promote and pin versions, and publish diffs and a second model",
    )
    run.add_argument(
        "--online",
        action="store_true",
        help="mostly send deltas with no base and any count of copies, and roll single tables back",
    )
    run.add_argument("--erasures", action="store_true", help="also erase IDs, and lift that")
    run.add_argument("--sick", action="store_true", help="also skew clocks and fill disks; needs root")
    run.add_argument("--no-network", dest="network", action="store_false", help="network faults need root")
    record.add_argument("--cluster", type=Path, required=True, help="a client file with every right")
    record.add_argument("--name", required=True, help="this machine's, unique in the record")
    note.add_argument("targets", nargs="+", help="the names of the servers and readers that it touched")
    note.add_argument("--kind", default="outside fault")
    note.add_argument("--start", type=float, required=True, help="Unix time")
    note.add_argument("--end", type=float, default=time.time(), help="Unix time; by default, now")
    judge.add_argument("folders", type=Path, nargs="+")
    judge.add_argument("--skew-s", type=float, default=0, help="the most that the machines' clocks differed")
    judge.add_argument("--examples", type=int, default=5, help="how many to print of each violation")
    for command in (run, judge):
        command.add_argument(
            "--stall-s", type=float, default=Options.stall_s, help="the longest wait for an answer"
        )
        command.add_argument(
            "--busy", action="store_true", help="excuse what a stall of the machine explains"
        )
    return parser


def _judge(folders: list[Path], arguments: argparse.Namespace) -> int:
    limits = Limits(arguments.stall_s, getattr(arguments, "skew_s", 0), arguments.busy)
    verdict = check(folders, limits)
    print(verdict.report(getattr(arguments, "examples", 5)))
    return 1 if verdict.broken else 0


def main() -> int:
    parser = _parser()
    arguments = parser.parse_args()
    if arguments.command == "check":
        return _judge(arguments.folders, arguments)
    arguments.folder.mkdir(parents=True, exist_ok=True)
    if arguments.command == "note":
        log, fault = EventLog(arguments.folder, "noted"), uuid.uuid4().hex
        log.add("fault", time=arguments.start, id=fault, kind=arguments.kind, targets=arguments.targets)
        log.add("lifted", time=arguments.end, faults=[fault])
        return 0

    given = {field.name for field in dataclasses.fields(Options)} & vars(arguments).keys()
    options = Options(**{name: getattr(arguments, name) for name in given})
    if options.split and options.whole_lanes:
        parser.error("--split and --whole-lanes are different plans")
    if options.split:
        options.shards = SPLIT_SHARDS
    if options.operations:
        if options.duration_s or options.faults or options.publishes or options.disasters:
            parser.error("--operations sets the length of the run, and applies no faults")
        if options.rollouts or options.sick or options.drills:
            parser.error("--operations goes with none of --rollouts, --sick and --drills")
        options.network = False
    if (options.folder / f"{options.name}.requests").exists():
        parser.error(f"{options.folder} holds a record already")
    signal.signal(signal.SIGTERM, lambda *_: WIND_UP.set())
    if arguments.command == "record":
        run_remote(Service(arguments.cluster, options.model), options)
        return 0
    enter = ["unshare", "--mount"] if options.sick else []
    enter += [str(PROGRAMS / "sheaf-faults"), "enter"] if options.network else []
    if enter and INSIDE not in os.environ:
        os.execvpe(enter[0], [*enter, sys.executable, *sys.orig_argv[1:]], os.environ | {INSIDE: "1"})
    run_local(options)
    return _judge([options.folder], arguments)


if __name__ == "__main__":
    sys.exit(main())
