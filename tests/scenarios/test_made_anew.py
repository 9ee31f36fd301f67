"""A cluster that is erased and made again at the same addresses, while its routers and clients run on."""

from typing import get_args

import numpy as np

import sheaf
from sheaf.client import LookupPath
from tests.checker.service import eventually
from tests.scenarios.support import DEADLINE, Cluster, Table, new_rows, rows_of

IDS = range(40)
WARMING_LOOKUPS = 200


def read(client: sheaf.Client) -> Table:
    rows = client.lookup({"t": np.array(IDS)}, deadline_ms=DEADLINE[1])["t"]
    return {row_id: row.tobytes() for row_id, row in zip(IDS, rows, strict=True)}


def make_anew(cluster: Cluster) -> None:
    erased = cluster.names("etcd", "controller", "shard")
    cluster.kill(*erased)
    for name in erased:
        cluster.wipe(name)
    (cluster.path / "new").touch()  # So that it repeats the numbers, which is the harder case.
    cluster.start(*erased)


def test_two_clusters_first_versions_are_never_taken_for_each_other(cluster: Cluster) -> None:
    old, new = new_rows(IDS), new_rows(IDS)
    cluster.publish({"t": old})
    clients = [sheaf.Client(cluster.path, path=path) for path in get_args(LookupPath)]
    for client in clients * WARMING_LOOKUPS:
        assert read(client) == old

    make_anew(cluster)
    assert cluster.publish({"t": new}) == 1

    def the_router_has_joined() -> bool:
        reply = cluster.lookup({"t": IDS}, "--routed")
        assert reply.code != "ok" or rows_of(reply.json(), "t") == list(new.values())
        return reply.code == "ok"

    def says_it_is_gone(client: sheaf.Client) -> bool:
        try:
            assert read(client) == old  # from its cache, until it learns
        except sheaf.SheafError as error:
            return "is gone" in str(error)
        return False

    assert eventually(the_router_has_joined)
    assert eventually(lambda: all(says_it_is_gone(client) for client in clients))
    cluster.assert_serves(1, {"t": new})


def test_a_router_with_named_models_joins_the_new_cluster(cluster: Cluster) -> None:
    models = [("--model", name) for name in ("a", "b", "c", "default")]
    for model in models:
        cluster.publish({"t": new_rows(IDS)}, *model)

    make_anew(cluster)
    for version, model in enumerate(models, 1):
        new = {"t": new_rows(IDS)}
        assert cluster.publish(new, *model) == version
        cluster.assert_serves(version, new, *model)
