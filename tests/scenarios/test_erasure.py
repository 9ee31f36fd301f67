"""Erased IDs stay missing, whatever later versions are made from."""

import json
import shutil
import signal
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pytest

import sheaf
from tests.checker.service import eventually
from tests.scenarios.support import EITHER_MODEL, Cluster, Table, assert_refused, new_rows, replicas

ROWS = 600
# Unlike any number that a log or a catalog would have by chance.
SECRET = 0x1122334455667788
GONE = (3, 14, 159, SECRET)


def users() -> Table:
    return new_rows([*range(ROWS), SECRET])


def less(table: Table, ids: Iterable[int] = GONE) -> Table:
    gone = set(ids)
    return {row_id: row for row_id, row in table.items() if row_id not in gone}


def erase(cluster: Cluster, *options: object, ids: Iterable[int] = GONE, table: str = "user") -> Any:
    return cluster.ask("erase", *options, f"{table}={','.join(map(str, ids))}").json()


def assert_lacks(cluster: Cluster, version: int, table: Table, *options: object) -> None:
    cluster.assert_serves(version, {"user": less(table)}, *options, gone=GONE)


def checksum(cluster: Cluster, model: str) -> str:
    return str(cluster.ask("versions", "--model", model).json()[-1]["checksums"]["user"])


@EITHER_MODEL
def test_it_lasts_through_every_kind_of_version(cluster: Cluster) -> None:
    first, ads = users(), new_rows(range(20))
    old = cluster.publish({"user": first, "ad": ads})
    cluster.ask("pin", "--version", old).json()
    held_rows = users()
    held = cluster.publish({"user": held_rows}, "--hold")

    erased = erase(cluster, ids=[*GONE, 10**12])
    assert (erased["rows"], erased["retained"]) == (len(GONE), [old, held])
    assert_lacks(cluster, erased["version"], first)
    cluster.assert_serves(erased["version"], {"ad": ads})
    cluster.assert_serves(old, {"user": first}, "--version", old)

    assert_lacks(cluster, cluster.ask("promote", "--to", held).json()["version"], held_rows)
    delta = new_rows([3, 4])
    reply = cluster.ask("publish", "--delta", cluster.folder({"user": delta}))
    assert reply.json()["erased_rows"] == 1
    assert "leaves out 1 row whose ID is erased" in reply.err
    assert_lacks(cluster, reply.json()["version"], held_rows | delta)

    reply = cluster.ask("rollback", "--table", "user", "--to", old)
    assert "leaves out 4 rows" in reply.err
    assert_lacks(cluster, reply.json()["version"], first)
    rebuilt = users()
    assert_lacks(cluster, cluster.publish({"user": rebuilt}), rebuilt)
    assert_lacks(cluster, cluster.ask("rebalance", "--shards", 1).json()["version"], rebuilt)
    assert_lacks(cluster, cluster.publish({"user": first}), first)
    assert_lacks(cluster, cluster.ask("rollback", "--to", old).json()["version"], first)
    cluster.ask("publish", "--drop", "user").json()
    assert_lacks(cluster, cluster.publish({"user": rebuilt}), rebuilt)


def test_a_lift_brings_no_row_back_and_lets_later_ones_in(cluster: Cluster) -> None:
    rows = users()
    cluster.publish({"user": rows})
    erase(cluster)
    assert_lacks(cluster, erase(cluster, "--lift", ids=[3])["version"], rows)
    cluster.assert_serves(cluster.publish({"user": rows}), {"user": less(rows, GONE[1:])}, gone=GONE)
    assert cluster.ask("models").json()[0]["erased_ids"] == len(GONE) - 1
    cluster.ask("erase", "--lift", "user=all").json()
    cluster.assert_serves(cluster.publish({"user": rows}), {"user": rows})
    actions = [event["action"] for event in cluster.ask("history").json()]
    assert (actions.count("erase"), actions.count("lift")) == (1, 2)


def test_it_aborts_no_draft_that_began_before(cluster: Cluster) -> None:
    base = cluster.publish({"user": users(), "ad": new_rows(range(20)), "geo": new_rows(range(20))})
    rebuilt, ads, geos = users(), new_rows(range(20)), new_rows([1, 2])
    drafts: dict[str, tuple[Table, list[object]]] = {
        "user": (rebuilt, [f"user=4,float32,{len(rebuilt)}"]),
        "ad": (ads, ["--base", base, "ad=4,float32"]),
        "geo": (geos, ["--base", base, "--delta", "geo=4,float32,2"]),
    }
    for name, (rows, words) in drafts.items():
        cluster.ask("draft begin", "--key", name, "--parts", 1, *words).json()
        cluster.ask("draft write", "--key", name, "--part", 0, cluster.folder({name: rows})).json()
    cluster.ask("erase", f"user={','.join(map(str, GONE))}", "ad=3,14", "geo=1").json()

    told = [cluster.ask("draft commit", "--key", name).json() for name in drafts]
    assert [each["erased_rows"] for each in told] == [4, 2, 1]
    cluster.assert_serves(told[-1]["version"], {"user": less(rebuilt), "ad": less(ads)}, gone=GONE)
    assert cluster.lookup({"geo": [1]}).json()["tables"]["geo"][0]["status"] == "missing"


def test_it_is_no_base_for_a_writer_that_missed_a_rollback(cluster: Cluster) -> None:
    good = cluster.publish({"user": users()})
    cluster.publish({"user": new_rows([1])}, "--delta")
    rolled_back = cluster.ask("rollback", "--to", good).json()["version"]
    erase(cluster)
    delta = cluster.folder({"user": new_rows([2])})
    assert_refused(cluster.ask("publish", "--delta", delta), "conflict", "--base")
    cluster.ask("publish", "--delta", "--base", rolled_back, delta).json()


def test_checksums_verify_and_diff_agree(cluster: Cluster) -> None:
    rows = users()
    cluster.publish({"user": less(rows)}, "--model", "twin")
    cluster.publish({"user": rows})
    erase(cluster)
    assert checksum(cluster, "default") == checksum(cluster, "twin")
    (verdict,) = cluster.ask("verify", cluster.folder({"user": rows})).json()["tables"]
    assert (verdict["erased"], verdict["missing"], verdict["extra"]) == (len(GONE), 0, 0)
    # As many rows are erased as the files lack.
    reply = cluster.ask("verify", cluster.folder({"user": less(rows, range(20, 20 + len(GONE)))}))
    assert reply.code == "conflict"
    assert "4 served rows are not in the files" in reply.err

    changed = rows | new_rows([14, 15])
    reply = cluster.ask("publish", "--diff", cluster.folder({"user": changed}))
    assert reply.json()["erased_rows"] == len(GONE)
    assert_lacks(cluster, reply.json()["version"], changed)


def test_successors_have_it_whenever_they_began(cluster: Cluster) -> None:
    rows = users()
    cluster.publish({"user": rows}, "--model", "ctr-1")
    cluster.publish({"user": rows}, "--model", "ctr-2")
    held = cluster.publish({"user": rows}, "--model", "ctr-3", "--hold")
    stranger = cluster.publish({"user": rows}, "--model", "other")
    names = ("--model", "ctr-4", "--key", "open")
    cluster.ask("draft begin", *names, "--parts", 1, "user=4,float32").json()
    cluster.ask("draft write", *names, "--part", 0, cluster.folder({"user": rows})).json()

    second, third = erase(cluster, "--model", "ctr-1")["successors"]
    assert_lacks(cluster, second["version"], rows, "--model", "ctr-2")
    assert (third["model"], third["version"], third["retained"]) == ("ctr-3", None, [held])
    promoted = cluster.ask("promote", "--model", "ctr-3", "--to", held).json()["version"]
    assert_lacks(cluster, promoted, rows, "--model", "ctr-3")
    for model in ("ctr-1", "ctr-2", "ctr-3"):
        cluster.ask("drop-model", "--force", model).json()
    assert_lacks(cluster, cluster.ask("draft commit", *names).json()["version"], rows, "--model", "ctr-4")
    assert_lacks(cluster, cluster.publish({"user": rows}, "--model", "ctr-5"), rows, "--model", "ctr-5")
    cluster.assert_serves(stranger, {"user": rows}, "--model", "other")


def test_it_reaches_a_successor_past_a_dropped_one(cluster: Cluster) -> None:
    rows = users()
    for model in ("ctr-1", "ctr-2", "ctr-3"):
        cluster.publish({"user": rows}, "--model", model)
    cluster.ask("drop-model", "--force", "ctr-2").json()
    (third,) = erase(cluster, "--model", "ctr-1")["successors"]
    assert_lacks(cluster, third["version"], rows, "--model", "ctr-3")


def test_a_lift_spares_a_successors_own_erasures_and_a_drop_does_not_lose_them_unasked(
    cluster: Cluster,
) -> None:
    rows = users()
    for model in ("ctr-1", "ctr-2"):
        cluster.publish({"user": rows}, "--model", model)
    erase(cluster, "--model", "ctr-1", ids=[1, 2])
    erase(cluster, "--model", "ctr-2")
    cluster.ask("erase", "--model", "ctr-1", "--lift", "user=1,3").json()
    cluster.ask("erase", "--model", "ctr-1", "--lift", "user=all").json()
    assert_lacks(cluster, cluster.publish({"user": rows}, "--model", "ctr-2"), rows, "--model", "ctr-2")
    assert_refused(cluster.ask("drop-model", "ctr-2"), "conflict", "4 erased IDs")
    assert "erase them again" in cluster.ask("drop-model", "--force", "ctr-2").err


def test_it_travels_with_an_export_even_of_an_older_version(cluster: Cluster, tmp_path: Path) -> None:
    rows, out = users(), tmp_path / "out"
    old = cluster.publish({"user": rows})
    erase(cluster)
    cluster.signal(signal.SIGSTOP, *cluster.names("controller"))
    cluster.ask("export", "--version", old, out).json()
    cluster.signal(signal.SIGCONT, *cluster.names("controller"))
    assert json.loads((out / "sheaf-erased.json").read_text()) == {"user": sorted(GONE)}
    cluster.await_health()

    assert_lacks(
        cluster, cluster.ask("publish", "--model", "copy", out).json()["version"], rows, "--model", "copy"
    )
    assert_lacks(cluster, cluster.publish({"user": rows}, "--model", "copy"), rows, "--model", "copy")
    renamed = cluster.ask("publish", "--model", "renamed", "--table", "member=user", out).json()["version"]
    cluster.assert_serves(renamed, {"member": less(rows)}, "--model", "renamed", gone=GONE)

    for key, options in (("without", ()), ("with", ("--erased", out / "sheaf-erased.json"))):
        names = ("--model", "ranks", "--key", key)
        cluster.ask("draft begin", *names, *options, "--parts", 1, "user=4,float32").json()
        written = cluster.ask("draft write", *names, "--part", 0, out)
        assert written.code == ("ok" if options else "invalid_argument"), written
    assert_lacks(cluster, cluster.ask("draft commit", *names).json()["version"], rows, "--model", "ranks")

    (out / "sheaf-erased.json").unlink()
    assert_refused(cluster.ask("publish", "--model", "third", out), "invalid_argument", "sheaf-erased.json")


def test_it_outlasts_a_whole_shard_and_etcd(cluster: Cluster) -> None:
    rows = users()
    cluster.publish({"user": rows})
    erase(cluster)
    everything = list(cluster.processes())
    cluster.kill(*everything)
    for name in [*replicas(1), *cluster.names("etcd")]:
        shutil.rmtree(cluster.data(name))
    cluster.start(*everything)

    def rebuilt() -> bool:
        if awaited := cluster.ask("recover").json()["awaited"]:
            assert "repeat the recent ones" in cluster.ask("recover", "--accept-loss", *awaited).err
        return cluster.ask("publish", cluster.folder({"user": rows})).code == "ok"

    assert eventually(lambda: cluster.ask("recover").code == "ok")
    assert eventually(rebuilt)
    assert_lacks(cluster, cluster.status()["version"], rows)


def test_a_lost_list_stops_publishes_until_it_is_lifted(cluster: Cluster) -> None:
    rows = users()
    cluster.publish({"user": rows})
    erased = erase(cluster)["version"]
    stopped = cluster.names("shard", "controller")
    cluster.kill(*stopped)
    for name in cluster.names("shard"):
        (page,) = cluster.data(name).glob("erased-*")
        page.write_bytes(page.read_bytes()[:-1])
    cluster.start(*stopped)

    assert eventually(lambda: "list of erased IDs" in cluster.ask("status").out)
    assert_refused(cluster.ask("publish", cluster.folder({"user": rows})), "unavailable", "--lift")
    assert_lacks(cluster, erased, rows)
    assert_refused(cluster.ask("erase", "user=1"), "not_found", "--lift")
    assert cluster.ask("erase", "--lift", "user=all").json()["version"] is None
    erase(cluster)
    assert_lacks(cluster, cluster.publish({"user": rows}), rows)


def test_the_ids_are_in_no_catalog_and_no_log(cluster: Cluster) -> None:
    cluster.publish({"user": new_rows(range(ROWS))})
    erase(cluster)
    cluster.publish({"user": new_rows([1])}, "--delta")
    shown = "".join(cluster.ask(command).out for command in ("status", "history", "versions", "models"))
    assert str(SECRET) not in shown
    cluster.kill(*cluster.processes())
    spellings = (SECRET.to_bytes(8, "little"), str(SECRET).encode(), f"{SECRET:x}".encode())
    files = [path for path in Path(cluster.path).rglob("*") if path.is_file()]
    having = [path for path in files if any(each in path.read_bytes() for each in spellings)]
    assert len(having) == len(cluster.names("shard"))
    assert all(path.name.startswith("erased-") for path in having)


def test_bad_input_changes_nothing(cluster: Cluster, tmp_path: Path) -> None:
    assert_refused(cluster.ask("erase", "user=1"), "not_found", "has no version")
    version = cluster.publish({"user": users()})
    assert_refused(cluster.ask("erase", "user=1", "usr=1"), "unknown_table", "usr")
    assert_refused(cluster.ask("erase", "user=all"), "invalid_argument")
    (tmp_path / "none").write_text("")
    assert_refused(cluster.ask("erase", "--lift", f"user=@{tmp_path}/none"), "invalid_argument")
    with pytest.raises(sheaf.SheafError, match="4000000 erased IDs"):
        sheaf.erase(cluster.path, {"user": range(4_000_001)})
    assert cluster.status()["version"] == version


def test_a_million_ids_from_python(cluster: Cluster) -> None:
    rows = new_rows(range(ROWS))
    old = cluster.publish({"user": rows})
    erased = sheaf.erase(cluster.path, {"user": range(1, 2_000_000, 2)})
    assert (erased.rows, erased.retained, erased.successors) == (ROWS // 2, [old], [])
    # A new leader reads the list from the nodes before it adds to it.
    cluster.kill(*cluster.names("controller"))
    cluster.start(*cluster.names("controller"))
    assert sheaf.erase(cluster.path, {"user": [0, 1]}).rows == 1
    sheaf.lift_erasure(cluster.path, {"user": [3]})
    delta = new_rows(range(6))
    kept = {row_id: row for row_id, row in (rows | delta).items() if row_id in (3, *range(2, ROWS, 2))}
    cluster.assert_serves(cluster.publish({"user": delta}, "--delta"), {"user": kept}, gone=range(ROWS))
    sheaf.lift_erasure(cluster.path, {"user": "all"})
    cluster.assert_serves(cluster.publish({"user": rows}), {"user": rows})
