"""The rule on saves and seals, as a table of the histories that a folder can have (journal/exact-seals.md).

Each history ends just before its last seal, and says how the folder is then sent.
"""

import itertools
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from hashlib import sha256
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import sheaf
from tests.interfaces.support import PATIENCE_S, SHEAF, Cluster, run

KEYS = itertools.count()
RANKS = ("rank0", "rank1")


@dataclass
class Send:
    paths: tuple[str, ...] = (".",)
    tables: tuple[str, ...] = ("t",)
    delta: bool = False
    by_draft: bool = False  # with a part for each path
    after_part: Callable[[], object] = lambda: None


class Job:
    """Its files' times are a millisecond apart, however coarse the clock or slow the machine."""

    def __init__(self, cluster: Cluster, out: Path) -> None:
        self.cluster, self.out = cluster, out
        self.model = f"job{next(KEYS)}"
        self.clock = itertools.count(time.time_ns() - 10**13, 10**6)
        self.base: tuple[object, ...] = ()
        self.rows: dict[tuple[str, int], int] = {}  # What was last written for each table and ID.

    def date(self, name: str) -> None:
        os.utime(self.out / name, ns=(next(self.clock),) * 2)

    def wait(self, minutes: int) -> None:
        self.clock = itertools.count(next(self.clock) + minutes * 60 * 10**9, 10**6)

    def write(self, folder: str, value: int, row_id: int = 0, only: str = "", part: str = "") -> None:
        (self.out / folder).mkdir(parents=True, exist_ok=True)
        self.rows[Path(folder).name, row_id] = value
        for name, array in ("ids", np.array([row_id])), ("vectors", np.full((1, 4), value, np.float32)):
            if only in ("", name):
                np.save(self.out / (file := f"{folder}/{name}{part}.npy"), array)
                self.date(file)

    def write_dense(self) -> None:
        np.save(self.out / "dense.npy", np.full(4, next(self.clock)))
        self.date("dense.npy")

    def write_list(self, *names: str) -> None:
        lines = (f"{sha256((self.out / name).read_bytes()).hexdigest()}  {name}\n" for name in names)
        (self.out / "SHA256SUMS").write_text("".join(lines))
        self.date("SHA256SUMS")

    def seal(self, folder: str = ".") -> None:
        sheaf.seal(self.out / folder)

    def rebuild(self) -> None:
        tables = {name: (np.arange(2), np.full((2, 4), 99, np.float32)) for name in "tu"}
        sheaf.publish(self.cluster, tables, model=self.model)

    def command(self, *words: object) -> str:
        """Returns the refusal, if any."""
        where = () if words[0] == "seal" else ("--cluster", self.cluster.folder, "--model", self.model)
        line = [str(word) for word in (SHEAF, *words, *where)]
        done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
        return done.stderr if done.returncode else ""

    def send(self, how: Send, *flags: str) -> str:
        delta = ["--delta", *self.base] * how.delta
        if not how.by_draft:
            return self.command("publish", *delta, *flags, self.out / how.paths[0])
        key = ("--key", f"key{next(KEYS)}")
        tables = [name if how.delta else f"{name}=4,float32" for name in how.tables]
        assert not self.command("draft", "begin", *key, "--parts", len(how.paths), *delta, *tables)
        for part, path in enumerate(how.paths):
            if refusal := self.command("draft", "write", *key, "--part", part, *flags, self.out / path):
                assert self.command("draft", "commit", *key)
                return refusal
            how.after_part()
        return self.command("draft", "commit", *key)

    def end(self, how: Send, flag: str = "") -> str:
        """Seals and sends, with the flag for whichever takes it."""
        as_is = flag == "--as-is"
        refusal = self.command("seal", *[flag] * as_is, self.out)
        return refusal or self.send(how, *(() if as_is else flag.replace("'", "").split()))

    def must_serve_its_rows(self, how: Send) -> None:
        with sheaf.Client(self.cluster, model=self.model) as client:
            for (table, row_id), value in self.rows.items():
                if table in how.tables:
                    found = client.lookup({table: [row_id]}, deadline_ms=1000 * PATIENCE_S)
                    assert found[table].tolist() == [[value] * 4]


@pytest.fixture
def job(cluster: Cluster, tmp_path: Path) -> Iterator[Job]:
    yield Job(cluster, tmp_path / "out")
    for model in sheaf.models(cluster):
        sheaf.drop_model(cluster, model, force=True)


History = Callable[[Job], Send]
SOUND: dict[str, History] = {}
# With the flags that the refusal names, each of which must do. A sound history and a broken one end alike.
DOUBTFUL: dict[str, tuple[History, tuple[str, ...]]] = {}


def sound(history: History) -> None:
    SOUND[history.__name__] = history


def doubtful(*flags: str) -> Callable[[History], None]:
    return lambda history: DOUBTFUL.update({history.__name__: (history, flags)})


def save_twice(job: Job, first: str, second: str) -> None:
    """Each names the folders that a save writes. The second of any two has another ID."""
    for value, folders in enumerate((first, second), 1):
        for folder in folders.split():
            namesakes = [each for each in first.split() if Path(each).name == Path(folder).name]
            job.write(folder, value, namesakes.index(folder))
        if value == 1:
            job.seal()


@sound
def new_rows_for_the_same_ids_beside_a_frozen_table(job: Job) -> Send:
    save_twice(job, "t u", "t")
    return Send(tables=("t", "u"))


@sound
def a_rerun_with_the_bytes_of_a_refused_save(job: Job) -> Send:
    save_twice(job, "t", "")
    job.write("t", 2, only="vectors")
    assert job.end(Send())
    job.write("t", 2)
    return Send()


@doubtful("--as-is")
def a_delta_with_a_list_of_some_files(job: Job) -> Send:
    job.rebuild()
    job.write("t", 1)
    job.write_list("t/vectors.npy")
    return Send(delta=True)


@sound
def a_draft_with_a_frozen_table_that_is_named_like_a_writer(job: Job) -> Send:
    save_twice(job, "rank0/node0 rank1/node0 rank0/node1 rank1/node1", "rank0/node1 rank1/node1")
    return Send(RANKS, ("node0", "node1"), by_draft=True)


@sound
def a_draft_with_a_frozen_table_on_a_rank_of_its_own(job: Job) -> Send:
    save_twice(job, "rank0/t rank1/u", "rank0/t")
    return Send(RANKS, ("t", "u"), by_draft=True)


@sound
def a_draft_of_an_older_step(job: Job) -> Send:
    save_twice(job, "100/rank0/t 100/rank1/t", "")
    shutil.copytree(job.out / "100", job.out / "200")
    return Send(("100/rank0", "100/rank1"), by_draft=True)


def delta_sealed_again(job: Job, how: Send, between: Callable[[Job, Send], object]) -> Send:
    job.rebuild()
    save_twice(job, "delta/t", "")
    between(job, how)
    job.write_dense()
    return how


def sent_and_followed(job: Job, how: Send) -> None:
    """By more deltas than the catalog remembers."""
    assert not job.send(how)
    for number in range(5):
        job.write(f"../delta{number}/t", 10 + number)
        job.seal(f"../delta{number}")
        assert not job.send(Send((f"../delta{number}",), delta=True, by_draft=how.by_draft))
    job.rows["t", 0] = 1


def sent_and_rolled_back(job: Job, how: Send) -> None:
    with sheaf.Client(job.cluster, model=job.model) as client:
        before = client.describe().version
    assert not job.send(how)
    job.base = ("--base", sheaf.rollback(job.cluster, before, model=job.model))


def queue_of_deltas(job: Job, by_draft: bool) -> Send:
    job.rebuild()
    for number in range(3):
        job.write(f"{number}/t", number)
        job.seal()
    job.write_dense()
    for folder in "01":
        assert not job.send(Send((folder,), delta=True, by_draft=by_draft))
    return Send(("2",), delta=True, by_draft=by_draft)


@sound
def deltas_that_were_each_sealed_twice_before_the_folder_above(job: Job) -> Send:
    job.rebuild()
    for number in range(2):
        job.write(f"{number}/t", number)
        job.seal(str(number))
        job.seal(str(number))
    assert not job.end(Send(("0",), delta=True))
    return Send(("1",), delta=True)


@sound
def a_queue_behind_its_own_base(job: Job) -> Send:
    for number in range(3):
        job.write(f"{number}/t", number)
        job.seal()
    assert not job.send(Send(("0",)))
    assert not job.send(Send(("1",), delta=True))
    return Send(("2",), delta=True)


@sound
def a_new_delta_with_a_list_and_later_weights(job: Job) -> Send:
    job.rebuild()
    job.clock = itertools.count(time.time_ns(), 10**6)
    job.write("delta/t", 1)
    job.write_list("delta/t/ids.npy", "delta/t/vectors.npy")
    job.write_dense()
    return Send(("delta",), delta=True)


@doubtful("--skip '*:time'")
def the_first_of_two_deltas_that_shared_a_seal(job: Job) -> Send:
    job.rebuild()
    for number in 1, 0:
        job.write(f"{number}/t", number)
    job.seal()
    first, second = (Send((folder,), delta=True, by_draft=True) for folder in "01")
    assert not job.send(first)
    assert not job.send(second)
    return first


@doubtful("--skip '*:time'")
def a_delta_from_before_a_return_to_an_older_save(job: Job) -> Send:
    for number in range(2):
        job.write(f"{number}/t", number)
        job.seal()
    whole, delta = Send(("0",)), Send(("1",), delta=True, by_draft=True)
    assert not any(job.send(each) for each in (whole, delta, whole))
    return delta


@doubtful("--as-is")
def old_rows_from_an_archive_that_cut_their_time(job: Job) -> Send:
    save_twice(job, "t", "")
    file = job.out / "t/vectors.npy"
    os.utime(file, ns=((file.stat().st_mtime_ns - 1) // 10**9 * 10**9,) * 2)
    job.write("t", 1, 1, only="ids")
    del job.rows["t", 0]
    return Send()


def add_deltas(how: Send) -> None:
    def after(between: Callable[[Job, Send], object]) -> History:
        return lambda job: delta_sealed_again(job, how, between)

    name, flags = "a draft's delta" if how.by_draft else "a delta", ("--skip '*:time'",)
    SOUND[f"{name} beside later weights"] = after(lambda *_: None)
    SOUND[f"{name} that is retried"] = after(Job.send)
    SOUND[f"{name} from a queue"] = lambda job: queue_of_deltas(job, how.by_draft)
    DOUBTFUL[f"{name} that was never sent, after a rebuild"] = after(lambda job, _: job.rebuild()), flags
    DOUBTFUL[f"{name} that was sent long ago"] = after(sent_and_followed), flags
    DOUBTFUL[f"{name} that was rolled back"] = after(sent_and_rolled_back), flags


def add_idle_rank(first: str, second: str, paths: tuple[str, str], delta: bool = False) -> None:
    def history(job: Job) -> Send:
        job.rebuild()
        save_twice(job, first, second)
        tables = tuple({Path(folder).name for folder in first.split()})
        return Send(paths, tables, delta, by_draft=True)

    DOUBTFUL[f"a draft of {first}, of which {second} is new"] = history, ("--as-is", "--skip '*:time'")


add_deltas(Send(("delta",), delta=True))
add_deltas(Send(("delta",), delta=True, by_draft=True))
add_idle_rank("rank0/t rank1/t", "rank0/t", RANKS)
add_idle_rank("east/out/t west/out/t", "west/out/t", ("east/out", "west/out"))
add_idle_rank("rank0/t rank1/u", "rank0/t", RANKS, delta=True)


@doubtful("--as-is", "--skip 'ids.npy:time'")
def kept_ids(job: Job) -> Send:
    save_twice(job, "t", "")
    job.write("t", 2, only="vectors")
    return Send()


@doubtful("--skip 'ids.npy:time'")
def a_copy_of_those_that_is_sealed_again(job: Job) -> Send:
    how = DOUBTFUL["kept_ids"][0](job)
    job.seal()
    job.out = shutil.copytree(job.out, job.out.with_name("copy"), copy_function=shutil.copyfile)
    for file in job.out.rglob("*"):
        job.date(str(file))
    return how


@doubtful("--as-is")
def a_deltas_old_rows_under_the_same_ids(job: Job) -> Send:
    job.rebuild()
    save_twice(job, "t", "")
    job.write("t", 1, only="ids")
    return Send(delta=True)


@doubtful("--as-is")
def an_added_part(job: Job) -> Send:
    job.write("t", 1, 0, part="-0")
    job.seal()
    job.write("t", 2, 1, part="-1")
    return Send()


@doubtful("--as-is")
def a_removed_table(job: Job) -> Send:
    save_twice(job, "t u", "")
    shutil.rmtree(job.out / "u")
    return Send()


@doubtful("--as-is")
def a_pause_between_parts(job: Job) -> Send:
    for part in range(2):
        job.write("t", 1, part, part=f"-{part}-of-2")
        job.wait(40)
    return Send()


@doubtful("--as-is", "--skip _SUCCESS")
def a_table_after_the_marker(job: Job) -> Send:
    job.write("u", 1)
    (job.out / "_SUCCESS").touch()
    job.date("_SUCCESS")
    job.wait(1)
    job.write("t", 1)
    return Send()


@doubtful("--as-is")
def other_bytes_than_another_tools_list_has(job: Job) -> Send:
    job.write("t", 1)
    job.write_list("t/ids.npy", "t/vectors.npy")
    job.write("t", 2)
    return Send()


@doubtful("--as-is")
def a_file_that_such_a_list_has_is_gone(job: Job) -> Send:
    for table in "tu":
        job.write(f"tables/{table}", 1)
    job.write_dense()
    job.write_list(*(f"tables/{table}/{name}.npy" for table in "tu" for name in ("ids", "vectors")))
    shutil.rmtree(job.out / "tables/u")
    return Send(("tables",))


@doubtful("--as-is")
def a_deltas_table_after_such_a_list(job: Job) -> Send:
    job.rebuild()
    job.write("u", 1)
    job.write_list("u/ids.npy", "u/vectors.npy")
    job.write("t", 2)
    return Send(delta=True)


@doubtful("--as-is")
def other_bytes_than_a_list_with_longer_paths_has(job: Job) -> Send:
    job.write("t", 1)
    job.write_list(*map(str, job.out.glob("t/*")))
    job.write("t", 2, only="vectors")
    assert job.send(Send())
    return Send()


@sound
def an_older_step_that_is_copied_back_with_its_times(job: Job) -> Send:
    job.write("../best/t", 1)
    job.wait(60)
    job.write("t", 2)
    job.seal()
    shutil.copytree(job.out / "../best", job.out, dirs_exist_ok=True)
    job.rows["t", 0] = 1
    return Send()


@sound
def a_list_with_longer_paths(job: Job) -> Send:
    job.write("t", 1)
    job.write_list(*map(str, job.out.glob("t/*")))
    job.out = job.out.rename(job.out.with_name("moved"))
    return Send()


def add_unlisted_part(after_the_list: bool) -> None:
    def history(job: Job) -> Send:
        for step in ("part", "list", "other") if after_the_list else ("other", "part", "list"):
            if step == "list":
                job.write_list("t/ids-0.npy", "t/vectors-0.npy")
            else:
                job.write("t", 1, number := int(step == "other"), part=f"-{number}")
        return Send()

    DOUBTFUL[f"a part from {'after' if after_the_list else 'before'} such a list"] = history, ("--as-is",)


add_unlisted_part(after_the_list=False)
add_unlisted_part(after_the_list=True)


@doubtful("--as-is")
def a_deltas_lost_deletes_beside_new_weights(job: Job) -> Send:
    job.rebuild()
    job.write("delta/t", 1)
    np.save(deleted := job.out / "delta/t/deleted.npy", [1])
    job.date(str(deleted))
    job.seal()
    deleted.unlink()
    job.write_dense()
    return Send(("delta",), delta=True)


@sound
def a_queue_whose_sent_deltas_are_removed(job: Job) -> Send:
    job.rebuild()
    for number in range(2):
        job.write(f"deltas/{number}/t", number)
        job.seal()
    assert not job.send(Send(("deltas/0",), delta=True))
    shutil.rmtree(job.out / "deltas/0")
    job.write_dense()
    return Send(("deltas/1",), delta=True)


@sound
def a_queue_behind_a_draft_with_an_empty_part(job: Job) -> Send:
    job.rebuild()
    for number in range(2):
        job.write(f"{number}/t", number)
        job.seal()
    job.write_dense()
    draft = sheaf.Draft(job.cluster, {"t": sheaf.Patch()}, key=job.model, parts=2, model=job.model)
    assert not job.command("draft", "write", "--key", job.model, "--part", 0, job.out / "0")
    with draft.part(1):
        pass
    draft.commit()
    return Send(("1",), delta=True)


@sound
def a_queue_behind_parquet_with_another_tables_deletes(job: Job) -> Send:
    job.rebuild()
    (first := job.out / "0/t").mkdir(parents=True)
    pq.write_table(pa.table({"id": [0], "vector": [np.ones(4, np.float32)]}), first / "part-0.parquet")
    job.seal()
    job.write("1/t", 2)
    job.seal()
    job.write_dense()
    sheaf.publish(
        job.cluster, {"t": sheaf.ParquetTable(first)}, delta=True, deleted={"u": [0]}, model=job.model
    )
    return Send(("1",), delta=True)


@sound
def a_queue_that_the_first_release_sealed(job: Job) -> Send:
    job.rebuild()
    for number in range(2):
        job.write(f"{number}/t", number)
        job.seal(str(number))
        lines = (sums := job.out / f"{number}/SHA256SUMS").read_text().splitlines(keepends=True)
        sums.write_text("".join([lines[0], *(line for line in lines if not line.startswith("#"))]))
        os.utime(sums, ns=(time.time_ns(),) * 2)
    assert not job.send(Send(("0",), delta=True))
    job.out /= "1"
    return Send(delta=True)


@doubtful("--skip '*:time'")
def a_drafts_delta_after_a_rebuild_under_a_new_name(job: Job) -> Send:
    job.rebuild()
    job.write("../whole/t", 1)
    job.seal("../whole")
    job.write("delta/t", 2)
    job.seal()
    how = Send(("delta",), delta=True, by_draft=True)
    assert not job.send(how)
    job.write_dense()
    job.model, like = f"next{job.model}", job.model
    assert not job.send(Send(("../whole",)), "--like", like)
    return how


def add_rebuild_around_a_delta(rewrites: bool) -> None:
    def history(job: Job) -> Send:
        def save(rank: int) -> None:
            job.write(folder := f"../whole/t/rank{rank}", 1, rank)
            job.seal(folder)

        save(0)
        job.write("delta/t", 2, 1)
        job.seal()
        save(0 if rewrites else 1)
        job.seal("../whole")
        assert not job.send(Send(("../whole",)))
        job.rows["t", 1] = 2
        job.write_dense()
        return Send(("delta",), delta=True)

    name = "was written again with its bytes" if rewrites else "had its last rank's seal"
    DOUBTFUL[f"a delta from before a rebuild {name}"] = history, ("--skip '*:time'",)


add_rebuild_around_a_delta(rewrites=False)
add_rebuild_around_a_delta(rewrites=True)


def through_tar(job: Job) -> None:
    """Into another folder, with its times cut to the second."""
    restored = job.out.with_name("restored")
    restored.mkdir()
    run("tar", "-C", job.out, "-cf", archive := job.out.with_name("out.tar"), ".")
    run("tar", "-C", restored, "-xf", archive)
    job.out = restored


@doubtful("--skip '*:time'")
def a_sent_delta_that_came_back_from_tar(job: Job) -> Send:
    def between(job: Job, how: Send) -> None:
        assert not job.send(how)
        job.rebuild()
        through_tar(job)

    return delta_sealed_again(job, Send(("delta",), delta=True), between)


@pytest.mark.parametrize("name", SOUND)
def test_a_sound_save_needs_no_flag(job: Job, name: str) -> None:
    how = SOUND[name](job)
    assert job.end(how) == ""
    job.must_serve_its_rows(how)


@pytest.mark.parametrize(("name", "flag"), [(name, flag) for name in DOUBTFUL for flag in DOUBTFUL[name][1]])
def test_a_save_that_can_mean_two_things_needs_the_flag_that_its_refusal_names(
    job: Job, name: str, flag: str
) -> None:
    how = DOUBTFUL[name][0](job)
    assert flag in job.end(how)
    assert job.end(how, flag) == ""
    job.must_serve_its_rows(how)


@pytest.mark.parametrize(("before", "between"), [("rank0/t", ""), ("rank0/t", "all"), ("", "all")])
def test_a_drafts_parts_are_compared_across_seals(job: Job, before: str, between: str) -> None:
    def save_again() -> None:
        for rank in range(2 if between else 0):
            job.write(f"rank{rank}/t", 3, rank)
        job.seal()

    save_twice(job, "rank0/t rank1/t", before)
    job.write_dense()
    assert "two saves" in job.end(Send(RANKS[::-1], by_draft=True, after_part=save_again))


def test_an_empty_part_joins_no_later_save(job: Job) -> None:
    def save_again() -> None:
        for rank in range(2):
            job.write(f"rank{rank}/t", 2, rank)
        job.seal()

    for rank in range(2):
        job.write(f"rank{rank}/t", 1, rank)
    np.save(job.out / "rank0/t/ids.npy", np.zeros(0, np.int64))
    np.save(job.out / "rank0/t/vectors.npy", np.zeros((0, 4), np.float32))
    for name in "ids", "vectors":
        job.date(f"rank0/t/{name}.npy")
    assert job.end(Send(RANKS, by_draft=True)) == ""
    assert "two saves" in job.send(Send(RANKS, by_draft=True, after_part=save_again))


def test_the_advised_flag_joins_ranks_that_each_seal_the_shared_folder(job: Job) -> None:
    def next_rank() -> None:
        job.write("rank1/t", 1, 1)
        job.seal()

    how = Send(RANKS, by_draft=True, after_part=next_rank)
    for flags in (), ("--skip", "*:time"):
        shutil.rmtree(job.out, ignore_errors=True)
        job.write("rank0/t", 1)
        job.seal()
        refusal = job.send(how, *flags)
        assert refusal == "" if flags else "--skip '*:time'" in refusal
    job.must_serve_its_rows(how)


@pytest.mark.parametrize("lost", ["day=1/hour=0", "day=1/hour=1/part-1.parquet"])
def test_a_new_partition_excuses_only_the_loss_of_a_whole_one(job: Job, lost: str) -> None:
    ids = itertools.count()

    def add(partition: str) -> None:
        (folder := job.out / partition).mkdir(parents=True)
        for part in range(2):
            rows = pa.table({"id": [next(ids)], "vector": [np.ones(4, np.float32)]})
            pq.write_table(rows, folder / f"part-{part}.parquet")

    def publish() -> int:
        return sheaf.publish(job.cluster, {"t": sheaf.ParquetTable(job.out)}, model=job.model)

    add("day=1/hour=0")
    add("day=1/hour=1")
    job.seal()
    (job.out / lost).rename(job.out.with_name("away"))
    add("day=2/hour=0")
    job.seal()
    if lost.endswith(".parquet"):
        with pytest.raises(sheaf.InvalidArgumentError, match=r"part-1\.parquet was in an earlier seal"):
            publish()
    else:
        assert publish()


@pytest.mark.parametrize("by_draft", [False, True])
@pytest.mark.parametrize("ending", ["seal", "seal --as-is", "marker", "nothing"])
def test_a_rerun_delta_undoes_no_later_one(job: Job, ending: str, by_draft: bool) -> None:
    def send(number: int, *flags: str) -> str:
        return job.send(Send((f"delta{number}",), delta=True, by_draft=by_draft), *flags)

    job.rebuild()
    for number in range(7):
        job.write(f"delta{number}/t", number)
        if ending == "marker":
            (job.out / f"delta{number}/_SUCCESS").touch()
        elif ending != "nothing":
            assert not job.command(*ending.split(), job.out / f"delta{number}")
        assert not send(number)
    assert not send(6)
    for older in 5, 0:
        assert "already made version" in send(older)
    job.must_serve_its_rows(Send())

    job.rebuild()
    assert not send(5) + send(6)
    assert "--skip '*:time'" in send(5)
    assert not send(5, "--skip", "*:time")
    job.rows["t", 0] = 5
    job.must_serve_its_rows(Send())


def test_nor_does_one_of_parquet(job: Job) -> None:
    def send(number: int) -> None:
        sheaf.publish_parquet(job.cluster, {"t": job.out / f"{number}"}, model=job.model, delta=True)

    job.rebuild()
    for number in range(2):
        (folder := job.out / f"{number}").mkdir(parents=True)
        pq.write_table(
            pa.table({"id": [0], "vector": [np.full(4, number, np.float32)]}), folder / "a.parquet"
        )
        sheaf.seal(folder)
        send(number)
    with pytest.raises(sheaf.ConflictError, match="would undo"):
        send(0)


@pytest.mark.parametrize(
    "how",
    [
        "one of its tables",
        "an unsealed copy",
        "one of its tables, from a copy",
        "whole, though first sent in parts",
        "whole, though first sent in parts, from a copy",
        "after a rebuild",
        "after a diff",
        "after a rebuild to the last one's rows",
        "after a diff to the last one's rows",
    ],
)
def test_nor_does_any_other_rerun(job: Job, how: str) -> None:
    def rebuild(folder: str, value: int, *flags: str) -> None:
        for table, row_id in itertools.product("tu", range(2)):
            job.write(f"{folder}/{table}", value, row_id, part=f"-{row_id}-of-2")
        assert not job.send(Send((folder,)), *flags)

    if "last one" in how:
        rebuild("first", 99)
    else:
        job.rebuild()
    for number in range(2):
        for table in "tu":
            job.write(f"delta{number}/{table}", number)
        for flags in [("--table", name) for name in "tu"[: 2 - number]] if "in parts" in how else [()]:
            assert not job.send(Send((f"delta{number}",), delta=True), *flags)
    if "in parts" in how:
        job.rows["u", 0] = 0
    if "copy" in how:
        shutil.copytree(job.out / "delta0", job.out / "copy", copy_function=shutil.copyfile)
    elif how.startswith("after"):
        rebuild("whole", 99 if "last one" in how else 7, *["--diff"] * ("a diff" in how))
    rerun = Send(("copy" if "copy" in how else "delta0",), delta=True)
    assert "would undo" in job.send(rerun, *["--table", "t"] * ("one of its tables" in how))
    job.must_serve_its_rows(Send(tables=("t", "u")))
