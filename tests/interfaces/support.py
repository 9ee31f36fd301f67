"""Real local clusters for the tests of Sheaf's outside interfaces."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from tests.checker.service import has_stopped

ROOT = Path(__file__).parents[2]
BUILD = ROOT / "build" / "release"
SHEAF = BUILD / "sheaf"
# For child processes: this build's programs and package come first.
ENVIRONMENT = os.environ | {"PATH": f"{BUILD}:{os.environ['PATH']}", "PYTHONPATH": str(BUILD / "python")}

# Long enough for any machine. No test depends on how much of it is used.
DEADLINE_MS = 10_000
PATIENCE_S = 120


def run(*command: object, **options: Any) -> str:
    """The command's output. A failure shows its standard error."""
    options.setdefault("env", ENVIRONMENT)
    options.setdefault("timeout", PATIENCE_S)
    done = subprocess.run([str(word) for word in command], capture_output=True, text=True, **options)
    assert done.returncode == 0, f"{command} exited with {done.returncode}:\n{done.stdout}\n{done.stderr}"
    return str(done.stdout)


def wait_until(condition: Callable[[], object]) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < give_up, "the condition never held"
        time.sleep(0.1)


def held_port(stack: contextlib.ExitStack, host: str = "127.0.0.1") -> int:
    """Until the stack closes, a server may listen on this port, but the kernel deals it to nobody."""
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind((host, 0))
    return int(holder.getsockname()[1])


@contextlib.contextmanager
def paused(pids: list[int]) -> Iterator[None]:
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(map(has_stopped, pids)))
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


class Cluster:
    """A running cluster. It can be passed wherever a path to one is taken."""

    def __init__(self, folder: Path, program: Path) -> None:
        self.folder = folder
        self.program = program

    def __fspath__(self) -> str:
        return str(self.folder)

    def processes(self, role: str | None = None) -> list[dict[str, Any]]:
        listed = json.loads(run(self.program, "cluster", "ps", "--dir", self.folder, "--json"))
        return [process for process in listed if role in (None, process["role"])]

    def status(self) -> dict[str, Any]:
        return dict(json.loads(run(self.program, "status", "--cluster", self.folder, "--json")))

    def certificate(self, name: str) -> tuple[Path, Path]:
        return self.folder / "certs" / f"{name}.pem", self.folder / "certs" / f"{name}.key"

    @contextlib.contextmanager
    def shard_paused(self, shard: int, replica: int | None = None) -> Iterator[None]:
        """Pauses one replica of the shard, or all."""
        pids = [
            node["pid"]
            for node in self.processes("shard")
            if node["shard"] == shard and replica in (None, node["replica"])
        ]
        with paused(pids):
            yield


@contextlib.contextmanager
def running_cluster(folder: Path, *options: object, program: Path = SHEAF) -> Iterator[Cluster]:
    try:
        run(program, "cluster", "up", "--dir", folder, *options)
        yield Cluster(folder, program)
    finally:
        run(program, "cluster", "down", "--dir", folder)
