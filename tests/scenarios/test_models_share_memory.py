"""No model takes the memory that another's publishes need."""

import numpy as np
import pytest

import sheaf
from tests.scenarios.support import Cluster, assert_refused, new_rows


@pytest.mark.parametrize("way", ["tables", "undeclared tables", "deltas"])
def test_a_growing_model_leaves_room_for_anothers_deltas(unstarted: Cluster, way: str) -> None:
    unstarted.up("--shards", 1, "--routers", 0)
    unstarted.configure({"shard": "memory_limit_bytes = 11_000_000"})
    unstarted.publish({"t": new_rows(range(2000), 4096)})
    rows = np.ones((50, 1024), "float32")

    def grow(step: int) -> None:
        name = "t" if way == "deltas" else "t" * (step + 1)
        whole = sheaf.Replace(1024, "float32", 0 if way == "undeclared tables" else len(rows))
        change = sheaf.Patch(len(rows)) if way == "deltas" and step > 0 else whole
        draft = sheaf.Draft(unstarted.path, {name: change}, model="greedy")
        with draft.part() as part:
            part.write(name, np.arange(len(rows)) + step * len(rows), rows)
        draft.commit()

    with pytest.raises(sheaf.SheafError, match="short of memory"):
        list(map(grow, range(30)))
    for first in (0, 80):
        unstarted.publish({"t": new_rows(range(first, first + 80), 4096)}, "--delta")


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
    assert rebuild.code == "ok", rebuild.err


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
