"""The manual's steps for snapshots, on a local cluster."""

from collections.abc import Sequence

from tests.checker.service import LocalCluster, Reply, finish, spawn


def take_snapshots(cluster: LocalCluster, nodes: Sequence[str]) -> None:
    """One node at a time, so that lookups go on."""
    for name in nodes:
        cluster.kill(name)
        cluster.back_up(name)
        cluster.start(name)


def stamp(founding: str, folder: object) -> Reply:
    return finish(spawn("restore", "--id", founding, "--json", folder))


def start_stamped(cluster: LocalCluster, nodes: Sequence[str]) -> None:
    """Once etcd is erased, and the nodes' folders are in place."""
    cluster.start(*cluster.names("controller", "etcd"))
    founding = cluster.ask("init", "--restore").json()["id"]
    for name in nodes:
        stamp(founding, cluster.data(name)).json()
    cluster.start(*nodes)


def restore(cluster: LocalCluster, nodes: Sequence[str]) -> None:
    """Routers keep running, and other nodes are left stopped."""
    cluster.kill(*cluster.names("controller", "etcd", "shard"))
    for name in cluster.names("etcd"):
        cluster.wipe(name)
    for name in nodes:
        cluster.restore(name)
    start_stamped(cluster, nodes)
