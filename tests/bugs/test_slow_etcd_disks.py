"""Each `fdatasync` of every etcd member takes 900 ms."""

import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.scenarios.support import Cluster, new_rows


@contextmanager
def slow_syncs(pid: int) -> Iterator[None]:
    delay = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=900ms"]
    command = ["strace", "-f", "-o", "/dev/null", "-p", str(pid), *delay]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert tracer.stderr
            said = tracer.stderr.readline()
            if "Operation not permitted" in said:
                pytest.skip("NEEDS ROOT to delay another process's system calls")
            assert "attached" in said
            yield
        finally:
            tracer.terminate()


@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="calls to etcd give up too soon")
def test_slow_disks_under_etcd_do_not_stop_publishing(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(10))})
    with ExitStack() as faults:
        for member in cluster.names("etcd"):
            faults.enter_context(slow_syncs(cluster.processes()[member]["pid"]))
        for _ in range(3):
            reply = cluster.ask("publish", cluster.folder({"t": new_rows(range(10))}))
            must_hold(reply.code == "ok", reply)
