"""Gives a cluster to the tests that are written in Java and in Go.

Row i of "plain" is [i, i + 1, i + 2, i + 3], for i below 100. "int8" and "int4" hold that quantised, and
every row of "parity" is its version modulo 2. The tests run the shell commands of the environment below.
"""

import shlex
from pathlib import Path

import numpy as np
import pytest

import sheaf
from tests.interfaces.languages import UNINSTALLED, build_java, go
from tests.interfaces.support import BUILD, PATIENCE_S, ROOT, Cluster, run

ROWS = 100
CROP = "é\U0001f33e"


def quantised(codes: list[int], float_type: str) -> np.typing.NDArray[np.uint8]:
    """Each row has those bytes, a scale of a half, and its number as the bias."""
    ends = np.array([[0.5, row] for row in range(ROWS)], float_type).view(np.uint8)
    return np.hstack([np.array([codes] * ROWS, np.uint8), ends])


@pytest.fixture(scope="module")
def environment(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> dict[str, str]:
    plain = np.add.outer(np.arange(ROWS), np.arange(4)).astype(np.float32)
    sheaf.publish(cluster, {"int8": quantised([0, 2, 4, 6], "float32")}, dtype="int8_rowwise")
    sheaf.publish(cluster, {"int4": quantised([0x20, 0x64], "float16")}, dtype="int4_rowwise")
    sheaf.publish(cluster, {"plain": plain, "parity": np.ones((ROWS, 1), np.float32)}, meta={"crop": CROP})
    publish = ""
    for parity in (0, 1):
        (table := tmp_path_factory.mktemp("version") / "parity").mkdir()
        np.save(table / "vectors.npy", np.full((ROWS, 1), parity, np.float32))
        publish += (
            shlex.join(
                ["sheaf", "publish", f"--cluster={cluster.folder}", f"--meta=crop={CROP}", str(table.parent)]
            )
            + "\n"
        )
    pids = " ".join(str(node["pid"]) for role in ("shard", "router") for node in cluster.processes(role))
    stopped = "until grep -q 'State:.T' /proc/$pid/status; do sleep 0.01; done"
    leased = 'until sheaf lookup --cluster "$CLUSTER" --json plain=1 | jq .in_doubt | grep false; do :; done'
    return UNINSTALLED | {
        "CLUSTER": str(cluster.folder),
        "PUBLISH_FOUR_VERSIONS": 2 * publish,
        "PAUSE": f"kill -STOP {pids}; for pid in {pids}; do {stopped}; done",
        "RESUME": f"kill -CONT {pids}; {leased}",
    }


def test_java(environment: dict[str, str], tmp_path: Path) -> None:
    java, *arguments = build_java(ROOT / "java/ClientTest.java", tmp_path)
    output = run(java, "-Xcheck:jni", *arguments, env=environment, timeout=5 * PATIENCE_S)
    assert output == "0 failed\n", output


def test_javas_futures_outlast_a_full_heap(environment: dict[str, str], tmp_path: Path) -> None:
    java, *arguments = build_java(ROOT / "java/FullHeapTest.java", tmp_path)
    assert run(java, "-Xmx16m", "-XX:+UseSerialGC", *arguments, env=environment) == "7.0\n"


def test_java_refuses_a_buffer_whose_memory_was_freed(environment: dict[str, str], tmp_path: Path) -> None:
    if "jdk.incubator.foreign" not in run("java", "--list-modules"):
        pytest.skip("it is written for Java 17")
    flags = [f"-XX:ErrorFile={tmp_path}/crash.log", "--add-modules=jdk.incubator.foreign"]
    source = ROOT / "java/ClosedArenaTest.java"
    output = run("java", *flags, "-cp", BUILD / "java/sheaf.jar", source, env=environment)
    expected = ["7.0", *7 * ["refused"], "7.0", "refused", "7.0", "refused"]
    assert output.split()[-len(expected) :] == expected, output


def test_go(environment: dict[str, str]) -> None:
    """With 2 processors every lookup parks, and with 8 a few wait in C."""
    checked = environment | {"GOEXPERIMENT": "cgocheck2"}
    assert "--- PASS" in go(ROOT / "go", "test", "-v", "-race", "-count=1", "-cpu=2,8", env=checked)
