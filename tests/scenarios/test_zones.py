"""Real nodes that exchange seats."""

from tests.checker.service import eventually, seats_of
from tests.scenarios.support import Cluster, new_rows


def test_a_badly_dealt_cluster_with_no_spare_comes_to_outlast_its_largest_zone(cluster: Cluster) -> None:
    older, tables = {"t": new_rows(range(2000))}, {"t": new_rows(range(2000))}
    pinned = cluster.publish(older)
    cluster.ask("pin", "--version", pinned).json()
    cluster.publish(tables)
    zones = dict(zip(cluster.names("shard"), "aaaabc", strict=True))
    cluster.kill(*zones)
    for name, zone in zones.items():
        lines = cluster.config(name).read_text().splitlines()
        kept = [line for line in lines if not line.startswith(("shard =", "replica ="))]
        cluster.config(name).write_text("\n".join([*kept, f'zone = "{zone}"\n']))
    cluster.start(*zones)

    def is_spread() -> bool:
        delta = new_rows(range(100))
        tables["t"] |= delta
        cluster.assert_serves(cluster.publish({"t": delta}, "--delta"), tables)
        return all(len({zones[name] for name in names}) == 2 for names in seats_of(cluster.status()))

    assert eventually(is_spread), cluster.status()
    assert eventually(lambda: not any(version["parked_copies"] for version in cluster.ask("versions").json()))
    current = cluster.status()["version"]
    cluster.kill(*(name for name, zone in zones.items() if zone == "a"))
    cluster.assert_serves(current, tables)
    cluster.assert_serves(pinned, older, "--version", pinned)
