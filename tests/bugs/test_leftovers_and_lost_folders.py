"""Unsealed folders of a save that died or was reused. Sheaf assumes that those which look sound are."""

import contextlib
import io
import itertools
import os
import shutil
import time
from collections.abc import Callable, Iterator
from hashlib import sha256
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.support import SHEAF, Cluster, run, running_cluster, wait_until
from tests.interfaces.test_saves import RANKS, Job, Send, through_tar
from tests.scenarios.support import new_rows, save


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Each test uses tables of its own."""
    with running_cluster(
        tmp_path_factory.mktemp("shared") / "cluster", "--shards", 1, "--routers", 0
    ) as started:
        yield started


def is_refused(publish: Callable[[], object]) -> bool:
    try:
        publish()
    except sheaf.InvalidArgumentError:
        return True
    return False


def make_old(*files: Path) -> None:
    for file in files:
        file.touch()
        os.utime(file, (1000, 1000))


def write_part(folder: Path, row_id: int) -> Path:
    folder.mkdir(parents=True)
    pq.write_table(pa.table({"id": [row_id], "vector": [np.ones(4, np.float32)]}), folder / "a.parquet")
    return folder / "a.parquet"


def test_a_marker_further_up_shows_that_a_save_died_between_vectors_and_ids(
    shared: Cluster, tmp_path: Path
) -> None:
    save(folder := tmp_path / "tables" / "deep", new_rows([1, 2]))
    sheaf.publish_files(shared, folder, tables=["deep"])
    make_old(folder / "ids.npy", tmp_path / "_SUCCESS")
    must_hold(
        is_refused(lambda: sheaf.publish_files(shared, folder, tables=["deep"])), "new vectors under old IDs"
    )


def test_a_marker_that_is_older_than_a_whole_table_shows_that_its_save_died(
    shared: Cluster, tmp_path: Path
) -> None:
    save(folder := tmp_path / "newer", new_rows([1, 2]))
    sheaf.publish_files(shared, folder, tables=["newer"])
    make_old(tmp_path / "_SUCCESS")
    assert is_refused(lambda: sheaf.publish_files(shared, tmp_path))


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it looks like a delta that is sent late")
def test_a_delta_of_nothing_but_a_leftover_is_refused(shared: Cluster, tmp_path: Path) -> None:
    reused, later = tmp_path / "reused", tmp_path / "later"
    for folder in reused, later:
        save(folder / "left", new_rows([1]))
    make_old(*(reused / "left").iterdir())
    sheaf.publish_files(shared, later)
    (reused / "_SUCCESS").touch()
    must_hold(
        is_refused(lambda: sheaf.publish_files(shared, reused, delta=True)), "an old row replaced a newer one"
    )


@pytest.mark.parametrize(("by_draft", "later"), [(False, 4), (True, 1)])
def test_an_unsealed_leftover_delta_that_was_sent_undoes_no_later_change(
    shared: Cluster, tmp_path: Path, by_draft: bool, later: int
) -> None:
    table, saves = f"sent{later}", itertools.count(int(time.time()) + 1000)

    job = Job(shared, tmp_path)
    job.model = "default"

    def send(folder: Path) -> None:
        (folder / "_SUCCESS").touch()
        os.utime(folder / "_SUCCESS", (save_time := next(saves),) * 2)
        if not by_draft:
            sheaf.publish_files(shared, folder, delta=True)
            return
        draft = "--cluster", shared.folder, "--key", save_time
        run(SHEAF, "draft", "begin", *draft, "--parts", 1, "--delta", table)
        written = job.command("draft", "write", *draft[2:], "--part", 0, folder)
        if "left over" in written:
            raise sheaf.ConflictError(written)
        assert not written
        run(SHEAF, "draft", "commit", *draft)

    save(tmp_path / "whole" / table, new_rows([1]))
    sheaf.publish_files(shared, tmp_path / "whole")
    for number in range(1 + later):
        save(tmp_path / f"delta{number}" / table, rows := new_rows([1]))
        send(tmp_path / f"delta{number}")
    with contextlib.suppress(sheaf.ConflictError):
        send(tmp_path / "delta0")
    with sheaf.Client(shared) as client:
        served = client.lookup({table: [1]}, deadline_ms=10_000)[table].tobytes()
    must_hold(served == rows[1], "an old row replaced a newer one")


FORGOTTEN = pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="only a few are remembered")


@pytest.mark.parametrize("part", [0, 1])
def test_an_unsealed_leftover_part_of_a_draft_undoes_no_later_change(
    shared: Cluster, tmp_path: Path, part: int
) -> None:
    job = Job(shared, tmp_path)

    def end_save(folder: str) -> None:
        (tmp_path / folder / "_SUCCESS").touch()
        job.date(f"{folder}/_SUCCESS")

    job.rebuild()
    for row_id, rank in enumerate(RANKS):
        job.write(f"{rank}/t", 1, row_id)
        end_save(rank)
    assert not job.send(Send(RANKS, delta=True, by_draft=True))
    job.write("later/t", 2, part)
    end_save("later")
    assert not job.send(Send(("later",), delta=True))
    job.write(f"{RANKS[1 - part]}/t", 3, 1 - part)
    for rank in RANKS:
        end_save(rank)
    refusal = job.send(Send(RANKS, delta=True, by_draft=True))
    assert not refusal or "left over" in refusal
    with sheaf.Client(shared, model=job.model) as client:
        served = client.lookup({"t": [part]}, deadline_ms=10_000)["t"].tolist()
    must_hold(served == [[2] * 4], "an old row replaced a newer one")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals a save over a copied folder")
def test_a_damaged_copy_that_is_sealed_again_is_refused(shared: Cluster, tmp_path: Path) -> None:
    save(tmp_path / "copied", new_rows([1]))
    make_old(*tmp_path.glob("*/*"))
    sheaf.seal(tmp_path)
    (file := tmp_path / "copied/vectors.npy").write_bytes(file.read_bytes()[:-4] + bytes(4))
    for each in tmp_path.rglob("*"):
        each.touch()

    def seal_and_publish() -> None:
        sheaf.seal(tmp_path)
        sheaf.publish_files(shared, tmp_path)

    must_hold(is_refused(seal_and_publish), "zeros in place of a value")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals a rank that finished early")
def test_a_rank_that_kept_its_own_sealed_folder_is_refused(shared: Cluster, tmp_path: Path) -> None:
    job = Job(shared, tmp_path)
    for value, rank in (1, 0), (1, 1), (2, 0):
        job.write(f"rank{rank}/t", value, rank)
        job.seal(f"rank{rank}")
    must_hold(job.send(Send(RANKS, by_draft=True)), "rows of two saves")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals two machines' folders")
def test_a_draft_is_refused_if_its_folder_is_emptied_between_the_parts(
    shared: Cluster, tmp_path: Path
) -> None:
    job, values = Job(shared, tmp_path / "out"), itertools.count()

    def save_anew() -> None:
        shutil.rmtree(job.out, ignore_errors=True)
        value = next(values)
        for rank in range(2):
            job.write(f"rank{rank}/t", value, rank)
        job.seal()

    save_anew()
    must_hold(job.send(Send(RANKS, by_draft=True, after_part=save_anew)), "rows of two saves")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals a save over a copied folder")
def test_a_torn_save_over_a_copy_without_its_times_is_refused(shared: Cluster, tmp_path: Path) -> None:
    job = Job(shared, tmp_path)
    job.write("t", 1)
    job.seal()
    for name in "SHA256SUMS", "t/vectors.npy":
        job.date(name)
    job.write("t", 2, 1, only="ids")
    must_hold(job.end(Send()), "an old row under a new ID")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="unsealed files are known by their inodes")
def test_an_unsealed_leftover_delta_from_an_archive_undoes_no_rebuild(
    shared: Cluster, tmp_path: Path
) -> None:
    job = Job(shared, tmp_path / "out")
    job.rebuild()
    job.write("t", 1)
    (job.out / "_SUCCESS").touch()
    assert not job.send(Send(delta=True))
    job.rebuild()
    through_tar(job)
    (job.out / "_SUCCESS").touch()
    must_hold(job.send(Send(delta=True)), "an old row replaced a newer one")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="the flag makes all files one save")
def test_a_queue_outlasts_a_seal_as_is(shared: Cluster, tmp_path: Path) -> None:
    job = Job(shared, tmp_path)
    job.rebuild()
    for number in range(4):
        job.write(f"{number}/t", number)
        sheaf.seal(job.out, as_is=number == 2)
    must_hold(
        not any(job.send(Send((folder,), delta=True)) for folder in "0123"), "a sound delta was refused"
    )


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals a new folder with a copied file")
def test_a_torn_save_in_a_renamed_folder_is_refused(shared: Cluster, tmp_path: Path) -> None:
    job = Job(shared, tmp_path)
    job.write("100/t", 1)
    job.seal()
    (tmp_path / "100").rename(tmp_path / "200")
    job.write("200/t", 2, only="vectors")
    must_hold(job.end(Send(("200",))), "new rows under the last save's IDs")


def drop_table(job: Job) -> None:
    dropping = sheaf.Draft(job.cluster, {"t": sheaf.Drop()}, key=job.model, model=job.model)
    with dropping.part():
        pass
    dropping.commit()


@pytest.mark.parametrize("versions_between", [0, pytest.param(1, marks=FORGOTTEN)])
def test_a_leftover_delta_is_refused_after_its_table_is_dropped_and_added(
    shared: Cluster, tmp_path: Path, versions_between: int
) -> None:
    job = Job(shared, tmp_path / "out")
    job.rebuild()
    job.write("../whole/t", 1)
    job.seal("../whole")
    job.write("delta/t", 2)
    how = Send(("delta",), delta=True)
    assert not job.end(how)
    with sheaf.Client(shared, model=job.model) as client:
        last_with_it = client.describe().version

    def has_retired() -> bool:
        try:
            with sheaf.Client(shared, model=job.model) as client:
                client.snapshot(last_with_it).lookup({"t": [0]}, deadline_ms=10_000)
        except sheaf.VersionUnavailableError:
            return True
        return False

    drop_table(job)
    for value in range(versions_between):
        sheaf.publish(shared, {"u": (np.arange(2), np.full((2, 4), value, np.float32))}, model=job.model)
    if versions_between:
        wait_until(has_retired)
    assert not job.send(Send(("../whole",)))
    job.write_dense()
    must_hold(job.end(how), "a leftover changed the new table")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals a checkpoint that was removed")
def test_a_lone_file_whose_ids_are_lost_between_seals_is_refused(shared: Cluster, tmp_path: Path) -> None:
    job = Job(shared, tmp_path)
    job.write("lone", 1, 7)
    job.seal()
    (tmp_path / "lone/ids.npy").unlink()
    job.write_dense()
    job.seal()
    must_hold(job.send(Send(("lone/vectors.npy",)), "--table", "lone"), "the row of the ID 7 for the ID 0")


@pytest.mark.parametrize(
    "losses",
    [
        ("ids.npy", "other.bin"),
        ("a1.bin", "ids.npy", "a2.bin", "a3.bin"),
        ("ids1.npy", "ids2.bin", "ids3.bin"),
        pytest.param(("ids0.bin", "ids1.npy", "ids2.bin"), marks=FORGOTTEN),
    ],
)
def test_a_loss_that_is_skipped_hides_no_earlier_one(
    shared: Cluster, tmp_path: Path, losses: tuple[str, ...]
) -> None:
    job, folder = Job(shared, tmp_path), tmp_path / "tables/twice"
    job.write("tables/twice", 1, 7)
    for name in losses:
        if name.endswith(".npy"):
            (folder / "ids.npy").rename(folder / name)
        else:
            (folder / name).write_bytes(b"x")
            job.date(f"tables/twice/{name}")
    job.seal()
    for lost in losses:
        (folder / lost).unlink()
        job.write_dense()
        job.seal()
    must_hold("ids" in job.send(Send(("tables",)), "--skip", "*.bin"), "the row of the ID 7 for the ID 0")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals the predecessor's leftover")
@pytest.mark.parametrize("is_new_model", [True, False])
def test_a_new_tables_queue_outlasts_a_change_of_its_predecessor(
    shared: Cluster, tmp_path: Path, is_new_model: bool
) -> None:
    job = Job(shared, tmp_path)
    for number in range(3):
        job.write(f"{number}/t", number)
        job.seal()
    job.rebuild()
    if is_new_model:
        job.model, like = f"next{job.model}", job.model
        assert not job.send(Send(("0",)), "--like", like)
    else:
        drop_table(job)
        assert not job.send(Send(("0",)))
    must_hold(not job.send(Send(("1",), delta=True)), "a sound delta was refused")


def test_a_parquet_deltas_old_table_is_refused(shared: Cluster, tmp_path: Path) -> None:
    tables = {name: write_part(tmp_path / name, 1) for name in ("fresh", "stale")}
    sheaf.publish_parquet(shared, tables)
    make_old(tables["stale"])
    must_hold(
        is_refused(lambda: sheaf.publish_parquet(shared, tables, delta=True)), "an earlier delta's table"
    )


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals the output of a smaller job")
def test_a_table_that_is_lost_with_the_end_of_its_list_is_missed(shared: Cluster, tmp_path: Path) -> None:
    save(tmp_path / "listed", new_rows([1]))
    lines = [
        f"{sha256(file.read_bytes()).hexdigest()}  listed/{file.name}\n" for file in tmp_path.glob("*/*")
    ]
    (sums := tmp_path / "SHA256SUMS").write_text("".join([*lines, f"{0:064}  lost/vectors.npy\n"]))
    assert is_refused(lambda: sheaf.publish_files(shared, tmp_path))
    sums.write_text("".join(lines))
    must_hold(is_refused(lambda: sheaf.publish_files(shared, tmp_path)), "a version without that table")


def test_another_tables_ids_of_the_same_length_are_not_taken(shared: Cluster, tmp_path: Path) -> None:
    (tmp_path / "user").mkdir()
    tensors: dict[str, Any] = {"emb.weight": np.ones((2, 4), np.float32), "item.ids": np.array([7, 9])}
    np.savez(tmp_path / "user" / "m.npz", **tensors)
    must_hold(is_refused(lambda: sheaf.publish_files(shared, tmp_path)), "users' rows under items' IDs")
    assert sheaf.publish_files(shared, tmp_path, skip=["item.ids:name"])


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals the save of a numbered table")
def test_a_first_save_that_lost_its_ids_is_refused(shared: Cluster, tmp_path: Path) -> None:
    save(tmp_path / "first", new_rows([7, 9]))
    (tmp_path / "first/ids.npy").unlink()
    must_hold(is_refused(lambda: sheaf.publish_files(shared, tmp_path)), "the row of the ID 7 for the ID 0")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals the save of a smaller job")
def test_a_first_save_that_lost_its_last_part_is_refused(shared: Cluster, tmp_path: Path) -> None:
    job = Job(shared, tmp_path)
    for part in range(3):
        job.write("t", 1, part, part=f"-{part}")
    for file in tmp_path.glob("t/*-2.npy"):
        file.unlink()
    must_hold(job.end(Send()), "a table without its last rank's rows")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="they equal two ranks' rows")
def test_column_halves_that_are_named_as_parts_are_not_joined_by_row(shared: Cluster, tmp_path: Path) -> None:
    (tmp_path / "halves").mkdir()
    for number, half in enumerate(np.hsplit(np.eye(4, dtype=np.float32), 2)):
        np.save(file := tmp_path / f"halves/vectors-{number}-of-2.npy", half)
        np.save(own_rows := io.BytesIO(), np.array(half.tolist(), np.float32))
        assert file.read_bytes() == own_rows.getvalue()
    must_hold(is_refused(lambda: sheaf.publish_files(shared, tmp_path)), "twice the rows, of half the width")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="an export lists the IDs of any table")
def test_a_numbered_table_needs_no_flag_after_its_export_is_published(
    shared: Cluster, tmp_path: Path
) -> None:
    tables = {"t": np.eye(4, dtype=np.float32)}
    sheaf.publish(shared, tables, model="numbered")
    run(SHEAF, "export", "--cluster", shared.folder, "--model", "numbered", tmp_path)
    sheaf.publish_files(shared, tmp_path, model="numbered")
    must_hold(
        not is_refused(lambda: sheaf.publish(shared, tables, model="numbered")), "a sound save was refused"
    )


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it makes the very calls of the rerun's rank")
def test_a_rank_that_begins_only_after_its_jobs_cancel_cannot_fill_the_rerun(shared: Cluster) -> None:
    def begin() -> sheaf.Draft:
        return sheaf.Draft(shared, {"late": sheaf.Replace(4, "float32")}, key="job")

    begin().cancel()
    rerun = begin()
    with contextlib.suppress(sheaf.ConflictError):
        with begin().part() as late:
            late.write("late", [1], np.ones((1, 4), np.float32))
        must_hold(not rerun.commit(), "the cancelled job's row was published")


def test_an_export_below_an_older_seal_is_restored(shared: Cluster, tmp_path: Path) -> None:
    save(tmp_path / "tables/user", new_rows([1]))
    sheaf.seal(tmp_path)
    where = ("--cluster", shared.folder, "--model", "exported")
    run(SHEAF, "publish", *where, tmp_path / "tables")
    run(SHEAF, "export", *where, tmp_path / "backup")
    refused = is_refused(lambda: sheaf.publish_files(shared, tmp_path / "backup", model="exported"))
    must_hold(not refused, "a whole export was refused")
