"""Runs the rankers (reader.cc), and watches the cluster's status."""

import functools
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import numpy as np

from tests.checker import workload
from tests.checker.record import GRPC, PATHS, EventLog
from tests.checker.service import PATIENCE_S, PROGRAMS, ROOT, LocalCluster, Reply, Service, eventually

SCOREBOARD_WORDS = 64
SHORT_LIFE_MS = 5000
SIDE_LIFE_MS = 3000
# Above the 256 KiB from which a cache is refilled by checksum, and too small for all that is asked.
LARGE_CACHE_BYTES = 768 << 10
STATUS_PERIOD_S = 0.7
PATH_FLAGS = {"routers": ["--routed"], "direct": ["--direct"], "auto": []}


def _digest_of(table: Path) -> int:
    ids = np.load(table / "ids.npy").view(np.uint64)
    if (table / "vectors.npy").exists():
        rows = np.load(table / "vectors.npy").view(np.uint8)
    else:  # bfloat16, after a header that begins with its length
        content = np.fromfile(table / "vectors.safetensors", np.uint8)
        rows = content[8 + int(content[:8].view("<u8")[0]) :].reshape(len(ids), -1)
    return workload.digest(ids, workload.fingerprints(rows))


class Observer:
    """Records every status that it gets. Thread-safe."""

    def __init__(self, service: Service, log: EventLog) -> None:
        self._service = service
        self._log = log

    def status(self) -> dict[str, Any] | None:
        start = time.time()
        reply = self._service.ask("status")
        if reply.code != "ok":
            return None
        status: dict[str, Any] = reply.json()
        self._log.add("status", start=start, status=status)
        return status

    def watch(self, stop: threading.Event) -> None:
        while not stop.wait(STATUS_PERIOD_S):
            self.status()


class Readers:
    """Of six readers, two take each path, three take others' floors, three keep making new clients, and the
    other three have large caches.
    """

    def __init__(self, service: Service, folder: Path, name: str, log: EventLog) -> None:
        self._service = service
        self._folder = folder
        self._name = name
        self._log = log
        self._audits = itertools.count()
        self._requests = folder / f"{name}.requests"
        workload.write_requests(self._requests)
        self._scoreboard = np.memmap(folder / f"{name}.scoreboard", np.uint64, "w+", shape=SCOREBOARD_WORDS)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def _enrol(self, name: str, path: str, model: str) -> tuple[str, list[str]]:
        """Returns the reader's full name, and the options that both programs take."""
        name = f"{self._name}-{name}-{path}"
        self._log.add("reader", name=name, model=model)
        words = ["--cluster", self._service.path, "--model", model, "--log", self._folder / name]
        return name, [str(word) for word in (*words, "--scoreboard", self._scoreboard.filename)]

    def _command(self, name: str, path: str, model: str, *words: object) -> tuple[str, list[str]]:
        name, options = self._enrol(name, path, model)
        command = [PROGRAMS / "sheaf-checker-reader", *options, "--requests", self._requests, "--path", path]
        return name, [str(word) for word in (*command, *words)]

    def _launch(self, name: str, command: list[str], pause_us: int) -> None:
        command += ["--slot", str(len(self.processes)), "--pause-us", str(pause_us)]
        environment = os.environ | {"PYTHONPATH": str(ROOT)}
        self.processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, env=environment)

    def start(self, count: int, pause_us: int, side: bool) -> None:
        """Also one of gRPC, if the cluster is local, and one of the side model."""
        for slot in range(count):
            brief = slot % 6 in (2, 3, 4)
            options = (
                ("--threads", 3, "--life-ms", SHORT_LIFE_MS)
                if brief
                else ("--cache-bytes", LARGE_CACHE_BYTES)
            )
            path = PATHS[slot % len(PATHS)]
            self._launch(*self._command(f"reader{slot}", path, self._service.model, *options), pause_us)
        if isinstance(self._service, LocalCluster):
            name, words = self._enrol("reader", GRPC, self._service.model)
            self._launch(name, [sys.executable, "-m", "tests.checker.grpc_reader", *words], pause_us)
        if side:
            life = ("--side", "--life-ms", SIDE_LIFE_MS)
            self._launch(*self._command("reader-side", "auto", workload.SIDE_MODEL, *life), pause_us)

    def answered(self) -> list[int]:
        """How many patient lookups each reader has had answered."""
        return [int(count) for count in self._scoreboard[1 : 1 + len(self.processes)]]

    def audit(self, version: int, path: str, last_replicas: bool = False) -> None:
        """Reads all of a version. `last_replicas` only marks the record."""
        start = time.time()
        for model in (self._service.model, workload.SIDE_MODEL):
            _, command = self._command(f"audit{next(self._audits)}", path, model, "--sweep", version)
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            if "invalid_argument" not in done.stderr:
                break
        error = f"exit code {done.returncode}, {done.stderr.strip()}" if done.returncode != 0 else None
        self._log.add("audit", start=start, version=version, error=error, last_replicas=last_replicas)

    def glance(self, path: str) -> Reply:
        """One lookup by a new client, which has no floor."""
        start = time.time()
        reply = self._service.ask(
            "lookup", *PATH_FLAGS[path], "--deadline-ms", 1000 * PATIENCE_S // 4, "tiny=0"
        )
        if reply.code == "ok":
            told = {name: reply.json()[name] for name in ("version", "in_doubt")}
            self._log.add("glance", start=start, path=path, **told)
        return reply

    def glance_on_every_path(self) -> bool:
        """Returns whether each was answered at last."""

        def is_answered(path: str) -> bool:
            return self.glance(path).code == "ok"

        return all(eventually(functools.partial(is_answered, path)) for path in PATHS)

    def export(self, version: int) -> None:
        folder, start = self._folder / f"{self._name}.export", time.time()
        reply = self._service.ask("export", "--version", version, folder)
        if reply.code == "ok":
            tables = {table.name: _digest_of(table) for table in folder.iterdir() if table.is_dir()}
            described = folder / "sheaf-metadata.json"
            meta = json.loads(described.read_text()) if described.exists() else {}
            self._log.add("export", version=version, tables=tables, meta=meta)
        else:
            self._log.add("audit", start=start, version=version, error=f"export: {reply.err}")
        shutil.rmtree(folder, ignore_errors=True)

    def stop(self) -> None:
        for process in self.processes.values():
            process.send_signal(signal.SIGCONT)
            assert process.stdin
            process.stdin.close()
        for name, process in self.processes.items():
            try:
                if process.wait(PATIENCE_S) != 0:
                    self._log.add("trouble", rule="alive", text=f"{name} exited with {process.returncode}")
            except subprocess.TimeoutExpired:
                process.kill()
                self._log.add("trouble", rule="explicit", text=f"a lookup of {name} never returned")
