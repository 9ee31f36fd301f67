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


def stamp_all(cluster: LocalCluster, founding: str, nodes: Sequence[str]) -> None:
    for name in nodes:
        stamp(founding, cluster.data(name)).json()


def draw_founding(cluster: LocalCluster) -> str:
    cluster.start(*cluster.names("controller", "etcd"))
    return str(cluster.ask("init", "--restore").json()["id"])


def start_stamped(cluster: LocalCluster, nodes: Sequence[str]) -> None:
    """Once etcd is erased, and the nodes' folders are in place."""
    stamp_all(cluster, draw_founding(cluster), nodes)
    cluster.start(*nodes)


def put_back(cluster: LocalCluster, nodes: Sequence[str]) -> None:
    """Stops everything but the routers, and erases etcd."""
    cluster.kill(*cluster.names("controller", "etcd", "shard"))
    for name in cluster.names("etcd"):
        cluster.wipe(name)
    for name in nodes:
        cluster.restore(name)


def restore(cluster: LocalCluster, nodes: Sequence[str]) -> None:
    """Routers keep running, and other nodes are left stopped."""
    put_back(cluster, nodes)
    start_stamped(cluster, nodes)
