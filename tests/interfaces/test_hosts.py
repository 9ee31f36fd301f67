"""The shared libraries and the Python package do no harm to the process that they are in."""

import asyncio
import logging
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import sheaf
from tests.interfaces.support import (
    BUILD,
    DEADLINE_MS,
    ENVIRONMENT,
    PATIENCE_S,
    ROOT,
    Cluster,
    paused,
    run,
    running_cluster,
    wait_until,
)

HOUR_MS = 3_600_000
ROWS = np.arange(100, dtype=np.float32).reshape(100, 1)
OTHER_TLS = (
    "#include <stdlib.h>\nvoid TLS_method(void) { abort(); }\nvoid ERR_clear_error(void) { abort(); }\n"
)
FORKED_WRITER = """
#include <sheaf/writer.h>
#include <sys/wait.h>
#include <unistd.h>
int main(int, char** argv) {
  auto publisher = *sheaf::Publisher::Connect({.cluster = argv[1]});
  const auto draft = publisher->Begin({.tables = {{.name = argv[2], .shape = {1}}}});
  auto part = *publisher->OpenPart(draft->key, 0);
  if (fork() == 0) {
    const auto refused = sheaf::Code::kInvalidArgument;
    return part->Finish().code() != refused || publisher->Cancel(draft->key).code() != refused;
  }
  int status = 1;
  wait(&status);
  return status != 0 || !publisher->Cancel(draft->key).ok();
}
"""


def build(program: Path, *arguments: object, compiler: str = "cc", library: str = "sheaf") -> Path:
    linking = (f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", f"-l{library}")
    run(compiler, f"-I{ROOT}/include", *arguments, *linking, "-o", program)
    return program


def output_of(*command: object) -> str:
    """Standard output and standard error together."""
    done = subprocess.run(
        [str(word) for word in command], capture_output=True, text=True, env=ENVIRONMENT, timeout=PATIENCE_S
    )
    assert done.returncode == 0, done.stderr
    return done.stdout + done.stderr


def interrupt(wait: Callable[[], object]) -> None:
    signal.setitimer(signal.ITIMER_REAL, 0.05)
    wait()


@pytest.mark.parametrize("scenario", ["fork", "callback", "memory", "exit", "signal", "limit"])
def test_a_c_host_survives(cluster: Cluster, table: str, tmp_path: Path, scenario: str) -> None:
    sheaf.publish(cluster, {table: ROWS})
    host = build(tmp_path / "host", Path(__file__).with_name("host.c"))
    assert output_of(host, scenario, cluster.folder, table) == ""


def test_a_host_exits_while_another_thread_closes_its_client(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    sheaf.publish(cluster, {table: ROWS})
    host = build(tmp_path / "host", Path(__file__).with_name("exiting_host.c"))
    codes: list[int] = []
    while not any(codes):
        command = [str(word) for word in (host, cluster.folder, table, len(codes) + 1)]
        codes.append(subprocess.run(command, env=ENVIRONMENT, check=False).returncode)
    no_such_point = 3
    assert codes[0] == 0
    assert codes[-1] == no_such_point


@pytest.mark.parametrize("allocation", [300, 1000, 3000, 6000])
def test_a_host_exits_while_another_thread_is_stalled_in_a_connect(
    cluster: Cluster, tmp_path: Path, allocation: int
) -> None:
    host = build(tmp_path / "host", Path(__file__).with_name("stalling_host.c"))
    done = subprocess.run(
        [host, cluster.folder, str(allocation)], capture_output=True, timeout=PATIENCE_S, check=False
    )
    assert (done.returncode, done.stdout) == (7, b"flushed\n")


def test_a_host_with_another_tls_library_is_sent_to_the_bundled_one(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    sheaf.publish(cluster, {table: ROWS})
    (tmp_path / "tls.c").write_text(OTHER_TLS)
    sources = (Path(__file__).with_name("host.c"), tmp_path / "tls.c", "-rdynamic")
    assert "libsheaf-bundled.so" in output_of(build(tmp_path / "a", *sources), "read", cluster.folder, table)
    bundled = build(tmp_path / "b", *sources, library="sheaf-bundled")
    assert output_of(bundled, "read", cluster.folder, table) == ""


def test_a_forked_publisher_fails_at_once_and_leaves_the_draft_alone(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    (source := tmp_path / "writer.cc").write_text(FORKED_WRITER)
    assert (
        output_of(build(tmp_path / "writer", "-std=c++20", source, compiler="c++"), cluster.folder, table)
        == ""
    )


def test_the_old_string_abi_is_refused() -> None:
    with pytest.raises(AssertionError, match=r"use sheaf/sheaf\.h"):
        run(
            "c++",
            "-std=c++20",
            "-D_GLIBCXX_USE_CXX11_ABI=0",
            "-E",
            "-o/dev/null",
            ROOT / "include/sheaf/status.h",
        )


def test_python_exits_cleanly_under_daemon_threads(cluster: Cluster, table: str) -> None:
    sheaf.publish(cluster, {table: ROWS})
    for _ in range(3):
        assert (
            output_of(sys.executable, ROOT / "tests/interfaces/daemon_threads.py", cluster.folder, table)
            == ""
        )


def test_a_signal_ends_a_connect_and_a_lookup(cluster: Cluster, table: str, client: sheaf.Client) -> None:
    sheaf.publish(cluster, {table: ROWS})
    before = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        with paused([node["pid"] for role in ("shard", "router") for node in cluster.processes(role)]):
            for wait in (
                lambda: sheaf.Client(cluster, connect_timeout_ms=HOUR_MS),
                lambda: client.lookup({table: [1]}, deadline_ms=HOUR_MS),
            ):
                with pytest.raises(KeyboardInterrupt):
                    interrupt(wait)
    finally:
        signal.signal(signal.SIGALRM, before)
    assert client.lookup({table: [1]}, deadline_ms=DEADLINE_MS)[table].tolist() == [[1]]


def test_a_cancelled_task_never_writes_its_out(cluster: Cluster, table: str, client: sheaf.Client) -> None:
    sheaf.publish(cluster, {table: ROWS})
    out = np.full((1, 1), -1, np.float32)

    async def cancel() -> None:
        with cluster.shard_paused(0), cluster.shard_paused(1):
            task = asyncio.create_task(client.lookup_async({table: [1]}, deadline_ms=HOUR_MS, out=out))
            await asyncio.sleep(0)
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
        await client.lookup_async({table: [1]}, deadline_ms=DEADLINE_MS)

    asyncio.run(cancel())
    client.close()
    assert out.tolist() == [[-1]]


def test_a_lost_peer_goes_to_the_logger_and_the_metrics_alone(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, capfd: pytest.CaptureFixture[str]
) -> None:
    caplog.set_level(logging.INFO, "sheaf.client")
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 1) as own:
        sheaf.publish(own, {"t": ROWS})
        name = own.processes("shard")[0]["name"]
        with sheaf.Client(own, direct=True) as client:

            def logged(text: str) -> bool:
                return bool(client.lookup({"t": [1]}, deadline_ms=DEADLINE_MS)) and text in caplog.text

            run(own.program, "cluster", "stop", "--dir", own.folder, "--kill", name)
            wait_until(lambda: logged(f"lost {name} at "))
            metrics = client.metrics()
            assert [peer.name for peer in metrics.peers if peer.state == "unreachable"] == [name]
            assert metrics.outcomes == {"ok": metrics.ids}
            assert metrics.latency[float("inf")] == metrics.ids
            run(own.program, "cluster", "start", "--dir", own.folder, name)
            wait_until(lambda: logged("is back"))
    assert name not in capfd.readouterr().err


def test_a_full_heap_outlasts_many_waiting_lookups_and_a_large_caches_cut_over(tmp_path: Path) -> None:
    host = build(
        tmp_path / "host", "-std=c++20", Path(__file__).with_name("full_heap_host.cc"), compiler="c++"
    )
    rows = np.ones((30_000, 16), np.float32)
    with running_cluster(tmp_path / "cluster", "--shards", 1, "--no-cache") as own:
        sheaf.publish(own, {"t": rows})
        assert output_of(host, own.folder, "waiting") == ""
        with subprocess.Popen(
            [host, own.folder, "cache"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as ranker:
            try:
                assert ranker.stdout
                ranker.stdout.readline()
                sheaf.publish(own, {"t": -rows})
                ranker.communicate(b"\n", timeout=PATIENCE_S)
                assert ranker.returncode == 0
            finally:
                ranker.kill()
