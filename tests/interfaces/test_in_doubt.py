"""Every interface marks the answers of a survivor that missed a publish, and none of a healthy cluster."""

import asyncio
import json
import logging
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest
import torch

import sheaf
from sheaf.testing import InMemoryClient
from sheaf.torch import Embeddings
from tests.checker.service import LocalCluster, eventually
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.languages import build_go, build_java
from tests.interfaces.support import DEADLINE_MS, ROOT, Cluster, run, running_cluster
from tests.interfaces.test_hosts import build

ROWS = np.arange(40, dtype=np.float32).reshape(10, 4)
C_PROGRAM = r"""
#include <stdio.h>
#include <sheaf/sheaf.h>
int main(int argc, char** argv) {
  const sheaf_options options = {.cluster = argv[argc - 1]};
  const char* table = "t";
  const uint32_t length = 1;
  const uint64_t id = 1;
  float row[4];
  uint8_t status;
  const sheaf_request request = {1, &table, &length, 1, &id, 20000000};
  const sheaf_output output = {row, sizeof row, &status};
  sheaf_client* client;
  sheaf_outcome outcome;
  const sheaf_metrics* metrics;
  uint64_t version;
  bool in_doubt;
  if (sheaf_connect(&options, &client, NULL) || sheaf_lookup(client, &request, &output, &outcome, NULL) ||
      sheaf_describe_version(client, &version, &in_doubt, NULL) || sheaf_read_metrics(client, &metrics, NULL))
    return 1;
  printf("[%lu, %d, %d, %lu]", version, outcome.in_doubt, in_doubt, metrics->in_doubt);
  sheaf_metrics_free(metrics);
  sheaf_close(client);
}
"""


@dataclass(frozen=True)
class Scene:
    """The servers that run have ROWS as version 1, as 2 of the model "remade", and as the held 3."""

    cluster: Cluster
    commands: LocalCluster
    is_stale: bool


@pytest.fixture(scope="module", params=["healthy", "stale"])
def scene(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Scene]:
    folder = tmp_path_factory.mktemp(request.param) / "cluster"
    with running_cluster(folder, "--shards", 1, "--routers", 1) as cluster:
        commands = LocalCluster(folder)
        sheaf.publish(cluster, {"t": ROWS}, meta={"dense": "first.pt"})
        sheaf.publish(cluster, {"t": ROWS}, model="remade")
        held = sheaf.publish(cluster, {"t": ROWS}, hold=True)
        if request.param == "stale":
            assert eventually(lambda: commands.ask("status").json()["under_replicated"] == 0)
            commands.kill("shard-0-0")
            sheaf.publish(cluster, {"t": -ROWS})
            commands.ask("discard", "--version", held).json()
            commands.ask("drop-model", "--force", "remade").json()
            sheaf.publish(cluster, {"t": -ROWS}, model="remade")
            commands.kill(*commands.processes())
            commands.start("shard-0-0", "router-0")
            assert eventually(lambda: commands.ask("lookup", "--routed", "t=1").code == "ok")
        yield Scene(cluster, commands, request.param == "stale")


def marks_of(reader: sheaf.Reader) -> set[tuple[int, bool]]:
    """Makes five lookups."""
    answers: list[sheaf.LookupResult | sheaf.VersionInfo] = [
        reader.lookup({"t": [1]}, deadline_ms=DEADLINE_MS),
        reader.lookup({"t": [1]}, deadline_ms=DEADLINE_MS, out=np.empty((1, 4), np.float32)),
        reader.lookup(sheaf.Jagged(["t"], [1, 2], [1, 1]), deadline_ms=DEADLINE_MS),
        reader.lookup(sheaf.Pooled(["t"], [1, 2], [2]), deadline_ms=DEADLINE_MS),
        asyncio.run(reader.lookup_async({"t": [1]}, deadline_ms=DEADLINE_MS)),
        reader.describe(),
    ]
    return {(answer.version, answer.in_doubt) for answer in answers}


@pytest.mark.parametrize("path", ["auto", "routers", "direct"])
def test_python_marks_every_kind_of_result(scene: Scene, path: sheaf.client.LookupPath) -> None:
    with sheaf.Client(scene.cluster, path=path) as client:
        assert marks_of(client) == marks_of(client.snapshot(1)) == {(1, scene.is_stale)}
        assert client.metrics().in_doubt == 10 * scene.is_stale


@pytest.mark.parametrize("path", ["routers", "direct"])
def test_removed_rows_are_read_only_with_the_mark(scene: Scene, path: sheaf.client.LookupPath) -> None:
    with sheaf.Client(scene.cluster, path=path, model="remade") as client:
        assert marks_of(client) == {(2, scene.is_stale)}
    with sheaf.Client(scene.cluster, path=path) as client:
        assert marks_of(client.snapshot(3)) == {(3, scene.is_stale)}


def test_the_client_for_unit_tests_marks_when_told_to() -> None:
    client = InMemoryClient({"t": ROWS})
    for in_doubt in (False, True, False):
        client.set_in_doubt(in_doubt)
        assert marks_of(client) == marks_of(client.snapshot(1)) == {(1, in_doubt)}


def test_the_pytorch_operator_marks_a_lookup(scene: Scene) -> None:
    sparse = Embeddings(scene.cluster, {"t": ("t", "sum")}, deadline_ms=DEADLINE_MS)
    out = sparse(torch.tensor([1]), torch.tensor([1]))
    assert (out.version.item(), out.in_doubt.item()) == (1, scene.is_stale)


def test_c_marks_a_lookup_and_a_description(scene: Scene, tmp_path: Path) -> None:
    (tmp_path / "main.c").write_text(C_PROGRAM)
    told = run(build(tmp_path / "main", tmp_path / "main.c"), scene.cluster.folder)
    assert json.loads(told) == [1, *3 * [scene.is_stale]]


def test_java_and_go_mark_a_lookup(scene: Scene, tmp_path: Path) -> None:
    java = build_java(ROOT / "examples/java/Lookup.java", tmp_path)
    for example in (java, build_go(ROOT / "examples/go/lookup.go", tmp_path)):
        told = run(*example, scene.cluster.folder, "t", 1)
        assert told.startswith("version 1, in doubt\n" if scene.is_stale else "version 1\n")


def test_grpc_marks_lookups_and_the_list_of_models(scene: Scene, tmp_path: Path) -> None:
    caller = Caller(scene.cluster, load_messages(tmp_path), scene.cluster.certificate("admin"))
    with caller.channel:
        answers = [caller.lookup(("t", [1]), min_version=0), caller.lookup(("t", [1]), exact_version=1)]
        assert [each.in_doubt for each in (*answers, caller.list_models())] == 3 * [scene.is_stale]


def test_commands_mark_their_output_and_warn(scene: Scene, tmp_path: Path) -> None:
    lookups = [("lookup", *way, "t=1") for way in ([], ["--routed"], ["--direct"], ["--version=1"])]
    out = str(tmp_path / "out")
    for words in (
        *lookups,
        ("explain", "t=1"),
        ("export", out),
        ("verify", out),
        ("verify", "--version=1", out),
    ):
        reply = scene.commands.ask(*words)
        assert (reply.json()["version"], reply.json()["in_doubt"]) == (1, scene.is_stale), words
        assert ("version 1 is in doubt" in reply.err) == scene.is_stale, words


def test_verifying_in_python_warns(scene: Scene, caplog: pytest.LogCaptureFixture) -> None:
    with caplog.at_level(logging.WARNING):
        assert sheaf.verify(scene.cluster, {"t": ROWS}) == 1
    assert ("version 1 is in doubt" in caplog.text) == scene.is_stale
