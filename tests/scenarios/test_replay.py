"""A rebuild beside deltas."""

import numpy as np

import sheaf
from tests.scenarios.support import Cluster, Table, assert_refused, new_rows

ROWS = 600


def send_delta(cluster: Cluster, rows: Table, deleted: list[int]) -> int:
    return int(
        cluster.ask("publish", "--delta", cluster.folder({"t": rows}, {"t": deleted})).json()["version"]
    )


def write(cluster: Cluster, rows: Table, *options: object) -> None:
    cluster.ask("draft begin", "--key", "rebuild", *options, "--parts", 1, f"t=4,float32,{len(rows)}").json()
    cluster.ask("draft write", "--key", "rebuild", "--part", 0, cluster.folder({"t": rows})).json()


def test_it_says_which_deltas_it_overwrites(cluster: Cluster) -> None:
    first = cluster.publish({"t": new_rows(range(ROWS))})
    write(cluster, new_rows(range(ROWS)))
    last = max(send_delta(cluster, new_rows([row_id]), []) for row_id in (1, 2))
    reply = cluster.ask("draft commit", "--key", "rebuild")
    assert f"overwrote the deltas to t that came after version {first}, up to version {last}" in reply.err
    assert "overwrote" not in cluster.ask("publish", cluster.folder({"t": new_rows(range(ROWS))})).err


def test_a_replay_keeps_the_deltas_from_before_and_during_it(cluster: Cluster) -> None:
    cluster.publish({"t": new_rows(range(ROWS))})
    since = send_delta(cluster, new_rows([0]), [])
    cluster.ask("pin", "--version", since).json()
    before, during, after = new_rows([1, 2, ROWS + 1]), new_rows([2, 3, 5]), new_rows([8])
    send_delta(cluster, before, [4, 5])
    rebuilt = new_rows(range(ROWS + 1))
    write(cluster, rebuilt, "--replay-since", since)
    send_delta(cluster, during, [6])
    cluster.ask("erase", f"t=3,{ROWS}").json()

    reply = cluster.ask("draft commit", "--key", "rebuild")
    assert "overwrote" not in reply.err
    gone = (3, 4, 6, ROWS)
    expected = {row_id: row for row_id, row in (rebuilt | before | during).items() if row_id not in gone}
    cluster.assert_serves(reply.json()["version"], {"t": expected}, gone=gone)
    # Nothing was withdrawn, so the trainer needs no base.
    version = send_delta(cluster, after, [])
    cluster.kill(*cluster.names("shard"))
    cluster.start(*cluster.names("shard"))
    cluster.assert_serves(version, {"t": expected | after}, gone=gone)


def test_what_cannot_be_replayed_is_refused(cluster: Cluster) -> None:
    rows = cluster.folder({"t": new_rows(range(ROWS))})
    since = sheaf.publish(cluster.path, {"t": np.zeros((ROWS, 4), np.float32)})
    cluster.ask("pin", "--version", since).json()
    send_delta(cluster, new_rows([1]), [])
    assert_refused(cluster.ask("publish", "--replay-since", 99, rows), "not_found", "not retained")
    for option in ("--delta", "--diff"):
        assert_refused(
            cluster.ask("publish", "--replay-since", since, option, rows), "invalid_argument", "whole"
        )
    replaced = sheaf.publish(cluster.path, {"t": np.ones((ROWS, 4), np.float32)}, replay_since=since)
    reply = cluster.ask("publish", "--replay-since", since, rows)
    assert_refused(reply, "conflict", f"version {replaced} replaced it")
