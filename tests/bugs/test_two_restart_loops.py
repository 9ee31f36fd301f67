import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.scenarios.support import Cluster, new_rows


@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="safe-to-stop reserves nothing")
def test_two_callers_are_not_each_told_to_stop_a_replica_of_one_shard(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(10))})
    cluster.ask("safe-to-stop", "--wait-s", 60, "shard-0-0").json()
    must_hold(cluster.ask("safe-to-stop", "shard-0-1").code == "conflict", "leave for both")
