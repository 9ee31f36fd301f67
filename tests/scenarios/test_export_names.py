"""An export's table names come back as they were, whatever they would mean in a checkpoint."""

from pathlib import Path

from tests.checker.service import PROGRAMS
from tests.interfaces.support import run
from tests.scenarios.support import Cluster, new_rows


def test_a_name_that_no_folder_can_have_keeps_torchrecs_prefix(unstarted: Cluster, tmp_path: Path) -> None:
    cluster, name, rows = unstarted, "model.embedding_bags.tmp", new_rows(range(10))
    cluster.up("--shards", 1, "--routers", 1)
    cluster.publish({"t": rows}, "--table", f"{name}=t")
    run(PROGRAMS / "sheaf", "export", tmp_path / "out", "--cluster", cluster.path)
    newer = cluster.publish({"t": new_rows(range(1, 11))}, "--table", f"{name}=t")
    run(PROGRAMS / "sheaf", "publish", tmp_path / "out", "--cluster", cluster.path)
    cluster.assert_serves(newer + 1, {name: rows})
