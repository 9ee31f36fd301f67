"""Publishes that are cancelled, repeated, too large or malformed."""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest

from tests.checker.service import eventually, finish
from tests.scenarios.support import EVERY_WAY, Cluster, Table, assert_refused, new_rows, replicas, save

CANCEL_TIMINGS = 25
DELTAS = 200
REMEMBERED_CANCELS = 200
USED_KEY_BYTES, TRIED_KEY_BYTES = 64, 37  # as protocol/catalog.h encodes them
RECORD_OVERHEAD_BYTES = 66  # on average: its key in etcd, its framing, and its parent's reference


def test_a_cancel_at_any_moment_is_final_or_loses_openly(cluster: Cluster) -> None:
    served = {"t": new_rows(range(2000))}
    started = time.monotonic()
    version = cluster.publish(served)
    publish_s = time.monotonic() - started  # only spreads the cancels; every outcome is checked

    for step in range(CANCEL_TIMINGS):
        attempt = {"t": new_rows(range(2000))}
        publish = cluster.begin("publish", "--key", f"key{step}", cluster.folder(attempt))
        time.sleep(publish_s * step / CANCEL_TIMINGS)
        cancel = cluster.ask("draft cancel", "--key", f"key{step}")
        reply = finish(publish)

        if cancel.code == "ok":
            assert reply.code == "cancelled", reply
        else:
            assert cancel.code in ("conflict", "not_found"), cancel
            assert reply.json()["version"] > version
            version, served = reply.json()["version"], attempt
        cluster.assert_serves(version, served)

    cluster.kill(*replicas(0, (0, 1)), *replicas(1, (1, 2)))
    cluster.assert_serves(version, served)


def test_a_rebalance_does_not_use_up_the_way_back(cluster: Cluster) -> None:
    cluster.configure({"controller": "retire_after_s = 1"})
    older, good, bad = ({"t": new_rows(range(500))} for _ in range(3))
    for tables in (older, good, bad):
        cluster.publish(tables)
    assert cluster.ask("rebalance", "--lanes", 2).json()["version"] == 4
    assert eventually(lambda: cluster.status()["retained"] == [2, 4])

    assert cluster.ask("rollback", "--to", 2).json()["version"] == 5

    cluster.assert_serves(5, good)
    for way in EVERY_WAY:
        assert_refused(cluster.lookup({"t": [1]}, *way, "--version", 1), "version_unavailable")


def test_a_retry_key_applies_once_even_after_later_versions(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(100))})
    delta = cluster.folder({"t": new_rows([1])})
    assert cluster.ask("publish", "--delta", "--key", "hour1", delta).json()["version"] == 2
    later = {"t": new_rows([1])}
    cluster.publish(later, "--delta")

    assert cluster.ask("publish", "--delta", "--key", "hour1", delta).json()["version"] == 2
    assert_refused(cluster.ask("publish", "--delta", "--base", 2, delta), "conflict")
    cluster.assert_serves(3, later)


def test_publishers_of_different_tables_neither_block_nor_overwrite_each_other(cluster: Cluster) -> None:
    cluster.publish({"slow": new_rows(range(100)), "quick": new_rows(range(100))})
    slow, quick = {"slow": new_rows(range(100))}, {"quick": new_rows(range(100))}
    cluster.ask("draft begin", "--key", "open", "--parts", 1, "slow=4,float32").json()
    cluster.ask("draft write", "--key", "open", "--part", 0, cluster.folder(slow)).json()

    assert cluster.publish(quick) == 2
    assert cluster.ask("draft commit", "--key", "open").json()["version"] == 3

    cluster.assert_serves(3, slow | quick)


def begin_again_after_a_cancel(cluster: Cluster) -> tuple[str, str]:
    begin = ("draft begin", "--key", "job", "--parts", 1, "t=4,float32")
    first = cluster.ask(*begin).json()["attempt"]
    cluster.ask("draft cancel", "--key", "job").json()
    return first, cluster.ask(*begin).json()["attempt"]


def test_a_cancelled_jobs_command_cannot_replace_a_part_of_the_rerun(cluster: Cluster) -> None:
    own, late = {"t": new_rows(range(10))}, {"t": new_rows(range(10))}
    write = ("draft write", "--key", "job", "--part", 0)
    _, rerun = begin_again_after_a_cancel(cluster)
    cluster.ask(*write, "--attempt", rerun, cluster.folder(own)).json()
    cluster.ask(*write, "--attempt", rerun, cluster.folder(late))  # It ran `begin` itself, too late.
    assert_refused(cluster.ask("draft commit", "--key", "job"), "conflict", "part 0")

    _, rerun = begin_again_after_a_cancel(cluster)
    for _ in range(2):
        cluster.ask(*write, "--attempt", rerun, cluster.folder(own)).json()
    cluster.assert_serves(cluster.ask("draft commit", "--key", "job").json()["version"], own)


def test_a_cancelled_jobs_command_cannot_fill_a_missing_part_of_the_rerun(cluster: Cluster) -> None:
    late_rank = ("draft write", "--key", "job", "--part", 0, cluster.folder({"t": new_rows(range(10))}))
    cancelled, _ = begin_again_after_a_cancel(cluster)
    assert_refused(cluster.ask(*late_rank), "conflict", "--attempt")
    assert cluster.ask(*late_rank, "--attempt", cancelled).code == "cancelled"
    assert cluster.ask("draft commit", "--key", "job").code != "ok"


def test_disk_memory_and_etcd_level_off_over_many_deltas(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 1)
    cluster.configure({"controller": "retire_after_s = 1"})
    table = new_rows(range(2000), row_bytes=256)
    previous, version = table, cluster.publish({"t": table})
    for _ in range(REMEMBERED_CANCELS):  # From here on, a cancel must add nothing.
        cluster.ask("draft begin", "--key", "early", "--delta", "--parts", 1, "t").json()
        cluster.ask("draft cancel", "--key", "early").json()
    footprints = []
    for step in range(1, DELTAS + 1):
        delta = new_rows(range(step % 10, 2000, 10), row_bytes=256)
        if step % 10 == 0:
            cluster.ask("draft begin", "--key", step, "--delta", "--parts", 1, "t").json()
            cluster.ask("draft write", "--key", step, "--part", 0, cluster.folder({"t": delta})).json()
            cluster.ask("draft cancel", "--key", step).json()
        else:
            previous, table, version = table, table | delta, cluster.publish({"t": delta}, "--delta")
        if step % (DELTAS // 2) == 0:
            assert eventually(lambda: len(cluster.status()["retained"]) == 2)
            footprints.append(etcd_content(cluster))

    # All the deltas together are 20 times the table.
    row_bytes = 2000 * 256
    assert eventually(lambda: cluster.metric("shard-0-0", "sheaf_shard_disk_bytes") < 4 * row_bytes)
    assert eventually(lambda: cluster.metric("shard-0-0", "sheaf_shard_memory_bytes") < 4 * row_bytes)
    # Where the catalog is cut into records is a matter of chance, so those are counted apart.
    records = footprints[1].count(b"/sheaf/catalog/") - footprints[0].count(b"/sheaf/catalog/")
    cancels = DELTAS // 20
    versions = DELTAS // 2 - cancels
    assert records < versions // 2
    growth = len(footprints[1]) - len(footprints[0]) - records * RECORD_OVERHEAD_BYTES
    # Each version leaves its retry key, of 2,000 kept, and each cancel its try, of 1,000.
    assert growth < versions * USED_KEY_BYTES + cancels * TRIED_KEY_BYTES + 600
    cluster.kill(*cluster.processes())
    assert cluster.disk_bytes("shard-0-0") < 4 * row_bytes + 2**20  # the fixed part of its reserve
    cluster.up()
    cluster.assert_serves(version, {"t": table})
    cluster.assert_serves(version - 1, {"t": previous}, "--version", version - 1)


def etcd_content(cluster: Cluster) -> bytes:
    """All keys and values in etcd."""
    certs = cluster.path / "certs" / "etcd"
    command = [
        "etcdctl",
        f"--endpoints=https://{cluster.processes()['etcd-0']['address']}",
        "get",
        "--prefix",
        "",
    ]
    command += [f"--cacert={certs}/ca.pem", f"--cert={certs}/controller.pem", f"--key={certs}/controller.key"]
    return subprocess.run([*command, "--command-timeout=60s"], capture_output=True, check=True).stdout


def test_with_room_for_one_and_a_half_copies_a_delta_fits_and_a_rebuild_is_refused(
    unstarted: Cluster,
) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--routers", 1)
    table = new_rows(range(20_000), row_bytes=1024)
    cluster.publish({"t": table})
    one_copy = cluster.metric("shard-0-0", "sheaf_shard_memory_bytes")
    cluster.configure({"shard": f"memory_limit_bytes = {int(1.5 * one_copy)}"})
    before = cluster.processes()

    delta = new_rows(range(0, 20_000, 20), row_bytes=1024)
    assert cluster.publish({"t": delta}, "--delta") == 2
    refusal = cluster.ask("publish", cluster.folder({"t": table}))

    assert_refused(refusal, "no_space", "memory", "short")
    assert cluster.processes() == before
    cluster.assert_serves(2, {"t": {row_id: (delta.get(row_id) or table[row_id]) for row_id in range(500)}})


@pytest.fixture
def small_disks(cluster: Cluster) -> Iterator[Cluster]:
    """Each replica of shard 0 has a file system of 2 MiB."""
    if os.geteuid() != 0:
        pytest.skip("NEEDS ROOT, to mount a small file system")
    cluster.kill(*replicas(0))
    mounted = []
    try:
        for name in replicas(0):
            files = {path: path.read_bytes() for path in cluster.data(name).iterdir()}
            if subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=2m", "tmpfs", cluster.data(name)]
            ).returncode:
                pytest.skip("NEEDS ROOT with the right to mount")
            mounted.append(cluster.data(name))
            for path, content in files.items():
                path.write_bytes(content)
        cluster.up()
        yield cluster
    finally:
        cluster.manage("down")
        for folder in mounted:
            subprocess.run(["umount", folder], check=True)


def test_a_full_disk_refuses_the_publish_and_harms_nothing(small_disks: Cluster) -> None:
    cluster = small_disks
    first = {"t": new_rows(range(1000))}
    cluster.publish(first)
    before = cluster.processes()

    too_large = cluster.folder({"t": new_rows(range(10_000), row_bytes=1024)})
    assert_refused(cluster.ask("publish", "--allow-reshape", too_large), "no_space")

    assert cluster.processes() == before
    cluster.assert_serves(1, first)
    cluster.kill(*replicas(0))
    cluster.up()
    cluster.assert_serves(1, first)
    second = {"t": new_rows(range(1000))}
    assert cluster.publish(second) == 2
    cluster.assert_serves(2, second)


def test_with_full_disks_an_erasure_fails_and_a_rollback_leaves_erased_rows_out(small_disks: Cluster) -> None:
    cluster, kept, gone = small_disks, new_rows([0]), range(1, 3000)
    first = cluster.publish({"t": kept | new_rows(gone)})
    cluster.ask("pin", "--version", first).json()
    cluster.ask("erase", f"t={','.join(map(str, gone))}").json()

    def fill_disks() -> None:
        for name in replicas(0):
            with contextlib.suppress(OSError), (cluster.data(name) / "other").open("ab", buffering=0) as file:
                while file.write(bytes(4096)):
                    pass

    fill_disks()
    assert_refused(cluster.ask("erase", f"t={','.join(map(str, range(10_000, 20_000)))}"), "no_space")
    for _ in range(2):
        fill_disks()
        cluster.assert_serves(
            cluster.ask("rollback", "--to", first).json()["version"], {"t": kept}, gone=gone[:9]
        )


def test_of_eight_parts_none_may_be_absent_or_truncated_but_one_may_be_empty(cluster: Cluster) -> None:
    old = {"t": new_rows(range(800))}
    cluster.publish(old)
    parts = [new_rows(range(part, 800, 8)) for part in range(8)]
    folder = cluster.folder({})
    for number, part in enumerate(parts):
        save(folder / "t", part, f"-{number}-of-8")
    vectors = folder / "t" / "vectors-5-of-8.npy"

    os.truncate(vectors, vectors.stat().st_size - 1)
    assert_refused(cluster.ask("publish", folder), "invalid_argument", "5-of-8")
    vectors.unlink()
    (folder / "t" / "ids-5-of-8.npy").unlink()
    assert_refused(cluster.ask("publish", folder), "invalid_argument", "part 5")
    cluster.assert_serves(1, old)

    gone = parts.pop(5)
    save(folder / "t", {}, "-5-of-8")
    assert cluster.ask("publish", folder).json()["version"] == 2
    cluster.assert_serves(
        2, {"t": {row_id: row for part in parts for row_id, row in part.items()}}, gone=list(gone)
    )


def test_two_byte_voids_are_served_bit_for_bit_once_declared(cluster: Cluster) -> None:
    table = new_rows(range(100))
    folder = cluster.folder({})
    save(folder / "t", table, dtype="V2")

    assert_refused(cluster.ask("publish", folder), "invalid_argument", "--dtype bfloat16")

    cluster.ask("publish", "--dtype", "bfloat16", folder).json()
    cluster.assert_serves(1, {"t": table})


def _conflicting_duplicate(folder: Path, table: Table) -> None:
    np.save(folder / "ids.npy", np.array([*list(table)[:-1], 17], np.uint64))


def _written_and_deleted(folder: Path, table: Table) -> None:
    np.save(folder / "deleted.npy", np.array([17], np.uint64))


def _emptied(folder: Path, table: Table) -> None:
    for file in folder.iterdir():
        file.unlink()


# What spoils a good delta of table "t", and what the error must mention.
BAD_DELTAS: list[tuple[Callable[[Path, Table], object], str]] = [
    (_conflicting_duplicate, "17"),
    (_written_and_deleted, "17"),
    (lambda folder, _: os.truncate(folder / "vectors.npy", 500), "vectors.npy"),
    (lambda folder, _: (folder / "vectors.npy").write_bytes(b""), "vectors.npy"),
    (lambda folder, _: (folder / "vectors.npy").unlink(), "ids.npy"),
    (lambda folder, _: np.save(folder / "ids.npy", np.arange(99)), "ids.npy"),
    (lambda folder, _: np.save(folder / "ids.npy", np.arange(100.0)), "ids.npy"),
    (lambda folder, _: np.save(folder / "vectors.npy", np.zeros((100, 4))), "float64"),
    (lambda folder, _: np.save(folder / "vectors.npy", np.zeros((100, 5), np.float32)), "5"),
    (lambda folder, table: save(folder, table, dtype="<f2"), "float16"),
    (lambda folder, _: folder.rename(folder.with_name("typo")), "typo"),
    (_emptied, "/t"),
]


def test_bad_input_is_named_and_loses_nothing(cluster: Cluster) -> None:
    served = {"other": new_rows(range(100)), "t": new_rows(range(100))}
    cluster.publish(served)

    for spoil, cause in BAD_DELTAS:
        delta = {"other": new_rows(range(100)), "t": new_rows(range(100))}
        folder = cluster.folder(delta)
        spoil(folder / "t", delta["t"])
        reply = cluster.ask("publish", "--delta", folder)
        assert reply.code in ("invalid_argument", "unknown_table", "conflict"), reply
        assert cause in reply.err

    assert_refused(
        cluster.ask("publish", cluster.folder({"t": new_rows([1])})), "invalid_argument", "--allow-shrink"
    )
    assert_refused(cluster.ask("rollback", "--to", 9), "not_found", "9")
    assert_refused(cluster.lookup({"t": range(500_001)}), "too_large", "500000")
    cluster.assert_serves(1, served)
    assert cluster.status()["drafts"] == []
    assert cluster.publish(served) == 2
