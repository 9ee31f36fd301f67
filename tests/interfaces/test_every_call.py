"""One table of cases for each call of each client that depends on the current version.

A program makes one call on a new client, and prints its outcome and then the client's floor.
"""

import asyncio
import functools
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import sheaf
from sheaf.testing import InMemoryClient
from tests.interfaces.languages import build_go, build_java
from tests.interfaces.support import DEADLINE_MS, run
from tests.interfaces.test_hosts import build
from tests.interfaces.test_in_doubt import ROWS, Scene
from tests.interfaces.test_in_doubt import scene as scene

PROGRAMS = Path(__file__).with_name("one_call")
# The call, its argument, and its outcomes on a healthy cluster and beside a stale survivor.
CASES = [
    ("lookup", "t", "sure", "doubt"),
    ("lookup", "absent", "unknown_table", "unavailable"),
    ("async", "t", "sure", "doubt"),
    ("async", "absent", "unknown_table", "unavailable"),
    ("version", "-", "sure", "doubt"),
    ("table", "t", "sure", "doubt"),
    ("table", "absent", "unknown_table", "unavailable"),
    ("metadata", "dense", "sure", "doubt"),
    ("metadata", "absent", "not_found", "unavailable"),
    ("unmarked_table", "t", "sure", "unavailable"),
    ("unmarked_metadata", "dense", "sure", "unavailable"),
]


def call_python(cluster: Path, call: str, name: str) -> str:
    with sheaf.Client(cluster) as client:
        calls: dict[str, Callable[[], sheaf.LookupResult | sheaf.VersionInfo]] = {
            "lookup": lambda: client.lookup({name: [1]}, deadline_ms=DEADLINE_MS),
            "async": lambda: asyncio.run(client.lookup_async({name: [1]}, deadline_ms=DEADLINE_MS)),
            "version": client.describe,
        }
        try:
            outcome = "doubt" if calls[call]().in_doubt else "sure"
        except sheaf.SheafError as error:
            outcome = error.code
        return f"{outcome} {client.floor}"


@pytest.mark.parametrize(
    ("language", "calls"),
    [
        ("python", "lookup async version"),
        ("c", "lookup version table metadata unmarked_table unmarked_metadata"),
        ("java", "lookup async version table metadata"),
        ("go", "lookup version table metadata"),
    ],
)
def test_a_call_raises_the_floor_and_is_marked_or_may_be_retried(
    scene: Scene, tmp_path: Path, language: str, calls: str
) -> None:
    builders: dict[str, Callable[[], list[object]]] = {
        "c": lambda: [build(tmp_path / "main", PROGRAMS / "main.c")],
        "java": lambda: build_java(PROGRAMS / "OneCall.java", tmp_path),
        "go": lambda: build_go(PROGRAMS / "main.go", tmp_path),
    }
    ask = call_python if language == "python" else functools.partial(run, *builders[language]())
    for call, name, *outcomes in CASES:
        if call in calls.split():
            outcome, floor = ask(scene.cluster.folder, call, name).split()
            assert outcome == outcomes[scene.is_stale], (call, name)
            assert floor == "1" or outcome not in ("sure", "doubt"), (call, name)


def test_a_shape_or_a_version_that_a_newer_publish_may_have_is_no_final_error(scene: Scene) -> None:
    wider = np.zeros((1, 8), np.float32)
    with sheaf.Client(scene.cluster) as client:
        calls: list[tuple[str, Callable[[], object]]] = [
            ("invalid_argument", lambda: client.lookup({"t": [1]}, deadline_ms=DEADLINE_MS, out=wider)),
            (
                "invalid_argument",
                lambda: asyncio.run(client.lookup_async({"t": [1]}, deadline_ms=DEADLINE_MS, out=wider)),
            ),
            ("version_unavailable", lambda: client.snapshot(99).lookup({"t": [1]}, deadline_ms=DEADLINE_MS)),
        ]
        for code, call in calls:
            with pytest.raises(sheaf.SheafError) as failure:
                call()
            assert failure.value.code == ("unavailable" if scene.is_stale else code)


@pytest.mark.parametrize(
    "overtake",
    [lambda client: client.lookup({"t": [1]}), lambda client: client.describe()],
    ids=["lookup", "describe"],
)
def test_a_task_that_a_blocking_call_has_passed_is_looked_up_again(
    overtake: Callable[[sheaf.Client], object],
) -> None:
    client = InMemoryClient({"t": ROWS})
    out = np.zeros((1, 4), np.float32)

    async def race() -> int:
        task = asyncio.create_task(client.lookup_async({"t": [1]}, deadline_ms=DEADLINE_MS, out=out))
        await asyncio.sleep(0)
        client.publish({"t": -ROWS})
        overtake(client)
        assert not task.done()
        return (await task).version

    assert (asyncio.run(race()), out.tolist()) == (2, (-ROWS[1:2]).tolist())


def test_a_task_that_is_cancelled_with_its_answer_at_hand_writes_nothing() -> None:
    client = InMemoryClient({"t": ROWS})
    out = np.zeros((1, 4), np.float32)

    async def cancel() -> None:
        task = asyncio.create_task(client.lookup_async({"t": [1]}, out=out))
        await asyncio.sleep(0)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(cancel())
    assert not out.any()
