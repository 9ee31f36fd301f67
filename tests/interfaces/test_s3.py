"""`sheaf publish s3://...`, against SeaweedFS on loopback."""

import contextlib
import hashlib
import itertools
import re
import signal
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest

import sheaf as package
from tests.interfaces.s3_server import BUCKET, HOST, KEY_ID, Reply, Store, running_store
from tests.interfaces.support import PATIENCE_S, SHEAF, Cluster, held_port, run
from tests.interfaces.test_checkpoints import ROWS, UNREAD, unpack

IDS = np.arange(50_000) * 3
VECTORS = np.random.default_rng(0).random((len(IDS), 64), np.float32)
Forward = Callable[[], Reply]


@pytest.fixture(scope="module")
def store(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Store]:
    with running_store(tmp_path_factory.mktemp("s3")) as started:
        yield started


@pytest.fixture
def url(store: Store, table: str, tmp_path: Path) -> str:
    """A version folder with one table, of 13 MB."""
    (tmp_path / table).mkdir()
    np.save(tmp_path / table / "ids.npy", IDS)
    np.save(tmp_path / table / "vectors.npy", VECTORS)
    return store.upload(tmp_path, table)


def publish(cluster: Cluster, environment: dict[str, str], *arguments: object) -> None:
    run(SHEAF, "publish", "--cluster", cluster.folder, *arguments, env=environment)


def refusal(cluster: Cluster, environment: dict[str, str], url: str, *flags: str) -> str:
    before = cluster.status()["version"]
    command = [str(SHEAF), "publish", "--cluster", str(cluster.folder), *flags, url]
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 1
    assert cluster.status()["version"] == before
    return done.stderr


def test_only_the_chosen_pieces_are_fetched(
    cluster: Cluster, store: Store, table: str, tmp_path: Path
) -> None:
    root = store.upload(unpack(tmp_path), "day=1/a b+c&é%")
    metadata = (tmp_path / "checkpoints" / "distributed" / ".metadata").read_bytes()
    assert store.send("PUT", "day=1/a b+c&é%/distributed/.metadata", metadata)  # Last, as PyTorch writes it.
    skips = [word for name in UNREAD for word in ("--skip", name)]
    publish(cluster, store.environment(), "--table", f"{table}=grid", *skips, f"{root}/distributed/")
    package.verify(cluster, {table: ROWS})

    (tmp_path / "two").mkdir()
    np.savez(tmp_path / "two" / "model.npz", small=ROWS + 1, large=VECTORS)
    file = store.upload(tmp_path / "two", "two") + "/model.npz"
    sizes = []

    def count(url: str, headers: dict[str, str], forward: Forward) -> Reply:
        reply = forward()
        sizes.append(len(reply.body))
        return reply

    with store.relay(count) as environment:
        publish(cluster, environment, "--diff", "--table", f"{table}=small", file)
    package.verify(cluster, {table: ROWS + 1})
    assert sum(sizes) < VECTORS.nbytes / 10


def test_the_input_rule_holds_on_every_page(cluster: Cluster, store: Store, table: str, url: str) -> None:
    markers = [f"{table}_$folder$", f"{table}/", "_SUCCESS"]
    logs = [f"{table}/{number}.log" for number in range(1010)]
    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(lambda key: store.send("PUT", f"{table}/{key}"), markers + logs))
    pages = []

    def count(url: str, headers: dict[str, str], forward: Forward) -> Reply:
        pages.append("continuation-token" in url)
        return forward()

    with store.relay(count) as environment:
        publish(cluster, environment, url)
    package.verify(cluster, {table: (IDS, VECTORS)})
    assert any(pages)

    sums = f"{hashlib.sha256(b'').hexdigest()}  {table}/vectors.npy\n"
    assert store.send("PUT", f"{table}/SHA256SUMS", sums.encode())
    assert "does not match its checksums" in refusal(cluster, store.environment(), url)
    assert store.send("PUT", f"{table}/{table}/z.csv", b"1")
    assert "z.csv could hold IDs" in refusal(cluster, store.environment(), url)


def test_a_prefix_may_not_lose_its_parts_or_its_list(
    cluster: Cluster, store: Store, table: str, tmp_path: Path
) -> None:
    def upload(day: int, parts: int, *, seal: bool = False) -> str:
        (folder := tmp_path / str(day) / table).mkdir(parents=True)
        for part in range(parts):
            np.save(folder / f"vectors-{part}.npy", VECTORS[:10])
        if seal:
            package.seal(folder.parent)
        url = store.upload(folder.parent, f"{table}/{day}")
        assert store.send("PUT", f"{table}/{day}/_SUCCESS")
        return url

    environment = store.environment()
    publish(cluster, environment, "--model", "ctr-1", upload(1, 4))
    assert "--allow-shrink" in refusal(cluster, environment, upload(2, 3), "--model", "ctr-2")
    url = upload(3, 3, seal=True)
    assert "--allow-shrink" in refusal(cluster, environment, url, "--model", "ctr-3")
    publish(cluster, environment, "--model", "ctr-3", "--allow-shrink", url)
    url = upload(4, 3)
    assert "--skip SHA256SUMS" in refusal(cluster, environment, url, "--model", "ctr-3")
    publish(cluster, environment, "--model", "ctr-3", "--skip", "SHA256SUMS", url)


def test_an_odd_key_matters_only_inside_the_path(
    cluster: Cluster, store: Store, table: str, url: str
) -> None:
    odd_prefixes = {""}

    def add_empty_step(asked: str, headers: dict[str, str], forward: Forward) -> Reply:
        """As if there were a key PREFIX//log, which this store cannot hold."""
        reply = forward()
        prefix = parse_qs(urlsplit(asked).query).get("prefix", [""])[0]
        if "list-type" in asked and prefix in odd_prefixes:
            step = f"<CommonPrefixes><Prefix>{prefix}/</Prefix></CommonPrefixes>".encode()
            reply.body = reply.body.replace(b"</ListBucketResult>", step + b"</ListBucketResult>")
            reply.headers["Content-Length"] = str(len(reply.body))
        return reply

    with store.relay(add_empty_step) as environment:
        publish(cluster, environment, url)
        doubled = f"{url}//{table}", "--table", table
        publish(cluster, environment, *doubled)
        odd_prefixes.add(f"{table}/")
        assert "two slashes" in refusal(cluster, environment, *doubled)
        assert "no file could have" in refusal(cluster, environment, url)
        odd_prefixes.remove("")
        twice = "//".join(url.rsplit("/", 1)) + f"//{table}"
        assert "two slashes" in refusal(cluster, environment, twice, "--table", table)


def test_faults_are_retried(cluster: Cluster, store: Store, table: str, url: str) -> None:
    tries: dict[str, Iterator[int]] = {}

    def fail_first(url: str, headers: dict[str, str], forward: Forward) -> Reply:
        attempt = next(tries.setdefault(url + headers.get("Range", ""), itertools.count()))
        if attempt == 0:
            return Reply(503, {}, b"<Error><Code>SlowDown</Code></Error>")
        reply = forward()
        if attempt == 1:
            reply.body = reply.body[: len(reply.body) // 2]
        return reply

    with store.relay(fail_first) as environment:
        publish(cluster, environment, url)
    package.verify(cluster, {table: (IDS, VECTORS)})
    with store.relay(lambda *_: Reply(500, {}, b"")) as environment:
        assert "HTTP 500, after 2 attempts" in refusal(cluster, environment | {"AWS_MAX_ATTEMPTS": "2"}, url)


@pytest.mark.parametrize(
    ("failure", "listing", "cause"),
    [
        (Reply(403, {}, b""), False, "--skip"),
        (Reply(400, {}, b""), True, "cannot list"),
        (Reply(404, {}, b""), True, "cannot list"),
        (Reply(408, {}, b""), False, "does not match"),
        (Reply(502, {}, bytes(100_000)), False, "does not match"),
    ],
    ids=["denied", "not listed", "not found", "timed out", "long error page"],
)
def test_checksums_beside_the_prefix_are_read_or_fail_the_publish(
    cluster: Cluster, store: Store, table: str, url: str, failure: Reply, listing: bool, cause: str
) -> None:
    assert store.send("PUT", f"{table}/SHA256SUMS", f"{0:064}  {table}/vectors.npy\n".encode())
    failures = [failure]

    def fail_once(url: str, headers: dict[str, str], forward: Forward) -> Reply:
        chosen = url.endswith(f"prefix={table}%2F" if listing else "SHA256SUMS")
        return failures.pop() if chosen and failures else forward()

    with store.relay(fail_once) as environment:
        assert cause in refusal(cluster, environment, f"{url}/{table}", "--table", table)
    assert not failures


def test_a_prefix_that_is_named_like_a_rank_needs_no_right_to_list_its_parent(
    cluster: Cluster, store: Store, table: str, tmp_path: Path
) -> None:
    np.save(tmp_path / "vectors.npy", VECTORS[:10])
    url = store.upload(tmp_path, f"{table}/als_rank64")

    def deny_the_parent(url: str, headers: dict[str, str], forward: Forward) -> Reply:
        return Reply(403, {}, b"") if url.endswith(f"prefix={table}%2F") else forward()

    with store.relay(deny_the_parent) as environment:
        publish(cluster, environment, "--table", table, url)
    package.verify(cluster, {table: VECTORS[:10]})


def test_the_bytes_that_are_uploaded_are_those_that_matched_their_checksum(
    cluster: Cluster, store: Store, table: str, url: str, tmp_path: Path
) -> None:
    digest = hashlib.sha256((tmp_path / table / "vectors.npy").read_bytes()).hexdigest()
    assert store.send("PUT", f"{table}/{table}/vectors.npy.sha256", digest.encode())
    place, reads = VECTORS.nbytes // 2, itertools.count()

    def damage_second_read(url: str, headers: dict[str, str], forward: Forward) -> Reply:
        reply = forward()
        first, last = map(int, re.findall(r"\d+", headers.get("Range", "0-0")))
        if first <= place <= last and next(reads) == 1:
            damaged = bytearray(reply.body)
            damaged[place - first] ^= 1
            reply.body = bytes(damaged)
        return reply

    with store.relay(damage_second_read) as environment:
        assert "other bytes than before" in refusal(cluster, environment, url)


def expire_during_upload(url: str, headers: dict[str, str], forward: Forward) -> Reply:
    start = re.search(r"\d+", headers.get("Range", "0"))
    if start and int(start[0]) > VECTORS.nbytes / 4:
        return Reply(400, {}, b"<Error><Code>ExpiredToken</Code></Error>")
    return forward()


def test_credentials_that_expire_fail_the_publish_and_say_what_to_do(
    cluster: Cluster, store: Store, url: str
) -> None:
    with store.relay(expire_during_upload) as environment:
        assert "outlast the publish" in refusal(cluster, environment, url)
    assert all(draft["phase"] != "open" for draft in cluster.status()["drafts"])
    publish(cluster, store.environment(), url)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a process's environment cannot be renewed")
def test_a_publish_outlasts_its_first_credentials(cluster: Cluster, store: Store, url: str) -> None:
    def refuse_old_key(url: str, headers: dict[str, str], forward: Forward) -> Reply:
        is_old = f"Credential={KEY_ID}/" in headers["Authorization"]
        return expire_during_upload(url, headers, forward) if is_old else forward()

    with store.relay(refuse_old_key) as environment:
        publish(cluster, environment, url)


def test_ctrl_c_ends_a_publish_from_a_silent_store(
    cluster: Cluster, store: Store, table: str, url: str
) -> None:
    silent, ended = threading.Event(), threading.Event()

    def fall_silent(url: str, headers: dict[str, str], forward: Forward) -> Reply:
        start = re.search(r"\d+", headers.get("Range", "0"))
        if start and int(start[0]) > VECTORS.nbytes / 4:
            silent.set()
            ended.wait()
        return forward()

    with store.relay(fall_silent) as environment:
        command = [str(SHEAF), "publish", "--cluster", str(cluster.folder), "--key", table, url]
        environment |= {"AWS_MAX_ATTEMPTS": "1000"}
        with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as publisher:
            try:
                assert silent.wait(PATIENCE_S)
                publisher.send_signal(signal.SIGINT)
                assert "interrupted" in publisher.communicate(timeout=PATIENCE_S)[1]
            finally:
                publisher.kill()
                ended.set()
    assert all(draft["phase"] != "open" for draft in cluster.status()["drafts"])


@pytest.mark.parametrize("key", ["vectors.npy", "ids.npy", "deleted.npy"])
def test_a_version_comes_from_one_state(
    cluster: Cluster, store: Store, table: str, url: str, tmp_path: Path, key: str
) -> None:
    """The object changes while the vectors are read, and after the last request for the IDs."""
    np.save(tmp_path / "other.npy", VECTORS + 1 if key == "vectors.npy" else IDS + 1)
    late = itertools.count()

    def change(url: str, headers: dict[str, str], forward: Forward) -> Reply:
        start = re.search(r"\d+", headers.get("Range", "0"))
        if start and int(start[0]) > VECTORS.nbytes / 4 and next(late) == 0:
            assert store.send("PUT", f"{table}/{table}/{key}", (tmp_path / "other.npy").read_bytes())
        return forward()

    with store.relay(change) as environment:
        assert "changed while it was being read" in refusal(cluster, environment, url)


def test_the_server_must_be_trusted(
    cluster: Cluster, store: Store, table: str, url: str, tmp_path: Path
) -> None:
    certificate = tmp_path / "server.pem"
    names = ["-subj", "/CN=s3", "-addext", f"subjectAltName=IP:{HOST}"]
    files = ["-out", certificate, "-keyout", certificate.with_suffix(".key")]
    run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *names, *files)
    with store.relay(lambda url, headers, forward: forward(), certificate) as environment:
        assert "certificate" in refusal(cluster, environment, url)
        publish(cluster, environment | {"AWS_CA_BUNDLE": str(certificate)}, url)
    package.verify(cluster, {table: (IDS, VECTORS)})


def test_errors_name_their_cause(cluster: Cluster, store: Store, url: str) -> None:
    good = store.environment()
    assert "SignatureDoesNotMatch" in refusal(cluster, good | {"AWS_SECRET_ACCESS_KEY": "wrong"}, url)
    assert "set AWS_ACCESS_KEY_ID" in refusal(cluster, good | {"AWS_ACCESS_KEY_ID": ""}, url)
    assert "NoSuchBucket" in refusal(cluster, good, "s3://absent/x")
    assert "no such object or prefix" in refusal(cluster, good, url[:-1])
    assert "names no bucket" in refusal(cluster, good, "s3://")
    with contextlib.ExitStack() as stack:
        assert "Failed to connect" in refusal(cluster, store.environment(held_port(stack)), url)
    with pytest.raises(package.InvalidArgumentError, match="only the sheaf command"):
        package.publish_files(cluster, f"s3://{BUCKET}/x")
