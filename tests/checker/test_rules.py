"""Each rule fires on a record that is made by hand, and not on the nearest one that keeps it."""

from pathlib import Path

import pytest

from tests.checker.record import GRPC, PATHS, Code, Style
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


@pytest.mark.parametrize("lacking", [slice(1, None), slice(None)])
def test_so_must_a_part_however_empty(sketch: Sketch, lacking: slice) -> None:
    sketch.publish(2, at=10)
    sketch.read(1, at=11, partial=True, style=Style.HASTY, lacking=lacking)
    assert sketch.broken() == {"fresh"}


@pytest.mark.parametrize("marked", [False, True])
class TestOnlyTheMarkExcuses:
    """Whatever has befallen the servers and the machine."""

    @pytest.fixture(autouse=True)
    def havoc(self, sketch: Sketch) -> None:
        sketch.fault(9, 30, *NODES, "router-0", "controller-0")
        sketch.read(0, at=9, reader="auto", took=20, style=Style.STALL)

    @pytest.mark.parametrize("path", [*PATHS, GRPC])
    def test_an_older_version(self, sketch: Sketch, path: str, marked: bool) -> None:
        sketch.publish(2, at=10)
        sketch.read(1, 20, path, marked=marked)
        assert sketch.broken() == only("fresh", not marked)

    def test_a_new_clients_older_version(self, sketch: Sketch, marked: bool) -> None:
        sketch.publish(2, at=10)
        sketch.log.add("glance", time=21, start=20, path="auto", version=1, in_doubt=marked)
        assert sketch.broken() == only("fresh", not marked)

    @pytest.mark.parametrize(("at", "code"), [(20, "ok"), (9.95, "ok"), (20, "unknown_outcome")])
    def test_a_discarded_version(self, sketch: Sketch, at: float, code: str, marked: bool) -> None:
        sketch.publish(2, at=5, hold=True)
        sketch.command("discard", 2, at=10, code=code)
        sketch.read(2, at, style=Style.SNAPSHOT, marked=marked)
        assert sketch.broken() == only("fresh", (at, code, marked) == (20, "ok", False))

    @pytest.mark.parametrize("style", [Style.PATIENT, Style.SNAPSHOT])
    def test_a_dropped_model(self, sketch: Sketch, style: Style, marked: bool) -> None:
        sketch.publish(2, at=5, model=SIDE_MODEL)
        sketch.command("drop-model", None, at=10)
        sketch.read(2, 20, "side-auto", SIDE_MODEL, style=style, marked=marked)
        sketch.publish(3, at=21, model=SIDE_MODEL)
        sketch.read(3, 22, "side-auto", SIDE_MODEL, style=style)
        assert sketch.broken() == only("fresh", not marked)


@pytest.mark.parametrize("path", [*PATHS, GRPC])
@pytest.mark.parametrize(("at", "all_is_well"), [(8, True), (20, False), (31, False), (33, True)])
def test_a_mark_needs_a_recent_fault(sketch: Sketch, path: str, at: float, all_is_well: bool) -> None:
    sketch.fault(9, 30, NODE)
    sketch.read(1, at, path, marked=True)
    assert sketch.broken() == only("confident", all_is_well)


@pytest.mark.parametrize(("at", "all_is_well"), [(8, True), (13, False), (15.1, False), (15.3, True)])
def test_a_fault_excuses_marks_until_the_next_status(sketch: Sketch, at: float, all_is_well: bool) -> None:
    sketch.seconds_without_status = range(5, 15)
    sketch.fault(9, 10, *NODES)
    sketch.read(1, at, marked=True)
    assert sketch.broken() == only("confident", all_is_well)


@pytest.mark.parametrize(("lacking", "has_rows"), [(slice(1, None), True), (slice(None), False)])
def test_an_empty_part_may_always_be_marked(sketch: Sketch, lacking: slice, has_rows: bool) -> None:
    sketch.read(1, at=11, partial=True, style=Style.HASTY, lacking=lacking, marked=True)
    assert sketch.broken() == only("confident", has_rows)


@pytest.mark.parametrize(("version", "stale"), [(2, True), (3, False)])
def test_each_model_is_fresh_by_its_own_versions(sketch: Sketch, version: int, stale: bool) -> None:
    sketch.publish(2, at=10, model=SIDE_MODEL)
    sketch.publish(3, at=11, model=SIDE_MODEL)
    sketch.publish(4, at=12, hold=True)
    sketch.read(1, at=20)
    sketch.read(version, at=20, reader="side-auto", model=SIDE_MODEL)
    assert sketch.broken() == only("fresh", stale)


class TestARestore:
    """At 20 s every disk goes back to 5 s, and so loses version 2."""

    @pytest.fixture(autouse=True)
    def restore(self, sketch: Sketch) -> None:
        sketch.publish(2, at=10)
        sketch.restore(to=5, at=20)

    @pytest.mark.parametrize(("at", "stale"), [(19, True), (21, False)])
    def test_makes_the_older_version_current_again(self, sketch: Sketch, at: float, stale: bool) -> None:
        sketch.read(1, at)
        assert sketch.broken() == only("fresh", stale)

    def test_leaves_the_lost_version_stale(self, sketch: Sketch) -> None:
        sketch.publish(7, at=30)
        sketch.read(2, at=31)
        assert sketch.broken() == {"fresh"}

    def test_frees_no_number(self, sketch: Sketch) -> None:
        sketch.publish(2, at=30)
        assert "numbered" in sketch.broken()

    @pytest.mark.parametrize("number", [1, 2])
    def test_leaves_nothing_lost_to_build_on(self, sketch: Sketch, number: int) -> None:
        sketch.publish(7, at=30, changes=PATCH, base=number)
        assert sketch.broken() == only("truthful", number == 2)

    @pytest.mark.parametrize("number", [1, 2])
    def test_leaves_nothing_lost_to_roll_back_to(self, sketch: Sketch, number: int) -> None:
        sketch.publish(7, at=30, kind="rollback", to=number)
        assert sketch.broken() == only("truthful", number == 2)


# Owed lookups and deadlines.


@pytest.mark.parametrize(("cut_off", "owed"), [(NODES[:2], True), (NODES, False)])
@pytest.mark.parametrize("partial", [False, True])
def test_one_sound_replica_owes_every_row(
    sketch: Sketch, partial: bool, cut_off: tuple[str], owed: bool
) -> None:
    sketch.fault(10, 30, *cut_off)
    sketch.read(1, at=20, partial=partial, code=Code.OK if partial else Code.UNAVAILABLE)
    assert sketch.broken() == only("available", owed)


def test_no_fault_of_one_node_excuses_holding_an_owed_lookup_back(sketch: Sketch) -> None:
    sketch.fault(10, 30, NODE)
    sketch.read(1, at=20, code=Code.OVERLOADED)
    assert sketch.broken() == {"available"}


@pytest.mark.parametrize(("at", "owed"), [(8, False), (15, True), (25, False)])
def test_a_lookup_is_owed_only_while_its_model_exists(sketch: Sketch, at: float, owed: bool) -> None:
    sketch.publish(2, at=10, model=SIDE_MODEL)
    sketch.command("drop-model", None, at=20)
    sketch.retire(2, at=19.9)
    sketch.fault(5, 30, NODE)
    sketch.read(0, at, "side-auto", SIDE_MODEL, code=Code.UNAVAILABLE)
    assert sketch.broken() == only("available", owed)


@pytest.mark.parametrize("unlike", [None, "table", "fault", "style", "message"])
def test_only_servers_in_doubt_may_decline_to_deny_a_table_that_the_newest_version_lacks(
    sketch: Sketch, unlike: str | None
) -> None:
    if unlike == "table":
        sketch.publish(2, at=5)
    else:
        sketch.publish(2, at=5, changes=[Change(TABLE, "drop", (3, "int8"), 0)])
    if unlike != "fault":
        sketch.fault(10, 30, NODE)
    sketch.read(
        2,
        at=20,
        code=Code.UNAVAILABLE,
        style=Style.SNAPSHOT if unlike == "style" else Style.PATIENT,
        message=b"no reply" if unlike == "message" else b"cut off, and by their word unknown table",
    )
    assert sketch.broken() == only("available", unlike is not None)


@pytest.mark.parametrize(
    ("dropped", "remade", "kind", "excused"),
    [(3, 5, "kill", False), (3, 15, "kill", True), (3, 5, "old disk", True), (25, 27, "kill", False)],
)
def test_a_doubted_denial_must_come_from_a_version_that_may_still_be_served(
    sketch: Sketch, dropped: float, remade: float, kind: str, excused: bool
) -> None:
    sketch.publish(2, at=dropped, changes=[Change(TABLE, "drop", (3, "int8"), 0)])
    sketch.publish(3, at=remade)
    sketch.fault(10, 30, NODE, kind=kind)
    sketch.read(0, at=20, code=Code.UNAVAILABLE, message=b"cut off, and by their word unknown table")
    assert sketch.broken() == only("available", not excused)


def test_in_full_health_a_model_that_does_not_exist_must_be_denied(sketch: Sketch) -> None:
    sketch.read(0, 8, "side-auto", SIDE_MODEL, code=Code.UNAVAILABLE)
    assert sketch.broken() == {"available"}


def test_a_drop_with_no_known_outcome_excuses_no_model_that_is_seen_later(sketch: Sketch) -> None:
    sketch.command("drop-model", None, at=5, code="unknown_outcome")
    sketch.publish(2, at=10, model=SIDE_MODEL)
    sketch.fault(5, 30, NODE)
    sketch.read(0, 15, "side-auto", SIDE_MODEL, code=Code.UNAVAILABLE)
    assert sketch.broken() == {"available"}


def test_a_live_operation_excuses_no_lookup(sketch: Sketch) -> None:
    sketch.fault(10, 30, *NODES)
    sketch.log.add("operated", time=30, name="rolling restart", start=10)
    sketch.read(1, at=20, code=Code.UNAVAILABLE)
    assert sketch.broken() == {"available"}


@pytest.mark.parametrize(
    ("took_s", "busy", "slow"), [(110, False, False), (130, False, True), (130, True, False)]
)
def test_a_whole_rolling_restart_has_one_commands_time(
    sketch: Sketch, took_s: int, busy: bool, slow: bool
) -> None:
    sketch.log.add("operated", time=10 + took_s, name="rolling restart", start=10)
    assert ("operates" in sketch.judge(busy=busy).broken) == slow


@pytest.mark.parametrize(("took", "late"), [(3.5, False), (4.1, True)])
def test_no_fault_of_a_server_excuses_a_late_end(sketch: Sketch, took: float, late: bool) -> None:
    sketch.fault(10, 30, *NODES)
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
        sketch.fault(at, at + 1, "sketch-reader-auto")
    sketch.read(1, at=20, took=6, code=Code.DEADLINE_EXCEEDED)
    assert sketch.broken() == (set() if excuses else {"available", "punctual"})


def test_a_stall_excuses_nothing_unless_the_machine_is_busy(sketch: Sketch) -> None:
    sketch.read(0, at=21, reader="auto", took=1, style=Style.STALL)
    sketch.read(1, at=20, took=6, code=Code.DEADLINE_EXCEEDED)
    assert set(sketch.judge(busy=False).broken) == {"available", "punctual"}


def test_stalls_do_not_excuse_a_long_outage(sketch: Sketch) -> None:
    sketch.fault(1, 40, NODE)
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
        sketch.fault(6, 20, NODE)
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
