import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import sheaf
from tests.bugs.support import StillBrokenError, must_hold
from tests.interfaces.support import Cluster, running_cluster

ROWS = 6_000_000  # so that the commit takes a moment


def publish_twin(cluster: Cluster, sent: threading.Event, may_commit: threading.Event) -> object:
    def wait_when_sent(done: int, total: int) -> None:
        if done == total:
            sent.set()
            may_commit.wait()

    table = np.arange(ROWS) * 7, np.ones((ROWS, 4), np.uint8)
    try:
        return sheaf.publish(cluster, {"t": table}, key="step", on_progress=wait_when_sent)
    except sheaf.SheafError as error:
        return error
    finally:
        sent.set()


@pytest.mark.xfail(
    strict=False, raises=StillBrokenError, reason="untraced, and seen only on overloaded nodes"
)
def test_one_of_two_publishes_with_one_key_succeeds(tmp_path: Path) -> None:
    sent = [threading.Event(), threading.Event()]
    may_commit = [threading.Event(), threading.Event()]
    with (
        running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 0) as cluster,
        ThreadPoolExecutor(2) as pool,
    ):
        first, _ = (
            pool.submit(publish_twin, cluster, *events) for events in zip(sent, may_commit, strict=True)
        )
        try:
            for each in sent:
                each.wait()
            may_commit[0].set()
            while not first.done() and all(
                each["phase"] != "committing" for each in cluster.status()["drafts"]
            ):
                time.sleep(0.01)
            time.sleep(0.2)  # for the nodes to stop taking rows
        finally:
            for each in may_commit:
                each.set()
    must_hold(isinstance(first.result(), int), first.result())
