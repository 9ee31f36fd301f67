"""Every server and every plain-text client names its cluster, so none takes another cluster for its own."""

import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.checker.service import Service, eventually, finish, spawn
from tests.scenarios.support import Cluster, assert_refused, new_rows

SHAPE = "--shards", 1, "--routers", 0, "--insecure"
ASKS_FOR_NAME = "invalid_argument", "cluster's name"


@pytest.fixture
def foreign(tmp_path: Path) -> Iterator[Cluster]:
    """Another cluster, at version 1."""
    cluster = Cluster(tmp_path / "foreign")
    cluster.up(*SHAPE)
    cluster.publish({"t": new_rows(range(10))})
    yield cluster
    cluster.remove()


def remove_name(file: Path) -> None:
    file.write_text(re.sub(r"(?m)^cluster = .*\n", "", file.read_text()))


def misdirected_client(folder: Path, foreign: Cluster, name: str) -> Service:
    """Its addresses have all passed to `foreign`."""
    file = Path(shutil.copy(foreign.path / "client.toml", folder))
    remove_name(file)
    file.write_text((f"cluster = '{name}'\n" if name else "") + file.read_text())
    return Service(file)


def test_a_reader_does_not_bind_to_a_foreign_seed(tmp_path: Path, foreign: Cluster) -> None:
    for name, *refusal in ("", *ASKS_FOR_NAME), ("ads", "unavailable", "another cluster"):
        assert_refused(misdirected_client(tmp_path, foreign, name).ask("lookup", "--direct", "t=1"), *refusal)


def test_a_publish_does_not_go_to_a_foreign_leader(tmp_path: Path, foreign: Cluster) -> None:
    version = foreign.folder({"t": new_rows(range(10))})
    for name, *refusal in ("", *ASKS_FOR_NAME), ("ads", "permission_denied", "another cluster"):
        assert_refused(misdirected_client(tmp_path, foreign, name).ask("publish", version), *refusal)
    assert foreign.status()["version"] == 1


def test_a_publish_finds_its_own_leader_among_foreign_controllers(
    unstarted: Cluster, foreign: Cluster
) -> None:
    unstarted.up(*SHAPE)
    both = [c.processes()[name]["address"] for c in (foreign, unstarted) for name in c.names("controller")]
    file = unstarted.path / "client.toml"
    file.write_text(re.sub(r"(?m)^controllers = .*$", f"controllers = {both}", file.read_text()))
    assert unstarted.publish({"t": new_rows(range(10))}) == 1
    assert foreign.status()["version"] == 1


def test_no_plain_text_server_starts_without_a_name(unstarted: Cluster) -> None:
    unstarted.up("--shards", 1, "--routers", 1, "--router-threads", 1, "--insecure")
    for server in "shard-0-0", "router-0", "controller-0":
        unstarted.kill(server)
        remove_name(unstarted.config(server))
        assert_refused(unstarted.manage("start", server), "unavailable", "cluster's name")


def make_certificates(folder: Path) -> str:
    """The name of their cluster, if any."""
    finish(spawn("certs", "--dir", folder, "--json")).json()
    subject = subprocess.check_output(["openssl", "x509", "-noout", "-subject", "-in", folder / "node.pem"])
    return "".join(re.findall(r"cluster:([\w-]+)", subject.decode()))


def test_each_new_set_of_certificates_draws_a_name_and_keeps_it(tmp_path: Path) -> None:
    name = make_certificates(tmp_path / "a")
    assert name not in ("", make_certificates(tmp_path / "b"))
    (tmp_path / "a/node.pem").unlink()
    assert make_certificates(tmp_path / "a") == name


def test_a_server_takes_its_name_from_its_file_or_its_certificate(unstarted: Cluster) -> None:
    cluster, certs = unstarted, unstarted.path / "certs"
    cluster.up("--shards", 1, "--routers", 0)
    cluster.kill("shard-0-0", "shard-0-1")
    remove_name(cluster.config("shard-0-0"))
    cluster.start("shard-0-0")

    cluster.kill("shard-0-0")
    for file in {certs / "cluster-name", *certs.glob("*.pem")} - {certs / "ca.pem"}:
        file.unlink()
    assert make_certificates(certs) == ""  # as when an older set is renewed
    cluster.start("shard-0-1")
    assert_refused(cluster.manage("start", "shard-0-0"), "unavailable", "cluster's name")


@pytest.mark.parametrize("named", [True, False])
def test_a_new_cluster_neither_serves_nor_changes_an_earlier_clusters_disk(
    unstarted: Cluster, named: bool
) -> None:
    """Both had the same addresses."""
    cluster, node = unstarted, "shard-0-0"
    cluster.up("--shards", 1, "--spares", 1, "--routers", 1, "--router-threads", 1, "--insecure")
    cluster.publish({"t": new_rows(range(10))})
    cluster.await_health()
    cluster.kill(*cluster.processes())
    for name in set(cluster.names("etcd", "shard")) - {node}:
        cluster.wipe(name)
    for file in [cluster.path / "client.toml", *(cluster.path / "config").iterdir()]:
        file.write_text(re.sub(r"(?m)^cluster = .*$", "cluster = 'second'", file.read_text()))
    if not named:
        remove_name(cluster.config(node))

    def files() -> dict[str, bytes]:
        return {file.name: file.read_bytes() for file in cluster.data(node).iterdir()}

    before = files()
    cluster.start(*set(cluster.processes()) - {node})
    assert (cluster.manage("start", node).code == "ok") == named
    assert not named or eventually(lambda: [each["name"] for each in cluster.status()["foreign"]] == [node])
    assert cluster.lookup({"t": [1]}).code != "ok"

    assert cluster.ask("init").json()["name"] == "second"
    tables = {"t": new_rows(range(10))}
    cluster.assert_serves(cluster.publish(tables), tables)
    assert files() == before
