"""A trainer that always has a draft open neither holds up a rolling restart nor loses a row to it."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from tests.scenarios.support import Cluster, new_rows


def test_a_rolling_restart_ends_though_a_draft_is_always_open(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 2, "--routers", 2, "--router-threads", 1)
    tables = {name: new_rows(range(100)) for name in ("t0", "t1")}
    cluster.publish(tables)

    def write(key: int) -> None:
        name = f"t{key % 2}"
        tables[name] = new_rows(range(100))
        cluster.ask("draft begin", "--key", key, "--parts", 1, f"{name}=4,float32").json()
        cluster.ask("draft write", "--key", key, "--part", 0, cluster.folder({name: tables[name]})).json()

    write(0)
    with ThreadPoolExecutor(1) as pool:
        restart = pool.submit(cluster.manage, "restart")
        for key in itertools.count(1):
            write(key)
            cluster.ask("draft commit", "--key", key - 1).json()
            if restart.done():
                break
    restart.result().json()
    cluster.assert_serves(cluster.ask("draft commit", "--key", key).json()["version"], tables)
