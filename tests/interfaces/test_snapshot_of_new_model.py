"""A snapshot whose client has yet to hear of its model."""

from pathlib import Path

import pytest

import sheaf
from tests.interfaces.support import paused, running_cluster


def test_it_denies_the_model_only_on_a_servers_word(tmp_path: Path) -> None:
    with (
        running_cluster(tmp_path / "cluster", "--shards", 1, "--routers", 0) as cluster,
        sheaf.Client(cluster.folder, model="new") as client,
    ):
        with pytest.raises(sheaf.NotFoundError):
            client.snapshot(1).describe()
        servers = cluster.processes("shard") + cluster.processes("controller")
        with paused([server["pid"] for server in servers]), pytest.raises(sheaf.UnavailableError):
            client.snapshot(1).describe()
