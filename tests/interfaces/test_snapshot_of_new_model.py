"""A snapshot whose client has yet to hear of its model."""

import os
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest

import sheaf
from tests.interfaces.support import running_cluster


def test_it_denies_the_model_only_on_a_servers_word(tmp_path: Path) -> None:
    with (
        running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 0) as cluster,
        sheaf.Client(cluster.folder, model="new") as client,
        ExitStack() as paused,
    ):
        with pytest.raises(sheaf.NotFoundError):
            client.snapshot(1).describe()
        for server in cluster.processes("shard") + cluster.processes("controller"):
            os.kill(server["pid"], signal.SIGSTOP)
            paused.callback(os.kill, server["pid"], signal.SIGCONT)
        with pytest.raises(sheaf.UnavailableError):
            client.snapshot(1).describe()
