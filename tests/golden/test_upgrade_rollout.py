"""Today's programs, started on a cluster that an earlier release stored in the middle of a rollout."""

import base64
import json
import sys
import tarfile
from pathlib import Path

import pytest

from tests.checker.service import eventually
from tests.golden import rollout_contents as contents
from tests.golden.contents import Publish, rows
from tests.golden.rollout_contents import PUBLISHES, RETAINED
from tests.golden.test_upgrade import restore_etcd
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster, Tables, assert_refused

EVER_WRITTEN = range(900)


def assert_has(cluster: Cluster, version: int, model: str, tables: Tables, meta: dict[str, str]) -> None:
    cluster.assert_serves(version, tables, "--model", model, "--version", version, gone=EVER_WRITTEN)
    listed = {each["version"]: each for each in cluster.ask("versions", "--model", model).json()}
    assert listed[version]["meta"] == meta
    assert listed[version]["pinned"] == (version == contents.PINNED)


def assert_keys_are_remembered(cluster: Cluster, scratch: Path) -> None:
    for version in (1, 2, 3, 4, 5, 8, 9):
        step = PUBLISHES[version]
        reply = cluster.ask("publish", *step.options, step.write(scratch / f"v{version}"))
        assert reply.json()["version"] == version
    assert cluster.ask("rollback", *contents.ROLLBACK).json()["version"] == 6
    other = Publish(PUBLISHES[4].options, {"user": rows("user", range(490, 510), 11)})
    assert_refused(cluster.ask("publish", *other.options, other.write(scratch / "other")), "conflict", "two")
    assert cluster.status()["retained"] == list(RETAINED)


def carry_on(cluster: Cluster, scratch: Path) -> dict[int, tuple[str, Tables, dict[str, str]]]:
    """A delta on a stored version, both promotions, and a rollback to the pinned version."""
    delta = Publish(("--delta", "--base", "4"), {"user": rows("user", [0, 600], 12)})
    patched = cluster.ask("publish", *delta.options, delta.write(scratch / "delta")).json()["version"]
    made = {patched: ("default", delta.applied_to(RETAINED[4][1]), RETAINED[4][2])}
    for command, source in (("promote", 8), ("promote", 9), ("rollback", contents.PINNED)):
        version = cluster.ask(command, "--model", RETAINED[source][0], "--to", source).json()["version"]
        made[version] = RETAINED[source]
        assert_has(cluster, version, *made[version])
    assert min(made) > max(RETAINED)
    return made


def upgrade(scratch: Path, release: str, etcd: str) -> None:
    set_up_namespaces()
    with tarfile.open(contents.ARCHIVES[release]) as archive:
        archive.extractall(scratch, filter="data")
    cluster = Cluster(scratch)
    if etcd == "intact":
        saved = json.loads((scratch / contents.ETCD_KEYS).read_text())
        restore_etcd(cluster, {base64.b64decode(k).decode(): base64.b64decode(v) for k, v in saved.items()})
    cluster.up()
    cluster.await_health()

    for version, stored in RETAINED.items():
        assert_has(cluster, version, *stored)
    cluster.assert_serves(4, RETAINED[4][1])
    cluster.assert_serves(6, RETAINED[6][1], "--model", "ctr")
    assert cluster.lookup({"tag": [1]}, "--model", "gone").code == "not_found"
    assert_keys_are_remembered(cluster, scratch)
    if release != "6ff5b9c":  # which did not mark them
        dropped = cluster.ask("publish", *PUBLISHES[7].options, PUBLISHES[7].write(scratch / "v7"))
        assert_refused(dropped, "conflict", "dropped")
    assert eventually(lambda: "upgrade" not in str(cluster.status()["warnings"]))
    made = carry_on(cluster, scratch)

    cluster.kill(*cluster.processes())
    cluster.up()
    cluster.await_health()
    for version, stored in (made | {contents.PINNED: RETAINED[contents.PINNED]}).items():
        assert_has(cluster, version, *stored)
    cluster.remove()


@pytest.mark.parametrize("etcd", ["intact", "lost"])
@pytest.mark.parametrize("release", contents.ARCHIVES)
def test_stored_models_holds_and_pins_open_whole(tmp_path: Path, release: str, etcd: str) -> None:
    run_in_namespaces("tests.golden.test_upgrade_rollout", tmp_path, release, etcd)


if __name__ == "__main__":
    upgrade(Path(sys.argv[1]), sys.argv[2], sys.argv[3])
