import signal
import socket
import subprocess
import sys
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.support import BUILD, ENVIRONMENT, run
from tests.interfaces.test_hosts import build
from tests.scenarios.support import Cluster, new_rows


def exit_codes(
    cluster: Cluster,
    scratch: Path,
    allocations: Iterable[int],
    *before: str,
    environment: dict[str, str] | None = None,
    library: str = "sheaf",
) -> set[int]:
    cluster.publish({"t": new_rows(range(10))})
    source = Path(__file__).with_name("short_heap_host.c")
    host = build(scratch / "host", source, "-Wl,--no-as-needed", "-lcrypto", library=library)

    def exit_code(count: int) -> int:
        return subprocess.run(
            [host, cluster.path / "client.toml", str(count), *before], env=environment, check=False
        ).returncode

    assert exit_code(10**9) == 0
    with ThreadPoolExecutor(4) as pool:
        return set(pool.map(exit_code, allocations))


def test_a_host_connects_once_a_shortage_during_its_first_connect_has_ended(
    cluster: Cluster, tmp_path: Path
) -> None:
    assert exit_codes(cluster, tmp_path, [*range(100, 300, 5), *range(300, 24_000, 800)]) == {0}


# Not strict: where the first set-up allocates depends on OpenSSL's release.
@pytest.mark.xfail(
    strict=False, raises=StillBrokenError, reason="OpenSSL's allocator is fixed at its first use"
)
def test_so_does_one_that_has_used_openssl_before(cluster: Cluster, tmp_path: Path) -> None:
    codes = exit_codes(cluster, tmp_path, range(100, 300, 20), "shared")
    must_hold(codes == {0}, codes)


def test_such_a_host_is_safe_with_the_bundled_library(cluster: Cluster, tmp_path: Path) -> None:
    assert exit_codes(cluster, tmp_path, range(100, 300, 20), "shared", library="sheaf-bundled") == {0}


def test_a_later_connect_survives_a_shortage_at_any_point(cluster: Cluster, tmp_path: Path) -> None:
    assert exit_codes(cluster, tmp_path, range(0, 24_000, 400), "later") == {0}


@pytest.mark.parametrize(
    "pattern",
    ["libsheaf.so", "libsheaf_torch.so", "java/libsheaf_jni.so", "python/sheaf/_native.cpython*.so"],
)
def test_no_library_has_a_thread_local_with_a_destructor(pattern: str) -> None:
    """The C library aborts if it has no memory to record one. Use PerThread()."""
    (library,) = BUILD.glob(pattern)
    assert "__cxa_thread_atexit" not in run("nm", library)


# Not strict: it takes a release of OpenSSL that recurses, as the Python environment's 3.6 does.
@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="the room is free before OpenSSL uses it")
def test_so_does_one_whose_new_thread_loses_its_room(cluster: Cluster, tmp_path: Path) -> None:
    openssl = {"LD_PRELOAD": f"{sys.prefix}/lib/libcrypto.so.3 {sys.prefix}/lib/libssl.so.3"}
    codes = exit_codes(cluster, tmp_path, range(3), "room", environment=openssl)
    must_hold(-signal.SIGSEGV not in codes, codes)
    assert codes == {0}


@pytest.mark.parametrize(
    "tunables",
    [
        "",
        pytest.param(
            "glibc.rtld.optional_static_tls=0",  # as if other libraries had taken it
            marks=pytest.mark.xfail(
                strict=True, raises=StillBrokenError, reason="the room is free before glibc uses it"
            ),
        ),
    ],
)
def test_nor_does_glibc_then_end_a_host_that_loaded_the_library_late(tmp_path: Path, tunables: str) -> None:
    source = Path(__file__).with_name("short_heap_host.c")
    heap = build(tmp_path / "heap.so", source, "-shared", "-fPIC", "-Wl,-z,lazy", library="c")
    host = """
import ctypes, os, sys, sheaf
countdown = ctypes.c_long.in_dll(ctypes.CDLL(None), "calls_after_room")
countdown.value = 0
try:
    sheaf.Client(sys.argv[1], connect_timeout_ms=1000)
finally:
    os._exit(countdown.value + 1)  # which is 0 if the heap did fill
"""
    with socket.create_server(("127.0.0.1", 0)) as silent:
        config = tmp_path / "client.toml"  # with no TLS, since OpenSSL has the test above
        config.write_text(
            f'insecure = true\ncluster = "any"\nseeds = ["127.0.0.1:{silent.getsockname()[1]}"]'
        )
        done = subprocess.run(
            [sys.executable, "-c", host, config],
            env=ENVIRONMENT | {"LD_PRELOAD": str(heap), "GLIBC_TUNABLES": tunables},
            capture_output=True,
            check=False,
        )
    must_hold(b"cannot allocate memory for thread-local data" not in done.stderr, done.stderr)
    assert done.returncode == 0, done.stderr


def test_openssl_refuses_an_allocator_once_a_connect_has_failed(cluster: Cluster, tmp_path: Path) -> None:
    assert exit_codes(cluster, tmp_path, range(2000, 12_000, 2000), "offer") == {0}
    host = build(tmp_path / "host", Path(__file__).with_name("short_heap_host.c"))
    lines = (cluster.path / "client.toml").read_text().splitlines()
    with socket.create_server(("127.0.0.1", 0)) as silent:
        seeds = f'seeds = ["127.0.0.1:{silent.getsockname()[1]}"]'
        config = cluster.path / "silent.toml"
        config.write_text("\n".join([seeds, *(line for line in lines if line.startswith("tls_"))]))
        assert subprocess.run([host, config, str(10**9), "offer"], check=False).returncode == 0
