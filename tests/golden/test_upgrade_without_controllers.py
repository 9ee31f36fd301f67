"""Today's shard nodes and routers on what earlier releases stored, with no leader to make up for them."""

import sys
import tarfile
from pathlib import Path

import pytest

from tests.golden import contents, log_contents, rollout_contents
from tests.scenarios.namespaces import run_in_namespaces, set_up_namespaces
from tests.scenarios.support import Cluster

ARCHIVES = [*contents.ARCHIVES.values(), *rollout_contents.ARCHIVES.values(), log_contents.ARCHIVE]


def upgrade(scratch: Path, path: Path) -> None:
    set_up_namespaces()
    with tarfile.open(path) as archive:
        archive.extractall(scratch, filter="data")
    cluster = Cluster(scratch)
    if path == log_contents.ARCHIVE:
        assert all((cluster.data(name) / "catalog-log").exists() for name in cluster.names("shard"))
        version = int((scratch / log_contents.LAST_VERSION).read_text())
        tables = log_contents.tables_of(version)
    elif path in rollout_contents.ARCHIVES.values():
        version, tables = 4, rollout_contents.RETAINED[4][1]
    else:
        version, tables = 6, contents.RETAINED[6]

    servers = cluster.names("shard", "router")
    for _ in range(2):
        cluster.start(*servers)
        cluster.assert_serves(version, tables)
        cluster.kill(*servers)
    cluster.remove()


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_the_last_version_is_current_before_any_controller_starts(tmp_path: Path, archive: Path) -> None:
    run_in_namespaces("tests.golden.test_upgrade_without_controllers", tmp_path, archive)


if __name__ == "__main__":
    upgrade(Path(sys.argv[1]), Path(sys.argv[2]))
