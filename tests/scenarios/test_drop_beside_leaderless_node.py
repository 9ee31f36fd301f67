"""A model is dropped while one replica has lost the controllers."""

import contextlib
import sys
from pathlib import Path

import numpy as np

import sheaf
from tests.interfaces.cuts import cut, output_in_own_network
from tests.interfaces.support import DEADLINE_MS, running_cluster


def count_answers_after_the_drop(folder: Path) -> int:
    with running_cluster(folder / "cluster", "--shards", 1, "--routers", 0) as cluster:
        sheaf.publish(cluster, {"t": np.zeros((10, 4), np.uint8)}, model="m")
        readers = [sheaf.Client(cluster, model="m", cache_bytes=0, path="direct") for _ in range(12)]
        answers = 0
        with cut(
            {cluster.processes("shard")[0]["pid"]}, {each["pid"] for each in cluster.processes("controller")}
        ):
            sheaf.drop_model(cluster, "m", force=True)
            for reader in readers:
                with contextlib.suppress(sheaf.SheafError):
                    answers += reader.lookup({"t": [1]}, deadline_ms=DEADLINE_MS).complete
        return answers


def test_nobody_reads_it_once_the_drop_has_returned(tmp_path: Path) -> None:
    answers = int(output_in_own_network("tests.scenarios.test_drop_beside_leaderless_node", tmp_path))
    assert answers == 0, f"{answers} readers got its rows"


if __name__ == "__main__":
    print(count_answers_after_the_drop(Path(sys.argv[1])))
