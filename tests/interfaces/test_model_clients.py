"""Models through Python, gRPC and C, and the rights to them."""

import contextlib
import os
import re
import resource
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import sheaf
from sheaf.client import LookupPath
from tests.interfaces.grpc_caller import Caller, load_messages
from tests.interfaces.support import (
    BUILD,
    DEADLINE_MS,
    ROOT,
    SHEAF,
    Cluster,
    run,
    running_cluster,
    wait_until,
)

PATHS: tuple[LookupPath, ...] = ("auto", "routers", "direct")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("models") / "cluster"
    with running_cluster(folder, "--shards", 2, "--routers", 1, "--router-threads", 1) as started:
        sheaf.publish(started, rows(0))
        yield started


def rows(value: int) -> dict[str, np.ndarray[tuple[int, ...], np.dtype[np.uint8]]]:
    return {"t": np.full((100, 4), value, np.uint8)}


def read(reader: sheaf.Reader) -> tuple[int, int]:
    result = reader.lookup({"t": range(100)}, deadline_ms=DEADLINE_MS)
    (value,) = np.unique(result["t"])
    return result.version, int(value)


def as_holder_of(cluster: Cluster, name: str) -> Path:
    """A client configuration with that certificate."""
    file = cluster.folder / f"{name}.toml"
    file.write_text(re.sub(r"admin(?=\.(pem|key))", name, (cluster.folder / "client.toml").read_text()))
    return file


def test_running_clients_follow_only_their_models_current_version(cluster: Cluster) -> None:
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(sheaf.Client(cluster, model="news", path=path)) for path in PATHS]
        changes = sheaf.watch_models(cluster, interval_s=0.05)
        assert "news" not in next(changes)
        first = sheaf.publish(cluster, rows(1), model="news", meta={"dense": "é"})
        assert next(changes)["news"] == sheaf.ModelInfo(first, {"dense": "é"})
        held = sheaf.publish(cluster, rows(2), model="news", hold=True, meta={"dense": "b"})
        sheaf.publish(cluster, rows(3), model="other")
        for client in clients:
            assert read(client.snapshot(held)) == (held, 2)
            assert client.snapshot(held).describe().meta == {"dense": "b"}
            assert (read(client), client.floor, client.describe().meta) == ((first, 1), first, {"dense": "é"})
        promoted = sheaf.promote(cluster, held, model="news")
        assert [read(client) for client in clients] == [(promoted, 2)] * 3
        back = sheaf.rollback(cluster, first, model="news")
        assert [read(client) for client in clients] == [(back, 1)] * 3

        sheaf.pin(cluster, held)
        with pytest.raises(sheaf.ConflictError, match="pinned"):
            sheaf.discard(cluster, held)
        sheaf.unpin(cluster, held)
        with pytest.raises(sheaf.ConflictError, match="force=True"):
            sheaf.drop_model(cluster, "news")
        sheaf.drop_model(cluster, "news", force=True)
        anew = sheaf.publish(cluster, rows(4), model="news")

        def is_told(client: sheaf.Client) -> bool:
            with pytest.raises(sheaf.SheafError) as failure:
                read(client)
            return failure.type is sheaf.NotFoundError

        wait_until(lambda: all(map(is_told, clients)))
    with sheaf.Client(cluster, model="news") as client:
        assert read(client) == (anew, 4)


def test_rights_cover_the_models_that_a_certificate_names(cluster: Cluster, tmp_path: Path) -> None:
    rights = ("--right", "read", "--right", "publish")
    run(SHEAF, "certs", "--dir", cluster.folder / "certs", "--name", "ads", *rights, "--model", "ads-*")
    team, plain = as_holder_of(cluster, "ads"), as_holder_of(cluster, "publisher")
    own = sheaf.publish(team, rows(5), model="ads-1", meta={"dense": "d"})
    theirs = sheaf.publish(cluster, rows(6), model="feed")
    assert list(sheaf.models(team)) == ["ads-1"]
    assert list(sheaf.models(plain)) == ["default"]
    for path in PATHS:
        with sheaf.Client(team, model="ads-1", path=path) as client:
            assert read(client) == (own, 5)
        for holder, model in ((team, "default"), (team, "feed"), (plain, "ads-1")):
            with pytest.raises(sheaf.PermissionDeniedError):
                sheaf.Client(holder, model=model, path=path)
    with pytest.raises(sheaf.PermissionDeniedError):
        sheaf.publish(team, rows(7))
    with pytest.raises(sheaf.PermissionDeniedError):
        sheaf.pin(team, theirs)
    with pytest.raises(sheaf.PermissionDeniedError):
        sheaf.drop_model(team, "ads-1", force=True)

    messages = load_messages(tmp_path)
    caller = Caller(cluster, messages, cluster.certificate("ads"))
    with caller.channel:
        response = caller.lookup(("t", [1]), min_version=0, model="ads-1")
        assert (response.version, response.tables[0].rows) == (own, bytes([5] * 4))
        assert caller.failure(("t", [1]), min_version=0).startswith("PERMISSION_DENIED")
        assert caller.failure(("t", [1]), min_version=0, model="ads-2").startswith("NOT_FOUND")
        assert caller.failure(("t", [1]), exact_version=theirs, model="ads-1").startswith("INVALID_ARGUMENT")
        listed = caller.list_models()
        assert [(m.name, m.version, dict(m.meta)) for m in listed.models] == [("ads-1", own, {"dense": "d"})]


def test_a_floor_from_a_dropped_model_is_not_met_by_the_next_of_its_name(
    cluster: Cluster, tmp_path: Path
) -> None:
    old = sheaf.publish(cluster, rows(1), model="remade")
    run(SHEAF, "drop-model", "--cluster", cluster.folder, "--force", "remade")
    new = sheaf.publish(cluster, rows(2), model="remade")
    caller = Caller(cluster, load_messages(tmp_path), cluster.certificate("admin"))
    with caller.channel:
        assert caller.failure(("t", [1]), min_version=old, model="remade").startswith("NOT_FOUND")
        for floor in (0, new):
            assert caller.lookup(("t", [1]), min_version=floor, model="remade").version == new


def test_a_c_program_reads_a_models_metadata(cluster: Cluster, tmp_path: Path) -> None:
    version = sheaf.publish(cluster, rows(8), model="from-c", meta={"dense": "weights.pt"})
    (tmp_path / "main.c").write_text(r"""
        #include <stdio.h>
        #include <sheaf/sheaf.h>
        int main(int argc, char** argv) {
          sheaf_options options = {.cluster = argv[argc - 1], .model = "from-c"};
          sheaf_client* client;
          char value[SHEAF_METADATA_BYTES];
          uint64_t version;
          if (sheaf_connect(&options, &client, NULL) != SHEAF_OK) return 1;
          if (sheaf_metadata(client, "other", value, sizeof value, NULL, NULL) != SHEAF_NOT_FOUND) return 2;
          if (sheaf_metadata(client, "dense", value, 10, NULL, NULL) != SHEAF_INVALID_ARGUMENT) return 3;
          if (sheaf_metadata(client, "dense", value, sizeof value, &version, NULL) != SHEAF_OK) return 4;
          printf("%lu %s", version, value);
          sheaf_close(client);
        }""")
    libraries = (f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lsheaf")
    run("cc", f"-I{ROOT}/include", tmp_path / "main.c", "-o", tmp_path / "main", *libraries)
    assert run(tmp_path / "main", cluster.folder) == f"{version} weights.pt"


def test_the_rollout_example_scores_as_its_trainer_does(cluster: Cluster, tmp_path: Path) -> None:
    output = run(sys.executable, ROOT / "examples/python/rollout.py", cluster.folder, tmp_path)
    assert output.count("every score equals the trainer's") == 6
    assert [name for name in sheaf.models(cluster) if name.startswith("ctr-")] == ["ctr-0106"]


def test_a_command_that_is_short_of_descriptors_says_so(cluster: Cluster) -> None:
    usual = resource.getrlimit(resource.RLIMIT_NOFILE)
    os.close(first_free := os.open(os.devnull, os.O_RDONLY))
    resource.setrlimit(resource.RLIMIT_NOFILE, (first_free + 1, usual[1]))
    try:
        with pytest.raises(sheaf.SheafError):
            sheaf.models(cluster)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, usual)


def test_describing_a_model_is_no_read_of_it(cluster: Cluster) -> None:
    version = sheaf.publish(cluster, rows(1), model="described")
    with sheaf.Client(cluster, model="described", path="direct") as client:
        assert client.describe().version == version
    # The nodes report during a publish.
    sheaf.publish(cluster, rows(2), model="described")
    sheaf.drop_model(cluster, "described")
    assert "described" not in sheaf.models(cluster)
