"""Each makes the very calls of a sound job (journal/rerun-deltas.md#what-is-left)."""

import shutil

import numpy as np
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.conftest import cluster
from tests.interfaces.test_saves import Job, Send, job

__all__ = ["cluster", "job"]

pytestmark = pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="it looks like a new delta")


def send(job: Job, folder: str, *flags: str) -> str:
    return job.send(Send((folder,), delta=True), *flags)


def send_copy(job: Job, *flags: str) -> str:
    shutil.copytree(job.out / "old", job.out / "copy", copy_function=shutil.copyfile)
    return send(job, "copy", *flags)


def test_a_copy_of_old_deletes_is_refused(job: Job) -> None:
    job.rebuild()
    (job.out / "old/t").mkdir(parents=True)
    np.save(job.out / "old/t/deleted.npy", np.array([0]))
    job.date("old/t/deleted.npy")
    job.write("later/t", 1)
    assert not send(job, "old") + send(job, "later")
    must_hold(send_copy(job), "it deleted the later row")


def test_so_is_a_copy_of_one_table_among_thousands(job: Job) -> None:
    names = [f"t{number}x" for number in range(600)]
    sheaf.publish(job.cluster, {name: ([0], np.zeros((1, 4), np.float32)) for name in names}, model=job.model)
    for value, folder in enumerate(["old", *(f"later{number}" for number in range(7))], 1):
        for name in names:
            job.write(f"{folder}/{name}", value)
        assert not send(job, folder)
    must_hold(send_copy(job, "--table", names[0]), "it undid the later deltas")


def test_so_is_an_old_delta_after_arrays_have_taken_the_table_back(job: Job) -> None:
    job.rebuild()
    job.write("old/t", 1)
    assert not send(job, "old")
    job.rebuild()
    must_hold(send(job, "old"), "it undid the rebuild")
