import contextlib
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import torch

import sheaf
from tests.interfaces.support import DEADLINE_MS, ROOT, Cluster, paused, run, wait_until

VECTORS = np.arange(12, dtype=np.float32).reshape(4, 3)


def served(client: sheaf.Client, table: str, ids: Any) -> list[Any]:
    """Each ID's row, or None."""
    result = client.lookup({table: ids}, deadline_ms=DEADLINE_MS)
    return [
        row.tolist() if found else None for row, found in zip(result[table], result.found(table), strict=True)
    ]


def test_a_delta_upserts_and_deletes_and_a_table_can_be_dropped(
    cluster: Cluster, client: sheaf.Client, table: str
) -> None:
    first = sheaf.publish(cluster, {table: VECTORS})
    second = sheaf.publish(cluster, {table: ([1, 9], -VECTORS[:2])}, delta=True, deleted={table: [2]})
    assert second == first + 1
    assert served(client, table, [0, 1, 2, 9]) == [[0, 1, 2], [0, -1, -2], None, [-3, -4, -5]]
    sheaf.publish(cluster, drop=[table])
    assert table not in client.describe().tables


@pytest.mark.parametrize(
    "vectors",
    [
        np.asfortranarray(VECTORS),
        VECTORS.astype(">f4"),
        np.repeat(VECTORS, 2, axis=1)[:, ::2],
        torch.nn.Parameter(torch.tensor(VECTORS)),
        torch.tensor(VECTORS.T.copy(), dtype=torch.bfloat16).T,
    ],
)
def test_any_layout_gives_the_same_values(
    cluster: Cluster, client: sheaf.Client, table: str, vectors: Any
) -> None:
    sheaf.publish(cluster, {table: vectors})
    assert served(client, table, range(4)) == VECTORS.tolist()


def test_raw_bits_need_their_type_declared(cluster: Cluster, client: sheaf.Client, table: str) -> None:
    bits = np.array([[0x3F80, 0xC000]], np.uint16).view("V2")
    with pytest.raises(sheaf.InvalidArgumentError, match="dtype='bfloat16'"):
        sheaf.publish(cluster, {table: bits})
    sheaf.publish(cluster, {table: bits}, dtype="bfloat16")
    assert served(client, table, [0]) == [[1, -2]]


@pytest.mark.parametrize(
    ("source", "options", "cause"),
    [
        (VECTORS.astype(np.float64), {}, "float64"),
        (VECTORS, {"dtype": "float16"}, "never converts"),
        (VECTORS[0], {}, "shape"),
        (VECTORS.tolist(), {}, "NumPy array"),
        (([1, 2], VECTORS), {}, "2 IDs but 4 vectors"),
        ((["a"] * 4, VECTORS), {}, "integers"),
        (([1, 2, 3, 1], VECTORS), {}, "ID 1"),
        (VECTORS[:1], {}, "shrink"),
        (VECTORS[:0], {}, "no rows"),
        (VECTORS, {"delta": True}, "IDs"),
        ((range(4), VECTORS.view(np.float16)[:, :3]), {"delta": True}, "3 x float16"),
        ((range(4), VECTORS.view(np.float16)), {"delta": True, "dry_run": True}, "6 x float16"),
        (VECTORS, {"deleted": {"other": [1]}}, "delta=True"),
    ],
)
def test_bad_input_is_refused_and_changes_nothing(
    cluster: Cluster, table: str, source: Any, options: Any, cause: str
) -> None:
    version = sheaf.publish(cluster, {table: np.zeros((4, 3), np.float32)})
    with pytest.raises(sheaf.SheafError, match=cause):
        sheaf.publish(cluster, {table: source}, **options)
    assert sheaf.publish(cluster, {table: VECTORS}) == version + 1


def test_a_key_applies_once_and_a_stale_base_is_refused(cluster: Cluster, table: str) -> None:
    version = sheaf.publish(cluster, {table: VECTORS}, key=table)
    assert sheaf.publish(cluster, {table: VECTORS}, key=table) == version
    sheaf.publish(cluster, {table: VECTORS}, base=version)
    with pytest.raises(sheaf.ConflictError):
        sheaf.publish(cluster, {table: VECTORS}, base=version)
    with pytest.raises(TypeError, match="bsae"):
        sheaf.publish(cluster, {table: VECTORS}, bsae=version)  # type: ignore[call-arg]


def test_a_table_larger_than_a_chunk(cluster: Cluster, client: sheaf.Client, table: str) -> None:
    vectors = np.random.default_rng(2).integers(0, 256, (9000, 4096), np.uint8)
    sheaf.publish(cluster, {table: vectors})
    assert np.array_equal(client.lookup({table: range(9000)}, deadline_ms=DEADLINE_MS)[table], vectors)
    sheaf.publish(cluster, drop=[table])


RANK = """
import sys, numpy as np, sheaf
cluster, table, rank = sys.argv[1], sys.argv[2], int(sys.argv[3])
draft = sheaf.Draft(cluster, {table: sheaf.Replace(1, "uint8")}, parts=3, key=table)
with draft.part(rank) as part:
    part.write(table, [rank], np.array([[10 + rank]], np.uint8))
"""


def test_many_processes_write_one_version_and_no_part_may_be_missing(
    cluster: Cluster, client: sheaf.Client, table: str
) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda rank: run(sys.executable, "-c", RANK, cluster.folder, table, rank), [0, 1]))
    draft = sheaf.Draft(cluster, {table: sheaf.Replace(1, "uint8")}, parts=3, key=table)

    def crash_half_way() -> None:
        with draft.part(2) as part:
            part.write(table, [2, 3], np.array([[99], [99]], np.uint8))
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        crash_half_way()
    with pytest.raises(sheaf.SheafError, match=r"part.* 2"):
        draft.commit()
    run(sys.executable, "-c", RANK, cluster.folder, table, 2)
    draft.commit()
    assert served(client, table, range(4)) == [[10], [11], [12], None]
    with pytest.raises(sheaf.ConflictError):
        draft.cancel()


def test_a_signal_interrupts_a_publish_that_waits(cluster: Cluster, client: sheaf.Client, table: str) -> None:
    draft = sheaf.Draft(cluster, {table: sheaf.Replace(3, "float32")}, patience_ms=600_000)

    def write() -> None:
        with draft.part() as part:
            part.write(table, range(400), np.tile(VECTORS, (100, 1)))
        draft.commit()

    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        with cluster.shard_paused(0):
            signal.setitimer(signal.ITIMER_REAL, 0.3)
            with pytest.raises(KeyboardInterrupt):
                write()
    finally:
        signal.alarm(0)
        signal.signal(signal.SIGALRM, previous)
    draft.cancel()
    assert table not in client.describe().tables


def test_the_parts_of_a_delta_must_hold_as_many_different_ids_as_it_declared(
    cluster: Cluster, table: str
) -> None:
    def commit(*parts: list[int]) -> int:
        draft = sheaf.Draft(cluster, {table: sheaf.Patch(rows=4)}, parts=len(parts))
        for number, ids in enumerate(parts):
            with draft.part(number) as part:
                part.write(table, ids, -VECTORS[ids])
        return draft.commit()

    first = sheaf.publish(cluster, {table: VECTORS})
    with pytest.raises(sheaf.InvalidArgumentError, match="hold 3 different"):
        commit([0, 1], [1, 2])
    assert commit([0, 1, 1, 2], [2, 3]) > first


def test_cancelling_a_discarded_draft_again_spares_the_rerun(cluster: Cluster, table: str) -> None:
    tables = {table: sheaf.Replace(3, "float32")}
    discarded = sheaf.Draft(cluster, tables, key=table)
    discarded.cancel()
    rerun = sheaf.Draft(cluster, tables, key=table)
    discarded.cancel()
    with rerun.part() as part:
        part.write(table, range(4), VECTORS)
    rerun.commit()


def commit_until_alarm(draft: sheaf.Draft) -> None:
    def time_out(*_: object) -> None:
        raise TimeoutError

    previous = signal.signal(signal.SIGALRM, time_out)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        draft.commit()
    finally:
        signal.alarm(0)
        signal.signal(signal.SIGALRM, previous)


def test_a_signal_handlers_exception_says_that_the_commit_may_have_happened(
    cluster: Cluster, table: str
) -> None:
    draft = sheaf.Draft(cluster, {table: sheaf.Replace(3, "float32")})
    with draft.part() as part:
        part.write(table, range(400), np.tile(VECTORS, (100, 1)))
    with cluster.shard_paused(0), pytest.raises(TimeoutError) as raised:
        commit_until_alarm(draft)
    if draft.key not in "".join(getattr(raised.value, "__notes__", [])):
        with draft.part():  # The signal came before the commit, so the draft is still open.
            pass
    draft.commit()


def test_ctrl_c_during_a_commit_raises_keyboard_interrupt(cluster: Cluster, table: str) -> None:
    draft = sheaf.Draft(cluster, {table: sheaf.Replace(3, "float32")})
    with draft.part() as part:
        part.write(table, range(400), np.tile(VECTORS, (100, 1)))
    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)

    def commit() -> None:
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        draft.commit()

    try:
        with cluster.shard_paused(0), pytest.raises(KeyboardInterrupt):
            commit()
    finally:
        signal.alarm(0)
        signal.signal(signal.SIGALRM, previous)
    draft.commit()


def test_a_signal_ends_the_wait_for_a_draft_that_another_thread_is_using(
    cluster: Cluster, table: str
) -> None:
    draft = sheaf.Draft(cluster, {table: sheaf.Replace(3, "float32")}, patience_ms=120_000)
    with draft.part() as part:
        part.write(table, range(4), VECTORS)
    with ThreadPoolExecutor(1) as pool:
        with paused([process["pid"] for process in cluster.processes("controller")]):
            other = pool.submit(draft.commit)
            time.sleep(0.2)
            with pytest.raises(TimeoutError):
                commit_until_alarm(draft)
            assert not other.done()
        other.result()


def test_a_trainer_that_is_short_of_memory_gets_an_exception(cluster: Cluster, table: str) -> None:
    trainer = """
import contextlib, resource, sys, numpy as np, sheaf
tables = {sys.argv[2]: np.ones((200_000, 64), "uint8")}
sheaf.Client(sys.argv[1]).close()
used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (used + (int(sys.argv[3]) << 20), resource.RLIM_INFINITY))
with contextlib.suppress(sheaf.SheafError, MemoryError):
    sheaf.publish(sys.argv[1], tables, key=sys.argv[2], patience_ms=3000)
"""
    for megabytes in range(12, 40, 4):
        run(sys.executable, "-c", trainer, cluster.folder, f"{table}_{megabytes}", megabytes)
    for draft in cluster.status()["drafts"]:  # It may have lacked the memory to discard its own.
        cancel = [cluster.program, "draft", "cancel", "--cluster", cluster.folder, "--key", draft["key"]]
        subprocess.run(cancel, capture_output=True, check=False)


def test_a_signal_handler_can_cancel_a_commit(cluster: Cluster, client: sheaf.Client, table: str) -> None:
    sheaf.publish(cluster, {f"{table}_before": VECTORS})
    draft = sheaf.Draft(cluster, {table: sheaf.Replace(3, "float32")})
    with draft.part() as part:
        part.write(table, range(400), np.tile(VECTORS, (100, 1)))

    def cancel(*_: object) -> None:
        with pytest.raises(sheaf.InvalidArgumentError, match="signal handler"):
            draft.commit()
        resumed.close()
        try:
            draft.cancel()
        except sheaf.ConflictError:
            outcomes.append("too late")
        else:
            outcomes.append("cancelled")

    def signal_during_the_commit() -> None:
        wait_until(lambda: "committing" in [each["phase"] for each in cluster.status()["drafts"]])
        signal.raise_signal(signal.SIGUSR1)

    outcomes: list[str] = []
    previous = signal.signal(signal.SIGUSR1, cancel)
    try:
        with ThreadPoolExecutor(1) as pool, contextlib.ExitStack() as resumed:
            for replica in 0, 1:  # without the third, too few witnesses would be left to begin the commit
                resumed.enter_context(cluster.shard_paused(0, replica))
            pool.submit(signal_during_the_commit)
            with contextlib.suppress(sheaf.SheafError):
                draft.commit()
    finally:
        signal.signal(signal.SIGUSR1, previous)
    assert outcomes == ["too late" if draft.published else "cancelled"]
    assert (table in client.describe().tables) == bool(draft.published)


def test_a_key_fails_with_other_rows_and_a_slower_twin_gets_the_same_version(
    cluster: Cluster, table: str
) -> None:
    versions: list[int] = []

    def overtake(*_: int) -> None:
        versions.append(sheaf.publish(cluster, {table: VECTORS}, key=table))

    assert [sheaf.publish(cluster, {table: VECTORS}, key=table, on_progress=overtake)] == versions
    with pytest.raises(sheaf.ConflictError):
        sheaf.publish(cluster, {table: -VECTORS}, key=table)


@pytest.mark.parametrize(
    ("prefix", "source", "keyword"),
    [
        ("", (range(4), VECTORS[:, :2]), "allow_reshape"),
        ("", VECTORS, "allow_numbering"),
        ("module.", (range(4), VECTORS), "allow_similar_names"),
    ],
)
def test_a_surprising_change_needs_its_keyword(
    cluster: Cluster, prefix: str, source: Any, keyword: str
) -> None:
    version = sheaf.publish(cluster, {keyword: ([5, 6, 7, 8], VECTORS)})
    for dry_run in (True, False):
        with pytest.raises(sheaf.InvalidArgumentError, match=f"{keyword}=True"):
            sheaf.publish(cluster, {prefix + keyword: source}, dry_run=dry_run)
    options: Any = {keyword: True}
    assert sheaf.publish(cluster, {prefix + keyword: source}, **options) == version + 1


def test_a_drafts_count_of_rows_is_checked_unless_it_is_an_estimate(cluster: Cluster, table: str) -> None:
    def write_four(change: sheaf.Replace) -> int:
        draft = sheaf.Draft(cluster, {table: change})
        with draft.part() as part:
            part.write(table, range(4), VECTORS)
        try:
            return draft.commit()
        except sheaf.SheafError:
            draft.cancel()
            raise

    with pytest.raises(sheaf.InvalidArgumentError, match="5"):
        write_four(sheaf.Replace(3, "float32", rows=5))
    assert (
        write_four(sheaf.Replace(3, "float32", rows=5, rows_are_estimate=True)) == cluster.status()["version"]
    )


def test_one_dtype_does_not_retype_integers_beside_real_values(cluster: Cluster, table: str) -> None:
    tables = {table: torch.ones(1, 2, dtype=torch.bfloat16), f"{table}_2": np.ones((1, 2), np.int16)}
    with pytest.raises(sheaf.InvalidArgumentError, match="holds integers"):
        sheaf.publish(cluster, tables, dtype="bfloat16")
    version = sheaf.publish(cluster, tables, dtype={f"{table}_2": "bfloat16"})
    assert sheaf.verify(cluster, tables, dtype={f"{table}_2": "bfloat16"}) == version


def test_the_pytorch_example_gets_equal_scores(cluster: Cluster) -> None:
    output = run(sys.executable, ROOT / "examples/python/train_and_serve.py", cluster.folder)
    assert output.count("served scores equal the local ones") == 2


def test_a_dry_run_says_what_would_change_and_is_refused_as_the_publish_would_be(
    cluster: Cluster, table: str, capsys: pytest.CaptureFixture[str]
) -> None:
    version = sheaf.publish(cluster, {table: VECTORS})
    assert (
        sheaf.publish(cluster, {table: ([0, 1], VECTORS[:2])}, delta=True, deleted={table: [3]}, dry_run=True)
        == 0
    )
    assert f"{table}: patch, 3 x float32, 4 rows now, 2 writes, 1 deletes" in capsys.readouterr().out
    with pytest.raises(sheaf.InvalidArgumentError, match="pass allow_shrink=True"):
        sheaf.publish(cluster, {table: VECTORS[:1]}, dry_run=True)
    assert (cluster.status()["version"], cluster.status()["drafts"]) == (version, [])


@pytest.mark.parametrize(
    ("source", "cause"),
    [
        (np.ma.masked_greater(VECTORS, 10), "masked"),
        (torch.nn.Embedding(2, 2), r"\.weight"),
        (torch.eye(2).to_sparse(), "sparse"),
        (torch.ones(2, 2, dtype=torch.float8_e4m3fn), "not float8_e4m3fn"),
        (torch.ones(2, 2, dtype=torch.bool), "not bool"),
        (([5, 6, 5], VECTORS[:3]), "ID 5, with different vectors, in row 0 of .* and row 2"),
    ],
)
def test_what_is_no_plain_table_is_refused_with_its_cause(
    cluster: Cluster, table: str, source: Any, cause: str
) -> None:
    with pytest.raises(sheaf.InvalidArgumentError, match=cause):
        sheaf.publish(cluster, {table: source})


def test_files_are_published_without_the_command_line(
    cluster: Cluster, client: sheaf.Client, table: str, tmp_path: Path
) -> None:
    np.arange(10, 14).tofile(tmp_path / "key")
    VECTORS.tofile(tmp_path / "emb_vector")
    with pytest.raises(sheaf.InvalidArgumentError, match="give dim="):
        sheaf.publish_files(cluster, tmp_path, tables=[table])
    with pytest.raises(ZeroDivisionError):
        sheaf.publish_files(cluster, tmp_path, tables=[table], dim=3, on_progress=lambda *_: print(1 / 0))
    sheaf.publish_files(cluster, tmp_path, tables=[table], dim=3, dry_run=True)
    assert table not in client.describe().tables

    steps: list[tuple[int, int]] = []
    sheaf.publish_files(
        cluster, tmp_path, tables=[table], dim={table: 3}, on_progress=lambda *step: steps.append(step)
    )
    assert served(client, table, range(10, 14)) == VECTORS.tolist()
    assert steps[-1] == (4, 4)


def test_verify_finds_each_kind_of_difference(cluster: Cluster, table: str) -> None:
    version = sheaf.publish(cluster, {table: VECTORS})
    assert sheaf.verify(cluster, {table: VECTORS}) == version
    assert sheaf.verify(cluster, {table: VECTORS[:2]}, delta=True, version=version) == version
    for source, difference in [
        (-VECTORS, "ID 0 is served with other bytes"),
        (([9], np.zeros((1, 3), np.float32)), "ID 9 is not served"),
        (([0, 1, 2, 2], VECTORS[[0, 1, 2, 2]]), "1 served rows are not"),
        (VECTORS.astype(np.float16), "served as 3 x float32"),
    ]:
        with pytest.raises(sheaf.ConflictError, match=difference):
            sheaf.verify(cluster, {table: source})
