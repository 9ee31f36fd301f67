"""A restore that is rehearsed on other machines, while the original cluster runs within their reach."""

import re
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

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


def leave_the_spare_alone_with_the_copy(live: Cluster, copy: Cluster) -> None:
    """A node with no leader calls the other members as soon as it starts."""
    spare = spare_of(live)
    copy.kill(*copy.processes())
    live.kill(*live.names("shard", "controller"))
    (live.path / "logs" / f"{spare}.log").write_text("")
    live.start(spare)
    copy.start(*SEATED)


@STAMPED
def test_a_copy_does_not_replace_a_cluster_whose_witnesses_were_down(live: Cluster, copy: Cluster) -> None:
    leave_the_spare_alone_with_the_copy(live, copy)
    assert eventually(lambda: has_refused_the_copy(live, spare_of(live), "shard node"))
    assert live.metric(spare_of(live), "sheaf_shard_version") == 1
    live.start(*SEATED)
    time.sleep(GOSSIP_S)
    live.start(*live.names("controller"))

    live.await_health()
    live.assert_serves(1, REAL)


@UNSTAMPED
def test_a_lone_spare_does_not_take_an_unstamped_copy_for_its_own(live: Cluster, copy: Cluster) -> None:
    leave_the_spare_alone_with_the_copy(live, copy)

    def has_followed() -> bool:
        return live.metric(spare_of(live), "sheaf_shard_version") > 1

    assert not eventually(has_followed, GOSSIP_S)
    copy.start(*copy.control_plane())
    assert not eventually(has_followed, GOSSIP_S)
    live.start(*SEATED, *live.names("controller"))

    live.await_health()
    assert not live.status()["other_histories"]
    live.assert_serves(1, REAL)


def lead_the_spare_to_the_copy(live: Cluster, copy: Cluster) -> str:
    spare, seed = spare_of(live), copy.processes()[SEATED[0]]["address"]
    file = live.config(spare)
    file.write_text(re.sub(r"(?m)^seeds = .*", f'seeds = ["{seed}"]', file.read_text()))
    leave_the_spare_alone_with_the_copy(live, copy)
    assert eventually(lambda: live.metric(spare, "sheaf_shard_version") > 1)
    return spare


@UNSTAMPED
def test_a_spare_whose_seed_leads_it_to_the_copy_does_not_pass_that_on(live: Cluster, copy: Cluster) -> None:
    spare = lead_the_spare_to_the_copy(live, copy)
    live.start(*SEATED)
    time.sleep(GOSSIP_S)
    live.start(*live.names("controller"))

    assert eventually(lambda: [each["nodes"] for each in live.status()["other_histories"]] == [[spare]])
    assert [live.metric(name, "sheaf_shard_version") for name in SEATED] == [1, 1, 1]


@UNSTAMPED
def test_nor_if_etcd_is_lost_and_it_reports_first(live: Cluster, copy: Cluster) -> None:
    spare = lead_the_spare_to_the_copy(live, copy)
    copy.kill(*copy.processes())
    live.kill(*live.names("etcd"))
    for name in live.names("etcd"):
        live.wipe(name)
    live.start(*live.control_plane())
    assert eventually(lambda: live.ask("status").code != "unavailable" and live.status()["version"] > 1)
    live.start(*SEATED)

    assert eventually(lambda: [each["nodes"] for each in live.status()["other_histories"]] == [[spare]])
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
