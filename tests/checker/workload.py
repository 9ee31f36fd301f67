"""What is published and asked for. Rows are pure functions of a change, so a record need not hold them."""

import functools
import random
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

Ids = NDArray[np.uint64]
Places = NDArray[np.intp]  # positions in a table's list of IDs
Rows = NDArray[np.uint8]
Fingerprints = NDArray[np.uint64]
Shape = tuple[int, str]  # dimension and element type

ELEMENT_TYPES = ("float32", "float16", "bfloat16", "int8", "uint8")  # in the order of their numbers
NUMPY_TYPES = {"float32": "<f4", "float16": "<f2", "bfloat16": "V2", "int8": "i1", "uint8": "u1"}

# The first IDs of each table are asked for most, and each change rewrites or deletes many of them.
HOT_IDS = 40
EDGE_IDS = (0, 1, 2**64 - 1, 2**63, 2**63 - 1, 2**32, 2**32 + 1, 2**32 - 1)
MIXED_REQUESTS = 192
SIDE_REQUESTS = 16
ONE_ZERO_ROW_IN = 8
SWEEP_FEATURE_IDS = 10_000


@dataclass(frozen=True)
class Table:
    size: int  # how many IDs it may ever have; about four in five have a row
    shapes: tuple[Shape, ...]


# A cache holds one row in 1,000, so `items` makes room for all the hot IDs. In its widest shape, a shard's
# segment is large enough to skip the page cache.
TABLES = {
    "items": Table(280_000, ((8, "float16"), (5, "float32"), (32, "float32"))),
    "users": Table(20_000, ((4, "float32"), (16, "bfloat16"), (64, "uint8"))),
    "tiny": Table(60, ((3, "int8"), (1, "uint8"))),
    "seasonal": Table(3_000, ((6, "float16"), (7, "int8"))),
    "wide": Table(24, ((16_384, "float32"), (65_536, "uint8"))),  # the widest rows that there are
}
PASSING_TABLE = "seasonal"  # is added and dropped
SIDE_MODEL = "side"  # has tables of the same names as the default model's, and other rows
SIDE_TABLES = ("users", "tiny")


def mix(values: Ids) -> Ids:
    """SplitMix64's finaliser."""
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))


@functools.cache
def ids_of(table: str) -> Ids:
    """Tables share their IDs, and IDs come in pairs that differ only in the upper half."""
    ids = mix(np.arange(1, TABLES[table].size + 1, dtype=np.uint64))
    ids[1::2] = ids[::2] ^ np.uint64(1 << 47)
    ids[: len(EDGE_IDS)] = EDGE_IDS
    return ids


@functools.cache
def lasting_places(table: str) -> Places:
    """The IDs that have a row in every version of the table."""
    return np.arange(len(EDGE_IDS), TABLES[table].size, 3)


def row_bytes(shape: Shape) -> int:
    return shape[0] * np.dtype(NUMPY_TYPES[shape[1]]).itemsize


def digest(ids: Ids, hashes: Fingerprints) -> int:
    """Of a table's IDs and their rows' fingerprints, in any order."""
    return int(mix(mix(ids) + hashes).sum())


def fingerprints(rows: Rows) -> Fingerprints:
    """64 bits for each row, as read_log.cc makes them: the sum of its words, each mixed with its place."""
    words = np.pad(rows, ((0, 0), (0, -rows.shape[1] % 8))).view(np.uint64)
    places = np.arange(1, words.shape[1] + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return np.asarray(mix(words + places).sum(axis=1))


@dataclass(frozen=True)
class Change:
    """What one publish does to one table."""

    table: str
    mode: Literal["replace", "patch", "delete", "drop", "erase", "lift"]  # "delete": a patch with no upserts
    shape: Shape
    salt: int
    keeps_ids: bool = False  # a patch that neither adds an ID nor deletes one, which nodes may apply in place

    def _draws(self) -> Ids:
        return mix(ids_of(self.table) ^ np.uint64(self.salt))

    def _places(self, hot: range, cold: range) -> Places:
        percent = self._draws() % np.uint64(100)
        chosen = (percent >= cold.start) & (percent < cold.stop)
        chosen[:HOT_IDS] = (percent[:HOT_IDS] >= hot.start) & (percent[:HOT_IDS] < hot.stop)
        return np.flatnonzero(chosen)

    def upserts(self) -> Places:
        if self.mode == "replace":
            return np.union1d(self._places(hot=range(70), cold=range(70)), lasting_places(self.table))
        if self.keeps_ids:
            return np.intersect1d(self._places(hot=range(90), cold=range(12)), lasting_places(self.table))
        return self._places(hot=range(70), cold=range(4)) if self.mode == "patch" else np.empty(0, np.intp)

    def deletes(self) -> Places:
        if self.mode in ("patch", "delete") and not self.keeps_ids:
            return np.setdiff1d(
                self._places(hot=range(80, 100), cold=range(99, 100)), lasting_places(self.table)
            )
        return np.empty(0, np.intp)

    def named(self) -> Places:
        """By an erasure or a lift. Lifts name more, so that most hot IDs have rows."""
        share = 10 if self.mode == "erase" else 60
        return np.union1d(self._places(hot=range(share), cold=range(share // 5)), [self.salt % len(EDGE_IDS)])

    def rows(self, places: Places) -> Rows:
        """Any bits, NaNs included. Some rows are all zeros, and differ from missing ones only in status."""
        draws = self._draws()[places]
        width = row_bytes(self.shape)
        words = mix(np.add.outer(draws, np.arange(1, width // 8 + 2, dtype=np.uint64)))
        words[(draws >> np.uint64(32)) % np.uint64(ONE_ZERO_ROW_IN) == 0] = 0
        return np.ascontiguousarray(words.view(np.uint8)[:, :width])

    def write(self, folder: Path, part: int = 0, parts: int = 1, spoiled: bool = False) -> None:
        """`spoiled` inverts every bit of the rows, for a part that will be written again."""
        if self.mode == "drop":
            return
        folder /= self.table
        folder.mkdir(parents=True)
        ids = ids_of(self.table)
        if self.mode != "delete":
            places = self.upserts()[part::parts]
            np.save(folder / "ids.npy", ids[places].view(np.int64 if self.salt % 2 else np.uint64))
            rows = ~self.rows(places) if spoiled else self.rows(places)
            np.save(folder / "vectors.npy", rows.view(NUMPY_TYPES[self.shape[1]]))
        if self.mode != "replace":
            np.save(folder / "deleted.npy", ids[self.deletes()[part::parts]])


Request = list[tuple[str, Places]]  # one entry for each feature


@functools.cache
def requests() -> list[Request]:
    """One sweep of each whole table, then the mix that rankers draw from, then that of the side model."""
    draw = random.Random(1).random  # the only method whose sequence Python promises to keep

    def feature(table: str, length: int) -> tuple[str, Places]:
        size = TABLES[table].size
        limits = [min(HOT_IDS, size) if draw() < 0.5 else size for _ in range(length)]
        return table, np.array([int(draw() * limit) for limit in limits], np.intp)

    def mixed(index: int) -> Request:
        if index % 16 == 0:  # can be answered by a cache alone
            return [("items", np.array([int(draw() * HOT_IDS) for _ in range(3)], np.intp))]
        if index % 96 == 2:  # as large as a ranker's, so that direct calls pay
            return [feature(table, 100) for table in ("items", "users", "tiny", "users") * 10]
        request = [feature("items", int(draw() * 54)), feature("tiny", int(draw() * 4))]
        request += [feature("users", int(draw() * 56)), feature("items", 1 + int(draw() * 10))]
        if index % 32 == 3:  # up to more than one call holds
            request.append(feature("wide", 1 + int(draw() * 36)))
        return [feature(PASSING_TABLE, 10), *request] if index % 8 == 1 else request

    def sweep(table: str) -> Request:
        places = np.arange(TABLES[table].size)
        return [(table, part) for part in np.split(places, places[SWEEP_FEATURE_IDS::SWEEP_FEATURE_IDS])]

    rankers = [mixed(index) for index in range(MIXED_REQUESTS)]
    side = [[feature(table, 1 + int(draw() * 20)) for table in SIDE_TABLES] for _ in range(SIDE_REQUESTS)]
    return [sweep(table) for table in TABLES] + rankers + side


def kind_of(request: int) -> str:
    return "sweep" if request < len(TABLES) else "mix" if request < len(TABLES) + MIXED_REQUESTS else "side"


def write_requests(path: Path) -> None:
    """In the form that reader.cc loads."""

    def words(index: int, request: Request) -> Iterable[object]:
        room = sum(len(places) * max(map(row_bytes, TABLES[table].shapes)) for table, places in request)
        yield from (kind_of(index), room, len(request))
        for table, places in request:
            yield from (table, len(places), *ids_of(table)[places].tolist())

    path.write_text("".join(" ".join(map(str, words(*entry))) + "\n" for entry in enumerate(requests())))
