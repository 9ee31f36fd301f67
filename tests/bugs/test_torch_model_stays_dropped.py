"""The operator closes a dropped model's client, and so cannot tell its return from a namesake."""

import itertools

import pytest
import torch

import sheaf.torch
from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.scenarios.restoring import restore, take_snapshots
from tests.scenarios.support import Cluster, new_rows, replicas


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="only a client knows which model it read")
def test_a_module_resumes_once_a_restore_brings_its_model_back(unstarted: Cluster) -> None:
    cluster, others = unstarted, itertools.count()

    def error_of(model: str) -> str:
        module = sheaf.torch.Embeddings(cluster.path, {"t": ("t", None)}, model=model, deadline_ms=10_000)
        try:
            module(*[torch.ones(1, dtype=torch.int64)] * 2)
        except RuntimeError as error:
            return str(error)
        return ""

    def is_closed() -> bool:
        for _ in range(2):  # One connect finds it idle, and the next closes it.
            error_of(f"other-{next(others)}")
        return "disconnect" in error_of("ctr")

    cluster.model = "ctr"
    cluster.up("--shards", 1, "--routers", 1, "--router-threads", 1, "--insecure")
    version = cluster.publish({"t": (rows := new_rows([1]))})
    assert not error_of("ctr")
    take_snapshots(cluster, replicas(0))
    cluster.ask("drop-model", "--force", "ctr").json()
    assert eventually(is_closed)
    restore(cluster, replicas(0))
    cluster.assert_serves(version, {"t": rows})
    error = error_of("ctr")
    sheaf.torch.disconnect()
    must_hold("disconnect" not in error, error)
