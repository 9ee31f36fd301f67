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
    # The servers on these machines die silently, so long into each measurement, and return on their disks.
    lost: list[str] = field(default_factory=list)
    lost_at_s: float = 15
    lost_for_s: float = 15
    extra_s: int = 0  # at the end, for late versions and for the check
    deadline_ms: float = 12
    workload: str = "kestrel"
    ids: int = 0  # if set, requests are cut to this many, for very many rankers on a slow network
    # Above 0, the step begins with this much time to publish the workload's first version. It must be the
    # current one, so a step needs this after a full run or a change of workload.
    load_s: int = 0
    holds: str = "v1"  # Or else name the workload's version that an earlier step left current.
    until: str = ""  # if set, a full run publishes no version after this one
    # If set, it publishes deltas of so many rows instead, on top of `holds`. A later step needs a new load.
    stream_rows: int = 0
    stream_every_ms: int = 1000
    lanes: int = 0  # for that publish; 0 for the planner's choice
    whole_lanes: bool = False  # each of them holds every table
    rebalance: bool = False  # instead of that publish
    rankers: int = 1  # on each of their machines
    path: str = "mixed"  # the clients' own choice; or "direct" or "routed"
    warm_up_s: int = 9  # for them to connect, too
    arrival_s: int = 0  # before that, over which their machines start one by one
    breakdown: bool = False  # also report where the time goes
    watch_replication: bool = False
    sheaf: bool = True  # False leaves the machines to the bare network.
    bare: bool = False  # experiments/bare-network runs at the same moments and rates, on this plan:
    bare_routers: bool = True  # False leaves out the wide shards' calls, which it cannot merge.
    bare_lanes: int = 3
    bare_wide_shards: int = 30
    bare_ids: int = 3980  # asked of a lane; lower it by what the rankers' caches answer

    def spans(self) -> list[tuple[int, int]]:
        """When each measurement begins and ends, in seconds from the beginning of the step."""
        first = self.load_s + (self.arrival_s + self.warm_up_s if self.sheaf else BARE_LEAD_S + 2)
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
