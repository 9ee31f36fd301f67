"""Sound saves that release cb1553f8 published and that are now refused, and deltas that are applied twice."""

import contextlib
import os
import shutil
import subprocess
import uuid
from collections.abc import Callable, Iterator
from hashlib import sha256
from pathlib import Path

import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.support import SHEAF, Cluster, run, running_cluster
from tests.scenarios.support import new_rows, save


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Each test uses a model of its own."""
    with running_cluster(
        tmp_path_factory.mktemp("shared") / "cluster", "--shards", 1, "--routers", 0
    ) as started:
        yield started


def still_broken(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=StillBrokenError, reason=reason)


def must_pass(step: Callable[[], object], known_refusal: str) -> None:
    try:
        step()
    except sheaf.InvalidArgumentError as error:
        must_hold(known_refusal not in str(error), error)
        raise


def set_time(seconds: int, *files: Path) -> None:
    for file in files:
        os.utime(file, (seconds, seconds))


def send_by_draft(cluster: Cluster, model: str, part: Path, *tables: str) -> str:
    """Returns the refusal, if any."""
    draft = ["--cluster", str(cluster.folder), "--model", model, "--key", f"{model}-{uuid.uuid4()}"]
    run(SHEAF, "draft", "begin", *draft, "--parts", 1, *tables)
    write = [str(SHEAF), "draft", "write", *draft, "--part", "0", str(part)]
    done = subprocess.run(write, capture_output=True, text=True, check=False)
    run(SHEAF, "draft", "cancel" if done.returncode else "commit", *draft)
    if done.returncode == 0:
        return ""
    assert "previous seal" in done.stderr or "left over" in done.stderr, done.stderr
    return done.stderr


@still_broken("a file that the list left out counts as written after it")
def test_a_delta_with_a_list_of_some_files_may_be_sealed(shared: Cluster, tmp_path: Path) -> None:
    save(tmp_path / "t", new_rows([1]))
    sheaf.publish_files(shared, tmp_path, model="listed")
    save(tmp_path / "t", new_rows([2]))
    set_time(1000, *tmp_path.glob("t/*"))
    digest = sha256((tmp_path / "t/vectors.npy").read_bytes()).hexdigest()
    (tmp_path / "SHA256SUMS").write_text(f"{digest}  t/vectors.npy\n")
    sheaf.seal(tmp_path)
    must_pass(lambda: sheaf.publish_files(shared, tmp_path, model="listed", delta=True), "previous seal")


@still_broken("it equals a folder that lost the table")
def test_a_folder_may_be_sealed_again_without_a_table(tmp_path: Path) -> None:
    for table in "kept", "unwanted":
        save(tmp_path / table, new_rows([1]))
    sheaf.seal(tmp_path)
    shutil.rmtree(tmp_path / "unwanted")
    must_pass(lambda: sheaf.seal(tmp_path), "removed on purpose")


@still_broken("it equals a reused folder with no earlier seal")
def test_a_first_seal_vouches_for_a_slow_save(shared: Cluster, tmp_path: Path) -> None:
    for part in 0, 1:
        save(tmp_path / "t", new_rows([part]), f"-{part}-of-2")
        set_time(1000 + 2400 * part, *tmp_path.glob(f"t/*-{part}-of-2.npy"))
    sheaf.seal(tmp_path)
    must_pass(lambda: sheaf.publish_files(shared, tmp_path, model="slow"), "long before")


@still_broken("it equals a later run that died")
def test_a_first_seal_vouches_for_a_table_that_came_after_a_marker(shared: Cluster, tmp_path: Path) -> None:
    save(tmp_path / "user", new_rows([1]))
    (tmp_path / "_SUCCESS").touch()
    set_time(1000, tmp_path / "_SUCCESS", *tmp_path.glob("user/*"))
    save(tmp_path / "item", new_rows([1]))
    sheaf.seal(tmp_path)
    must_pass(lambda: sheaf.publish_files(shared, tmp_path, model="marked"), "was written after")


@still_broken("the tables' names are taken for writers'")
def test_a_draft_takes_a_frozen_table_that_is_named_after_a_node(shared: Cluster, tmp_path: Path) -> None:
    for tables in ("node_type0", "node_type1"), ("node_type1",):
        for table in tables:
            save(tmp_path / "rank0" / table, new_rows([1], 16))
        sheaf.seal(tmp_path)
    declared = "node_type0=4,float32", "node_type1=4,float32"
    refusal = send_by_draft(shared, "graph", tmp_path / "rank0", *declared)
    must_hold(not refusal, refusal)


@still_broken("the steps' numbers are taken for writers'")
def test_a_draft_takes_an_older_step_that_is_named_by_its_number(shared: Cluster, tmp_path: Path) -> None:
    for step in "100", "200":
        save(tmp_path / step / "rank0/t", new_rows([1], 16))
        sheaf.seal(tmp_path)
    refusal = send_by_draft(shared, "steps", tmp_path / "100/rank0", "t=4,float32")
    must_hold(not refusal, refusal)


@pytest.mark.parametrize(
    ("by_draft", "later"),
    [
        pytest.param(False, 3),
        pytest.param(False, 4, marks=still_broken("a table remembers only four deltas")),
        pytest.param(True, 1, marks=still_broken("a draft's files are not remembered")),
    ],
)
def test_a_leftover_delta_that_was_sent_undoes_no_later_change(
    shared: Cluster, tmp_path: Path, by_draft: bool, later: int
) -> None:
    model = f"leftover-{later}"

    def send(folder: Path) -> None:
        sheaf.seal(folder)
        if by_draft:
            send_by_draft(shared, model, folder, "--delta", "t")
        else:
            sheaf.publish_files(shared, folder, model=model, delta=True)

    def served() -> bytes:
        with sheaf.Client(shared.folder, model=model) as client:
            return bytes(client.lookup({"t": [1]}, deadline_ms=10_000)["t"].tobytes())

    save(tmp_path / "whole/t", new_rows([1]))
    sheaf.publish_files(shared, tmp_path / "whole", model=model)
    for number in range(1 + later):
        save(tmp_path / f"delta{number}/t", rows := new_rows([1]))
        send(tmp_path / f"delta{number}")
        assert served() == rows[1]
    # The next job reuses the first folder, has no rows to write, and seals it.
    with contextlib.suppress(sheaf.ConflictError):
        send(tmp_path / "delta0")
    must_hold(served() == rows[1], "an old row replaced a newer one")
