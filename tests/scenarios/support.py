"""Small real clusters, and tables that know what they should read as."""

import itertools
import urllib.error
import urllib.request
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from tests.checker.service import PATIENCE_S, LocalCluster, Reply, eventually, is_healthy

Table = dict[int, bytes]
Tables = dict[str, Table]

ROW_BYTES = 16
ABSENT_IDS = range(10**9, 10**9 + 50)  # no test publishes these
# Long enough for any machine.
DEADLINE = ("--deadline-ms", 20_000)
EVERY_WAY = ((), ("--routed",), ("--direct",))
EITHER_MODEL = pytest.mark.parametrize("model", ["default", "ctr"])

_seeds = itertools.count()


def new_rows(ids: Iterable[int], row_bytes: int = ROW_BYTES) -> Table:
    """Unlike those of any other call."""
    draw = np.random.default_rng(next(_seeds))
    return {row_id: draw.bytes(row_bytes) for row_id in ids}


def save(folder: Path, table: Table, suffix: str = "", dtype: str = "<f4") -> None:
    folder.mkdir(parents=True, exist_ok=True)
    width = len(next(iter(table.values()), bytes(ROW_BYTES))) // np.dtype(dtype).itemsize
    np.save(folder / f"ids{suffix}.npy", np.array(list(table), np.uint64))
    np.save(
        folder / f"vectors{suffix}.npy", np.frombuffer(b"".join(table.values()), dtype).reshape(-1, width)
    )


def replicas(shard: int, numbers: Sequence[int] = (0, 1, 2)) -> list[str]:
    return [f"shard-{shard}-{number}" for number in numbers]


def readiness_at(http_address: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{http_address}/ready", timeout=PATIENCE_S) as page:
            return str(page.read().decode())
    except urllib.error.HTTPError as refusal:
        with refusal:
            return refusal.read().decode()
    except OSError as error:
        return str(error)


class Cluster(LocalCluster):
    def __init__(self, scratch: Path, model: str = "default") -> None:
        super().__init__(scratch / "cluster", model)
        self._scratch = (scratch / f"file{number}" for number in itertools.count())

    def folder(self, tables: Tables, deleted: dict[str, list[int]] | None = None) -> Path:
        folder = next(self._scratch)
        for name, table in tables.items():
            save(folder / name, table)
        for name, ids in (deleted or {}).items():
            (folder / name).mkdir(parents=True, exist_ok=True)
            np.save(folder / name / "deleted.npy", np.array(ids, np.uint64))
        return folder

    def publish(self, tables: Tables, *options: object) -> int:
        return int(self.ask("publish", *options, self.folder(tables)).json()["version"])

    def lookup(self, ids: dict[str, Iterable[int]], *options: object) -> Reply:
        arguments = []
        for name, table_ids in ids.items():
            file = next(self._scratch)
            file.write_text(",".join(map(str, table_ids)))
            arguments.append(f"{name}=@{file}")
        return self.ask("lookup", *options, *arguments)

    def assert_serves(self, version: int, tables: Tables, *options: object, gone: Sequence[int] = ()) -> None:
        """Every row, and that other IDs are missing, on every path."""
        asked = {name: [*table, *gone, *ABSENT_IDS] for name, table in tables.items()}
        for way in EVERY_WAY:
            answer = self._answer(asked, *way, *options)
            assert (answer["version"], answer["complete"]) == (version, True)
            for name, table in tables.items():
                assert rows_of(answer, name) == [table.get(row_id, "missing") for row_id in asked[name]]

    def _answer(self, asked: dict[str, list[int]], *options: object) -> Any:
        """Processes that have just started may refuse for a while. A wrong answer gets no second try."""
        replies: list[Reply] = []

        def answered() -> bool:
            replies.append(self.lookup(dict(asked), *DEADLINE, *options))
            return replies[-1].code not in ("unavailable", "deadline_exceeded")

        eventually(answered)
        return replies[-1].json()

    def status(self) -> dict[str, Any]:
        return dict(self.ask("status").json())

    def await_health(self) -> None:
        def healthy() -> bool:
            reply = self.ask("status")
            return reply.code == "ok" and is_healthy(reply.json())

        assert eventually(healthy), self.ask("status")

    def control_plane(self) -> list[str]:
        return self.names("controller", "etcd")

    def readiness(self, process: str) -> str:
        return readiness_at(self.processes()[process]["http_address"])

    def metric(self, process: str, name: str) -> float:
        """Of a process of this cluster; 0 until it is first counted."""
        address = self.processes()[process]["http_address"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{address}/metrics", timeout=PATIENCE_S) as page:
            lines = [line.split() for line in page.read().decode().splitlines()]
        return sum(float(line[1]) for line in lines if line and line[0] == name)

    def disk_bytes(self, name: str) -> int:
        """Of a stopped process."""
        return sum(path.stat().st_size for path in self.data(name).rglob("*") if path.is_file())


def rows_of(answer: Any, table: str) -> list[bytes | str]:
    """Each position's bytes, or its status if it has none."""
    return [
        bytes.fromhex(entry["hex"]) if entry["status"] == "found" else entry["status"]
        for entry in answer["tables"][table]
    ]


def assert_refused(reply: Reply, code: str, *causes: str) -> None:
    assert reply.code == code, reply
    assert reply.out == ""
    for cause in causes:
        assert cause in reply.err
