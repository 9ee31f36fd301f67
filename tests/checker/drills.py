"""Fixed steps, for moments that random faults meet too seldom. The usual rules judge them.

Readers run throughout. No other publisher does, since its versions would hide what a step brings about.
"""

import time
from collections.abc import Callable
from typing import Any

from tests.checker.nemesis import Nemesis
from tests.checker.publishers import Publisher
from tests.checker.record import PATHS, EventLog
from tests.checker.service import seats_of

CUT_OVERS = 4
# Far longer than a client holds a newer answer back, and shorter than the longest asynchronous deadline.
LATENESS_MS = 300
# Long enough for the gRPC reader to come back to a router that has failed.
SURVIVAL_S = 3


class Drills:
    def __init__(self, nemesis: Nemesis, publisher: Publisher, log: EventLog) -> None:
        self._nemesis = nemesis
        self._publisher = publisher
        self._log = log

    def perform_all(self, network: bool) -> None:
        drills: dict[str, Callable[[dict[str, Any]], bool]] = {"unserved base": self._name_unserved_base}
        drills |= {"late answers": self._overtake_answers} if network else {}
        drills |= {"crash at a confirmation": self._crash_at_confirmation}
        drills |= {"stale survivors": self._leave_stale_survivors}
        drills |= {"rewritten parts": self._rewrite_parts}
        status = self._nemesis.heal()
        for name, drill in drills.items():
            if drill(status):
                self._log.add("drill", name=name)
            self._nemesis.lift()
            status = self._nemesis.heal()

    # Each starts from full health, and returns whether it came about.

    def _name_unserved_base(self, _: dict[str, Any]) -> bool:
        return self._publisher.build_on_discarded_version()

    def _overtake_answers(self, status: dict[str, Any]) -> bool:
        self._nemesis.delay_answers(seats_of(status)[0], LATENESS_MS)
        return all(self._publisher.publish_little() for _ in range(CUT_OVERS))

    def _crash_at_confirmation(self, _: dict[str, Any]) -> bool:
        """Whatever a node writes next may make up for a write that it left out."""
        nodes = self._nemesis.cluster.names("shard")
        published = self._publisher.publish_little()
        self._nemesis.crash("kill every node", *nodes)
        return published

    def _leave_stale_survivors(self, _: dict[str, Any]) -> bool:
        """They miss a publish, a discard and a drop, and are then all that is left but for the routers."""
        nemesis, publisher = self._nemesis, self._publisher
        held, side = publisher.hold_little(), publisher.publish_side_model()
        if not (held and side):
            return False
        survivors = [seats[0] for seats in seats_of(nemesis.heal())]
        nemesis.crash("kill one replica of every shard", *survivors)
        published = publisher.publish_little()
        publisher.discard(held)
        publisher.drop_side_model(force=True)
        nemesis.crash("kill everything", *nemesis.cluster.processes())
        nemesis.start(*survivors, *nemesis.cluster.names("router"))
        if not nemesis.readers.glance_on_every_path():
            return False
        for path in PATHS:
            nemesis.readers.audit(held, path)
            nemesis.readers.audit(side, path)
        time.sleep(SURVIVAL_S)
        return published

    def _rewrite_parts(self, _: dict[str, Any]) -> bool:
        """Each is written with other rows first."""
        if not self._publisher.publish_little(parts=2):
            return False
        self._nemesis.readers.audit(self._publisher.last_number, "direct")
        return True
