"""A restore that is rehearsed on other machines, while the original cluster runs within their reach."""

import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.scenarios.restoring import start_stamped
from tests.scenarios.support import Cluster, new_rows, replicas

REAL = {"t": new_rows(range(10))}
SEATED = replicas(0)
SHAPE = ("--shards", 1, "--routers", 1, "--router-threads", 1, "--insecure")
GOSSIP_S = 8
STAMPED = pytest.mark.parametrize("stamped", [True])
UNSTAMPED = pytest.mark.parametrize("stamped", [False])


@pytest.fixture
def live(unstarted: Cluster) -> Cluster:
    unstarted.up(*SHAPE, "--spares", 1)
    unstarted.publish(REAL)
    return unstarted


def copy_disks(live: Cluster, copy: Cluster) -> None:
    copy.kill(*copy.processes())
    for name in copy.names("etcd", "shard"):
        copy.wipe(name)
    live.kill(*SEATED)
    for name in SEATED:
        shutil.copytree(live.data(name), copy.data(name))
    live.start(*SEATED)


@pytest.fixture
def copy(live: Cluster, stamped: bool, tmp_path: Path) -> Iterator[Cluster]:
    """With rows of its own. The spare is not restored, so the catalog keeps the live one's address."""
    (tmp_path / "copy").mkdir()
    copy = Cluster(tmp_path / "copy")
    try:
        copy.up(*SHAPE)
        copy_disks(live, copy)
        naming = re.compile(r"(?m)^cluster = .*")
        [line] = naming.findall((live.path / "client.toml").read_text())
        for file in [copy.path / "client.toml", *(copy.path / "config").glob("*.toml")]:
            file.write_text(naming.sub(line, file.read_text()))
        live.await_health()

        if stamped:
            start_stamped(copy, SEATED)
        else:
            copy.start(*copy.control_plane(), *SEATED)
            copy.ask("recover", "--next-version", 100).json()
        copy.start(*copy.names("router"))
        copy.publish({"t": new_rows(range(10))})
        yield copy
    finally:
        copy.remove()


def spare_of(live: Cluster) -> str:
    [spare] = set(live.names("shard")) - set(SEATED)
    return spare


@UNSTAMPED
def test_the_gossip_of_a_copy_changes_nothing(live: Cluster, copy: Cluster) -> None:
    for cluster in (copy, live):
        cluster.kill(*cluster.names("controller"))
        time.sleep(GOSSIP_S)
    live.start(*live.names("controller"))
    live.await_health()

    live.assert_serves(1, REAL)


@UNSTAMPED
def test_a_node_that_has_lost_its_leader_does_not_turn_to_the_copys(live: Cluster, copy: Cluster) -> None:
    live.kill(*live.names("controller"))
    time.sleep(GOSSIP_S)
    copy.kill(*copy.processes())
    live.start(*live.names("controller"))

    assert live.metric(spare_of(live), "sheaf_shard_version") == 1
    live.assert_serves(1, REAL)


def has_refused_the_copy(live: Cluster, name: str, caller: str) -> bool:
    return f"refused a caller: another cluster: {caller}" in (live.path / "logs" / f"{name}.log").read_text()


def let_the_copy_call_a_lone_spare(live: Cluster, copy: Cluster) -> None:
    """A node with no leader calls the other members as soon as it starts."""
    spare = spare_of(live)
    copy.kill(*copy.processes())
    live.kill(*live.names("shard", "controller"))
    (live.path / "logs" / f"{spare}.log").write_text("")
    live.start(spare)
    copy.start(*SEATED)
    assert eventually(
        lambda: (
            has_refused_the_copy(live, spare, "shard node") or live.metric(spare, "sheaf_shard_version") > 1
        )
    )


@STAMPED
def test_a_copy_does_not_replace_a_cluster_whose_witnesses_were_down(live: Cluster, copy: Cluster) -> None:
    let_the_copy_call_a_lone_spare(live, copy)
    assert live.metric(spare_of(live), "sheaf_shard_version") == 1
    live.start(*SEATED)
    time.sleep(GOSSIP_S)
    live.start(*live.names("controller"))

    live.await_health()
    live.assert_serves(1, REAL)


@UNSTAMPED
@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it looks as if the witnesses had moved")
def test_a_lone_spare_does_not_take_an_unstamped_copy_for_its_own(live: Cluster, copy: Cluster) -> None:
    let_the_copy_call_a_lone_spare(live, copy)
    version = live.metric(spare_of(live), "sheaf_shard_version")
    must_hold(version == 1, version)


@UNSTAMPED
def test_a_spare_that_has_does_not_pass_it_on(live: Cluster, copy: Cluster) -> None:
    let_the_copy_call_a_lone_spare(live, copy)
    live.start(*SEATED)
    time.sleep(GOSSIP_S)
    live.start(*live.names("controller"))

    assert eventually(
        lambda: [each["nodes"] for each in live.status()["other_histories"]] == [[spare_of(live)]]
    )
    assert [live.metric(name, "sheaf_shard_version") for name in SEATED] == [1, 1, 1]


@STAMPED
def test_a_copy_does_not_disturb_the_next_publish(live: Cluster, copy: Cluster) -> None:
    assert eventually(lambda: has_refused_the_copy(live, spare_of(live), "router"))
    time.sleep(GOSSIP_S)

    rows = {"t": new_rows(range(10))}
    assert live.publish(rows, "--delta") == 2
    live.assert_serves(2, rows)

    # The copy's version is now among the skipped numbers, so a reader of it would show a restore.
    live.kill(*live.processes())
    live.up()
    time.sleep(GOSSIP_S)
    live.publish(rows, "--delta")


@STAMPED
def test_a_router_that_has_lost_its_leader_does_not_turn_to_the_copys(live: Cluster, copy: Cluster) -> None:
    live.kill(*live.names("controller"))
    copy_disks(live, copy)
    start_stamped(copy, SEATED)  # Its catalog lists the live router.

    assert eventually(lambda: copy.status()["leader"])
    assert not eventually(lambda: "up" in [each["state"] for each in copy.status()["routers"]], GOSSIP_S)
    live.assert_serves(1, REAL)
