"""Input that is wrong and equals right input, or the other way round."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import sheaf
from sheaf.testing import InMemoryClient
from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.support import run
from tests.scenarios.support import Cluster, new_rows

# Like a network or overlay file system, it is not one whose events Sheaf trusts.
ON_RAMFS = ("unshare", "--map-root-user", "--mount", "sh", "-c", 'mount -t ramfs none "$0" && "$@"')


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it equals a request with batches of 2 and 2")
def test_unequal_batches_without_their_sizes_are_not_shared_equally() -> None:
    rows = np.arange(5, dtype=np.float32).reshape(5, 1)
    client = InMemoryClient({"user": rows, "ad": rows + 100})
    # "user" has a batch of 1, and "ad" of 3.
    result = client.lookup(sheaf.Pooled(["user", "ad"], values=[1, 2, 3, 4], lengths=[1, 1, 1, 1]))
    must_hold(result["user"].tolist() == [[1]], "an ad's ID was looked up among the users")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="its files look like any trainer's")
def test_a_partial_copy_of_an_earlier_releases_export_is_refused(unstarted: Cluster, tmp_path: Path) -> None:
    cluster, export = unstarted, tmp_path / "export"
    cluster.up("--shards", 1, "--routers", 0)
    cluster.publish({"a": new_rows(range(10)), "b": new_rows(range(10))})
    cluster.ask("export", export).json()
    (copy := tmp_path / "copy" / "a").mkdir(parents=True)
    for file in (export / "a").iterdir():
        np.save(copy / file.name, np.load(file))  # without the mark in its header
    reply = cluster.ask("publish", "--model", "restored", copy.parent)
    assert reply.code in ("ok", "invalid_argument"), reply
    must_hold(reply.code != "ok", "restored without table b")


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it looks like a part that has not changed")
def test_a_whole_tables_left_over_part_is_refused(unstarted: Cluster, tmp_path: Path) -> None:
    unstarted.up("--shards", 1, "--routers", 0)
    (folder := tmp_path / "out" / "t").mkdir(parents=True)
    for rank in range(2):
        np.save(folder / f"ids-{rank}.npy", np.array([rank]))
        np.save(folder / f"vectors-{rank}.npy", np.ones((1, 4), np.float32))
    for file in folder.glob("*-1.npy"):
        os.utime(file, (0, 0))
    (folder.parent / "_SUCCESS").touch()
    reply = unstarted.ask("publish", folder.parent)
    assert reply.code in ("ok", "invalid_argument"), reply
    must_hold(reply.code != "ok", "served the part of a rank that the last job did not have")


def error_on_ramfs(cluster: Cluster, tmp_path: Path, *steps: str) -> str:
    (folder := tmp_path / "in").mkdir()
    if subprocess.run([*ON_RAMFS, folder, "true"], check=False).returncode != 0:
        pytest.skip("NEEDS ROOT, or a machine that lets users make namespaces")
    cluster.up("--shards", 1, "--routers", 0)
    program = [sys.executable, "-m", "tests.bugs.test_input_without_evidence", cluster.path, folder, *steps]
    error = run(*ON_RAMFS, folder, *program)
    assert not error or "changed while" in error, error
    return error


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="only the change time could show a write")
def test_a_new_mode_fails_no_upload_where_writes_can_go_unseen(unstarted: Cluster, tmp_path: Path) -> None:
    error = error_on_ramfs(unstarted, tmp_path)
    must_hold(not error, error)


def test_a_sealed_file_that_is_copied_again_fails_the_upload(unstarted: Cluster, tmp_path: Path) -> None:
    """It has its checksum before and after, but not while it is read."""
    assert error_on_ramfs(unstarted, tmp_path, "seal", "write")


def publish_during_chmod(cluster: Path, folder: Path, steps: list[str]) -> None:
    (folder / "t").mkdir()
    np.save(file := folder / "t" / "vectors.npy", np.ones((10, 4), np.float32))
    if "seal" in steps:
        sheaf.seal(folder)
    saved = file.stat()

    def change_mode(*_: object) -> None:
        while file.stat().st_ctime_ns == saved.st_ctime_ns:
            if "write" in steps:
                file.write_bytes(file.read_bytes())
                os.utime(file, ns=(saved.st_atime_ns, saved.st_mtime_ns))
            file.chmod(0o640)

    try:
        sheaf.publish_files(cluster, folder, on_progress=change_mode)
    except sheaf.InvalidArgumentError as error:
        print(error)


if __name__ == "__main__":
    publish_during_chmod(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3:])
