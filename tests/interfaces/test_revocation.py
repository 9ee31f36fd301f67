"""`sheaf certs --revoke`, on running clusters."""

import queue
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import grpc
import numpy as np
import pytest

import sheaf
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.support import DEADLINE_MS, PATIENCE_S, SHEAF, Cluster, run, running_cluster, wait_until
from tests.interfaces.test_authorities import append, make_authority

ROWS = {"t": np.ones((2, 4), np.uint8)}
PATHS: tuple[Literal["direct", "routers"], ...] = ("direct", "routers")


def revoke(certs: Path, *files: Path) -> subprocess.CompletedProcess[str]:
    flags = [f"--revoke={file}" for file in files]
    return subprocess.run(
        [SHEAF, "certs", "--dir", certs, *flags], capture_output=True, text=True, check=False
    )


def reads(client: sheaf.Client) -> bool:
    try:
        return bool(client.lookup({"t": [1]}, deadline_ms=DEADLINE_MS)["t"].all())
    except sheaf.SheafError:
        return False


def is_refused(caller: Caller) -> bool:
    try:
        caller.lookup(("t", [1]), min_version=0)
    except grpc.RpcError as error:
        return bool(error.code() == grpc.StatusCode.UNAVAILABLE)
    return False


def reloads(cluster: Cluster) -> list[int]:
    names = [process["name"] for process in cluster.processes() if process["role"] != "etcd"]
    return [(cluster.folder / "logs" / f"{name}.log").read_text().count("reloaded") for name in names]


def revoke_everywhere(cluster: Cluster, file: Path) -> None:
    before = reloads(cluster)
    assert revoke(cluster.folder / "certs", file).returncode == 0
    wait_until(lambda: all(now > then for now, then in zip(reloads(cluster), before, strict=True)))


def test_a_key_that_was_replaced_and_revoked_reads_no_more(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, ROWS)
        # The copy never gets the list, so only the servers can stop it.
        old = Path(shutil.copytree(cluster.folder / "certs", tmp_path / "old/certs"))
        settings = (cluster.folder / "client.toml").read_text().replace(str(cluster.folder), str(old.parent))
        (old_file := old.parent / "client.toml").write_text(settings)
        messages, pair = load_messages(tmp_path), (old / "admin.pem", old / "admin.key")
        caller = Caller(cluster, messages, pair)
        thieves = [sheaf.Client(old_file, path=path) for path in PATHS]
        owners = [sheaf.Client(cluster, path=path) for path in PATHS]
        assert all(map(reads, thieves + owners))
        assert not is_refused(caller)

        cluster.certificate("admin")[0].unlink()
        run(SHEAF, "certs", "--dir", cluster.folder / "certs")
        revoke_everywhere(cluster, pair[0])

        def only_owners_read() -> bool:
            assert all(map(reads, owners))
            return not any(map(reads, thieves))

        assert is_refused(caller)
        assert is_refused(Caller(cluster, messages, pair))
        wait_until(only_owners_read)
        with pytest.raises(sheaf.SheafError, match="revoked"):
            sheaf.publish(old_file, ROWS)
        assert not is_refused(Caller(cluster, messages, cluster.certificate("admin")))
        assert sheaf.publish(cluster, ROWS) == 2


def test_grpc_calls_that_began_before_a_revocation_end_with_it(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, ROWS)
        messages = load_messages(tmp_path)
        asker, watcher = (Caller(cluster, messages, cluster.certificate("reader")) for _ in range(2))
        requests: queue.Queue[bytes | None] = queue.Queue()
        begun = asker.channel.stream_unary("/sheaf.v1.Sheaf/Lookup").future(iter(requests.get, None))
        assert not is_refused(asker)  # behind the other call's headers
        watch = watcher.channel.unary_stream("/grpc.health.v1.Health/Watch")(b"", timeout=PATIENCE_S / 2)
        next(watch)

        revoke_everywhere(cluster, cluster.certificate("reader")[0])
        requests.put(asker.request(("t", [1]), min_version=0).SerializeToString())
        requests.put(None)
        assert begun.code() == grpc.StatusCode.UNAVAILABLE
        with pytest.raises(grpc.RpcError) as ended:
            list(watch)
        assert ended.value.code() == grpc.StatusCode.UNAVAILABLE


def test_a_revoked_server_is_passed_over_and_does_not_start(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, ROWS)
        routed, default = sheaf.Client(cluster, path="routers"), sheaf.Client(cluster)
        assert reads(routed)
        revoke_everywhere(cluster, cluster.certificate("router")[0])
        wait_until(lambda: not reads(routed))
        assert reads(default)
        name = cluster.processes("router")[0]["name"]
        run(SHEAF, "cluster", "stop", "--dir", cluster.folder, name)
        with pytest.raises(AssertionError, match="is revoked"):
            run(SHEAF, "cluster", "start", "--dir", cluster.folder, name)


def test_a_nodes_key_runs_no_other_server(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        for role in ("router", "controller"):
            name = cluster.processes(role)[0]["name"]
            run(SHEAF, "cluster", "stop", "--dir", cluster.folder, name)
            for stolen, file in zip(cluster.certificate("node"), cluster.certificate(role), strict=True):
                shutil.copy(stolen, file)
            with pytest.raises(AssertionError, match=f"lacks the {role} right"):
                run(SHEAF, "cluster", "start", "--dir", cluster.folder, name)


def test_revocations_add_up_and_mistakes_change_nothing(tmp_path: Path) -> None:
    certs, other = tmp_path / "certs", tmp_path / "other"
    for folder in (certs, other):
        run(SHEAF, "certs", "--dir", folder)
    files = [certs / f"{name}.pem" for name in ("reader", "publisher", "router", "node")]
    with ThreadPoolExecutor() as pool:
        assert [done.returncode for done in pool.map(lambda file: revoke(certs, file), files)] == [0] * 4
    trusted = (certs / "ca.pem").read_text()
    listed = run("openssl", "storeutl", "-crls", "-text", "-noout", certs / "ca.pem")
    for file in files:
        assert (
            run("openssl", "x509", "-serial", "-noout", "-in", file).strip().removeprefix("serial=") in listed
        )

    assert revoke(certs, *files).returncode == 0
    for file, cause in [
        (other / "reader.pem", "not signed by the authority"),
        (certs / "ca.pem", "an authority's own"),
        (certs / "admin.key", "cannot read"),
        (certs / "absent.pem", "absent.pem"),
    ]:
        assert cause in revoke(certs, certs / "admin.pem", file).stderr
    assert "for etcd" in revoke(certs / "etcd", certs / "etcd/controller.pem").stderr
    assert (certs / "ca.pem").read_text() == trusted
    run(SHEAF, "certs", "--dir", certs, "--name", "later", "--right", "read")


def test_a_damaged_list_is_not_passed_over(cluster: Cluster, tmp_path: Path) -> None:
    certs = Path(shutil.copytree(cluster.folder / "certs", tmp_path / "certs"))
    settings = (cluster.folder / "client.toml").read_text().replace(str(cluster.folder), str(tmp_path))
    (tmp_path / "client.toml").write_text(settings)
    assert revoke(certs, certs / "reader.pem").returncode == 0
    lines = (certs / "ca.pem").read_text().splitlines(keepends=True)
    (certs / "ca.pem").write_text("".join(lines[:-3] + lines[-2:]))
    with pytest.raises(sheaf.SheafError, match="revocation list is damaged"):
        sheaf.Client(tmp_path / "client.toml")


def test_an_authority_with_a_unit_in_its_name_does_not_revoke_itself(tmp_path: Path) -> None:
    certs = make_authority(tmp_path / "certs")
    run("openssl", "req", "-x509", "-subj", "/OU=Ads/CN=ca", "-key", "ca.key", "-out", "ca.pem", cwd=certs)
    assert "an authority's own" in revoke(certs, certs / "ca.pem").stderr


@pytest.mark.parametrize("revoked", ["admin", "certs", "division"])
def test_a_companys_own_list_ends_all_that_is_below_what_it_names(tmp_path: Path, revoked: str) -> None:
    root = make_authority(tmp_path / "root")
    division = make_authority(tmp_path / "division", root)
    certs = make_authority(tmp_path / "cluster/certs", division)
    issuer, file = {
        "admin": (certs, certs / "admin.pem"),
        "certs": (division, certs / "ca.pem"),
        "division": (root, division / "ca.pem"),
    }[revoked]
    (issuer / "issued").touch()
    (issuer / "settings").write_text("[signer]\ndatabase = issued\ndefault_md = sha256\n")
    signer = [
        "openssl",
        "ca",
        "-config",
        "settings",
        "-name",
        "signer",
        "-cert",
        "ca.pem",
        "-keyfile",
        "ca.key",
    ]
    with running_cluster(certs.parent, "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, ROWS)
        client = sheaf.Client(cluster)
        assert reads(client)
        run(*signer, "-revoke", file, cwd=issuer)
        run(*signer, "-gencrl", "-crldays", 1, "-out", "list.pem", cwd=issuer)
        append(certs / "ca.pem", issuer / "list.pem")
        with pytest.raises(sheaf.SheafError, match="revoked"):
            sheaf.Client(cluster)
        wait_until(lambda: not reads(client))
