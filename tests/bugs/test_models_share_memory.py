import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.scenarios.support import Cluster, assert_refused, new_rows


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="models have no quota of memory")
def test_one_models_held_versions_leave_room_for_anothers_rebuild(unstarted: Cluster) -> None:
    unstarted.up("--shards", 1, "--routers", 0)
    unstarted.configure({"shard": "memory_limit_bytes = 40_000_000"})
    unstarted.publish({"t": new_rows(range(2000), 4096)})
    hoard = unstarted.folder({"t": new_rows(range(1000), 4096)})
    for key in range(20):
        held = unstarted.ask("publish", "--model", "greedy", "--hold", "--key", key, hoard)
        if held.code != "ok":
            break
    assert_refused(held, "no_space")
    rebuild = unstarted.ask("publish", unstarted.folder({"t": new_rows(range(2000), 4096)}))
    assert rebuild.code in ("ok", "no_space")
    must_hold(rebuild.code == "ok", rebuild.err)


def test_a_diff_needs_no_room_for_another_models_table_of_the_same_name(unstarted: Cluster) -> None:
    unstarted.up("--shards", 1, "--routers", 0)
    small, changed = (unstarted.folder({"t": new_rows(range(100), 4)}) for _ in range(2))
    large = unstarted.folder({"t": new_rows(range(1_000_000), 4)})
    assert unstarted.ask("publish", "--model", "small", small).code == "ok"
    assert unstarted.ask("publish", "--model", "large", large).code == "ok"
    used = max(node["memory_bytes"] for node in unstarted.status()["nodes"])
    unstarted.configure({"shard": f"memory_limit_bytes = {used + 4_000_000}"})
    diff = unstarted.ask("publish", "--model", "small", "--diff", changed)
    assert diff.code == "ok", diff.err
