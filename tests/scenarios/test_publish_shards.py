"""A rebuild that takes a new shard count."""

import numpy as np

import sheaf
from tests.scenarios.support import Cluster, assert_refused, new_rows


def shards_of(cluster: Cluster, version: int) -> int:
    return int(next(each["shards"] for each in cluster.ask("versions").json() if each["version"] == version))


def test_a_rebuild_grows_and_shrinks_the_model_and_later_ones_keep_the_count(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--spares", 3, "--routers", 1, "--router-threads", 1)
    tables = {"user": new_rows(range(500)), "geo": new_rows(range(20))}
    cluster.publish(tables)
    part = cluster.folder({"user": tables["user"]})
    assert_refused(cluster.ask("publish", "--shards", 2, part), "invalid_argument", "replaces every table")
    assert_refused(cluster.ask("publish", "--shards", 3, cluster.folder(tables)), "conflict", "more spare")
    assert cluster.ask("publish", "--shards", 2, "--dry-run", cluster.folder(tables)).json()["shards"] == 2

    grown = cluster.publish(tables, "--shards", 2, "--diff")
    cluster.assert_serves(grown, tables)
    assert shards_of(cluster, grown) == shards_of(cluster, cluster.publish(tables)) == 2
    assert cluster.status()["shards"] == 2

    held = cluster.publish(tables, "--shards", 1, "--hold")
    assert cluster.status()["shards"] == 2
    cluster.assert_serves(cluster.ask("promote", "--to", held).json()["version"], tables)
    assert shards_of(cluster, cluster.publish(tables)) == 1


def test_deltas_go_on_while_it_is_written(unstarted: Cluster) -> None:
    cluster = unstarted
    cluster.up("--shards", 1, "--spares", 3, "--routers", 1, "--router-threads", 1)
    cluster.publish({"user": new_rows(range(100))})
    cluster.ask("draft begin", "--key", "grow", "--parts", 1, "--shards", 2, "user=4,float32").json()
    delta = {"user": ([1], np.ones((1, 4), np.float32))}
    sheaf.publish(cluster.path, delta, delta=True, patience_ms=20_000)

    tables = {"user": new_rows(range(100))}
    cluster.ask("draft write", "--key", "grow", "--part", 0, cluster.folder(tables)).json()
    grown = cluster.ask("draft commit", "--key", "grow").json()["version"]
    assert shards_of(cluster, grown) == 2
    cluster.assert_serves(grown, tables)
    assert shards_of(cluster, sheaf.publish(cluster.path, delta, delta=True, base=grown)) == 2
