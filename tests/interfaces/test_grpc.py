"""The gRPC service, through two clients that share no code with Sheaf: grpcio and grpcurl."""

import base64
import json
import resource
import socket
import ssl
import types
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc
import numpy as np
import pytest

import sheaf
from examples.python.hedged_grpc import hedged
from tests.interfaces.grpc_caller import Caller, address_of, load_messages
from tests.interfaces.support import PATIENCE_S, SHEAF, Cluster, paused, run, running_cluster, wait_until

HALVES = np.random.default_rng(3).integers(0, 2**16, (200_000, 16), np.uint16).view(np.float16)
BYTES = np.array([[1, 2, 3]], np.uint8)
SETTINGS = 4  # the type of an HTTP/2 frame


@pytest.fixture(scope="module")
def messages(tmp_path_factory: pytest.TempPathFactory) -> Any:
    return load_messages(tmp_path_factory.mktemp("proto"))


@pytest.fixture(scope="module")
def version(cluster: Cluster) -> int:
    return sheaf.publish(cluster, {"halves": HALVES, "bytes": ([2**64 - 1], BYTES)})


@pytest.fixture
def caller(cluster: Cluster, messages: Any, version: int) -> Iterator[Caller]:
    made = Caller(cluster, messages, cluster.certificate("reader"))
    with made.channel:
        yield made


def test_rows_are_exact_and_missing_ones_are_marked(caller: Caller, messages: Any, version: int) -> None:
    response = caller.lookup(("bytes", [2**64 - 1, 0]), ("halves", [9, 7, 9]), ("bytes", []), min_version=0)
    assert response.version >= version
    assert response.complete
    assert [(t.table, t.element_type, t.dimension, t.rows, t.statuses) for t in response.tables] == [
        ("bytes", messages.ELEMENT_TYPE_UINT8, 3, b"\1\2\3\0\0\0", b"\0\1"),
        ("halves", messages.ELEMENT_TYPE_FLOAT16, 16, HALVES[[9, 7, 9]].tobytes(), bytes(3)),
        ("bytes", messages.ELEMENT_TYPE_UINT8, 3, b"", b""),
    ]


def test_the_hedging_example_gets_past_a_paused_router(
    cluster: Cluster, messages: Any, caller: Caller
) -> None:
    other = Caller(cluster, messages, cluster.certificate("reader"), router=1)
    methods = [caller.method, other.method]
    request = caller.request(("halves", [5]), min_version=0)
    with other.channel:
        with paused([cluster.processes("router")[1]["pid"]]):
            for order in (methods, methods[::-1]):
                assert hedged(order, request, PATIENCE_S, 0.01).tables[0].rows == HALVES[5].tobytes()
        with pytest.raises(grpc.RpcError, match="NOT_FOUND"):
            hedged(methods, caller.request(("none", [5]), min_version=0), PATIENCE_S, PATIENCE_S)


def test_the_hedging_example_gets_a_second_opinion(messages: Any) -> None:
    class Ended(Future[Any]):
        def code(self) -> Any:
            return grpc.StatusCode[str(self.exception())]

    def router(outcome: tuple[int, bool] | str) -> Any:
        call = Ended()
        if isinstance(outcome, str):
            call.set_exception(grpc.RpcError(outcome))
        else:
            call.set_result(messages.LookupResponse(version=outcome[0], in_doubt=outcome[1]))
        return types.SimpleNamespace(future=lambda *_, **__: call)

    def ask(*outcomes: tuple[int, bool] | str, **version: int) -> tuple[int, bool]:
        answer = hedged([*map(router, outcomes)], messages.LookupRequest(**version), PATIENCE_S, PATIENCE_S)
        return answer.version, answer.in_doubt

    assert ask((1, True), (2, False), (3, False), min_version=0) == (2, False)
    assert ask((2, True), "UNAVAILABLE", (1, True), min_version=0) == (2, True)
    assert ask((1, True), (1, False), exact_version=1) == (1, False)
    with pytest.raises(grpc.RpcError, match="FAILED_PRECONDITION"):
        ask((1, True), "FAILED_PRECONDITION", exact_version=1)


def test_large_empty_and_concurrent_calls(caller: Caller) -> None:
    assert caller.lookup(("halves", range(len(HALVES))), min_version=0).tables[0].rows == HALVES.tobytes()
    assert not caller.lookup(min_version=0, timeout=None).tables
    with ThreadPoolExecutor(16) as pool:
        rows = pool.map(lambda i: caller.lookup(("halves", [i]), min_version=0).tables[0].rows, range(300))
        assert b"".join(rows) == HALVES[:300].tobytes()


def test_bad_requests_are_refused_with_their_cause(caller: Caller) -> None:
    assert caller.failure(("bytes", [1])).startswith("INVALID_ARGUMENT: set min_version")
    assert caller.failure(("bytes", [1]), exact_version=0).startswith("INVALID_ARGUMENT")
    assert caller.failure(("bytes", range(500_001)), min_version=0).startswith("INVALID_ARGUMENT")
    unknown = caller.failure(("no_such", [1]), min_version=0)
    assert unknown.startswith("NOT_FOUND")
    assert "no_such" in unknown


def test_no_answer_is_older_than_asked(cluster: Cluster, caller: Caller, table: str) -> None:
    old = sheaf.publish(cluster, {table: BYTES})
    new = sheaf.publish(cluster, {table: BYTES + 1})
    assert caller.lookup((table, [0]), min_version=new).tables[0].rows == b"\2\3\4"
    exact = caller.lookup((table, [0]), exact_version=old)
    assert (exact.version, exact.tables[0].rows) == (old, b"\1\2\3")
    assert caller.failure((table, [0]), min_version=new + 1, timeout=2).startswith(
        ("FAILED_PRECONDITION", "DEADLINE_EXCEEDED")
    )


def test_a_silent_shard_gives_an_error_or_a_marked_partial_result(
    cluster: Cluster, caller: Caller, table: str
) -> None:
    sheaf.publish(cluster, {table: HALVES[:1000]})
    with cluster.shard_paused(0):
        failure = caller.failure((table, range(500)), min_version=0, timeout=0.3)
        response = caller.lookup((table, range(500, 1000)), min_version=0, timeout=3, allow_partial=True)
    assert failure.startswith(("DEADLINE_EXCEEDED", "UNAVAILABLE"))
    statuses = np.frombuffer(response.tables[0].statuses, np.uint8)
    assert not response.complete
    assert set(statuses) == {0, 2}
    assert response.tables[0].rows == (HALVES[500:1000].view(np.uint16) * (statuses == 0)[:, None]).tobytes()


def test_a_caller_needs_this_clusters_certificate_and_the_read_right(
    cluster: Cluster, messages: Any, version: int, tmp_path: Path
) -> None:
    def failure(identity: tuple[Path, Path] | None) -> str:
        caller = Caller(cluster, messages, identity)
        with caller.channel:
            return caller.failure(("bytes", [1]), min_version=0)

    run(SHEAF, "certs", "--dir", tmp_path)
    run(SHEAF, "certs", "--dir", cluster.folder / "certs", "--name", "blind", "--right", "publish")
    assert failure(None).startswith("UNAVAILABLE")
    assert failure((tmp_path / "reader.pem", tmp_path / "reader.key")).startswith("UNAVAILABLE")
    assert failure(cluster.certificate("blind")).startswith("PERMISSION_DENIED")


def test_a_caller_that_is_turned_away_shows_among_the_clients(tmp_path: Path, messages: Any) -> None:
    run(SHEAF, "certs", "--dir", tmp_path / "other")
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        caller = Caller(cluster, messages, (tmp_path / "other/reader.pem", tmp_path / "other/reader.key"))

        def is_shown() -> bool:
            caller.failure(("t", [1]), min_version=0)
            return "TLS" in run(SHEAF, "clients", "--cluster", cluster.folder, "--json")

        with caller.channel:
            wait_until(is_shown)


def test_a_certificate_of_the_same_authority_for_another_cluster_is_refused(
    cluster: Cluster, messages: Any, version: int
) -> None:
    certs = cluster.folder / "certs"
    run(SHEAF, "certs", "--dir", certs, "--name", "west", "--right", "read", "--cluster-name", "west")
    caller = Caller(cluster, messages, cluster.certificate("west"))
    with caller.channel:
        assert "for the cluster west" in caller.failure(("bytes", [1]), min_version=0)


def test_compressed_requests_are_unpacked_up_to_the_limit(caller: Caller, messages: Any) -> None:
    lookup = caller.channel.unary_unary("/sheaf.v1.Sheaf/Lookup", None, messages.LookupResponse.FromString)
    request = caller.request(("halves", [7] * 1000), min_version=0).SerializeToString()
    for compression in (grpc.Compression.Gzip, grpc.Compression.Deflate):
        assert (
            lookup(request, timeout=60, compression=compression).tables[0].rows == HALVES[7].tobytes() * 1000
        )
        refusal = lookup.future(bytes(17 << 20), timeout=60, compression=compression).exception()
        assert (refusal.code().name, "above the limit" in refusal.details()) == ("INVALID_ARGUMENT", True)


def test_a_caller_may_speak_tls_1_2(cluster: Cluster) -> None:
    context = ssl.create_default_context(cafile=cluster.certificate("ca")[0])
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_alpn_protocols(["h2"])
    context.load_cert_chain(*cluster.certificate("reader"))
    host, port = address_of(cluster).split(":")
    with context.wrap_socket(socket.create_connection((host, int(port))), server_hostname=host) as stream:
        assert stream.selected_alpn_protocol() == "h2"
        stream.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, SETTINGS, 0, 0, 0, 0, 0]))
        assert stream.recv(9)[3] == SETTINGS


@pytest.mark.parametrize(
    "setting", ["MaxProtocol = TLSv1.2", "Protocol = -ALL,TLSv1.1", "SignatureAlgorithms = RSA+SHA256"]
)
def test_the_systems_settings_for_openssl_stop_neither_port(tmp_path: Path, setting: str) -> None:
    file, folder = tmp_path / "openssl.cnf", tmp_path / "cluster"
    file.write_text(f"openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n{setting}\n")
    with running_cluster(folder, "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, {"t": BYTES})
        limited = ("env", f"OPENSSL_CONF={file}", SHEAF)
        run(*limited, "lookup", "--cluster", folder, "t=0")
        run(SHEAF, "cluster", "stop", "--dir", folder, "router-0")
        run(*limited, "cluster", "start", "--dir", folder, "router-0")
        test_a_caller_may_speak_tls_1_2(cluster)


def test_health_can_be_watched(caller: Caller) -> None:
    watch = caller.channel.unary_stream("/grpc.health.v1.Health/Watch")
    serving, unknown = watch(b"", timeout=60), watch(b"\x0a\x01x", timeout=60)
    assert b"\x08\x01" in serving
    assert next(unknown) == b"\x08\x03"


def test_callers_are_accepted_again_after_a_shortage_of_descriptors(tmp_path: Path, messages: Any) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, {"bytes": BYTES})
        [router] = cluster.processes("router")
        host, port = address_of(cluster).split(":")
        _, most = limits = resource.prlimit(router["pid"], resource.RLIMIT_NOFILE)
        resource.prlimit(router["pid"], resource.RLIMIT_NOFILE, (3, most))
        with socket.create_connection((host, int(port))):
            wait_until(lambda: "Too many open files" in Path(router["log"]).read_text())
        resource.prlimit(router["pid"], resource.RLIMIT_NOFILE, limits)
        caller = Caller(cluster, messages, cluster.certificate("reader"))
        with caller.channel:
            assert caller.lookup(("bytes", [0]), min_version=0).tables[0].rows == BYTES.tobytes()


def test_grpcurl_finds_the_service_by_reflection(cluster: Cluster, version: int) -> None:
    certificate, key = cluster.certificate("reader")
    grpcurl = ["grpcurl", "-cacert", cluster.certificate("ca")[0], "-cert", certificate, "-key", key]
    assert "sheaf.v1.Sheaf" in run(*grpcurl, address_of(cluster), "list").split()
    request = json.dumps({"min_version": 0, "tables": [{"table": "bytes", "ids": [str(2**64 - 1)]}]})
    response = json.loads(run(*grpcurl, "-d", request, address_of(cluster), "sheaf.v1.Sheaf/Lookup"))
    assert base64.b64decode(response["tables"][0]["rows"]) == BYTES.tobytes()


def test_health_checks_on_an_insecure_cluster(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1, "--insecure") as cluster:
        sheaf.publish(cluster, {"bytes": BYTES})

        def call(method: str, request: str) -> Any:
            return json.loads(run("grpcurl", "-plaintext", "-d", request, address_of(cluster), method))

        wait_until(lambda: call("grpc.health.v1.Health/Check", "{}") == {"status": "SERVING"})
        assert call("grpc.health.v1.Health/Check", '{"service": "sheaf.v1.Sheaf"}') == {"status": "SERVING"}
        assert call("sheaf.v1.Sheaf/Lookup", '{"min_version": 0}')["version"] == "1"
