"""Each rule fires on a record that is made by hand, and not on the nearest one that keeps it."""

from pathlib import Path

import pytest

from tests.checker.record import GRPC, PATHS, Code, Harm, Style
from tests.checker.sketch import NODES, TABLE, Sketch, rows
from tests.checker.workload import SIDE_MODEL, Change, digest, fingerprints, ids_of

NODE = NODES[0]
PATCH = [Change(TABLE, "patch", (3, "int8"), salt=9)]


@pytest.fixture(params=["default", "ctr"])
def sketch(tmp_path: Path, request: pytest.FixtureRequest) -> Sketch:
    return Sketch(tmp_path, request.param)


def only(rule: str, broken: bool = True) -> set[str]:
    return {rule} if broken else set()


# Freshness. Version 2 is confirmed at 10 s, and a lookup then gets version 1.


@pytest.mark.parametrize("path", [*PATHS, GRPC])
@pytest.mark.parametrize(("at", "stale"), [(9.999, False), (10.001, True)])
def test_the_very_next_lookup_must_be_fresh(sketch: Sketch, path: str, at: float, stale: bool) -> None:
    sketch.publish(2, at=10)
    sketch.read(1, at, path)
    assert sketch.broken() == only("fresh", stale)


@pytest.mark.parametrize(("lacking", "stale"), [(slice(1, None), True), (slice(None), False)])
def test_a_part_must_be_fresh_if_it_tells_of_one_id(sketch: Sketch, lacking: slice, stale: bool) -> None:
    sketch.publish(2, at=10)
    sketch.read(1, at=11, partial=True, style=Style.HASTY, lacking=lacking)
    assert sketch.broken() == only("fresh", stale)


@pytest.mark.parametrize(
    ("harm", "target", "start", "end", "excuses"),
    [
        (Harm.NETWORK, NODE, 9, 30, True),
        (Harm.PROCESS, NODE, 9, 19, True),
        (Harm.NETWORK, "controller-0", 9, 30, False),  # The nodes still have each other.
        (Harm.LEADERLESS, NODE, 9, 30, False),
        (Harm.DISK, NODE, 15, 30, True),
        (Harm.NETWORK, NODE, 15, 30, False),  # It had been told.
        (Harm.NETWORK, NODE, 9, 12, False),  # It is long back.
        (Harm.PROCESS, "controller-0", 9, 30, False),
        (Harm.NETWORK, "router-0", 9, 30, False),
        (Harm.NETWORK, "etcd-0", 9, 30, False),
        (Harm.NETWORK, "sketch-reader-direct/nodes", 9, 30, False),
    ],
)
def test_only_a_node_that_missed_the_publish_excuses_an_older_version(
    sketch: Sketch, harm: Harm, target: str, start: float, end: float, excuses: bool
) -> None:
    sketch.publish(2, at=10)
    sketch.fault(harm, start, end, target)
    sketch.read(1, at=20)
    assert sketch.broken() == only("fresh", not excuses)


@pytest.mark.parametrize(("harm", "target"), [(Harm.LEADERLESS, NODE), (Harm.NETWORK, "controller-0")])
def test_a_node_that_may_have_lost_the_witnesses_as_well_as_the_leader_excuses_it(
    sketch: Sketch, harm: Harm, target: str
) -> None:
    sketch.publish(2, at=10)
    sketch.fault(harm, 9, 30, target)
    sketch.fault(Harm.PROCESS, 9, 30, NODES[1])
    sketch.log.add("silent", time=30, name=NODES[1], start=9.1)
    sketch.read(1, at=20)
    assert sketch.broken() == set()


@pytest.mark.parametrize("path", ["routers", "auto", GRPC])
@pytest.mark.parametrize(("targets", "excuses"), [([NODE], False), ([NODE, "router-0"], True)])
def test_a_node_alone_excuses_no_reader_that_has_routers(
    sketch: Sketch, path: str, targets: list[str], excuses: bool
) -> None:
    sketch.publish(2, at=10)
    sketch.fault(Harm.NETWORK, 9, 30, *targets)
    sketch.read(1, 20, path)
    assert sketch.broken() == only("fresh", not excuses)


@pytest.mark.parametrize(("back_at", "excuses"), [(30, False), (19, True)])
def test_a_dead_node_excuses_no_older_version(sketch: Sketch, back_at: float, excuses: bool) -> None:
    sketch.publish(2, at=10)
    sketch.fault(Harm.PROCESS, 9, 30, NODE)
    sketch.log.add("silent", time=back_at, name=NODE, start=9.1)
    sketch.read(1, at=20)
    assert sketch.broken() == only("fresh", not excuses)


@pytest.mark.parametrize(("took", "excuses"), [(1.9, False), (2.1, True)])
def test_only_a_long_stall_excuses_an_older_version(sketch: Sketch, took: float, excuses: bool) -> None:
    sketch.read(0, at=9.6, reader="auto", took=took, style=Style.STALL)
    sketch.publish(2, at=10)
    sketch.read(1, at=11)
    assert sketch.broken() == only("fresh", not excuses)


@pytest.mark.parametrize(("version", "stale"), [(2, True), (3, False)])
def test_each_model_is_fresh_by_its_own_versions(sketch: Sketch, version: int, stale: bool) -> None:
    sketch.publish(2, at=10, model=SIDE_MODEL)
    sketch.publish(3, at=11, model=SIDE_MODEL)
    sketch.publish(4, at=12, hold=True)
    sketch.read(1, at=20)
    sketch.read(version, at=20, reader="side-auto", model=SIDE_MODEL)
    assert sketch.broken() == only("fresh", stale)


# Owed lookups and deadlines.


@pytest.mark.parametrize(("cut_off", "owed"), [(NODES[:2], True), (NODES, False)])
@pytest.mark.parametrize("partial", [False, True])
def test_one_sound_replica_owes_every_row(
    sketch: Sketch, partial: bool, cut_off: tuple[str], owed: bool
) -> None:
    sketch.fault(Harm.NETWORK, 10, 30, *cut_off)
    sketch.read(1, at=20, partial=partial, code=Code.OK if partial else Code.UNAVAILABLE)
    assert sketch.broken() == only("available", owed)


@pytest.mark.parametrize("harm", list(Harm))
def test_no_fault_of_one_node_excuses_holding_an_owed_lookup_back(sketch: Sketch, harm: Harm) -> None:
    sketch.fault(harm, 10, 30, NODE)
    sketch.read(1, at=20, code=Code.OVERLOADED)
    assert sketch.broken() == {"available"}


def test_a_live_operation_excuses_no_lookup(sketch: Sketch) -> None:
    sketch.fault(Harm.PROCESS, 10, 30, *NODES)
    sketch.log.add("operated", time=30, name="rolling restart", start=10)
    sketch.read(1, at=20, code=Code.UNAVAILABLE)
    assert sketch.broken() == {"available"}


@pytest.mark.parametrize(("took", "late"), [(3.5, False), (4.1, True)])
def test_no_fault_of_a_server_excuses_a_late_end(sketch: Sketch, took: float, late: bool) -> None:
    sketch.fault(Harm.NETWORK, 10, 30, *NODES)
    sketch.read(1, at=20, took=took, code=Code.DEADLINE_EXCEEDED)
    assert sketch.broken() == only("punctual", late)


@pytest.mark.parametrize(
    ("at", "was_paused", "excuses"), [(21, False, True), (21, True, False), (40, False, False)]
)
def test_only_a_stall_of_the_machine_at_that_time_excuses_a_lookup(
    sketch: Sketch, at: float, was_paused: bool, excuses: bool
) -> None:
    sketch.read(0, at, reader="auto", took=1, style=Style.STALL)
    if was_paused:
        sketch.fault(Harm.PROCESS, at, at + 1, "sketch-reader-auto")
    sketch.read(1, at=20, took=6, code=Code.DEADLINE_EXCEEDED)
    assert sketch.broken() == (set() if excuses else {"available", "punctual"})


def test_a_stall_excuses_nothing_unless_the_machine_is_busy(sketch: Sketch) -> None:
    sketch.read(0, at=21, reader="auto", took=1, style=Style.STALL)
    sketch.read(1, at=20, took=6, code=Code.DEADLINE_EXCEEDED)
    assert set(sketch.judge(busy=False).broken) == {"available", "punctual"}


def test_stalls_do_not_excuse_a_long_outage(sketch: Sketch) -> None:
    sketch.fault(Harm.PROCESS, 1, 40, NODE)
    for at in range(3, 30):
        sketch.read(0, at, reader="auto", took=0.5, style=Style.STALL)
        sketch.read(1, at, code=Code.UNAVAILABLE)
    assert sketch.judge(stall_s=10).broken["durable"]


@pytest.mark.parametrize("path", [*PATHS, GRPC])
@pytest.mark.parametrize("partial", [False, True])
def test_a_reader_that_gets_no_whole_answer_for_long_is_caught(
    sketch: Sketch, path: str, partial: bool
) -> None:
    for at in range(10, 30):
        sketch.read(1, at, path, partial=partial, code=Code.OK if partial else Code.UNAVAILABLE)
    assert sketch.judge(stall_s=10).broken["durable"]


# Versions that a reader should not get.


@pytest.mark.parametrize("claim", [{"hold": True}, {"model": SIDE_MODEL}])
def test_a_held_version_or_another_models_is_caught(sketch: Sketch, claim: dict[str, str]) -> None:
    sketch.publish(2, 10, **claim)
    sketch.read(2, at=20)
    assert sketch.broken() == {"apart"}


def test_an_answer_from_another_cluster_is_caught(sketch: Sketch) -> None:
    sketch.log.add("foreign", version=77)
    sketch.read(77, at=20)
    assert sketch.broken() == {"foreign"}


@pytest.mark.parametrize(("drop", "told_truly"), [("ok", True), ("conflict", False)])
def test_a_model_that_was_read_is_gone_only_after_a_drop(sketch: Sketch, drop: str, told_truly: bool) -> None:
    sketch.read(0, at=5, reader="side-auto", model=SIDE_MODEL, code=Code.NOT_FOUND)
    sketch.publish(2, at=10, model=SIDE_MODEL)
    sketch.read(2, at=11, reader="side-auto", model=SIDE_MODEL)
    sketch.command("drop-model", None, at=15, code=drop)
    sketch.read(0, at=20, reader="side-auto", model=SIDE_MODEL, code=Code.NOT_FOUND)
    assert sketch.broken() == only("explicit", not told_truly)


# What publishers are told.


def test_a_published_version_that_was_reported_as_failed_is_caught(sketch: Sketch) -> None:
    sketch.publish(2, at=10, code="unavailable")
    assert sketch.broken() == {"truthful"}


def test_a_number_that_two_publishers_were_told_is_caught(sketch: Sketch) -> None:
    sketch.publish(2, at=10)
    sketch.publish(2, at=11, kind="rebalance")
    assert "numbered" in sketch.broken()


def test_a_status_that_awaits_nodes_may_show_no_unpublished_version(sketch: Sketch) -> None:
    sketch.log.add("status", time=9, start=9, status=sketch.status(9) | {"awaited": [NODE], "retained": [77]})
    assert sketch.broken() == {"truthful"}


@pytest.mark.parametrize("healthy", [False, True])
def test_a_publish_that_is_refused_in_full_health_is_caught(sketch: Sketch, healthy: bool) -> None:
    sketch.log.add("healed", time=5, start=4)
    if not healthy:
        sketch.fault(Harm.PROCESS, 6, 20, NODE)
    sketch.publish(None, at=10, code="unavailable")
    assert sketch.broken() == only("writable", healthy)


@pytest.mark.parametrize(("cancelled_at", "undone"), [(9.4, False), (9.6, True)])
def test_a_confirmed_cancel_binds_a_retry_too(sketch: Sketch, cancelled_at: float, undone: bool) -> None:
    key = sketch.publish(2, at=10)
    sketch.log.add("attempt", time=9, key=key, start=8, code="killed", version=None, message="")
    sketch.log.add("cancel", time=cancelled_at + 0.05, key=key, start=cancelled_at, code="ok")
    assert sketch.broken() == only("truthful", undone)


@pytest.mark.parametrize(("base", "served"), [(1, True), (2, False), (3, False), (4, False), (6, False)])
def test_a_base_must_have_been_served_in_its_model(sketch: Sketch, base: int, served: bool) -> None:
    sketch.publish(2, at=10, hold=True, changes=rows(1))
    sketch.publish(3, at=11, model=SIDE_MODEL, changes=rows(1))
    sketch.publish(5, at=12, changes=PATCH, base=base)
    assert sketch.broken() == only("truthful", not served)


def test_a_rollback_to_another_models_version_is_caught(sketch: Sketch) -> None:
    sketch.publish(2, at=10, model=SIDE_MODEL)
    sketch.publish(3, at=11, kind="rollback", to=2)
    assert sketch.broken() == {"truthful"}


# Metadata.


@pytest.mark.parametrize("wrong", [None, 2, 3, 4, 5, 6])
def test_metadata_is_added_to_replaced_and_rolled_back(sketch: Sketch, wrong: int | None) -> None:
    sketch.publish(2, at=10, meta={"dense": "a"})
    sketch.publish(3, at=11, changes=PATCH, meta={"day": "b"})
    sketch.publish(4, at=12, kind="rebalance")
    sketch.publish(5, at=13, changes=rows(2), meta={"job": "c"})
    sketch.publish(6, at=14, kind="rollback", to=2)
    both = {"dense": "a", "day": "b"}
    metadata = {1: {}, 2: {"dense": "a"}, 3: both, 4: both, 5: {"job": "c"}, 6: {"dense": "a"}}
    if wrong:
        metadata[wrong] = metadata[wrong - 1] if wrong != 4 else {}
    for number, meta in metadata.items():
        sketch.show(number, at=20, meta=meta)
    assert sketch.broken() == only("exact", wrong is not None)


@pytest.mark.parametrize(("base", "allowed"), [(None, False), (3, True)])
def test_a_promotion_over_new_metadata_needs_a_base(sketch: Sketch, base: int | None, allowed: bool) -> None:
    sketch.publish(2, at=10, hold=True)
    sketch.publish(3, at=11, changes=rows(1), meta={"dense": "a"})
    sketch.publish(4, at=12, kind="promote", to=2, base=base)
    assert sketch.broken() == only("truthful", not allowed)


@pytest.mark.parametrize(
    ("salt", "meta", "right"), [(1, {}, True), (2, {}, False), (1, {"dense": "a"}, False)]
)
def test_an_export_has_the_versions_rows_and_metadata(
    sketch: Sketch, salt: int, meta: dict[str, str], right: bool
) -> None:
    (change,) = rows(salt)
    places = change.upserts()
    tables = {TABLE: digest(ids_of(TABLE)[places], fingerprints(change.rows(places)))}
    sketch.log.add("export", version=1, tables=tables, meta=meta)
    assert sketch.broken() == only("exact", not right)


# Commands.


@pytest.mark.parametrize(
    ("commands", "may_retire"),
    [
        ("pin ok", False),
        ("pin conflict", True),
        ("pin ok, unpin ok", True),
        ("pin ok, unpin unknown_outcome", True),
        ("pin ok, unpin conflict", False),
        ("pin ok, unpin ok, pin ok", False),
        ("pin ok, unpin unknown_outcome, pin ok", False),
    ],
)
def test_a_pin_holds_until_a_later_unpin_that_is_not_refused(
    sketch: Sketch, commands: str, may_retire: bool
) -> None:
    for at, command in enumerate(commands.split(", "), 3):
        action, code = command.split()
        sketch.command(action, 1, at, code)
    sketch.publish(2, at=10)
    sketch.publish(3, at=11)
    sketch.retire(1, at=20)
    assert sketch.broken() == only("durable", not may_retire)


@pytest.mark.parametrize(
    ("code", "may_apply"), [("ok", True), ("unknown_outcome", True), ("conflict", False)]
)
class TestARefusedCommandNeverApplies:
    def test_pin(self, sketch: Sketch, code: str, may_apply: bool) -> None:
        sketch.command("pin", 1, at=10, code=code)
        sketch.show(1, at=20, pinned=True)
        assert sketch.broken() == only("truthful", not may_apply)

    def test_discard(self, sketch: Sketch, code: str, may_apply: bool) -> None:
        sketch.publish(2, at=5, hold=True)
        sketch.publish(None, at=7, code="conflict", kind="promote", to=2)
        sketch.command("discard", 2, at=10, code=code)
        sketch.retire(2, at=20)
        assert sketch.broken() == only("durable", not may_apply)

    def test_drop_model(self, sketch: Sketch, code: str, may_apply: bool) -> None:
        sketch.publish(2, at=5, model=SIDE_MODEL)
        sketch.command("drop-model", None, at=10, code=code)
        sketch.retire(2, at=20)
        assert sketch.broken() == only("durable", not may_apply)
