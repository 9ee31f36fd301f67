"""Files whose writer is still at work, or has died, wherever a trainer may keep them."""

import hashlib
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest
from numpy.typing import NDArray

import sheaf as package
from tests.interfaces.support import PATIENCE_S, SHEAF, Cluster, run
from tests.interfaces.test_trainer_files import refusal, save, sheaf

VECTORS = np.ones((1000, 4), np.uint8)
# Maps the file, closes its descriptor, and runs a command.
MAPPING_WRITER = """
import ctypes, mmap, os, subprocess, sys
file = os.open(sys.argv[1], os.O_RDWR)
size, rights = ctypes.c_size_t(100), mmap.PROT_READ | mmap.PROT_WRITE
assert ctypes.CDLL(None).mmap(None, size, rights, mmap.MAP_SHARED, file, ctypes.c_long(0)) != -1
os.close(file)
sys.exit(subprocess.run(sys.argv[2:]).returncode)
"""
# Every file answers as Linux's NFSv4 client does while the server has not delegated it.
SHARE_WITHOUT_DELEGATIONS = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <stdarg.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>
int statfs(const char* path, struct statfs* info) {
  const int result = syscall(SYS_statfs, path, info);
  info->f_type = NFS_SUPER_MAGIC;
  return result;
}
int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  return command == F_SETLEASE ? (errno = EAGAIN, -1) : syscall(SYS_fcntl, file, command, va_arg(rest, long));
}
"""


def complaints(*command: object) -> str:
    words = [str(word) for word in command]
    return subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S).stderr


def test_a_file_that_was_sized_and_not_filled(cluster: Cluster, table: str, tmp_path: Path) -> None:
    (file := tmp_path / table / "vectors.npy").parent.mkdir()
    mapped = np.lib.format.open_memmap(file, "w+", np.uint8, (2**20, 16))
    mapped[:1000] = 1
    del mapped
    assert "never written" in refusal(cluster, "publish", tmp_path)
    read = np.load(file, mmap_mode="r")
    with pytest.raises(package.InvalidArgumentError, match="never written"):
        package.publish(cluster, {table: read}, dry_run=True)
    for meant in (np.asarray(read), read[:1000]):
        package.publish(cluster, {table: meant}, dry_run=True)
    file.with_suffix(".npy.sha256").write_text(hashlib.sha256(file.read_bytes()).hexdigest())
    sheaf(cluster, "publish", "--dry-run", tmp_path)


def test_so_is_a_slice_of_its_map_and_one_that_goes_to_a_draft(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    def draft(rows: NDArray[np.uint8]) -> None:
        one = package.Draft(cluster, {table: package.Replace(16, "uint8")})
        try:
            with one.part() as part:
                for chunk in (rows[:500], rows[500:]):
                    part.write(table, np.arange(len(chunk)), chunk)
        finally:
            one.cancel()

    mapped = np.lib.format.open_memmap(file := tmp_path / "v.npy", "w+", np.uint8, (2**20, 16))
    mapped[:1000] = mapped[-1000:] = 1
    del mapped
    read = np.load(file, mmap_mode="r")
    for rows in (read[1:], read[:, :8], read[::-1], read[500:-500]):
        with pytest.raises(package.InvalidArgumentError, match="never written"):
            package.publish(cluster, {table: rows}, dry_run=True)
    package.publish(cluster, {table: read[-1000:]}, dry_run=True)
    with pytest.raises(package.InvalidArgumentError, match="never written"):
        draft(read)
    draft(read[:1000])
    with file.open("r+b"), pytest.raises(package.InvalidArgumentError, match="still open"):
        draft(read[:1000])


def test_a_map_of_deletes_is_checked_too(cluster: Cluster, table: str, tmp_path: Path) -> None:
    def at_once(ids: NDArray[np.int64]) -> None:
        package.publish(cluster, delta=True, deleted={table: ids}, dry_run=True, allow_shrink=True)

    def by_draft(ids: NDArray[np.int64]) -> None:
        draft = package.Draft(cluster, {table: package.Patch()})
        try:
            with draft.part() as part:
                part.delete(table, ids)
        finally:
            draft.cancel()

    package.publish(cluster, {table: VECTORS})
    np.lib.format.open_memmap(file := tmp_path / "deleted.npy", "w+", np.int64, (2**21,))[:10] = 1
    gone = np.load(file, mmap_mode="r")
    for delete in (at_once, by_draft):
        with pytest.raises(package.InvalidArgumentError, match=r"never written.*np\.asarray"):
            delete(gone)
        for sound in (gone[:10], gone[:0], np.asarray(gone)[-10:]):
            delete(sound)


def test_a_maps_file_may_change_between_writes_but_not_during_one(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    class IdsReadDuringASave(list[int]):
        def __iter__(self) -> Iterator[int]:
            np.save(file, np.zeros((2000, 4), np.uint8))
            return super().__iter__()

    file, ids = tmp_path / "v.npy", range(len(VECTORS))
    draft = package.Draft(cluster, {table: package.Replace(4, "uint8")})
    with draft.part() as part:
        for _ in range(2):
            np.save(file, VECTORS)
            part.write(table, ids, np.load(file, mmap_mode="r"))
    # Its rows have been sent, so the part fails even if the write's error is caught.
    with (
        pytest.raises(package.InvalidArgumentError, match="changed while"),
        draft.part() as part,
        pytest.raises(package.InvalidArgumentError, match="changed while"),
    ):
        part.write(table, IdsReadDuringASave(ids), np.load(file, mmap_mode="r"))
    draft.cancel()


def test_a_parts_maps_share_their_events_but_not_their_verdicts(cluster: Cluster, table: str) -> None:
    def instances() -> int:
        return sum("inotify" in os.path.realpath(each) for each in Path("/proc/self/fd").iterdir())

    draft = package.Draft(cluster, {table: package.Replace(4, "uint8")})
    # On tmpfs the events decide.
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        np.save(ids_file := Path(folder, "ids.npy"), np.arange(len(VECTORS)))
        ids = [np.load(ids_file, mmap_mode="r") for _ in range(5)]
        before = instances()
        with draft.part() as part:
            for each in ids:
                np.save(file := Path(folder, "v.npy"), VECTORS)
                part.write(table, each, np.load(file, mmap_mode="r"))
            assert instances() <= before + 1

        def write_during_a_save() -> None:
            with draft.part() as part:
                part.write(table, ids[0], kept := np.load(file, mmap_mode="r"))
                np.load(file, mmap_mode="r+")[:] += 1
                part.write(table, ids[1], kept)

        with pytest.raises(package.InvalidArgumentError, match=r"v\.npy changed while"):
            write_during_a_save()
    draft.cancel()


def test_a_file_whose_blocks_were_reserved_and_not_filled_is_refused_once_read_too(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    (file := tmp_path / table / "vectors.npy").parent.mkdir()
    mapped = np.lib.format.open_memmap(file, "w+", np.uint8, (2**20, 16))
    with file.open("r+b") as opened:
        os.posix_fallocate(opened.fileno(), 0, file.stat().st_size)
    mapped[:1000] = 1
    del mapped
    file.read_bytes()
    assert "never written" in refusal(cluster, "publish", tmp_path)
    np.load(file, mmap_mode="r+")[:] = 1
    sheaf(cluster, "publish", "--dry-run", tmp_path)


def test_a_file_that_is_being_filled_is_refused_however_it_is_read(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    (file := tmp_path / table / "vectors.npy").parent.mkdir()
    mapped = np.lib.format.open_memmap(file, "w+", np.uint8, VECTORS.shape)
    mapped[:500] = 1
    read = np.load(file, mmap_mode="r")
    assert read.sum() == VECTORS.sum() / 2
    assert "still open for writing" in refusal(cluster, "publish", tmp_path)
    with pytest.raises(package.InvalidArgumentError, match="still open for writing"):
        package.publish(cluster, {table: read})
    mapped[500:] = 1
    package.publish(cluster, {table: mapped})  # The writer's own array.
    del mapped
    package.verify(cluster, {table: read})


def test_a_file_that_is_overwritten_and_keeps_its_time(cluster: Cluster, table: str, tmp_path: Path) -> None:
    def export(vectors: object) -> None:
        np.save(tmp_path / table / "vectors.npy", np.asarray(vectors))
        os.utime(tmp_path / table / "vectors.npy", (0, 0))

    (tmp_path / table).mkdir()
    export(VECTORS)
    version = package.publish_files(cluster, tmp_path)
    with pytest.raises(package.InvalidArgumentError, match="changed while"):
        package.publish_files(cluster, tmp_path, on_progress=lambda *_: export(VECTORS + 1))
    assert cluster.status()["version"] == version


@pytest.mark.parametrize("write", [None, "plain", "mapped"])
def test_a_new_link_or_mode_fails_the_upload_only_beside_a_write(
    cluster: Cluster, table: str, tmp_path: Path, write: str | None
) -> None:
    save(tmp_path / "in" / table, ids=np.arange(len(VECTORS)), vectors=VECTORS)
    files = sorted((tmp_path / "in" / table).iterdir())
    before = files[1].stat()

    def snapshot(*_: object) -> None:
        if write == "plain":
            np.save(files[1], VECTORS + 1)
        if write == "mapped":
            np.load(files[1], mmap_mode="r+")[:] = 2
        os.utime(files[1], ns=(before.st_atime_ns, before.st_mtime_ns))
        for file in files:
            (tmp_path / file.name).unlink(missing_ok=True)
            os.link(file, tmp_path / file.name)
            file.chmod(0o640)

    if write:
        with pytest.raises(package.InvalidArgumentError, match=r"vectors\.npy changed while"):
            package.publish_files(cluster, tmp_path / "in", on_progress=snapshot)
    else:
        package.publish_files(cluster, tmp_path / "in", on_progress=snapshot)
        package.verify(cluster, {table: VECTORS})


def test_a_slow_parallel_copy_needs_the_flag_that_its_refusal_names(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    """A later run that died leaves the same times."""
    (tmp_path / table).mkdir()
    for part in range(2):
        np.save(tmp_path / table / f"vectors-{part}.npy", VECTORS)
    (tmp_path / "_SUCCESS").touch()
    finished = (tmp_path / "_SUCCESS").stat().st_mtime + 60
    os.utime(tmp_path / table / "vectors-1.npy", (finished, finished))
    assert "--skip _SUCCESS" in refusal(cluster, "publish", tmp_path)
    sheaf(cluster, "publish", "--skip", "_SUCCESS", tmp_path)


@pytest.mark.parametrize("place", [None, "/dev/shm"])
def test_a_map_is_judged_by_its_own_file_whatever_has_its_name(
    cluster: Cluster, table: str, place: str | None
) -> None:
    with tempfile.TemporaryDirectory(dir=place) as folder:
        file, previous = Path(folder) / "latest.npy", Path(folder) / "previous.npy"

        def publish(meanwhile: Callable[[], object]) -> None:
            np.save(file, VECTORS)
            todo = [meanwhile]

            def once(*_: int) -> None:
                if todo:
                    todo.pop()()

            package.publish(cluster, {table: np.load(file, mmap_mode="r")}, on_progress=once)
            assert not todo

        publish(file.unlink)
        publish(lambda: np.save(file.rename(previous).with_name(file.name), -VECTORS))
        with pytest.raises(package.InvalidArgumentError, match=r"latest\.npy changed while"):
            publish(lambda: np.load(file.rename(previous), mmap_mode="r+").fill(2))

        read = np.load(previous, mmap_mode="r")
        previous.rename(file)
        with previous.open("wb"):
            package.publish(cluster, {table: read}, dry_run=True)
        with file.open("r+b"), pytest.raises(package.InvalidArgumentError, match=r"still open.*np\.asarray"):
            package.publish(cluster, {table: read}, dry_run=True)


def test_a_file_in_memory_that_changes_through_a_map(cluster: Cluster, table: str) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        save(Path(folder) / table, vectors=VECTORS)
        version = package.publish_files(cluster, folder)

        def train(sent: int, total: int) -> None:
            weights = np.load(Path(folder) / table / "vectors.npy", mmap_mode="r+")
            weights += weights[0, 0]

        with pytest.raises(package.InvalidArgumentError, match="changed while"):
            package.publish_files(cluster, folder, on_progress=train)
        assert cluster.status()["version"] == version


def test_a_mapped_file_in_a_containers_own_file_system(cluster: Cluster, table: str, tmp_path: Path) -> None:
    save(tmp_path / "upper" / table, vectors=VECTORS)
    for name in ("lower", "work", "root"):
        (tmp_path / name).mkdir()
    layers = ",".join(f"{name}dir={tmp_path / name}" for name in ("lower", "upper", "work"))
    mounted = ["unshare", "--mount", "sh", "-c", 'mount -t overlay -o "$1" none "$2" && shift 2 && "$@"']
    mounted += ["sh", layers, str(root := tmp_path / "root")]
    if complaints(*mounted, "true"):
        pytest.skip("NEEDS ROOT, to mount an overlay")
    publish = [SHEAF, "publish", "--cluster", cluster.folder, "--dry-run", root]
    assert "still open" not in complaints(*mounted, *publish)
    writer = [sys.executable, "-c", MAPPING_WRITER, root / table / "vectors.npy"]
    assert "still open for writing" in complaints(*mounted, *writer, *publish)


def test_another_users_open_file(cluster: Cluster, table: str, tmp_path: Path) -> None:
    def without(*rights: str) -> list[str]:
        dropped = ",".join(f"-{right}" for right in rights)
        return ["setpriv", f"--bounding-set={dropped}", f"--inh-caps={dropped}"]

    if os.geteuid() != 0 or complaints(*without("lease"), "true"):
        pytest.skip("NEEDS ROOT, to give a file away and to drop capabilities")
    save(tmp_path / table, vectors=VECTORS)
    os.chown(file := tmp_path / table / "vectors.npy", 1000, 1000)
    publish = [SHEAF, "publish", "--cluster", cluster.folder, "--dry-run", tmp_path]
    assert "writing" not in complaints(*without("lease"), *publish)
    with file.open("ab"):
        assert "still open for writing" in complaints(*without("lease"), *publish)
        assert "the check that nobody is writing" in complaints(*without("lease", "setuid"), *publish)


def test_a_share_that_gives_no_lease_is_not_taken_to_have_a_writer(
    cluster: Cluster, table: str, tmp_path: Path
) -> None:
    (source := tmp_path / "share.c").write_text(SHARE_WITHOUT_DELEGATIONS)
    run("cc", "-shared", "-fPIC", source, "-o", share := tmp_path / "share.so")
    save(tmp_path / "out" / table, vectors=VECTORS)
    command = ("env", f"LD_PRELOAD={share}", SHEAF, "publish", "--cluster", cluster.folder, tmp_path / "out")
    said = complaints(*command, "--dry-run")
    assert "the check that nobody is writing" in said
    assert "still open" not in said
    file = tmp_path / "out" / table / "vectors.npy"
    assert "still open" in complaints(sys.executable, "-c", MAPPING_WRITER, file, *command, "--dry-run")
