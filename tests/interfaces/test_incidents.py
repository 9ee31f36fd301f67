"""What an operator asks during an incident: who changed what, and who is reading."""

import json
import os
import re
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import sheaf
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.reading import reading
from tests.interfaces.support import DEADLINE_MS, SHEAF, Cluster, run, running_cluster, wait_until

ROWS = np.arange(200, dtype=np.uint8).reshape(100, 2)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("incidents") / "cluster"
    with running_cluster(folder, "--shards", 1, "--routers", 1) as started:
        sheaf.publish(started, {"t": ROWS})
        yield started


def config_for(cluster: Cluster, name: str, right: str, path: str | None = None) -> Path:
    run(SHEAF, "certs", "--dir", cluster.folder / "certs", "--name", name, "--right", right)
    text = (cluster.folder / "client.toml").read_text().replace("certs/admin", f"certs/{name}")
    config = cluster.folder / f"{name}.toml"
    config.write_text(text + (f'path = "{path}"\ncache_bytes = 0\n' if path else ""))
    return config


def ask(cluster: Cluster, *command: object) -> Any:
    return json.loads(run(SHEAF, *command, "--cluster", cluster.folder, "--json"))


def await_caller(cluster: Cluster, name: str, *positive: str) -> dict[str, Any]:
    found: dict[str, Any] = {}

    def is_listed() -> bool:
        found.update(next((row for row in ask(cluster, "clients")["clients"] if row["name"] == name), {}))
        return bool(found) and all(found[key] > 0 for key in positive)

    wait_until(is_listed)
    return found


def test_history_names_who_did_what_and_outlives_the_leader(cluster: Cluster) -> None:
    trainer = config_for(cluster, "trainer", "publish")
    made = sheaf.publish(trainer, {"extra": ROWS}, label="run 7")
    sheaf.publish(trainer, drop=["extra"])
    ask(cluster, "rollback", "--to", made)
    leader = cluster.status()["leader"]
    run(SHEAF, "cluster", "stop", "--dir", cluster.folder, "--kill", leader)
    events = [(event["who"], event["action"], event["detail"]) for event in ask(cluster, "history")]
    run(SHEAF, "cluster", "start", "--dir", cluster.folder, leader)
    assert events[-3:] == [
        ("trainer@127.0.0.1", "publish", "replaced extra (run 7)"),
        ("trainer@127.0.0.1", "drop", "dropped extra"),
        ("admin@127.0.0.1", "rollback", f"to version {made} (run 7)"),
    ]


@pytest.mark.parametrize("path", ["direct", "routers"])
def test_a_limit_falls_on_one_caller_and_says_so(cluster: Cluster, path: str) -> None:
    name = f"greedy-{path}"
    config = config_for(cluster, name, "read", path)
    with reading(config, {"t": range(100)}) as greedy, sheaf.Client(cluster) as modest:
        seen = await_caller(cluster, name, "lookups_per_s", "calls_per_s", "busiest_ids_per_s")
        assert seen["releases"] == [run(SHEAF, "--version").split()[1]]
        assert (seen["hosts"], seen["limit_ids_per_s"]) == (["127.0.0.1"], None)

        own_doing = [str(SHEAF), "limit", "--cluster", str(config), name, "--none"]
        assert "permission_denied" in subprocess.run(own_doing, capture_output=True, text=True).stderr
        ask(cluster, "limit", name, "--ids-per-s", 10)
        seen = await_caller(cluster, name, "failed_lookups_per_s", "refusals_per_s")
        assert seen["limit_ids_per_s"] == 10
        assert f"{name} is over the limit" in seen["last_error"]["message"]
        assert all(f"{name} is over the limit" in error for error in greedy.errors.copy())
        assert modest.lookup({"t": range(100)}, deadline_ms=DEADLINE_MS).complete

        ask(cluster, "limit", name, "--none")
        wait_until(lambda: await_caller(cluster, name, "lookups_per_s")["failed_lookups_per_s"] == 0)


def test_grpc_callers_are_listed_and_limited(cluster: Cluster, tmp_path: Path) -> None:
    ask(cluster, "limit", "reader", "--ids-per-s", 0)
    caller = Caller(cluster, load_messages(tmp_path), cluster.certificate("reader"))
    with caller.channel:
        wait_until(lambda: "over the limit" in caller.failure(("none", [0]), min_version=0))
        assert caller.failure(("t", [0]), min_version=0).startswith("RESOURCE_EXHAUSTED")
    seen = await_caller(cluster, "reader")
    assert (seen["releases"], seen["hosts"]) == (["grpc"], ["127.0.0.1"])


def test_failures_that_no_server_causes_are_listed_too(cluster: Cluster, tmp_path: Path) -> None:
    with reading(config_for(cluster, "mistaken", "read"), {"no_such_table": [1]}):
        seen = await_caller(cluster, "mistaken", "failed_lookups_per_s")
    assert "no_such_table" in seen["last_error"]["message"]

    name = (cluster.folder / "certs/cluster-name").read_text().strip()
    run(SHEAF, "certs", "--dir", tmp_path, "--cluster-name", name)
    text = (cluster.folder / "client.toml").read_text().replace("certs/admin", f"{tmp_path}/admin")
    (cluster.folder / "stranger.toml").write_text(text)
    with pytest.raises(sheaf.SheafError):
        sheaf.Client(cluster.folder / "stranger.toml")
    assert await_caller(cluster, "127.0.0.1")["last_error"]["code"] == "permission_denied"


@pytest.mark.parametrize("command", ["explain t=1", "plan"])
def test_a_publisher_is_told_that_it_lacks_the_right(cluster: Cluster, command: str) -> None:
    config = config_for(cluster, f"no-{command.split()[0]}", "publish")
    refused = subprocess.run([SHEAF, *command.split(), "--cluster", config], capture_output=True, text=True)
    assert "permission_denied" in refused.stderr
    ask(cluster, *command.split())


def test_a_router_warns_once_that_a_grpc_callers_certificate_ends_soon(
    cluster: Cluster, tmp_path: Path
) -> None:
    messages = load_messages(tmp_path)
    for name, days in (("ending", 1), ("lasting", 30)):
        run(
            SHEAF,
            "certs",
            "--dir",
            cluster.folder / "certs",
            "--name",
            name,
            "--right",
            "read",
            "--days",
            days,
        )
    for name in ("lasting", "ending", "ending"):
        caller = Caller(cluster, messages, cluster.certificate(name))
        with caller.channel:
            caller.lookup(("t", [1]), min_version=0)

    def warned() -> list[str]:
        return re.findall(
            r"gRPC caller (\w+), .* expires", (cluster.folder / "logs/router-0.log").read_text()
        )

    wait_until(lambda: bool(warned()))
    assert warned() == ["ending"]


def test_sighup_ends_no_server(cluster: Cluster) -> None:
    before = cluster.processes()
    for process in before:
        if process["role"] != "etcd":
            os.kill(process["pid"], signal.SIGHUP)
    sheaf.publish(cluster, {"t": ROWS})
    assert cluster.processes() == before


def test_one_seed_that_fails_tls_does_not_stop_a_new_client(cluster: Cluster) -> None:
    # etcd is under another authority.
    seeds = [cluster.processes(role)[0]["address"] for role in ("etcd", "shard")]
    config = config_for(cluster, "newcomer", "read", "direct")
    config.write_text(re.sub(r"seeds = \[[^]]*\]", f"seeds = {json.dumps(seeds)}", config.read_text()))
    for _ in range(50):
        sheaf.Client(config).close()


def test_a_limit_of_zero_refuses_an_export(cluster: Cluster, tmp_path: Path) -> None:
    def export() -> str:
        folder = tempfile.mkdtemp(dir=tmp_path)
        command = [str(SHEAF), "export", "--cluster", str(cluster.folder), f"{folder}/export"]
        return subprocess.run(command, capture_output=True, text=True).stderr

    ask(cluster, "limit", "admin", "--ids-per-s", 0)
    try:
        wait_until(lambda: "admin is over the limit" in export())
    finally:
        ask(cluster, "limit", "admin", "--none")
