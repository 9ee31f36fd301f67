"""`sheaf mirror`, between two clusters with different authorities and shard counts."""

import contextlib
import re
import signal
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pytest

import sheaf
from tests.checker.service import PATIENCE_S, Reply, eventually, finish
from tests.scenarios.support import DEADLINE, Cluster, assert_refused, new_rows

WIDE = 64  # bytes in a row


class Regions:
    """One model's source and copy."""

    def __init__(self, source: Cluster, copy: Cluster) -> None:
        self.source, self.copy, self.model = source, copy, source.model

    def begin(self, *options: object) -> subprocess.Popen[str]:
        return self.source.begin("mirror", "--model", self.model, "--to", self.copy.path, *options)

    def mirror(self, *options: object) -> Reply:
        return finish(self.begin(*options))

    def reversed(self) -> "Regions":
        return Regions(self.copy, self.source)

    @contextlib.contextmanager
    def following(self, *options: object) -> Iterator[subprocess.Popen[str]]:
        with self.begin("--follow", *options) as process:
            try:
                yield process
            finally:
                process.kill()

    def is_current(self) -> bool:
        copied = current(self.copy).get("source", {})
        return bool(copied.get("version") == current(self.source)["version"])

    def assert_equal(self) -> None:
        theirs, ours = current(self.source), current(self.copy)
        assert ours["source"] == {"cluster": name_of(self.source), "version": theirs["version"]}
        for field in ("checksums", "meta", "label"):
            assert ours[field] == theirs[field]
        shapes = [{name: (t["dim"], t["dtype"]) for name, t in v["tables"].items()} for v in (theirs, ours)]
        assert shapes[0] == shapes[1]

    def moves(self, *options: object) -> tuple[int, int]:
        """Mirrors once, and gives the rows and the deletes that crossed."""
        moved = self.mirror(*options).json()
        self.assert_equal()
        return moved["rows"], moved["deletes"]


def versions(cluster: Cluster) -> list[dict[str, Any]]:
    reply = cluster.ask("versions")
    return [] if reply.code == "not_found" else list(reply.json())


def current(cluster: Cluster) -> dict[str, Any]:
    return max(
        (each for each in versions(cluster) if not each["held"]), key=lambda v: v["version"], default={}
    )


def name_of(cluster: Cluster) -> str:
    return str(cluster.status()["cluster"].partition("/")[0])


@pytest.fixture(scope="module")
def clusters(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Cluster]]:
    both = [Cluster(tmp_path_factory.mktemp(name)) for name in ("source", "copy")]
    try:
        for cluster, shards in zip(both, (2, 3), strict=True):
            cluster.up("--shards", shards, "--routers", 1, "--router-threads", 1)
        both[0].configure({"controller": "retire_after_s = 1"})
        yield both
    finally:
        for cluster in both:
            cluster.remove()


@pytest.fixture
def regions(clusters: list[Cluster], request: pytest.FixtureRequest) -> Regions:
    for cluster in clusters:
        cluster.model = request.node.name.removeprefix("test_")[:50]
    return Regions(*clusters)


def test_the_copy_follows_every_kind_of_version(regions: Regions) -> None:
    source, copy = regions.source, regions.copy
    tables = {"user": new_rows(range(1000), WIDE), "geo": new_rows(range(50))}
    first = source.publish(tables, "--meta", "step=1", "--meta", "gone=soon", "--label", "first")
    assert regions.moves() == (1050, 0)
    copy.assert_serves(current(copy)["version"], tables)
    assert current(copy)["shards"] == 3

    before = current(copy)["version"]
    assert regions.moves() == (0, 0)
    assert current(copy)["version"] == before

    patch = new_rows(range(990, 1010), WIDE)
    source.ask(
        "publish", "--delta", "--meta", "step=2", source.folder({"user": patch}, {"user": [1, 2]})
    ).json()
    assert regions.moves() == (20, 2)
    patched = {key: row for key, row in (tables["user"] | patch).items() if key not in (1, 2)}
    copy.assert_serves(current(copy)["version"], {"user": patched}, gone=[1, 2])

    source.ask("rollback", "--to", first).json()
    assert regions.moves() == (12, 10)

    # A rebuild moves only what it changed, and its metadata replaces the old.
    tables["user"] |= new_rows(range(100), WIDE)
    source.publish(tables, "--meta", "step=3")
    assert regions.moves() == (100, 0)
    source.publish(tables, "--meta", "step=4")
    assert regions.moves() == (0, 0)

    tables = {"user": new_rows(range(10), 32), "geo": new_rows(range(50))}
    source.publish(tables, "--allow-shrink", "--allow-reshape")
    assert regions.moves() == (60, 0)
    source.publish({"user_2": tables["geo"]}, "--drop", "geo", "--allow-similar-names")
    assert regions.moves() == (50, 0)
    copy.assert_serves(current(copy)["version"], {"user": tables["user"], "user_2": tables["geo"]})

    source.publish({"user": new_rows(range(10), 32)}, "--hold")
    assert regions.moves() == (0, 0)
    source.ask("publish", "--drop", "user", "--drop", "user_2").json()
    assert regions.moves() == (0, 0)
    assert current(copy)["tables"] == {}


def test_either_side_may_change_its_plan(regions: Regions) -> None:
    source, copy = regions.source, regions.copy
    source.publish(
        {"user": new_rows(range(1000), WIDE), "geo": new_rows(range(9), WIDE)}, "--lanes", 2, "--whole-lanes"
    )
    assert regions.moves() == (1009, 0)
    copy.ask("rebalance", "--lanes", 3, "--whole-lanes").json()
    source.publish({"user": new_rows(range(5), WIDE)}, "--delta")
    assert regions.moves() == (5, 0)
    source.ask("rebalance", "--lanes", 1).json()
    source.publish({"user": new_rows(range(7), WIDE)}, "--delta")
    assert regions.moves() == (7, 0)


def test_after_its_base_has_retired_only_changed_rows_cross(regions: Regions) -> None:
    source = regions.source
    base = source.publish({"user": new_rows(range(5000), WIDE), "geo": new_rows(range(5000), WIDE)})
    regions.mirror().json()
    for start in (0, 10, 4995):
        folder = source.folder(
            {"user": new_rows(range(start, start + 10), WIDE)}, {"user": [100 + start // 10]}
        )
        source.ask("publish", "--delta", folder).json()
    assert eventually(lambda: base not in [each["version"] for each in versions(source)])
    assert regions.moves() == (30, 3)


def test_without_a_base_a_sample_shows_which_large_tables_to_send_whole(regions: Regions) -> None:
    rows = np.random.default_rng(1).integers(0, 256, (40_000, 1024), np.uint8)
    sheaf.publish(regions.copy.path, {"kept": rows, "new": rows}, model=regions.model)
    few = rows.copy()
    few[:4000] += 1  # the whole first chunk
    most = rows + 1
    most[::10] -= 1
    sheaf.publish(regions.source.path, {"kept": few, "new": most}, model=regions.model)
    assert regions.moves("--overwrite") == (4000 + 40_000, 0)


def test_a_model_with_no_tables_is_copied(regions: Regions) -> None:
    regions.source.publish({"user": new_rows(range(5))})
    regions.source.ask("publish", "--drop", "user").json()
    assert regions.moves() == (0, 0)


def test_numbered_rows_stay_numbered(regions: Regions) -> None:
    rows = np.ones((10, 4), np.float32)
    sheaf.publish(regions.source.path, {"t": rows}, model=regions.model)
    regions.mirror().json()
    sheaf.publish(regions.copy.path, {"t": rows}, model=regions.model)


def test_anothers_changes_are_overwritten_only_when_told(regions: Regions) -> None:
    source, copy = regions.source, regions.copy
    tables = {"user": new_rows(range(1000), WIDE)}
    source.publish(tables)
    copy.publish({"own": new_rows(range(5))})
    assert_refused(regions.mirror(), "conflict", "not published by a mirror", "--overwrite")
    assert regions.moves("--overwrite") == (1000, 0)

    with regions.following() as follower:
        own = copy.publish({"user": new_rows([3, 2000], WIDE)}, "--delta", "--base", current(copy)["version"])
        assert_refused(finish(follower), "conflict", f"version {own} ", "--overwrite")
    assert "source" not in current(copy)
    assert regions.moves("--overwrite") == (1, 1)
    copy.assert_serves(own + 1, tables, gone=[2000])
    # This writer's last delta was withdrawn.
    assert_refused(
        copy.ask("publish", "--delta", copy.folder({"user": new_rows([4], WIDE)})), "conflict", "--base"
    )


def test_failing_over_and_back_needs_no_overwrite_if_nothing_is_lost(regions: Regions) -> None:
    east, west, back = regions.source, regions.copy, regions.reversed()
    east.publish({"user": new_rows(range(1000), WIDE)})
    regions.mirror().json()
    before = current(east)["version"]
    assert back.mirror().json()["version"] == before  # two mirrors that face each other make no versions

    west.publish({"user": new_rows([1], WIDE)}, "--delta", "--base", current(west)["version"])
    assert back.moves() == (1, 0)
    east.publish({"user": new_rows([2], WIDE)}, "--delta", "--base", current(east)["version"])
    assert regions.moves() == (1, 0)

    for cluster in (east, west):
        cluster.publish({"user": new_rows([3], WIDE)}, "--delta", "--base", current(cluster)["version"])
    assert_refused(regions.mirror(), "conflict", "--overwrite")
    assert_refused(back.mirror(), "conflict", "--overwrite")


def test_a_delta_that_the_source_never_took_needs_a_base_on_the_copy(regions: Regions) -> None:
    source, copy = regions.source, regions.copy
    source.publish({"user": new_rows(range(10)), "geo": new_rows(range(10))})
    delta = ("--delta", "--key", "g1", source.folder({"user": new_rows([1])}))
    base = regions.mirror().json()["version"]
    assert_refused(copy.ask("publish", *delta), "conflict", "is a copy", f"--base {base}")
    copy.publish({"geo": new_rows([1])}, "--delta", "--base", base)
    assert_refused(copy.ask("publish", *delta), "conflict", "--base")


# With 20, the mirror must ask for more keys than its watch gives.
@pytest.mark.parametrize("later", [1, 20])
def test_a_delta_that_is_retried_on_the_copy_undoes_no_later_one(regions: Regions, later: int) -> None:
    source, copy = regions.source, regions.copy
    source.model = copy.model = regions.model = f"retried-after-{'x' * later}"
    rows = new_rows(range(10))
    source.publish({"user": rows})
    regions.mirror().json()
    keyed = ("--delta", "--key", "g1", source.folder({"user": new_rows([1])}))
    keyless = ("--delta", source.folder({"user": new_rows([2])}))

    def send_arrays(cluster: Cluster, value: int) -> int:
        tables = {"user": ([3], np.full((1, 4), value, np.float32))}
        return sheaf.publish(cluster.path, tables, delta=True, key=f"arrays-{value}", model=regions.model)

    for delta in (keyed, keyless):
        source.ask("publish", *delta).json()
    for value in range(later):
        send_arrays(source, value)
    source.publish({"user": (last := new_rows([1, 2, 3]))}, "--delta")
    base = regions.mirror().json()["version"]

    assert copy.ask("publish", *keyed).json()["version"] == base
    assert_refused(copy.ask("publish", "--base", base, *keyless), "conflict", "would undo")
    own = copy.publish({"user": (first := new_rows([4]))}, "--delta", "--base", base)
    assert copy.ask("publish", *keyed).json()["version"] == send_arrays(copy, 0) == base
    assert_refused(copy.ask("publish", *keyless), "conflict", "would undo")
    copy.assert_serves(own, {"user": rows | last | first})


def test_an_erasure_names_a_successor_that_is_a_copy_until_its_source_has_erased(regions: Regions) -> None:
    source, copy = regions.source, regions.copy
    rows = new_rows(range(10))

    def erase(cluster: Cluster, day: int, *words: str) -> Reply:
        return cluster.ask("erase", "--model", f"daily-{day}", *words, "user=1")

    for day, cluster in enumerate((copy, source, copy), 1):
        source.model = copy.model = regions.model = f"daily-{day}"
        version = cluster.publish({"user": rows})
        if cluster is source:
            regions.mirror().json()
    assert_refused(erase(copy, 1), "conflict", "done in model daily-1", f"daily-2 (from {name_of(source)})")
    erased = current(copy)["version"]
    assert erased > version
    del rows[1]
    copy.assert_serves(erased, {"user": rows}, gone=[1])

    erase(source, 2).json()
    regions.model = "daily-2"
    regions.mirror().json()
    assert [each["model"] for each in erase(copy, 1).json()["successors"]] == ["daily-3"]
    lifted = erase(copy, 1, "--lift")
    assert lifted.code == "ok"
    assert "daily-2 is a copy" in lifted.err


def test_erasures_are_made_at_the_source_and_outlast_a_fail_over(regions: Regions) -> None:
    source, copy = regions.source, regions.copy
    tables = {"user": new_rows(range(100), WIDE)}

    def assert_copy_lacks(*gone: int) -> None:
        rows = {key: row for key, row in tables["user"].items() if key not in gone}
        copy.assert_serves(current(copy)["version"], {"user": rows}, gone=gone)

    def erase(cluster: Cluster, *words: str) -> Reply:
        return cluster.ask("erase", "--model", regions.model, *words)

    source.publish(tables)
    erase(source, "user=1,2").json()
    assert regions.moves() == (98, 0)
    assert_refused(erase(copy, "user=3"), "invalid_argument", "erase on the source")
    erase(source, "user=3").json()
    assert regions.moves() == (0, 1)
    erase(source, "user=500").json()  # It changes only the list.
    assert regions.moves() == (0, 0)
    erase(source, "--lift", "user=2").json()
    source.publish(tables)
    assert regions.moves() == (1, 0)
    assert_copy_lacks(1, 3)

    tables["user"] |= new_rows([500], WIDE)
    copy.publish(tables)
    erase(copy, "user=4").json()
    assert_copy_lacks(1, 3, 4, 500)
    assert_refused(regions.mirror("--overwrite"), "conflict", "erase them on the source first")
    erase(source, "user=4").json()
    assert regions.moves("--overwrite") == (0, 0)


def test_a_floor_in_the_sources_terms_refuses_older_content(regions: Regions) -> None:
    source, copy = regions.source, regions.copy
    name = name_of(source)
    first = source.publish({"user": new_rows([1])})
    regions.mirror().json()
    row = new_rows([1])
    second = source.publish({"user": row}, "--delta")

    def lookup(cluster: Cluster, floor: str) -> Reply:
        return cluster.lookup({"user": [1]}, *DEADLINE, "--min-source", floor)

    assert lookup(copy, f"{name}:{first}").code == lookup(source, f"{name}:{second}").code == "ok"
    assert_refused(lookup(copy, f"{name}:{second}"), "version_unavailable", f"is {name}:{first}")
    assert_refused(lookup(copy, "elsewhere:1"), "version_unavailable", "elsewhere:1")
    assert_refused(lookup(copy, "17"), "invalid_argument", "CLUSTER:N")

    with (
        sheaf.Client(source.path, model=regions.model) as near,
        sheaf.Client(copy.path, model=regions.model) as far,
    ):

        def read(client: sheaf.Client) -> bytes | None:
            with contextlib.suppress(sheaf.VersionUnavailableError):
                return client.lookup({"user": [1]}, deadline_ms=20_000)["user"].tobytes()
            return None

        assert read(far) not in (None, read(near))
        assert (far.source_floor, near.source_floor) == (f"{name}:{first}", f"{name}:{second}")
        far.require_source(near.source_floor)
        assert read(far) is None
        with pytest.raises(sheaf.VersionUnavailableError):
            far.describe()
        regions.mirror().json()
        assert read(far) == row[1]

        # It holds after the copy has taken over.
        own = copy.publish({"user": new_rows([1])})
        assert lookup(copy, f"{name}:{second}").json()["version"] == own
        assert far.describe().version == own
        assert far.source_floor == f"{name_of(copy)}:{own}"


@pytest.mark.parametrize("path", ["routers", "direct"])
def test_an_idle_client_that_fails_over_is_not_refused_by_a_copy_that_is_current(
    regions: Regions, path: Literal["routers", "direct"]
) -> None:
    """Its view is as old as its last poll. Every other version brings a table that the last one lacks."""
    source, copy = regions.source, regions.copy
    model = regions.model = source.model = copy.model = f"idle-{path}"
    source.publish({"t0": new_rows([1])})
    regions.mirror().json()
    name = name_of(source)
    with sheaf.Client(copy.path, model=model, path=path) as far:
        for step in range(1, 7):
            table, row = f"t{step // 2}", new_rows([1])
            version = source.publish({table: row})
            regions.mirror().json()
            far.require_source(f"{name}:{version}")
            assert far.lookup({table: [1]}, deadline_ms=20_000)[table].tobytes() == row[1]


def test_several_mirrors_share_a_large_version_and_outlive_one_of_theirs(regions: Regions) -> None:
    source, copy = regions.source, regions.copy
    rows = np.random.default_rng(1).integers(0, 256, (140_000, 1024), np.uint8)
    sheaf.publish(source.path, {"user": rows, "geo": rows[:100]}, model=regions.model)
    with regions.begin() as doomed:
        assert doomed.stderr
        assert any("in 5 parts" in line for line in doomed.stderr)
        doomed.kill()
    others = [regions.begin("--streams", 1) for _ in range(3)]
    made = {finish(process).json()["version"] for process in others}
    regions.assert_equal()
    assert [each["version"] for each in versions(copy)] == list(made)


def test_a_follower_exports_its_lag(regions: Regions) -> None:
    source = regions.source
    with regions.following("--http", "127.0.0.1:0") as follower:
        assert follower.stderr
        (url,) = re.findall(r"http://\S+", follower.stderr.readline())
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def metric(name: str) -> float:
            with opener.open(url, timeout=PATIENCE_S) as page:
                (value,) = re.findall(rf'(?m)^sheaf_mirror_{name}{{model="\S+"}} (\S+)', page.read().decode())
            return float(value)

        source.publish({"user": new_rows(range(100))})
        for _ in range(3):
            newest = source.publish({"user": new_rows(range(5))}, "--delta")
        assert eventually(lambda: metric("copied_version") == metric("source_version") == newest)
        regions.assert_equal()

        controllers = source.names("controller")
        source.signal(signal.SIGSTOP, *controllers)
        try:
            assert eventually(lambda: metric("lag_seconds") > 3)
        finally:
            source.signal(signal.SIGCONT, *controllers)
        assert eventually(lambda: metric("lag_seconds") < 3)
        follower.terminate()
        assert finish(follower).json()["source"]["version"] == newest


def test_mistakes_are_refused(regions: Regions, tmp_path: Path) -> None:
    source = regions.source
    assert_refused(regions.mirror(), "not_found", "the source", "no version")
    source.publish({"user": new_rows(range(10))})
    assert_refused(Regions(source, source).mirror(), "invalid_argument", "same cluster")
    assert_refused(regions.mirror("--streams", 0), "invalid_argument", "streams")
    assert Regions(source, Cluster(tmp_path, regions.model)).mirror("--follow").code != "ok"
