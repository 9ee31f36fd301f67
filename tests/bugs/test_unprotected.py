"""What a certificate's rights do not guard."""

import contextlib
import os
import urllib.request
from collections.abc import Iterable, Iterator
from pathlib import Path

import pytest

from tests.bugs.support import StillBrokenError, must_hold
from tests.checker.service import eventually
from tests.scenarios.support import Cluster, new_rows


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="models have no quotas")
def test_one_models_publisher_leaves_room_for_anothers_rebuild(unstarted: Cluster) -> None:
    unstarted.up("--shards", 1, "--routers", 0)
    unstarted.configure({"shard": "memory_limit_bytes = 40_000_000"})
    unstarted.publish({"t": new_rows(range(2000), 4096)})
    unstarted.ask("publish", "--model", "greedy", unstarted.folder({"t": new_rows(range(6500), 4096)}))
    rebuild = unstarted.ask("publish", unstarted.folder({"t": new_rows(range(2000), 4096)}))
    assert rebuild.code in ("ok", "no_space"), rebuild.err
    must_hold(rebuild.code == "ok", rebuild.err)


def modes_of(files: Iterable[Path]) -> Iterator[int]:
    for file in files:
        with contextlib.suppress(FileNotFoundError):  # A node renames its records into place.
            yield file.stat().st_mode


def test_other_users_of_the_machine_can_read_no_row_key_or_log(unstarted: Cluster) -> None:
    former = os.umask(0)
    try:
        unstarted.up("--shards", 1, "--routers", 0)
    finally:
        os.umask(former)
    unstarted.publish({"secret": new_rows([1], 64)})
    for pattern in "data/shard-*/*", "certs/**/*.key", "logs/*":
        assert {mode & 0o007 for mode in modes_of(unstarted.path.glob(pattern))} == {0}, pattern


@pytest.mark.xfail(strict=True, raises=StillBrokenError, reason="neither HTTP nor the disk is encrypted")
def test_without_a_certificate_no_name_or_row_can_be_read(unstarted: Cluster) -> None:
    unstarted.up("--shards", 1, "--routers", 0)
    unstarted.publish({"secret": (rows := new_rows([1], 64))})
    leader = unstarted.processes()[unstarted.status()["leader"]]["http_address"]
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def shows_name() -> bool:
        with direct.open(f"http://{leader}/metrics") as page:
            return b"secret" in page.read()

    shows_row = any(rows[1] in file.read_bytes() for file in unstarted.path.glob("data/*/segment-*"))
    must_hold(not shows_row and not eventually(shows_name, 10), "a row or a table's name was in plain text")
