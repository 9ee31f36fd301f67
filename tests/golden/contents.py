"""What was published to the stored clusters of format*.tar.xz. Like those files, this never changes."""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from tests.scenarios.support import Table, Tables, save

ARCHIVES = {number: Path(__file__).with_name(f"format{number}.tar.xz") for number in (1, 2)}
# In the archive, beside the cluster's folder.
ETCD_CATALOG = "etcd-catalog"
CATALOG_KEY = "/sheaf/catalog"

# Each table's type and row size. Rows of up to 128 bytes, up to 240 and beyond are hashed by different code.
SHAPES = {"item": ("i1", 260), "old": ("u1", 1), "tag": ("<f2", 14), "user": ("<f4", 8)}


def rows(table: str, ids: Iterable[int], edition: int) -> Table:
    return {i: hashlib.shake_128(f"{table} {i} {edition}".encode()).digest(SHAPES[table][1]) for i in ids}


@dataclass(frozen=True)
class Publish:
    options: tuple[str, ...]
    upserts: Tables
    deletes: dict[str, list[int]] = field(default_factory=dict)

    def write(self, folder: Path) -> Path:
        for name, table in self.upserts.items():
            save(folder / name, table, dtype=SHAPES[name][0])
        for name, ids in self.deletes.items():
            (folder / name).mkdir(parents=True, exist_ok=True)
            np.save(folder / name / "deleted.npy", np.array(ids, np.uint64))
        return folder

    def applied_to(self, base: Tables) -> Tables:
        return {
            name: {
                i: row
                for i, row in (table | self.upserts.get(name, {})).items()
                if i not in self.deletes.get(name, ())
            }
            for name, table in base.items()
        }


# By the version that each made. Version 3 is a rebalance, and 6 a rollback to 4.
PUBLISHES = {
    1: Publish(
        ("--key", "first", "--label", "überall", "--lanes", "2"),
        {
            "item": rows("item", range(1000, 1024), 1),
            "old": rows("old", range(10), 1),
            "tag": rows("tag", range(245), 1),
            "user": rows("user", [*range(0, 2970, 3), 2**63, 2**64 - 1], 1),
        },
    ),
    2: Publish(
        ("--key", "second", "--delta", "--drop", "old"),
        {"user": rows("user", range(0, 40, 2), 2), "tag": rows("tag", [3, 300], 2)},
        {"user": [3, 9, 2**63]},
    ),
    4: Publish(
        ("--key", "fourth", "--delta"),
        {"user": rows("user", [9, 12, 700], 4), "tag": rows("tag", [4], 4)},
        {"item": [1001, 1002], "tag": [0]},
    ),
    5: Publish(("--key", "fifth", "--delta", "--base", "4"), {"user": rows("user", range(30), 5)}),
}
REBALANCE = ("--key", "third", "--lanes", "3")
ROLLBACK = ("--key", "sixth", "--to", "4")

# One part of two was written to a draft, which was still open when the cluster stopped.
OPEN_DRAFT_KEY = "open"
OPEN_PART = Publish((), {"user": rows("user", range(800, 820), 7)})

_first = PUBLISHES[1].upserts
_third = PUBLISHES[2].applied_to({name: table for name, table in _first.items() if name != "old"})
_fourth = PUBLISHES[4].applied_to(_third)
RETAINED = {1: _first, 3: _third, 5: PUBLISHES[5].applied_to(_fourth), 6: _fourth}
