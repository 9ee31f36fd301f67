import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.scenarios.support import DEADLINE, Cluster, new_rows, rows_of
from tests.scenarios.test_damaged_memory import VICTIM, publish_and_damage


# Not strict: on a very slow machine the scrub may come first.
@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="only the scrub checks rows in memory")
def test_a_row_that_is_damaged_in_memory_is_not_served(unstarted: Cluster) -> None:
    unstarted.up("--shards", 1, "--replicas", 1, "--routers", 0)
    table = publish_and_damage(unstarted, "shard-0-0")
    reply = unstarted.lookup({"t": [VICTIM]}, *DEADLINE)
    must_hold(reply.code != "ok" or rows_of(reply.json(), "t") == [table[VICTIM]], "a wrong row")


# Not strict: on a busy machine the publish may go on without the damaged replica.
@pytest.mark.xfail(strict=False, raises=StillBrokenError, reason="any disagreement of holders aborts a draft")
def test_one_replicas_damaged_row_does_not_fail_a_delta(unstarted: Cluster) -> None:
    unstarted.up("--shards", 1, "--routers", 0)
    publish_and_damage(unstarted, "shard-0-0")
    reply = unstarted.ask("publish", "--delta", unstarted.folder({"t": new_rows([VICTIM])}))
    must_hold(reply.code == "ok", reply.err)
