"""Drafts: versions written in chunks, by one process or by many."""

import contextlib
import dataclasses
import functools
import os
import weakref
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, TypeAlias, TypedDict, Unpack

from sheaf import _native
from sheaf._arrays import ArrayLike, ElementType, about, as_ids, as_rows, check_matrix, element_type_number
from sheaf._mapped_files import MappedFile, is_read_only_map
from sheaf._sources import Arrays, reader_of
from sheaf.errors import InvalidArgumentError, SheafError

Cluster: TypeAlias = str | os.PathLike[str]

DEFAULT_MODEL = "default"
_DEFAULT_PATIENCE_MS = 30_000


@dataclasses.dataclass(frozen=True)
class Replace:
    """The rows written become the whole table, which need not exist yet.

    Given how many different IDs all parts will write as `rows`, a version that does not fit is refused before
    the upload, and the table can be placed for a lower fan-out. A commit with another count fails, unless
    `rows_are_estimate`. 0 means unknown.
    """

    dim: int
    dtype: ElementType
    rows: int = 0
    rows_are_estimate: bool = False


@dataclasses.dataclass(frozen=True)
class Patch:
    """The rows written are added or overwritten, and the deleted IDs removed."""

    rows: int = 0
    rows_are_estimate: bool = False


@dataclasses.dataclass(frozen=True)
class Drop:
    """The table is removed."""


Change: TypeAlias = Replace | Patch | Drop


class PublishOptions(TypedDict, total=False):
    """The keywords that every way of publishing takes."""

    key: str  # names the publish, so that repeating it never applies it twice; by default random
    model: str  # its first publish makes it; by default "default"
    like: str | None  # a new model's predecessor; by default the newest whose name differs only in digits
    hold: bool  # the version is not made current, and is read only by its number until it is promoted
    meta: Mapping[str, str]  # for readers; added to the current version's, unless every table is replaced
    label: str
    base: int | None  # publish only if no table that it touches has changed since this version
    writer: str  # each must name a base once after a rollback; by default each process is one
    min_copies: int | None  # 2: wait for no repair; 3: fail rather than settle for two copies
    retire_early: bool  # if the nodes lack room, first retire the version that the commit would
    allow_shrink: bool  # let it remove most of a table's rows, or both files and rows
    allow_reshape: bool  # let it change a table's dimension or element type
    allow_numbering: bool  # let rows without IDs replace a table that has IDs
    allow_similar_names: bool  # let it add "module.user" beside a served "user"
    lanes: int | None  # fixes the plan's lane count, if every table is replaced; 0 frees it again
    whole_lanes: bool  # with `lanes`: each holds every table, so that lookups need no router
    shards: int | None  # a new shard count, if every table is replaced; it needs the admin right
    replay_since: int | None  # a rebuild keeps what deltas have changed since this retained version
    patience_ms: float  # how long to wait for a leader, or for enough replicas; by default 30 s


def native_target(
    cluster: Cluster, model: str = DEFAULT_MODEL, patience_ms: float = _DEFAULT_PATIENCE_MS
) -> "_native.Target":
    return str(Path(cluster).absolute()), model, patience_ms


def native_options(
    cluster: Cluster, options: Mapping[str, Any]
) -> tuple["_native.Target", "_native.OptionFields"]:
    """The cluster and the PublishOptions, as the C++ library takes them."""
    if unknown := options.keys() - PublishOptions.__optional_keys__:
        raise TypeError(f"unexpected keyword argument {min(unknown)!r}")
    meta = dict(options.get("meta", {}))
    if not all(isinstance(text, str) for pair in meta.items() for text in pair):
        raise TypeError("meta maps strings to strings")
    if (min_copies := options.get("min_copies")) not in (None, 2, 3):
        raise InvalidArgumentError(f"min_copies is 2 or 3, not {min_copies!r}")
    fields = (
        options.get("key", ""),
        options.get("label", ""),
        options.get("base"),
        options.get("allow_shrink", False),
        options.get("allow_reshape", False),
        options.get("allow_numbering", False),
        options.get("allow_similar_names", False),
        options.get("hold", False),
        meta,
        options.get("like") or "",
        options.get("writer", ""),
        min_copies or 0,
        options.get("retire_early", False),
        options.get("lanes"),
        options.get("whole_lanes", False),
        options.get("shards") or 0,
        options.get("replay_since"),
    )
    patience_ms = options.get("patience_ms", _DEFAULT_PATIENCE_MS)
    return native_target(cluster, options.get("model", DEFAULT_MODEL), patience_ms), fields


def native_table(name: str, change: Change) -> "_native.TableFields":
    """The fields of the C++ TableSpec."""
    match change:
        case Replace(dim, dtype, rows, estimate):
            with about(f"table {name!r}"):
                return name, 0, dim, element_type_number(dtype), rows, estimate
        case Patch(rows, estimate):
            return name, 1, 0, 0, rows, estimate
        case Drop():
            return name, 2, 0, 0, 0, False
    raise InvalidArgumentError(f"table {name!r} needs a Replace, a Patch or a Drop, not {change!r}")


class PartWriter:
    """Streams one part of a draft to the shard nodes. It keeps no reference to the caller's arrays.

    An ID may be written more than once, in any parts, only with the same bytes, and may not be both
    written and deleted. Otherwise the commit fails.
    """

    def __init__(self, part: _native.Part) -> None:
        self._part: _native.Part | None = part
        self._spoilt_by = ""
        self._maps = weakref.WeakKeyDictionary[object, tuple[MappedFile, _native.Input]]()

    def write(
        self, table: str, ids: ArrayLike, vectors: ArrayLike, *, dtype: ElementType | None = None
    ) -> None:
        """Writes `vectors[i]` as the row of `ids[i]`. Blocks while the nodes are behind.

        The vectors must already have the table's element type. `dtype` says that 2-byte integers hold the
        bits of bfloat16 or float16 values, or that uint8 holds packed rows of a row-wise type.
        """
        has_sent = False
        try:
            with self._reading(ids, vectors):
                for plain_ids, rows, dim, element_type in self._pieces(table, ids, vectors, dtype):
                    self._open().write(table, plain_ids, rows, dim, element_type_number(element_type))
                    has_sent = True
        except BaseException as error:
            if has_sent:  # Those rows cannot be taken back.
                self._spoilt_by = str(error) or type(error).__name__
            raise

    def delete(self, table: str, ids: ArrayLike) -> None:
        """Removes rows in a Patch. An ID that has no row is fine."""
        with self._reading(ids):
            self._open().delete(table, as_ids(reader_of(ids, self._file_of)(ids)))

    def _pieces(
        self, table: str, ids: ArrayLike, vectors: ArrayLike, dtype: ElementType | None
    ) -> Iterator[tuple[ArrayLike, ArrayLike, int, ElementType]]:
        plain_ids = as_ids(reader_of(ids, self._file_of)(ids))
        if is_read_only_map(vectors):
            mapped = Arrays(table, (plain_ids, vectors), dtype, self._file_of)
            yield from ((some, rows, mapped.dim, mapped.dtype) for _, some, rows in mapped.chunks())
            return
        if hasattr(vectors, "shape"):
            check_matrix(vectors)
        rows, dim, element_type = as_rows(vectors, dtype)
        if len(plain_ids) != len(rows):
            raise InvalidArgumentError(f"table {table!r} has {len(plain_ids)} IDs but {len(rows)} vectors")
        yield plain_ids, rows, dim, element_type

    @contextlib.contextmanager
    def _reading(self, *arrays: ArrayLike) -> Iterator[None]:
        """The file of each map among them must stay as it is. The map may be gone by the part's end."""
        watches = [self._watch(each)[1] for each in arrays if is_read_only_map(each)]
        yield
        try:
            for opened in watches:
                opened.check_files(quickly=True)
        except SheafError as error:
            self._spoilt_by = str(error)
            raise

    def _file_of(self, view: Any) -> MappedFile:
        return self._watch(view)[0]

    def _watch(self, view: Any) -> tuple[MappedFile, _native.Input]:
        if view._mmap not in self._maps:
            opened = _native.Input(False, [])
            if other := next(iter(self._maps.values()), None):
                opened.share_events_of(other[1])
            file = MappedFile(view, opened)
            opened.check_files()
            self._maps[view._mmap] = file, opened
        return self._maps[view._mmap]

    def _finish(self) -> None:
        for _, opened in list(self._maps.values()):
            opened.check_files()
        self._open().finish()

    def _open(self) -> _native.Part:
        if self._part is None:
            raise InvalidArgumentError("this part's `with` block has ended")
        if self._spoilt_by:
            raise InvalidArgumentError(f"this part must be written again: {self._spoilt_by}")
        return self._part


class Draft:
    """A version in the making. Tables that are not listed carry over.

    Processes that make a Draft with the same `key`, tables and `parts` share one draft. Each writes its
    own parts, and any of them commits. A draft that nobody touches for ten minutes is discarded.
    """

    def __init__(
        self,
        cluster: Cluster,
        tables: Mapping[str, Change],
        *,
        parts: int = 1,
        **options: Unpack[PublishOptions],
    ) -> None:
        target, fields = native_options(cluster, options)
        self._connect = functools.partial(_native.Publisher, target)
        self._publisher = self._connect()
        key, published, self._id = self._publisher.begin(
            [native_table(*table) for table in tables.items()], parts, fields
        )
        self.key = key
        # The version that an earlier attempt with this key made. `part` raises ConflictError then.
        self.published = published

    @contextlib.contextmanager
    def part(self, number: int = 0) -> Iterator[PartWriter]:
        """Writes one part. It counts only if the block ends normally; otherwise it can be written again."""
        writer = PartWriter(self._publisher.open_part(self.key, number))
        try:
            yield writer
            writer._finish()
        finally:
            writer._part = None
            writer._maps.clear()

    def commit(self) -> int:
        """Publishes, and returns the version once it is durable. Fails if a part is missing."""
        self.published = self._publisher.commit(self.key)
        return self.published

    def cancel(self) -> None:
        """Discards the draft for good. Raises ConflictError if it was published first.

        A later draft with the same key is left alone.
        Another thread or a signal handler may call it during a write or a commit.
        """
        self._connect().discard(self.key, self._id)
