import re
from collections.abc import Iterator

import pytest

import sheaf
from tests.interfaces.support import Cluster, running_cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Shared by one file's tests, each of which uses tables of its own."""
    with running_cluster(
        tmp_path_factory.mktemp("shared") / "cluster", "--shards", 2, "--routers", 2
    ) as started:
        yield started


@pytest.fixture
def client(cluster: Cluster) -> Iterator[sheaf.Client]:
    with sheaf.Client(cluster) as connected:
        yield connected


@pytest.fixture
def table(request: pytest.FixtureRequest) -> str:
    """A table name that no other test uses."""
    return re.sub(r"\W", "_", request.node.name)[-150:]
