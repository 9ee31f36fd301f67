"""Readers on every path, which check each row and repeat no failed lookup."""

import json
import threading
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

import grpc
import numpy as np
from numpy.typing import NDArray

import sheaf
from tests.interfaces.grpc_caller import load_messages
from tests.kubernetes.release import DOMAIN, LAST_RELEASE, Release, attempt, until

ROWS = 10_000
DIMENSION = 4
DEADLINE_S = 2

Ids = NDArray[np.int64]
Rows = NDArray[np.float32]
Reader = Callable[[Ids], tuple[int, Rows]]


def rows_of(content: int, ids: Ids) -> Rows:
    """No two contents share a row, and each row begins with its content's number."""
    return np.stack([ids * column + content for column in range(DIMENSION)], axis=1).astype(np.float32)


def read_natively(client: sheaf.Client, ids: Ids) -> tuple[int, Rows]:
    answer = client.lookup({"user": ids}, deadline_ms=DEADLINE_S * 1000)
    return answer.version, answer["user"]


def read_with_the_last_release(release: Release, ids: Ids) -> tuple[int, Rows]:
    program = LAST_RELEASE / "build/release/sheaf"
    done = attempt(program, "lookup", "--cluster", release.path, "--json", f"user={','.join(map(str, ids))}")
    if done.returncode:
        raise ConnectionError(done.stderr)
    answer = json.loads(done.stdout)
    rows = bytes.fromhex("".join(row["hex"] for row in answer["tables"]["user"]))
    return answer["version"], np.frombuffer(rows, np.float32).reshape(-1, DIMENSION)


def grpc_reader(release: Release) -> Reader:
    messages = load_messages(release.folder)
    files = (release.secret("admin")[key].encode() for key in ("ca.crt", "tls.key", "tls.crt"))
    options = [
        ("grpc.enable_http_proxy", 0),
        ("grpc.lb_policy_name", "round_robin"),
        ("grpc.dns_min_time_between_resolutions_ms", release.values["dnsCacheSeconds"] * 1000),
    ]
    channel = grpc.secure_channel(
        f"sheaf-router.{DOMAIN}:7443", grpc.ssl_channel_credentials(*files), options
    )
    call = channel.unary_unary("/sheaf.v1.Sheaf/Lookup")

    def read(ids: Ids) -> tuple[int, Rows]:
        request = messages.LookupRequest(min_version=0, tables=[{"table": "user", "ids": ids.tolist()}])
        answer: Any = messages.LookupResponse.FromString(
            call(request.SerializeToString(), timeout=DEADLINE_S)
        )
        return answer.version, np.frombuffer(answer.tables[0].rows, np.float32).reshape(-1, DIMENSION)

    return read


class Load:
    def __init__(self, release: Release, **others: Reader) -> None:
        self._readers: dict[str, Reader] = {
            "auto": partial(read_natively, sheaf.Client(release.path)),
            "routers": partial(read_natively, sheaf.Client(release.path, path="routers")),
            "direct": partial(read_natively, sheaf.Client(release.path, path="direct")),
            "grpc": grpc_reader(release),
            **others,
        }
        self.answers = Counter(dict.fromkeys(self._readers, 0))
        self._failures: list[str] = []
        self._seen: set[tuple[int, int]] = set()
        self._ended = threading.Event()
        self._threads = [
            threading.Thread(target=self._read, args=[way], daemon=True) for way in self._readers
        ]
        for thread in self._threads:
            thread.start()

    def check(self, contents: dict[int, int]) -> None:
        """Takes each version's content. Every reader must still be getting answers."""
        before = self.answers.copy()
        until(lambda: self._failures or len(self.answers - before) == len(before), "an answer on each path")
        assert not self._failures, f"{len(self._failures)} lookups failed:\n" + "\n".join(self._failures[:20])
        assert self._seen <= set(contents.items()), f"versions had the contents {self._seen}, not {contents}"

    def end(self) -> None:
        self._ended.set()
        for thread in self._threads:
            thread.join()

    def _read(self, way: str) -> None:
        draw = np.random.default_rng()
        while not self._ended.wait(0.01):
            ids = draw.zipf(1.1, 200) % ROWS
            try:
                version, rows = self._readers[way](ids)
            except (sheaf.SheafError, grpc.RpcError, ConnectionError) as error:
                self._failures.append(f"{time.strftime('%X')} {way}: {error}")
                continue
            content = int(rows[0, 0])
            if not np.array_equal(rows, rows_of(content, ids)):
                self._failures.append(f"{way}: wrong rows of version {version}")
            self._seen.add((version, content))
            self.answers[way] += 1
