"""`sheaf export` and `sheaf publish --diff`, on running clusters."""

import re
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import pytest
import safetensors.torch

import sheaf as package
from tests.checker.service import has_stopped
from tests.interfaces.support import (
    PATIENCE_S,
    SHEAF,
    Cluster,
    paused,
    run,
    running_cluster,
    wait_until,
)
from tests.interfaces.test_trainer_files import random_bits, refusal, save, sheaf

IDS = np.arange(-500, 500) * 3
VECTORS = random_bits(len(IDS), 4, np.float32)


def diff(cluster: Cluster, folder: Path, *flags: object) -> list[tuple[int, int]]:
    """For each compared table, how many rows were written and deleted. Checks the served result."""
    words = [SHEAF, "publish", "--cluster", cluster.folder, "--diff", *flags, folder]
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    assert sheaf(cluster, "verify", folder)["matches"]
    counts = re.findall(r"(\d+) of \d+ rows are new or changed, and (\d+) are deleted", done.stderr)
    return [(int(written), int(deleted)) for written, deleted in counts]


def test_an_export_restores_a_lost_cluster(tmp_path: Path) -> None:
    types = [np.float32, np.float16, ml_dtypes.bfloat16, np.int8, np.uint8]
    names = ["..", "a.tmp", "__pycache__", "SHA256SUMS", " two words"]
    tables = {np.dtype(each).name: (IDS, random_bits(len(IDS), 3, each)) for each in types}
    tables |= {name: (IDS, random_bits(len(IDS), 2, each)) for name, each in zip(names, types, strict=True)}
    tables["large"] = (np.arange(30_000), random_bits(30_000, 128, np.float32))
    tables["one"] = (IDS[:1], VECTORS[:1])
    out = tmp_path / "out"
    with running_cluster(tmp_path / "old", "--shards", 4, "--routers", 0) as old:
        package.publish(old, tables)
        assert sheaf(old, "rebalance", "--lanes", 2)["version"] == 2
        package.publish(old, drop=["large"])
        down = old.processes("controller") + [node for node in old.processes("shard") if node["replica"] == 0]
        run(SHEAF, "cluster", "stop", "--dir", old.folder, "--kill", *(each["name"] for each in down))
        with paused([node["pid"] for node in old.processes("shard") if node["replica"] == 1][:1]):
            assert sheaf(old, "export", "--version", 2, out)["version"] == 2
    shutil.rmtree(old.folder)

    run("sha256sum", "--check", "--strict", "SHA256SUMS", cwd=out)
    assert sorted(np.load(out / "float16" / "ids.npy").astype(np.int64)) == list(IDS)
    with running_cluster(tmp_path / "new", "--shards", 1, "--routers", 0) as new:
        sheaf(new, "publish", out)
        assert package.verify(new, tables) == 1
        shutil.rmtree(out / "int8")
        assert "int8/ids.npy is missing" in refusal(new, "publish", out)


def test_an_export_keeps_its_metadata_and_is_restored_only_whole(cluster: Cluster, tmp_path: Path) -> None:
    tables = {
        "plain": VECTORS,
        "brain": random_bits(9, 2, ml_dtypes.bfloat16),
        "sheaf-metadata.json": VECTORS,
    }
    meta = {"dense": 'weights/"é"\n.pt', "step": "900"}
    package.publish(cluster, tables, model="exported", meta=meta)
    sheaf(cluster, "export", "--model", "exported", out := tmp_path / "out")

    def restored(model: str, *flags: str) -> object:
        sheaf(cluster, "publish", "--model", model, *flags, out)
        return sheaf(cluster, "versions", "--model", model)[-1]["meta"]

    assert restored("whole") == meta
    assert restored("relabelled", "--meta", "step=1") == meta | {"step": "1"}
    assert restored("chosen", "--table", "plain") == {}
    assert safetensors.torch.load_file(out / "brain" / "vectors.safetensors")["vectors"].shape == (9, 2)

    for lost in (file for file in list(out.rglob("*")) if file.is_file()):
        lost.rename(tmp_path / "lost")
        assert re.search("SHA256SUMS|has no vectors", refusal(cluster, "publish", out))
        (tmp_path / "lost").rename(lost)
    # The copy has come as far as one file.
    for name in ("plain/vectors.npy", "brain/vectors.safetensors"):
        (copy := tmp_path / f"copy-{name[0]}" / name).parent.mkdir(parents=True)
        shutil.copy(out / name, copy)
        assert "give --skip SHA256SUMS" in refusal(cluster, "publish", copy.parents[1])
    sheaf(cluster, "publish", "--model", "partial", "--skip", "SHA256SUMS", copy.parents[1])


def remove_header_marks(export: Path) -> None:
    """Leaves the export as release 6ff5b9c wrote it."""
    mark = b" \t \t\t \t\t\t "
    title = (export / "SHA256SUMS").read_text().splitlines(keepends=True)[0]
    files = sorted(export.glob("*/*"))
    for file in files:
        assert mark in file.read_bytes()
        file.write_bytes(file.read_bytes().replace(mark, b" " * len(mark), 1))
    sums = subprocess.check_output(
        ["sha256sum", *(f.relative_to(export) for f in files)], cwd=export, text=True
    )
    (export / "SHA256SUMS").write_text(title + sums)


@pytest.mark.parametrize("way", ["publish", "draft", "older_export"])
def test_a_delta_on_a_restored_export_must_name_its_base(cluster: Cluster, way: str, tmp_path: Path) -> None:
    def patch(row: int, **options: Any) -> int:
        return package.publish(cluster, {"t": ([row], VECTORS[-1:])}, model=way, delta=True, **options)

    out = tmp_path / "out"
    package.publish(cluster, {"t": VECTORS}, model=way)
    sheaf(cluster, "export", "--model", way, out)
    patch(0)
    if way == "older_export":
        remove_header_marks(out)
    if way == "draft":
        draft = ("--model", way, "--key", "restore")
        sheaf(cluster, "draft begin", *draft, "--parts", 1, f"t=4,float32,{len(VECTORS)}")
        sheaf(cluster, "draft write", *draft, "--part", 0, out)
        version = sheaf(cluster, "draft commit", *draft)["version"]
    else:
        version = package.publish_files(cluster, out, model=way)
    with pytest.raises(package.SheafError, match="base"):
        patch(1)
    assert patch(1, base=version) > version


def test_an_export_that_lost_a_table_with_its_checksums_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    package.publish(cluster, {"a": VECTORS, "b": VECTORS}, model="cut")
    sheaf(cluster, "export", "--model", "cut", out := tmp_path / "out")
    shutil.rmtree(out / "b")
    lines = (out / "SHA256SUMS").read_text().splitlines(keepends=True)
    (out / "SHA256SUMS").write_text("".join(line for line in lines if "./b/" not in line))
    assert "lists 2 of the export's 4 files" in refusal(cluster, "publish", "--model", "rest", out)
    sheaf(cluster, "publish", "--model", "rest", "--skip", "SHA256SUMS:rest", out)


def test_an_export_ignores_the_checksums_beside_it(cluster: Cluster, tmp_path: Path) -> None:
    package.publish(cluster, {"t": VECTORS}, model="nightly")
    (tmp_path / "monday.sha256").write_text(f"{0:064}  t/vectors.npy\n")
    sheaf(cluster, "export", "--model", "nightly", tmp_path / "tuesday")
    assert sheaf(cluster, "verify", "--model", "nightly", tmp_path / "tuesday")["matches"]


@pytest.mark.parametrize(
    "names", ["part-0-of-2", "user shard_1_of_4 1-of-2", "part-0-of-2 part-1-of-2", "rank1 0"]
)
def test_tables_that_are_named_like_parts_are_exported(cluster: Cluster, tmp_path: Path, names: str) -> None:
    model = names.replace(" ", ".")
    package.publish(cluster, dict.fromkeys(names.split(), VECTORS), model=model)
    sheaf(cluster, "export", "--model", model, tmp_path / "out")
    package.publish_files(cluster, tmp_path / "out", model=model)
    package.verify(cluster, dict.fromkeys(names.split(), VECTORS), model=model)


def test_a_refused_export_leaves_nothing(cluster: Cluster, table: str, tmp_path: Path) -> None:
    package.publish(cluster, {table: VECTORS})
    (tmp_path / "keep").write_text("mine")
    assert "not empty" in refusal(cluster, "export", tmp_path)
    assert "retired or not published" in refusal(cluster, "export", "--version", 10**6, tmp_path / "out")
    settings = (cluster.folder / "client.toml").read_text()
    for right in ("read", "publish"):
        run(SHEAF, "certs", "--dir", cluster.folder / "certs", "--name", f"only-{right}", "--right", right)
        config = cluster.folder / f"only-{right}.toml"
        config.write_text(re.sub(r"(?m)^(tls_(?:cert|key) = .*/)\w+", rf"\1only-{right}", settings))
        words = [str(word) for word in (SHEAF, "export", "--cluster", config, tmp_path / "out")]
        done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S)
        assert "permission_denied" in done.stderr
    assert sorted(path.name for path in tmp_path.rglob("*")) == ["keep", "out"]


def test_a_model_is_not_dropped_while_it_is_exported(cluster: Cluster, tmp_path: Path) -> None:
    package.publish(cluster, {f"t{number}": VECTORS for number in range(100)}, model="leaving")
    words = [SHEAF, "export", "--cluster", cluster.folder, "--model", "leaving", tmp_path]
    refused = ""
    first = tmp_path / "t0" / "vectors.npy"
    # So the export has begun to read, and cannot have ended.
    with cluster.shard_paused(1):
        export = subprocess.Popen([str(word) for word in words])
        wait_until(lambda: first.exists() and first.read_bytes().partition(b"\n")[2])
        export.send_signal(signal.SIGSTOP)
        wait_until(lambda: has_stopped(export.pid))
    with export:
        try:
            # The nodes report during a publish. One of the same rows would retire the exported version.
            package.publish(cluster, {"t0": VECTORS + 1}, model="leaving")
            package.drop_model(cluster, "leaving")
        except package.ConflictError as error:
            refused = str(error)
        finally:
            export.send_signal(signal.SIGCONT)
    assert "was read" in refused
    assert export.returncode == 0
    package.drop_model(cluster, "leaving")


def test_a_diff_sends_only_what_changed(cluster: Cluster, table: str, tmp_path: Path) -> None:
    save(tmp_path / table, ids=IDS, vectors=VECTORS)
    assert diff(cluster, tmp_path) == []
    first = cluster.status()["version"]
    assert diff(cluster, tmp_path) == [(0, 0)]

    ids, vectors = IDS.copy(), VECTORS.copy()
    ids[:10] += 1
    vectors[20:25] = 1
    ids[-1], vectors[-1] = ids[-2], vectors[-2]
    save(tmp_path / table, ids=ids, vectors=vectors)
    assert diff(cluster, tmp_path) == [(15, 11)]
    assert "after this publish's base" in refusal(cluster, "publish --diff", "--base", first, tmp_path)

    sheaf(cluster, "rollback", "--to", first)
    assert diff(cluster, tmp_path, "--key", table) == [(15, 11)]
    last = cluster.status()["version"]
    for command in ("publish --diff", "publish"):
        assert sheaf(cluster, command, "--key", table, tmp_path) == {"version": last}
    save(tmp_path / table, ids=IDS, vectors=VECTORS)
    assert "different input" in refusal(cluster, "publish --diff", "--key", table, tmp_path)


def test_a_diff_keeps_the_rules_of_a_whole_publish(cluster: Cluster, table: str, tmp_path: Path) -> None:
    package.publish(cluster, {table: (IDS, VECTORS)})
    folder = tmp_path / table
    save(folder, ids=np.append(IDS[:-1], IDS[0]), vectors=VECTORS)
    assert "duplicate ID" in refusal(cluster, "publish --diff", tmp_path)
    assert "cannot be a delta" in refusal(cluster, "publish --diff --delta", tmp_path)

    save(folder, ids=IDS[:100], vectors=VECTORS[:100])
    assert "--allow-shrink" in refusal(cluster, "publish --diff", tmp_path)
    assert diff(cluster, tmp_path, "--allow-shrink") == [(0, 900)]

    (folder / "ids.npy").unlink()
    assert "--allow-numbering" in refusal(cluster, "publish --diff", tmp_path)
    assert diff(cluster, tmp_path, "--allow-numbering") == [(100, 100)]
    assert diff(cluster, tmp_path) == [(0, 0)]

    save(folder, vectors=VECTORS.view(np.float16))
    assert "--allow-reshape" in refusal(cluster, "publish --diff", tmp_path)
    assert diff(cluster, tmp_path, "--allow-reshape") == []


def test_a_diff_of_laned_tables_outlasts_a_dead_replica(tmp_path: Path) -> None:
    with running_cluster(tmp_path / "cluster", "--shards", 2, "--routers", 0) as own:
        for name in ("laned", "emptied"):
            save(tmp_path / "in" / name, ids=IDS, vectors=VECTORS)
        sheaf(own, "publish", "--lanes", 2, tmp_path / "in")
        save(tmp_path / "in" / "laned", ids=IDS + 3, vectors=np.roll(VECTORS, -1, axis=0))
        save(tmp_path / "in" / "emptied", ids=IDS[:0], vectors=VECTORS[:0])
        run(SHEAF, "cluster", "stop", "--dir", own.folder, "--kill", own.processes("shard")[0]["name"])
        assert diff(own, tmp_path / "in", "--allow-shrink") == [(0, 1000), (1, 1)]
        assert sheaf(own, "export", tmp_path / "out") == {"version": 2, "in_doubt": False, "rows": 1000}
        assert sheaf(own, "verify", tmp_path / "out")["matches"]


def test_a_diff_fails_if_its_table_changes(cluster: Cluster, table: str) -> None:
    package.publish(cluster, {table: (IDS, VECTORS)})
    overtaken: list[int] = []

    def overtake(done: int, total: int) -> None:
        if not overtaken:
            overtaken.append(package.publish(cluster, {table: (IDS[:1], VECTORS[1:2])}, delta=True))

    with pytest.raises(package.ConflictError, match="was changed by version"):
        package.publish(cluster, {table: (IDS, VECTORS)}, diff=True, on_progress=overtake)
    assert [cluster.status()["version"]] == overtaken


def test_a_diff_commits_only_what_equals_its_input(cluster: Cluster, table: str) -> None:
    """The rows change between the two readings, which no watch on files can see."""
    vectors = np.zeros((100_000, 4), np.float32)
    version = package.publish(cluster, {table: vectors})
    vectors[0] = 1

    def change(done: int, total: int) -> None:
        vectors[0] += done > 0

    with pytest.raises(package.ConflictError, match="checksums differ"):
        package.publish(cluster, {table: vectors}, diff=True, on_progress=change)
    assert cluster.status()["version"] == version


def checksums(cluster: Cluster) -> dict[str, str]:
    return next(each["checksums"] for each in sheaf(cluster, "versions") if each["current"])


def test_exports_of_the_changes_keep_a_second_cluster_equal(tmp_path: Path) -> None:
    tables = {
        "a": (IDS, VECTORS),
        "a.tmp": (IDS, random_bits(len(IDS), 3, ml_dtypes.bfloat16)),
        "quiet": (IDS[:9], VECTORS[:9]),
    }
    with (
        running_cluster(tmp_path / "source", "--shards", 3, "--routers", 0) as source,
        running_cluster(tmp_path / "copy", "--shards", 1, "--routers", 0) as copy,
    ):

        def catch_up(since: int) -> tuple[int, int]:
            found = sheaf(source, "export", "--since", since, out := tmp_path / f"since{since}")
            assert "--delta" in refusal(copy, "publish", out)
            sheaf(copy, "publish", "--delta", out)
            assert checksums(copy) == checksums(source)
            assert package.models(copy)["default"].meta == package.models(source)["default"].meta
            return found["rows"], found["deletes"]

        sheaf(source, "keep-versions", "--set", 8)
        for each in source, copy:
            package.publish(each, tables)
        first = checksums(source)
        assert checksums(copy) == first
        assert len(set(first.values())) == 3

        package.publish(source, {"a": ([IDS[0], IDS[1], 1, 2], VECTORS[[0, 5, 6, 7]])}, delta=True)
        package.publish(source, deleted={"a": [2, IDS[9]], "a.tmp": IDS[:4]}, delta=True, meta={"step": "3"})
        assert sheaf(source, "rebalance", "--lanes", 3)["version"] == 4
        assert {name for name, each in checksums(source).items() if each == first[name]} == {"quiet"}
        assert catch_up(1) == (2, 5)
        assert not (tmp_path / "since1/quiet").exists()
        assert catch_up(3) == (0, 0)

        assert package.publish(source, {"a": (IDS, -VECTORS)}) == 5
        assert catch_up(4) == (len(IDS), 1)
        assert "would undo" in refusal(copy, "publish", "--delta", tmp_path / "since1")

        package.publish(source, drop=["quiet"])
        assert "table quiet" in refusal(source, "export", "--since", 5, tmp_path / "dropped")
        assert "version 99" in refusal(source, "export", "--since", 99, tmp_path / "never")
        assert not (tmp_path / "dropped").exists()
