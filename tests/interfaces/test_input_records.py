"""A table's input may not lose what it had, in its own model or in that model's successor.

Each loss here leaves a folder that looks sound by itself.
"""

import contextlib
import fcntl
import gc
import itertools
import json
import os
import shutil
import string
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from safetensors.numpy import save_file

import sheaf
from tests.interfaces.support import PATIENCE_S, SHEAF, Cluster, run
from tests.interfaces.test_checkpoints import UNREAD, unpack
from tests.interfaces.test_trainer_outputs import write_file

FAMILIES = ("".join(letters) for letters in itertools.product(string.ascii_lowercase, repeat=2))
NEEDS_SHRINK = "nothing shows that none is lost.*allow.shrink"
NEEDS_LIST = "came with a list of checksums.*SHA256SUMS"
A, B = UUID(int=10), UUID(int=11)


class Models:
    """Yesterday's model and today's, whose names differ only in digits, and one that is no relative."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.family = next(FAMILIES)
        self.old, self.new, self.other = (f"{self.family}-{end}" for end in ("0105", "0106", "other"))

    def files(self, path: Path, model: str = "", **options: Any) -> int:
        return sheaf.publish_files(self.cluster, path, model=model or self.old, **options)

    def parquet(self, table: Path | sheaf.ParquetTable, model: str = "", **options: Any) -> int:
        return sheaf.publish_parquet(self.cluster, {"t": table}, model=model or self.old, **options)

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        line = [str(word) for word in (SHEAF, *words, "--cluster", self.cluster.folder)]
        return subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)

    def relatives_refuse(self, publish: Callable[..., int], path: Any, cause: str, **options: Any) -> None:
        for model, dry_run in itertools.product((self.old, self.new), (True, False)):
            with pytest.raises(sheaf.InvalidArgumentError, match=cause):
                publish(path, model, dry_run=dry_run, **options)
        # With nothing before it, it equals a sound save, which must need no flag.
        publish(path, self.other, dry_run=True, **options)


@pytest.fixture
def models(cluster: Cluster) -> Iterator[Models]:
    yield Models(cluster)
    for model in sheaf.models(cluster):
        sheaf.drop_model(cluster, model, force=True)


def ids(part: int) -> Any:
    return np.arange(10)[::-1] + 10 * part


def vectors(part: int) -> Any:
    return np.full((10, 4), part, np.float32)


def write(folder: Path, *names: str, first: int = 0) -> Path:
    """Each name gets ten rows of its own. One with no extension is a folder of two .npy files."""
    for part, name in enumerate(names, first):
        (file := folder / name).parent.mkdir(parents=True, exist_ok=True)
        if file.suffix == ".parquet":
            pq.write_table(pa.table({"id": ids(part), "vector": list(vectors(part))}), file)
        elif file.suffix == ".npz":
            np.savez(file, **{"t.ids": ids(part), "t.weight": vectors(part)})
        else:
            file.mkdir(exist_ok=True)
            np.save(file / "ids.npy", ids(part))
            np.save(file / "vectors.npy", vectors(part))
    return folder


def finished(folder: Path) -> Path:
    (folder / "_SUCCESS").touch()
    return folder


def sealed(folder: Path) -> Path:
    sheaf.seal(folder)
    return folder


def remove(path: Path) -> None:
    (shutil.rmtree if path.is_dir() else os.unlink)(path)


def test_the_loss_of_all_ids(models: Models, tmp_path: Path) -> None:
    models.files(write(tmp_path, "t"))
    (tmp_path / "t/ids.npy").unlink()
    models.relatives_refuse(models.files, tmp_path, "has IDs.*allow_numbering=True")
    with pytest.raises(sheaf.InvalidArgumentError, match=f"predecessor, {models.old}, has IDs"):
        sheaf.publish(models.cluster, {"t": vectors(0)}, model=models.new)
    draft = ("--model", models.new, "--key", "job")
    assert models.old in models.command("draft", "begin", *draft, "--parts", 1, "t=4,float32").stderr
    assert "--allow-numbering" in models.command("draft", "write", *draft, "--part", 0, tmp_path).stderr
    assert models.files(tmp_path, models.new, allow_numbering=True)


LOST_PARTS = {
    "last": ([f"part-0000{n}.snappy.parquet" for n in range(3)], "part-00002.snappy.parquet"),
    "first folder": ([f"shard={n}/a.parquet" for n in range(3)], "shard=0"),
    "middle folder": ([f"tp{n}_pp0/a.parquet" for n in range(3)], "tp1_pp0"),
    "first of a job": (
        [f"part-0000{n}-{job}-c000.parquet" for n, job in ((0, A), (1, A), (0, B))],
        f"part-00000-{A}-c000.parquet",
    ),
    "first of a rank": (
        [f"part-1-{B}-0.parquet", f"part-1-{B}-1.parquet", f"part-0-{A}-0.parquet"],
        f"part-1-{B}-0.parquet",
    ),
}


@pytest.mark.parametrize(("names", "lost"), LOST_PARTS.values(), ids=LOST_PARTS)
def test_a_lost_parquet_part(models: Models, tmp_path: Path, names: list[str], lost: str) -> None:
    models.parquet(out := finished(write(tmp_path / "out", *names)))
    remove(out / lost)
    models.relatives_refuse(models.parquet, out, NEEDS_SHRINK)
    assert models.parquet(sheaf.ParquetTable(out, expected_rows=20), models.new)
    assert models.parquet(out, allow_shrink=True) < models.parquet(out)


@pytest.mark.parametrize("name", ["t/part-{}", "t/rows-{}.npz"])
@pytest.mark.parametrize("diff", [False, True])
def test_a_lost_last_part_of_arrays(models: Models, tmp_path: Path, name: str, diff: bool) -> None:
    models.files(finished(write(tmp_path, *map(name.format, range(3)))), diff=diff)
    remove(tmp_path / name.format(2))
    models.relatives_refuse(models.files, tmp_path, NEEDS_SHRINK, diff=diff)
    assert "--allow-shrink" in models.command("publish", "--model", models.new, tmp_path).stderr
    assert models.command("plan", "--model", models.old, tmp_path).returncode == 0


def test_a_part_that_is_lost_with_its_own_list(models: Models, tmp_path: Path) -> None:
    for part in (finished(write(tmp_path, "t/part-0", "t/part-1")) / "t").iterdir():
        sheaf.seal(part)
    models.files(tmp_path)
    remove(tmp_path / "t/part-1")
    models.relatives_refuse(models.files, tmp_path, NEEDS_SHRINK)


@pytest.mark.parametrize("with_list", [False, True])
@pytest.mark.parametrize(
    ("name", "first", "link"),
    [
        ("gpu{}", 0, ""),
        ("rank{}/out/t", 0, ""),
        ("rank{0}.{0}/m.npz", 0, ""),
        ("rank{}/m.npz", 2026, ""),
        ("rank{}/t", 0, "rank1"),
    ],
)
def test_one_ranks_arrays_do_not_pass_for_all(
    models: Models, tmp_path: Path, name: str, first: int, link: str, with_list: bool
) -> None:
    models.files(finished(write(tmp_path / "whole", "t/part-0", "t/part-1")))
    path = (out := write(tmp_path / "out", name.format(first), name.format(first + 1))) / name.format(
        first + 1
    )
    if with_list:
        sheaf.seal(out)
    if link:
        (path := tmp_path / "latest").symlink_to(out / link)
    models.relatives_refuse(models.files, path, NEEDS_SHRINK, tables=["t"])


@pytest.mark.parametrize(
    ("names", "path"),
    [
        (["rank0/north.parquet", "rank1/south.parquet"], "rank1/south.parquet"),
        (["rank0/bucket=0/a.parquet", "rank1/bucket=1/a.parquet"], "rank1"),
        ([f"rank0-{A}.parquet", f"rank1-{B}.parquet"], f"rank1-{B}.parquet"),
        (["emb_shard1-0-of-2.parquet", "emb_shard1-1-of-2.parquet"], "."),
        (["rank=2/a.parquet"], "."),
    ],
)
def test_one_ranks_parquet_does_not_pass_for_all(
    models: Models, tmp_path: Path, names: list[str], path: str
) -> None:
    files = 4 if "-of-" in names[0] else 2
    models.parquet(finished(write(tmp_path / "whole", *(f"part-{n}.parquet" for n in range(files)))))
    if (part := write(tmp_path / "out", *names) / path).is_dir():
        finished(part)
    models.relatives_refuse(models.parquet, part, NEEDS_SHRINK)


def test_nor_does_one_ranks_own_total(models: Models, tmp_path: Path) -> None:
    models.files(finished(named("t/rows-{}.npz")(tmp_path / "whole", 4)))
    models.relatives_refuse(models.files, named("gpu1-{}-of-{}.npz")(tmp_path / "out", 2), NEEDS_SHRINK)


def with_index(folder: Path, parts: int) -> Path:
    tensors = {"t.ids": ids(0)[: 5 * parts].copy(), "t.weight": vectors(0)[: 5 * parts]}
    places = {name: f"{'ab'[number % parts]}.safetensors" for number, name in enumerate(tensors)}
    for file in set(places.values()):
        write_file(folder / file, {name: tensors[name] for name in places if places[name] == file}, "t")
    (folder / "model.safetensors.index.json").write_text(str({"weight_map": places}).replace("'", '"'))
    return folder


def named(name: str) -> Callable[[Path, int], Path]:
    return lambda folder, parts: write(folder, *(name.format(part, parts) for part in range(parts)))


COVERED: dict[str, Callable[[Path, int], Path]] = {
    "index": with_index,
    "files' total": named("t/rows-{}-of-{}.npz"),
    "folders' total": named("t/part-{}-of-{}"),
    "total in the path": named("model-{}-of-{}.npz"),
    "parquet total": named("train-{}-of-{}.parquet"),
    "parquet folders' total": lambda folder, parts: finished(named("rank-{}-of-{}/a.parquet")(folder, parts)),
}
SEALED: dict[str, Callable[[Path, int], Path]] = {
    "seal": lambda folder, parts: sealed(named("t/part-{}")(folder, parts)),
    "parquet seal far above": lambda folder, parts: (
        sealed(named("a/t/part-{}.parquet")(folder, parts)) / "a/t"
    ),
    "parquet seal": lambda folder, parts: sealed(named("part-{}.parquet")(folder, parts)),
    "parquet seal above": lambda folder, parts: sealed(named("t/part-{}.parquet")(folder, parts)) / "t",
}


@pytest.mark.parametrize("cover", COVERED)
def test_a_smaller_job_needs_no_flag_if_it_shows_that_it_is_whole(
    models: Models, tmp_path: Path, cover: str
) -> None:
    publish = models.parquet if "parquet" in cover else models.files
    assert publish(COVERED[cover](tmp_path / "large", 2)) < publish(COVERED[cover](tmp_path / "small", 1))


@pytest.mark.parametrize("layout", SEALED)
def test_a_seal_does_not_show_that_the_last_rank_wrote(models: Models, tmp_path: Path, layout: str) -> None:
    publish = models.parquet if "parquet" in layout else models.files
    publish(SEALED[layout](tmp_path / "large", 2))
    models.relatives_refuse(publish, SEALED[layout](tmp_path / "small", 1), NEEDS_SHRINK)


def tear(out: Path) -> Path:
    np.load(out / "model/tables/t/vectors.npy", mmap_mode="r+")[:5] = 9
    return out / "model/tables"


def mix(out: Path) -> Path:
    np.save(out / "model/tables/t/vectors.npy", vectors(9))
    for old in out / "model/tables/t/ids.npy", finished(out) / "_SUCCESS":
        os.utime(old, (1000, 1000))
    return out / "model/tables/t"


def overwrite_under_old_marker(out: Path) -> Path:
    os.utime(finished(write(out / "model/tables", "t", first=5)) / "_SUCCESS", (1000, 1000))
    return out / "model/tables/t"


@pytest.mark.parametrize("die", [tear, mix, overwrite_under_old_marker])
def test_a_trainer_that_seals_cannot_die_unnoticed(
    models: Models, tmp_path: Path, die: Callable[[Path], Path]
) -> None:
    models.files(sealed(write(tmp_path, "model/tables/t")) / "model/tables")
    path = die(tmp_path)
    with pytest.raises(sheaf.InvalidArgumentError, match="does not match its checksums"):
        models.files(path, models.other, tables=["t"])
    (tmp_path / "SHA256SUMS").unlink()
    models.relatives_refuse(models.files, path, NEEDS_LIST, tables=["t"])


def test_a_copy_of_two_checkpoints(models: Models, tmp_path: Path) -> None:
    options: dict[str, Any] = {"tables": ["t=keyed"], "skip": UNREAD}
    models.files(saved := sealed(unpack(tmp_path) / "distributed"), **options)
    (copy := tmp_path / "copy").mkdir()
    for file in sorted({*saved.iterdir()} - {saved / "SHA256SUMS"}, reverse=True):
        shutil.copyfile(file, copy / file.name)
    models.relatives_refuse(models.files, copy, NEEDS_LIST, **options)


def test_a_sealed_checkpoints_pieces_must_be_of_one_save(models: Models, tmp_path: Path) -> None:
    options: dict[str, Any] = {"tables": ["t=keyed"], "skip": UNREAD}
    saved = unpack(tmp_path) / "distributed"
    late = saved / "__0_0.distcp"
    whole = late.read_bytes()
    late.write_bytes(whole[::-1])
    sealed(saved)
    late.write_bytes(whole)
    (saved / ".metadata").touch()
    with pytest.raises(sheaf.InvalidArgumentError, match="distcp was in the folder's previous seal"):
        models.files(sealed(saved), **options)


@pytest.mark.parametrize(("stem", "lost"), [("model-", 0), ("emb-", 1), ("model-rank", 2)])
def test_a_lost_file_that_had_a_table_of_its_own(
    models: Models, tmp_path: Path, stem: str, lost: int
) -> None:
    for number, table in enumerate(("user", "item", "ad")):
        np.savez(tmp_path / f"{stem}{number}.npz", **{table: vectors(number)})
    models.files(sealed(tmp_path))
    (tmp_path / f"{stem}{lost}.npz").unlink()
    with pytest.raises(sheaf.InvalidArgumentError, match=f"{stem}{lost}.npz is missing"):
        models.files(tmp_path)
    (tmp_path / "SHA256SUMS").unlink()
    models.relatives_refuse(models.files, tmp_path, NEEDS_LIST)


def test_a_delta_whose_trainer_died_before_its_deletes(models: Models, tmp_path: Path) -> None:
    models.files(unfinished := write(tmp_path / "unfinished", "t"))
    np.save(write(tmp_path / "delta", "t") / "t/deleted.npy", [77])
    models.files(sealed(tmp_path / "delta"), delta=True)
    for model in models.old, models.new:
        models.files(unfinished, model)
        with pytest.raises(sheaf.InvalidArgumentError, match=NEEDS_LIST):
            models.files(unfinished, model, delta=True, skip=["*.crc", "SHA256SUMS:rest"])
    assert models.files(unfinished, delta=True, skip=["SHA256SUMS"]) < models.files(unfinished, delta=True)


@pytest.mark.parametrize("delta", [False, True])
def test_parquet_may_not_lose_its_list(models: Models, tmp_path: Path, delta: bool) -> None:
    models.parquet(finished(write(tmp_path, "part-0.parquet")))
    models.parquet(sealed(tmp_path), delta=delta)
    (tmp_path / "SHA256SUMS").unlink()
    with pytest.raises(sheaf.InvalidArgumentError, match=NEEDS_LIST):
        models.parquet(tmp_path, delta=delta)
    excused = sheaf.ParquetTable(tmp_path, skip=["SHA256SUMS"])
    assert models.parquet(excused, delta=delta) < models.parquet(tmp_path, delta=delta)


def test_exports_drafts_and_arrays_neither_need_nor_change_the_records(
    models: Models, tmp_path: Path
) -> None:
    models.files(sealed(write(tmp_path / "listed", "t/part-0", "t/part-1")))
    sheaf.publish(models.cluster, {"t": (ids(0), vectors(0))}, model=models.old)
    plain = write(tmp_path / "plain", "t")
    for step in ("begin", "--parts", 1, "t=4,float32"), ("write", "--part", 0, plain), ("commit",):
        models.command("draft", *step, "--model", models.old, "--key", "job").check_returncode()
    models.command("export", "--model", models.old, export := tmp_path / "export").check_returncode()
    with pytest.raises(sheaf.InvalidArgumentError, match=NEEDS_LIST):
        models.files(plain)

    models.files(finished(write(tmp_path / "parts", "t/part-0", "t/part-1")), models.other)
    assert models.files(export, models.other) < models.files(plain, models.other)


def test_a_publish_says_which_model_it_takes_after(
    models: Models, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    def says(*flags: str) -> str:
        return models.command("publish", *flags, tmp_path).stderr

    write(tmp_path, "t")
    assert "found no predecessor" in says("--model", models.old)
    again = says("--model", models.old)  # A slow publish also tells of its progress.
    assert not [word for word in ("predecessor", "takes after", "model", models.old) if word in again]
    assert f"takes after {models.old}" in says("--model", models.new, "--dry-run")
    models.files(tmp_path, models.new)
    assert f"takes after {models.old}" in caplog.text

    (tmp_path / "t/ids.npy").unlink()
    assert f"predecessor, {models.old}, has IDs" in says("--model", models.other, "--like", models.old)
    with pytest.raises(sheaf.InvalidArgumentError, match=f"predecessor, {models.new}, has IDs"):
        models.files(tmp_path, models.other, like=models.new)
    with pytest.raises(sheaf.NotFoundError, match="predecessor, typo,"):
        sheaf.Draft(models.cluster, {"t": sheaf.Replace(4, "float32")}, model=models.other, like="typo")


@pytest.mark.parametrize("by_command", [False, True])
def test_a_seal_is_what_sha256sum_checks(tmp_path: Path, by_command: bool) -> None:
    write(tmp_path, "t", "a b/é\\*.parquet")
    if by_command:
        assert '"files":3' in run(SHEAF, "seal", "--json", ".", cwd=tmp_path).replace(" ", "")
    else:
        sheaf.seal(tmp_path)
    assert run("sha256sum", "--check", "--strict", "SHA256SUMS", cwd=tmp_path).count(": OK") == 3


@pytest.mark.parametrize(
    ("names", "cause"),
    [
        (["user.parquet", "item.parquet"], "not named as parts of one export"),
        (["user/part-0.parquet", "item/part-0.parquet"], "not named as parts of one export"),
        (["part-00001.parquet", "part-00004.parquet"], "lacks the part before"),
        (["rank=0/a.parquet", "rank=2/a.parquet"], "lacks the part before"),
        (["rank-0-of-4/a.parquet", "rank-1-of-4/a.parquet"], "lacks part"),
    ],
)
def test_a_seal_does_not_make_one_whole_table_of_what_it_finds(
    models: Models, tmp_path: Path, names: list[str], cause: str
) -> None:
    with pytest.raises(sheaf.InvalidArgumentError, match=cause):
        models.parquet(sealed(write(tmp_path, *names)))
    assert models.parquet(sheaf.ParquetTable(tmp_path, expected_rows=20))


def test_a_list_that_each_rank_adds_to_does_not_show_that_the_job_ended(
    models: Models, tmp_path: Path
) -> None:
    line = run("sha256sum", "part-0.parquet", cwd=write(tmp_path, "part-0.parquet"))
    (tmp_path / "SHA256SUMS").write_text(line)
    with pytest.raises(sheaf.InvalidArgumentError, match="no _SUCCESS"):
        models.parquet(tmp_path)


def test_a_list_of_only_some_files_covers_no_table(models: Models, tmp_path: Path) -> None:
    finished(write(tmp_path, "t/rows-0.npz", "t/rows-1.npz"))
    (tmp_path / "SHA256SUMS").write_text(run("sha256sum", "t/rows-0.npz", cwd=tmp_path))
    models.files(tmp_path, skip=["SHA256SUMS:rest"])
    remove(tmp_path / "t/rows-1.npz")
    models.relatives_refuse(models.files, tmp_path, NEEDS_SHRINK, skip=["SHA256SUMS:rest"])


def test_a_trainers_table_beside_an_exported_one_is_no_export(models: Models, tmp_path: Path) -> None:
    sheaf.publish(models.cluster, {"frozen": (ids(0), vectors(0))}, model=models.old)
    models.command("export", "--model", models.old, tmp_path).check_returncode()
    finished(write(tmp_path, "t/part-0", "t/part-1"))
    models.files(tmp_path, skip=["SHA256SUMS:rest"])
    remove(tmp_path / "t/part-1")
    models.relatives_refuse(models.files, tmp_path, NEEDS_SHRINK, skip=["SHA256SUMS:rest"])
    models.relatives_refuse(models.files, tmp_path, NEEDS_SHRINK, tables=["t"])


def test_sealed_parquet_needs_no_marker_but_may_not_change(models: Models, tmp_path: Path) -> None:
    table = sealed(write(tmp_path, "t/part-00000.parquet", "t/part-00001.parquet")) / "t"
    assert models.parquet(table)
    for name, cause in ("part-00002.parquet", "does not list"), ("part-00001.parquet", "does not match"):
        with pytest.raises(sheaf.InvalidArgumentError, match=cause):
            models.parquet(write(table, name, first=5))
        (table / name).unlink()
    with pytest.raises(sheaf.InvalidArgumentError, match="is missing"):
        models.parquet(table)


def test_a_seal_covers_the_records_that_choose_parts(models: Models, tmp_path: Path) -> None:
    old, new = (f"part-00000-tid-{job}-{A}-1-1-c000.parquet" for job in (1, 2))
    write(tmp_path, old, new)
    (commit := tmp_path / "_committed_2").write_text(json.dumps({"added": [new], "removed": [old]}))
    assert models.parquet(sealed(tmp_path))
    commit.write_text(json.dumps({"added": [new, old]}))
    with pytest.raises(sheaf.InvalidArgumentError, match="_committed_2 does not match"):
        models.parquet(tmp_path)
    commit.unlink()
    with pytest.raises(sheaf.InvalidArgumentError, match="_committed_2 is missing"):
        models.parquet(tmp_path)


@pytest.mark.parametrize("marked", [False, True])
def test_a_sealed_delta_may_have_a_quiet_table_and_a_slow_one(
    models: Models, tmp_path: Path, marked: bool
) -> None:
    def publish(out: Path, **options: Any) -> int:
        tables = {name: out / name for name in "abc"}
        return sheaf.publish_parquet(models.cluster, tables, model=models.old, **options)

    publish(first := sealed(write(tmp_path / "first", *(f"{name}/part-0.parquet" for name in "abc"))))
    publish(first, delta=True)
    second = write(tmp_path / "second", "a/part-0.parquet", "b/part-0.parquet")
    os.utime(second / "a/part-0.parquet", (1000, 1000))
    (second / "c").mkdir()
    if marked:
        finished(second / "c")
    assert publish(sealed(second), delta=True)


def test_a_file_is_its_table_with_or_without_ids(models: Models, tmp_path: Path) -> None:
    save_file({"ids": ids(0), "weight": vectors(0)}, file := tmp_path / "t.safetensors")
    models.files(tmp_path)
    for name, cause in (
        ("weight", "t has IDs"),
        ("vectors", "t has IDs"),
        ("embeddings", "could be the table"),
    ):
        save_file({name: vectors(0)}, file)
        with pytest.raises(sheaf.InvalidArgumentError, match=cause):
            models.files(tmp_path)
        for choice in "t", f"t={name}":
            assert models.files(tmp_path, models.other, tables=[choice])


def test_one_tables_files_must_be_of_one_step_whatever_their_names(models: Models, tmp_path: Path) -> None:
    save_file({"t.ids": ids(0)}, tmp_path / "keys.safetensors", {"step": "100"})
    save_file({"t.weight": vectors(0)}, tmp_path / "rows.safetensors", {"step": "200"})
    with pytest.raises(sheaf.InvalidArgumentError, match="differ in the note 'step'"):
        models.files(tmp_path)


BYTES = np.ones((10, 24), np.uint8)


def test_a_bare_packed_type_retypes_no_other_table(models: Models, tmp_path: Path) -> None:
    save_file({"t": BYTES, "counts": BYTES}, file := tmp_path / "model.safetensors")
    with pytest.raises(sheaf.InvalidArgumentError, match="name each"):
        models.files(file, dtype="int8_rowwise")
    with pytest.raises(sheaf.InvalidArgumentError, match="name each"):
        sheaf.publish(models.cluster, {"t": BYTES, "counts": BYTES}, dtype="int8_rowwise", model=models.old)
    sheaf.publish(models.cluster, {"counts": BYTES}, model=models.old)
    models.command("export", "--model", models.old, export := tmp_path / "export").check_returncode()
    with pytest.raises(sheaf.InvalidArgumentError, match="exported as plain uint8"):
        models.files(export, models.other, dtype="int8_rowwise")


def test_packed_arrays_have_no_table_of_scales(models: Models) -> None:
    tables = {"t": BYTES, "t_scale": vectors(0)}
    with pytest.raises(sheaf.InvalidArgumentError, match="may hold the scales"):
        sheaf.publish(models.cluster, tables, dtype={"t": "int8_rowwise"}, model=models.old)


def test_torchrecs_bytes_are_not_taken_for_integers(models: Models, tmp_path: Path) -> None:
    save_file({"ebc.embedding_bags.t.weight": BYTES}, tmp_path / "model.safetensors")
    with pytest.raises(sheaf.InvalidArgumentError, match="is TorchRec's"):
        models.files(tmp_path)
    assert models.files(tmp_path, dtype={"t": "uint8"})


def test_a_type_may_not_contradict_parquet(models: Models, tmp_path: Path) -> None:
    table = sheaf.ParquetTable(write(tmp_path, "t.parquet") / "t.parquet")
    with pytest.raises(sheaf.InvalidArgumentError, match="holds float32, not float16"):
        sheaf.publish(models.cluster, {"t": table}, dtype="float16", model=models.old)


def test_an_exported_packed_table_is_read_from_its_own_folder_but_not_without_its_ids(
    models: Models, tmp_path: Path
) -> None:
    sheaf.publish(models.cluster, {"t": (ids(1), BYTES)}, dtype="int8_rowwise", model=models.old)
    models.command("export", "--model", models.old, tmp_path).check_returncode()
    assert models.files(tmp_path / "t", models.other, tables=["t"])
    models.command("verify", "--model", models.other, tmp_path).check_returncode()
    for lost in "SHA256SUMS", "t/ids.npy":
        (tmp_path / lost).unlink()
    with pytest.raises(sheaf.InvalidArgumentError, match=r"ids\.npy is missing"):
        models.files(sealed(tmp_path), "unrelated")


def test_a_bare_type_retypes_no_signed_array_among_several(models: Models) -> None:
    tables = {"t": BYTES.view(np.uint16), "counts": BYTES.view(np.int16)}
    with pytest.raises(sheaf.InvalidArgumentError, match="'counts' holds integers"):
        sheaf.publish(models.cluster, tables, dtype="bfloat16", model=models.old)


@pytest.mark.parametrize("kind", [bytearray, memoryview])
def test_packed_ids_are_not_taken_a_byte_at_a_time(models: Models, kind: Any) -> None:
    sheaf.publish(models.cluster, {"t": (ids(0), vectors(0))}, model=models.old)
    with pytest.raises(sheaf.InvalidArgumentError, match="not bytes"):
        sheaf.publish(models.cluster, deleted={"t": kind(ids(0)[:1].tobytes())}, delta=True, model=models.old)


@pytest.mark.parametrize("order", ["C", "F"])
def test_a_map_is_read_from_its_file_which_may_be_emptied(models: Models, tmp_path: Path, order: Any) -> None:
    rows = np.arange(2**22, dtype=np.float32).reshape(-1, 64)
    np.save(file := tmp_path / "t.npy", np.asarray(rows, order=order))
    tables = {"t": np.load(file, mmap_mode="r")[::-9, 3::2]}
    sheaf.publish(models.cluster, tables, model=models.old)
    sheaf.verify(models.cluster, {"t": rows[::-9, 3::2]}, model=models.old)
    with pytest.raises(sheaf.InvalidArgumentError, match="changed while it was being read"):
        sheaf.publish(
            models.cluster,
            tables | {"first": vectors(0)},
            model=models.old,
            on_progress=lambda *_: os.truncate(file, 0),
        )


def test_the_advised_skip_spares_a_table_or_part_of_the_same_name(models: Models, tmp_path: Path) -> None:
    finished(write(tmp_path, "country", "t/rank0", "t/rank1", "t/rank1/rank1"))
    save_file({"country": ids(0)}, tmp_path / "t/rank0/side.safetensors")
    skip: list[str] = []
    for advice in "side.safetensors/country", "rank1/rank1":
        with pytest.raises(sheaf.InvalidArgumentError, match=f"skip=..{advice}"):
            models.files(finished(tmp_path), skip=skip)
        skip.append(advice)
    models.files(tmp_path, skip=skip)
    with sheaf.Client(models.cluster, model=models.old) as client:
        assert {name: table.rows for name, table in client.describe().tables.items()} == {
            "country": 10,
            "t": 20,
        }


def test_a_tables_own_folder_can_be_renamed(models: Models, tmp_path: Path) -> None:
    assert models.files(write(tmp_path, "t") / "t", tables=["ad=t"])
    with pytest.raises(sheaf.InvalidArgumentError, match="no table 'typo'"):
        models.files(tmp_path / "t", tables=["ad=typo"])


def test_a_map_is_not_read_through_a_descriptor_that_was_reused(models: Models, tmp_path: Path) -> None:
    for name, value in ("t", 1), ("other", 2):
        np.save(tmp_path / name, vectors(value))
    draft = sheaf.Draft(models.cluster, {"t": sheaf.Replace(4, "float32")}, model=models.old)
    mapped = np.load(tmp_path / "t.npy", mmap_mode="r")
    with draft.part() as part, (tmp_path / "t.npy").open() as same, (tmp_path / "other.npy").open() as other:
        highest = fcntl.fcntl(same, fcntl.F_DUPFD, 900)
        part.write("t", ids(0)[:5], mapped[:5])
        for reused in same.fileno(), highest:
            os.dup2(other.fileno(), reused)
        part.write("t", ids(0)[5:], mapped[5:])
        os.close(highest)
    draft.commit()
    sheaf.verify(models.cluster, {"t": (ids(0), vectors(1))}, model=models.old)


def test_a_part_keeps_no_rows_of_a_write_that_failed_half_way(
    models: Models, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("sheaf._sources._CHUNK_BYTES", 16)
    (file := tmp_path / "rows").write_bytes(vectors(1).tobytes())
    draft = sheaf.Draft(models.cluster, {"t": sheaf.Replace(4, "float32")}, model=models.old)

    def write_past_the_error() -> None:
        with draft.part() as part:
            mapped = np.memmap(file, np.float32, "r", shape=(10, 4))
            part.write("t", ids(0)[:1], mapped[:1])
            file.write_bytes(vectors(2)[:5].tobytes())
            with contextlib.suppress(sheaf.InvalidArgumentError):
                part.write("t", ids(0)[1:], mapped[1:])
            del mapped
            gc.collect()

    with pytest.raises(sheaf.InvalidArgumentError, match="must be written again"):
        write_past_the_error()
    draft.cancel()


# The first files of two new file systems have one inode number.
ON_OVERLAY = """
set -e
mkdir old new both
for layer in old new; do mount -t tmpfs none $layer; cp $layer.npy $layer; done
mount -t overlay -o lowerdir=old:new,xino=off none both
"$@"
"""
PUBLISH_BESIDE_NAMESAKE = """
import sys, numpy as np, sheaf
maps = [np.load(f"both/{name}.npy", mmap_mode="r") for name in ("old", "new")]
sheaf.publish(sys.argv[1], {"t": maps[1]}, model=sys.argv[2])
"""


def run_mounted(mounts: str, program: str, models: Models, folder: Path) -> None:
    """`mounts` is run first in a copy of the folder."""
    mounted = ["unshare", "--map-root-user", "--mount", "sh", "-c", mounts, "sh"]
    probe = shutil.copytree(folder, folder.with_name("probe"))
    if subprocess.run([*mounted, "true"], cwd=probe, check=False).returncode != 0:
        pytest.skip("NEEDS ROOT, or a machine that lets users make namespaces")
    run(*mounted, sys.executable, "-c", program, models.cluster.folder, models.old, cwd=folder)


@pytest.fixture
def two_files(tmp_path: Path) -> Path:
    (folder := tmp_path / "files").mkdir()
    for name, value in ("old", 1), ("new", 2):
        np.save(folder / name, vectors(value))
    return folder


def test_a_map_is_not_read_from_another_file_with_its_inode_number(models: Models, two_files: Path) -> None:
    run_mounted(ON_OVERLAY, PUBLISH_BESIDE_NAMESAKE, models, two_files)
    sheaf.verify(models.cluster, {"t": vectors(2)}, model=models.old)


ON_WRITABLE_OVERLAY = """
set -e
mkdir image top both
cp old.npy image
mount -t tmpfs none top
mkdir top/upper top/work
mount -t overlay -o lowerdir=image,upperdir=top/upper,workdir=top/work none both
"$@"
"""
PUBLISH_AFTER_COPY_UP = """
import sys, numpy as np, sheaf
mapped = np.load("both/old.npy", mmap_mode="r")
np.save("both/old.npy", np.load("new.npy"))
sheaf.publish(sys.argv[1], {"t": mapped}, model=sys.argv[2])
sheaf.verify(sys.argv[1], {"t": np.array(mapped)}, model=sys.argv[2])
"""


def test_a_map_of_an_images_file_keeps_its_rows_when_that_is_overwritten(
    models: Models, two_files: Path
) -> None:
    run_mounted(ON_WRITABLE_OVERLAY, PUBLISH_AFTER_COPY_UP, models, two_files)


def test_a_job_may_write_its_marker_after_its_seal(models: Models, tmp_path: Path) -> None:
    finished(sealed(write(tmp_path, "t")))
    for name, time in ("SHA256SUMS", 999), ("_SUCCESS", 1000):
        os.utime(tmp_path / name, (time, time))
    with pytest.raises(sheaf.InvalidArgumentError, match="was written after"):
        models.files(sealed(sealed(write(tmp_path, "t", first=1))))
    assert models.files(finished(tmp_path))


def test_a_tables_sealed_folder_may_follow_its_lone_file(models: Models, tmp_path: Path) -> None:
    ((folder := write(tmp_path, "t") / "t") / "ids.npy").unlink()
    for path in sealed(folder) / "vectors.npy", folder, folder / "vectors.npy":
        assert models.files(path, tables=["t"])


def test_a_sealed_parquet_deltas_tables_must_be_of_one_save(models: Models, tmp_path: Path) -> None:
    tables = {name: sealed(write(tmp_path, f"{name}/part-0.parquet")) / name for name in "ab"}
    sheaf.publish_parquet(models.cluster, tables, model=models.old)
    with pytest.raises(
        sheaf.InvalidArgumentError, match=r"a/part-0\.parquet was in the folder's previous seal"
    ):
        sheaf.publish_parquet(models.cluster, tables, model=models.old, delta=True)


def test_a_table_that_was_named_after_its_tensor_is_not_left_stale(models: Models, tmp_path: Path) -> None:
    save_file({"weight": vectors(0)}, tmp_path / "model.safetensors")
    models.files(tmp_path, tables=["weight"])
    with pytest.raises(sheaf.InvalidArgumentError, match="would go on serving its old rows"):
        models.files(tmp_path)


def test_a_step_in_a_files_name_makes_no_table(models: Models, tmp_path: Path) -> None:
    save_file({"weight": vectors(0)}, tmp_path / "step-100.safetensors")
    with pytest.raises(sheaf.InvalidArgumentError, match="could be the table"):
        models.files(tmp_path)
    assert models.files(tmp_path, tables=["t=weight"])


@pytest.mark.parametrize("name", ["t", "t/part-0.parquet"])
@pytest.mark.parametrize("end", [sealed, finished])
def test_a_delta_that_a_reused_folder_kept_undoes_no_rebuild(
    models: Models, tmp_path: Path, name: str, end: Callable[[Path], Path]
) -> None:
    def send(*skip: str, **options: Any) -> int:
        if name == "t":
            return models.files(tmp_path, delta=True, skip=skip, **options)
        return models.parquet(sheaf.ParquetTable(tmp_path / "t", skip=skip), delta=True, **options)

    def rebuild() -> int:
        return sheaf.publish(models.cluster, {"t": (ids(0), vectors(7))}, model=models.old)

    def end_a_save() -> None:
        end(top := tmp_path if name == "t" else tmp_path / "t")
        for marker in top.glob("_SUCCESS"):  # However coarse the clock.
            os.utime(marker, (marker.stat().st_mtime + next(seconds),) * 2)

    seconds = itertools.count(1)
    rebuild()
    write(tmp_path, name)
    for _ in range(2):  # A job that is run again after its publish.
        end_a_save()
        send()
    rebuild()
    send()  # A replay of the very save.
    version = rebuild()
    end_a_save()
    with pytest.raises(sheaf.ConflictError, match=r"left over.*\*:time"):
        send(base=version)
    assert send("*:time")


@pytest.mark.parametrize(
    ("folder", "may_stay"),
    [
        *((name, False) for name in ("rank={}", "rank={:06}", "shard={}", "bucket={}", "shard={}/day=1")),
        *((name, True) for name in ("day={}", "day={}/shard=0")),
    ],
)
def test_only_a_partition_that_is_no_writers_may_stay_frozen(
    models: Models, tmp_path: Path, folder: str, may_stay: bool
) -> None:
    first, second = (f"{folder.format(number)}/a.parquet" for number in range(2))
    models.parquet(sealed(write(tmp_path, first, second)))
    sealed(write(tmp_path, first, first=5))
    refusal = pytest.raises(sheaf.InvalidArgumentError, match="previous seal")
    with contextlib.nullcontext() if may_stay else refusal:
        models.parquet(tmp_path)


@pytest.mark.parametrize("column", ["land", "machine", "date_shard"])
def test_only_the_caller_knows_whether_other_partitions_are_writers(
    models: Models, tmp_path: Path, column: str
) -> None:
    sealed(write(tmp_path, *(f"{column}={value}/part-{n}.parquet" for value in "ab" for n in range(2))))
    sealed(write(tmp_path, *(f"{column}=a/part-{n}.parquet" for n in range(2)), first=5))
    with pytest.raises(sheaf.InvalidArgumentError, match=f"previous seal.*'{column}:time'"):
        models.parquet(sheaf.ParquetTable(tmp_path, skip=[column]))
    table = sheaf.ParquetTable(tmp_path, skip=[column, f"{column}:time"])
    assert models.parquet(table)
    sealed(write(tmp_path, f"{column}=a/part-0.parquet", first=7))
    with pytest.raises(sheaf.InvalidArgumentError, match=r"a/part-1\.parquet was in the folder's previous"):
        models.parquet(table)
