"""One measurement on separate machines, and its timetable."""

from dataclasses import dataclass, field

PROBE_GAP_S = 4  # as sheaf-bench has it
BARE_LEAD_S = 3  # in which it connects and warms up
WIND_DOWN_S = 3
FULL_RUN_WIND_DOWN_S = 6  # for the last version to reach everyone, and for the check
LOST_SERVERS_WIND_DOWN_S = 15  # The publisher's generator waits for their counters.


@dataclass
class Step:
    name: str
    rates: list[int] = field(default_factory=list)  # requests/s in all: a probe at each
    probe_s: int = 6  # A probe has the workload's pauses, and none of its other trouble.
    full_run: bool = False  # at the first rate, instead of probes
    run_s: int = 60  # A full run's versions are spread over this time. Its faults repeat every minute.
    faults: bool = True
    extra_s: int = 0  # at the end, for late versions and for the check
    deadline_ms: float = 12
    workload: str = "kestrel"
    ids: int = 0  # if set, requests are cut to this many, for very many rankers on a slow network
    # Above 0, the step begins with this much time to publish the workload's first version. It must be the
    # current one, so a step needs this after a full run or a change of workload.
    load_s: int = 0
    holds: str = "v1"  # Or else name the workload's version that an earlier step left current.
    lanes: int = 0  # for that publish; 0 for the planner's choice
    rebalance: bool = False  # instead of that publish
    rankers: int = 1  # on each of their machines
    path: str = "mixed"  # the clients' own choice; or "direct" or "routed"
    warm_up_s: int = 9  # for them to connect, too
    watch_replication: bool = False
    bare: bool = False  # experiments/bare-network runs instead of Sheaf, on the mixed path of this plan:
    bare_lanes: int = 3
    bare_wide_shards: int = 30
    bare_ids: int = 3820  # asked of a lane; the ranker's cache answers the rest

    def spans(self) -> list[tuple[int, int]]:
        """When each measurement begins and ends, in seconds from the beginning of the step."""
        first = self.load_s + (BARE_LEAD_S + 2 if self.bare else self.warm_up_s)
        length = self.run_s if self.full_run else self.probe_s
        starts = (first + index * (length + PROBE_GAP_S) for index in range(len(self.rates)))
        return [(start, start + length) for start in starts]

    def length_s(self) -> int:
        if not self.rates:
            return self.load_s
        end = self.spans()[-1][1] + self.extra_s
        if self.watch_replication:
            return end + LOST_SERVERS_WIND_DOWN_S
        return end + (FULL_RUN_WIND_DOWN_S if self.full_run else WIND_DOWN_S)
