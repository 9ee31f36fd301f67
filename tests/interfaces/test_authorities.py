"""Clusters whose certificates come from a company's own tools."""

import math
import re
import shutil
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import grpc
import numpy as np
import pytest

import sheaf
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.reading import reading
from tests.interfaces.support import SHEAF, Cluster, run, running_cluster, wait_until

ROWS = np.array([[1, 2, 3]], np.uint8)
BRIEF_S = 20
REVIEW_S = 15  # what security.md says to wait between the steps of a replacement


@pytest.fixture(scope="module")
def messages(tmp_path_factory: pytest.TempPathFactory) -> Any:
    return load_messages(tmp_path_factory.mktemp("proto"))


def make_authority(folder: Path, parent: Path | None = None) -> Path:
    """Leaves ca.key, and ca.pem with the parent's certificate after its own."""
    folder.mkdir(parents=True)
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
    command += ["-subj", f"/CN={folder.name}", "-keyout", f"{folder}/ca.key", "-out", f"{folder}/ca.pem"]
    if parent:
        command += ["-CA", f"{parent}/ca.pem", "-CAkey", f"{parent}/ca.key"]
    run(*command)
    if parent:
        append(folder / "ca.pem", parent / "ca.pem")
    return folder


def append(file: Path, more: Path) -> None:
    file.write_text(file.read_text() + more.read_text())


def shorten(
    certs: Path,
    name: str,
    scratch: Path,
    kept: str = "extendedKeyUsage,subjectAltName",
    seconds: int = BRIEF_S,
) -> None:
    """Signs the same certificate again, to last for so many seconds."""
    scratch.mkdir()
    (scratch / "issued").touch()
    (scratch / "settings").write_text(
        "[signer]\ndatabase = issued\nnew_certs_dir = .\nrand_serial = yes\npolicy = anything\n"
        "copy_extensions = copy\ndefault_md = sha256\n[anything]\n"
    )
    pem = certs / f"{name}.pem"
    request = ["-x509toreq", "-copy_extensions", "copy", "-ext", kept]
    run("openssl", "x509", *request, "-in", pem, "-key", certs / f"{name}.key", "-out", scratch / "request")
    end = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + seconds))
    signer = [
        "-config",
        "settings",
        "-name",
        "signer",
        "-cert",
        certs / "ca.pem",
        "-keyfile",
        certs / "ca.key",
    ]
    options = ["-batch", "-notext", "-preserveDN", "-enddate", end]
    run("openssl", "ca", *signer, *options, "-in", "request", "-out", pem, cwd=scratch)


def readiness(process: dict[str, Any]) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://{process['http_address']}/ready"):
            return "ready"
    except urllib.error.HTTPError as error:
        with error:
            return error.read().decode()
    except urllib.error.URLError:  # A router opens this port just after the one that `cluster start` awaits.
        return "not listening"


def test_an_intermediate_authority_admits_no_siblings_reader(tmp_path: Path, messages: Any) -> None:
    root = make_authority(tmp_path / "root")
    make_authority(tmp_path / "cluster" / "certs", root)
    sibling = make_authority(tmp_path / "sibling", root)
    run(SHEAF, "certs", "--dir", sibling, "--name", "reader", "--right", "read")
    append(sibling / "reader.pem", sibling / "ca.pem")

    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, {"t": ROWS})
        ours = Caller(cluster, messages, cluster.certificate("reader"))
        theirs = Caller(cluster, messages, (sibling / "reader.pem", sibling / "reader.key"))
        with ours.channel, theirs.channel:
            assert ours.lookup(("t", [0]), min_version=0).tables[0].rows == ROWS.tobytes()
            assert theirs.failure(("t", [0]), min_version=0).startswith("UNAVAILABLE")  # in the handshake

        stranger = cluster.folder / "stranger.toml"
        stranger.write_text(
            (cluster.folder / "client.toml").read_text().replace("certs/admin", f"{sibling}/reader")
        )
        refused = subprocess.run(
            [SHEAF, "lookup", "--cluster", stranger, "t=0"], capture_output=True, text=True
        )
        assert "permission_denied" in refused.stderr


def test_expiry_ends_a_grpc_readers_lookups_and_a_servers_readiness(tmp_path: Path, messages: Any) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 2) as cluster:
        sheaf.publish(cluster, {"t": ROWS})
        run(SHEAF, "cluster", "stop", "--dir", cluster.folder, "router-1")
        shorten(cluster.folder / "certs", "reader", tmp_path / "reader")
        # The running router would take the same files up.
        shutil.copytree(cluster.folder / "certs", cluster.folder / "brief")
        shorten(cluster.folder / "brief", "router", tmp_path / "router")
        config = cluster.folder / "config" / "router-1.toml"
        config.write_text(config.read_text().replace("certs/router", "brief/router"))
        reader = Caller(cluster, messages, cluster.certificate("reader"))
        with reader.channel:
            assert reader.lookup(("t", [0]), min_version=0).complete
            run(SHEAF, "cluster", "start", "--dir", cluster.folder, "router-1")
            lasting, brief = cluster.processes("router")
            wait_until(lambda: "expired" in readiness(brief))
            assert readiness(lasting) == "ready"
            assert "expired" in reader.failure(("t", [0]), min_version=0)


def test_a_router_whose_own_certificate_has_expired_blames_no_caller(tmp_path: Path, messages: Any) -> None:
    """As when its clock has jumped. UNAVAILABLE sends the caller to another router."""
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, {"t": ROWS})
        for name in "reader", "router":
            shorten(cluster.folder / "certs", name, tmp_path / name)
        reader = Caller(cluster, messages, cluster.certificate("reader"))
        with reader.channel:
            assert reader.lookup(("t", [0]), min_version=0).complete
            wait_until(lambda: "expired" in readiness(cluster.processes("router")[0]))
            assert reader.failure(("t", [0]), min_version=0).startswith(
                "UNAVAILABLE: the certificate of router"
            )


def test_grpc_keeps_its_keys_while_half_of_a_new_pair_is_in_place(tmp_path: Path, messages: Any) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, {"t": ROWS})
        shutil.copytree(cluster.folder / "certs", tmp_path / "new")
        (tmp_path / "new" / "router.pem").unlink()
        run(SHEAF, "certs", "--dir", tmp_path / "new")
        (tmp_path / "new" / "router.pem").replace(cluster.folder / "certs" / "router.pem")
        [router] = cluster.processes("router")
        wait_until(lambda: "still using the certificates" in Path(router["log"]).read_text())
        time.sleep(2)  # for anything else that might follow the files
        caller = Caller(cluster, messages, cluster.certificate("reader"))
        with caller.channel:
            assert caller.lookup(("t", [0]), min_version=0).complete


def test_a_grpc_caller_outlives_the_old_certificate_of_a_renewed_authority(
    tmp_path: Path, messages: Any
) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, {"t": ROWS})
        [router] = cluster.processes("router")
        certs, brief = cluster.folder / "certs", tmp_path / "brief"
        lasting = (certs / "ca.pem").read_text()
        caller = Caller(cluster, messages, cluster.certificate("reader"))
        shutil.copytree(certs, brief)
        shorten(brief, "ca", tmp_path / "scratch", "basicConstraints,keyUsage")
        expiry = time.time() + BRIEF_S

        def install(authority: str, reloads: int) -> None:
            (certs / "next").write_text(authority)
            (certs / "next").replace(certs / "ca.pem")
            wait_until(lambda: Path(router["log"]).read_text().count("reloaded ") == reloads)

        with caller.channel:
            install((brief / "ca.pem").read_text(), 1)
            assert caller.lookup(("t", [0]), min_version=0).complete
            install(lasting, 2)
            time.sleep(max(0, expiry + 1 - time.time()))
            assert caller.lookup(("t", [0]), min_version=0).complete


def test_a_grpc_caller_ends_with_a_second_root_and_returns_with_its_renewal(
    tmp_path: Path, messages: Any
) -> None:
    root = make_authority(tmp_path / "root")
    second = make_authority(tmp_path / "second", root)
    run(SHEAF, "certs", "--dir", second, "--name", "reader", "--right", "read")
    identity = (second / "reader.pem", second / "reader.key")
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, {"t": ROWS})
        [router] = cluster.processes("router")
        certs = cluster.folder / "certs"
        both = (certs / "ca.pem").read_text() + (second / "ca.pem").read_text()

        def install(authorities: str, reloads: int) -> None:
            (certs / "next").write_text(authorities)
            (certs / "next").replace(certs / "ca.pem")
            wait_until(lambda: Path(router["log"]).read_text().count("reloaded ") == reloads)

        install(both, 1)
        early = Caller(cluster, messages, identity)
        with early.channel:
            assert early.lookup(("t", [0]), min_version=0).complete
            lasting = (root / "ca.pem").read_text()
            shorten(root, "ca", tmp_path / "scratch", "basicConstraints", seconds=2)
            install(both.replace(lasting, (root / "ca.pem").read_text()), 2)
            time.sleep(3)
            refusal = early.failure(("t", [0]), min_version=0)
            assert refusal.startswith("PERMISSION_DENIED")
            assert "expired" in refusal
        late = Caller(cluster, messages, identity)
        with late.channel:
            assert late.failure(("t", [0]), min_version=0).startswith("UNAVAILABLE")  # in the handshake
            install(both, 3)
            grpc.channel_ready_future(late.channel).result(60)
            assert late.lookup(("t", [0]), min_version=0).complete


def test_the_authority_is_replaced_with_no_restart_and_no_failed_lookup(
    tmp_path: Path, messages: Any
) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 2) as cluster:
        sheaf.publish(cluster, {"t": ROWS})
        certs, old, new = cluster.folder / "certs", tmp_path / "old", tmp_path / "new"
        shutil.copytree(certs, old)
        run(SHEAF, "certs", "--dir", new, "--cluster-name", (old / "cluster-name").read_text().strip())
        servers = [process for process in cluster.processes() if process["role"] != "etcd"]

        def install(files: dict[str, str]) -> None:
            def reloads() -> list[int]:
                return [Path(server["log"]).read_text().count("reloaded ") for server in servers]

            before = reloads()
            for name, text in files.items():
                (certs / "next").write_text(text)
                (certs / "next").replace(certs / name)
            wait_until(lambda: all(now > then for now, then in zip(reloads(), before, strict=True)))
            time.sleep(REVIEW_S)

        former = Caller(cluster, messages, (old / "reader.pem", old / "reader.key"))
        assert former.lookup(("t", [0]), min_version=0).complete
        standby = Caller(cluster, messages, (old / "reader.pem", old / "reader.key"))
        grpc.channel_ready_future(standby.channel).result(60)
        with reading(cluster, {"t": [0]}) as ranker:
            install({"ca.pem": (old / "ca.pem").read_text() + (new / "ca.pem").read_text()})
            install({file.name: file.read_text() for file in new.glob("*.*") if file.stem != "ca"})
            install({"ca.pem": (new / "ca.pem").read_text()})
            sheaf.publish(cluster, {"t": ROWS + 1})
            answered = ranker.answered
            wait_until(lambda: ranker.answered > answered)
        assert ranker.errors == set()
        assert [process for process in cluster.processes() if process["role"] != "etcd"] == servers

        renewed = Caller(cluster, messages, cluster.certificate("reader"))
        leaked = Caller(cluster, messages, (old / "reader.pem", old / "reader.key"))
        with renewed.channel, leaked.channel, former.channel, standby.channel:
            # They are made to dial again, which would bring a caller's new certificate.
            for caller in former, standby:
                assert caller.failure(("t", [0]), min_version=0).startswith("UNAVAILABLE")
            assert renewed.lookup(("t", [0]), min_version=0).complete
            assert leaked.failure(("t", [0]), min_version=0).startswith("UNAVAILABLE")


def end_for_etcd(cluster: Cluster) -> float:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://{cluster.processes('controller')[0]['http_address']}/metrics") as page:
        ends = re.findall(r"(?m)^sheaf_etcd_certificate_expiry\w* (.*)", page.read().decode())
    return float(ends[0]) if ends else math.inf


@pytest.mark.parametrize(
    ("holder", "right", "warning"),
    [("controller", "read", "etcd_cert"), ("member", "router", "the certificate of etcd at")],
)
def test_a_controller_says_that_a_certificate_for_etcd_ends_soon(
    tmp_path: Path, holder: str, right: str, warning: str
) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 0) as cluster:
        assert warning not in str(cluster.status()["warnings"])
        (certs := cluster.folder / "certs" / "etcd").joinpath(f"{holder}.pem").unlink()
        run(SHEAF, "certs", "--dir", certs, "--name", holder, "--right", right, "--days", 2)
        name = cluster.processes("controller")[0]["name"]
        for action in ("stop", "start"):
            run(SHEAF, "cluster", action, "--dir", cluster.folder, name)
        wait_until(lambda: warning in str(cluster.status()["warnings"]))
        wait_until(lambda: time.time() < end_for_etcd(cluster) < time.time() + 3 * 86_400)


def test_it_still_says_so_once_the_certificate_of_etcd_has_expired(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 0) as cluster:
        wait_until(lambda: end_for_etcd(cluster) < math.inf)
        # Open connections to etcd outlast it.
        shorten(cluster.folder / "certs" / "etcd", "member", tmp_path / "scratch", seconds=1)
        wait_until(lambda: "has expired" in str(cluster.status()["warnings"]))
        wait_until(lambda: end_for_etcd(cluster) <= time.time())


def test_status_warns_of_half_a_pair_for_etcd(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 0) as cluster:
        certs = cluster.folder / "certs"
        (certs / "etcd" / "controller.key").write_bytes((certs / "admin.key").read_bytes())
        wait_until(lambda: "controller.key" in str(cluster.status()["warnings"]))
