"""Runs the outside checker against emulated hosts, whose power cuts lose unsynced writes. It needs root."""

import argparse
import contextlib
import sys
from pathlib import Path

from tests.checker.availability import Limits
from tests.checker.check import check
from tests.checker.nemesis import GaveUpError
from tests.checker.run import Clients, Options
from tests.hosts.deployment import Deployment
from tests.hosts.faults import Faults
from tests.hosts.host import enter_namespaces, make_switch

POWER_CUTS_PER_ROUND = 2


def record(options: Options, rounds: int, ignore_syncs: bool) -> None:
    make_switch()
    (options.folder / "cluster").mkdir(parents=True)
    deployment = Deployment(options.folder / "cluster", options.shards, 3 * options.shards + 1, routers=3)
    for host in deployment.hosts:
        host.ignore_syncs = ignore_syncs
        host.boot()
    clients = Clients(deployment.service, options)
    faults = Faults(deployment, clients, options.seed)
    faults.heal()
    deployment.service.ask("init").json()
    clients.log.add("init", version=deployment.service.ask("recover").json()["next_version"])
    clients.publish_in_calm()
    with clients.reading():
        for number in range(rounds):
            for _ in range(POWER_CUTS_PER_ROUND):
                faults.cut_all_power()
            with clients.publishing(range(0)):
                faults.round()
                if number == 0:
                    faults.destroy_a_node()
            print(f"round {number + 1}: {clients.published()} publishes", flush=True)
        clients.conclude()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m tests.hosts", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, for the record and the logs")
    parser.add_argument("--rounds", type=int, default=3, help="each takes about a minute")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--ignore-syncs", action="store_true", help="a planted bug: Sheaf's syncs do nothing")
    arguments = parser.parse_args()
    if arguments.folder.exists():
        parser.error(f"{arguments.folder} exists already")
    enter_namespaces()
    options = Options(arguments.folder.absolute(), seed=arguments.seed, read_pause_us=100_000)
    with contextlib.suppress(GaveUpError):
        record(options, arguments.rounds, arguments.ignore_syncs)
    verdict = check([options.folder], Limits(options.stall_s))
    print(verdict.report(5))
    return 1 if verdict.broken else 0


if __name__ == "__main__":
    sys.exit(main())
