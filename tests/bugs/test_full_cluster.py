import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.scenarios.support import Cluster, assert_refused, new_rows


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="an old node needs room for its new share")
def test_nodes_that_are_nearly_full_can_be_relieved_by_more_shards(unstarted: Cluster) -> None:
    unstarted.up("--shards", 1, "--routers", 0, "--spares", 3)
    unstarted.configure({"shard": "memory_limit_bytes = 20_000_000"})
    unstarted.publish({"t": new_rows(range(4000), 4096)})
    unstarted.await_health()
    grown = unstarted.ask("rebalance", "--shards", 2)
    if grown.code != "ok":
        assert_refused(grown, "no_space")
    must_hold(grown.code == "ok", grown.err)
