"""Publishing versions from memory, by one process or by many."""

import contextlib
import dataclasses
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import TypeAlias, TypedDict, Unpack

import numpy as np

from sheaf import _native
from sheaf._arrays import ELEMENT_TYPES, ArrayLike, ElementType, as_ids, as_rows
from sheaf.errors import InvalidArgumentError, SheafError

Cluster: TypeAlias = str | os.PathLike[str]

# The most that `publish` converts or copies at a time, whatever the size of a table.
_CHUNK_BYTES = 32 << 20


@dataclasses.dataclass(frozen=True)
class Replace:
    """The rows written become the whole table, which need not exist yet.

    Given about how many `rows` all parts will write, a version that does not fit is refused before the
    upload, and the table can be placed for a lower fan-out.
    """

    dim: int
    dtype: ElementType
    rows: int = 0


@dataclasses.dataclass(frozen=True)
class Patch:
    """The rows written are added or overwritten, and the deleted IDs removed."""

    rows: int = 0


@dataclasses.dataclass(frozen=True)
class Drop:
    """The table is removed."""


Change: TypeAlias = Replace | Patch | Drop


class PublishOptions(TypedDict, total=False):
    """The keywords that every way of publishing takes."""

    key: str  # names the publish, so that repeating it never applies it twice; by default random
    label: str
    base: int | None  # publish only if no table that it touches has changed since this version
    allow_shrink: bool  # let it remove most of a table's rows
    patience_ms: float  # how long to wait for a leader, or for enough replicas; by default 30 s


def _table_fields(name: str, change: Change) -> tuple[str, int, int, int, int]:
    """The fields of the C++ TableSpec."""
    match change:
        case Replace(dim, dtype, rows) if dtype in ELEMENT_TYPES:
            return name, 0, dim, ELEMENT_TYPES.index(dtype), rows
        case Replace(_, dtype):
            raise InvalidArgumentError(f"table {name!r}: dtype must be one of {ELEMENT_TYPES}, not {dtype!r}")
        case Patch(rows):
            return name, 1, 0, 0, rows
        case Drop():
            return name, 2, 0, 0, 0
    raise InvalidArgumentError(f"table {name!r} needs a Replace, a Patch or a Drop, not {change!r}")


class PartWriter:
    """Streams one part of a draft to the shard nodes. It keeps no reference to the caller's arrays.

    An ID may be written more than once, in any parts, only with the same bytes, and may not be both
    written and deleted. Otherwise the commit fails.
    """

    def __init__(self, part: _native.Part) -> None:
        self._part: _native.Part | None = part

    def write(
        self, table: str, ids: ArrayLike, vectors: ArrayLike, *, dtype: ElementType | None = None
    ) -> None:
        """Writes `vectors[i]` as the row of `ids[i]`. Blocks while the nodes are behind.

        The vectors must already have the table's element type. `dtype` says that 2-byte integers hold the
        bits of bfloat16 or float16 values.
        """
        plain_ids = as_ids(ids)
        rows, dim, element_type = as_rows(vectors, dtype)
        if len(plain_ids) != len(rows):
            raise InvalidArgumentError(f"table {table!r} has {len(plain_ids)} IDs but {len(rows)} vectors")
        self._open().write(table, plain_ids, rows, dim, ELEMENT_TYPES.index(element_type))

    def delete(self, table: str, ids: ArrayLike) -> None:
        """Removes rows in a Patch. An ID that has no row is fine."""
        self._open().delete(table, as_ids(ids))

    def _open(self) -> _native.Part:
        if self._part is None:
            raise InvalidArgumentError("this part's `with` block has ended")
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
        if unknown := options.keys() - PublishOptions.__optional_keys__:
            raise TypeError(f"unexpected keyword argument {min(unknown)!r}")
        self._publisher = _native.Publisher(os.fspath(cluster), options.get("patience_ms", 30_000))
        key, published = self._publisher.begin(
            [_table_fields(name, change) for name, change in tables.items()],
            parts,
            options.get("key", ""),
            options.get("label", ""),
            options.get("base"),
            options.get("allow_shrink", False),
        )
        self.key = key
        # The version that an earlier attempt with this key made. Nothing written now is used then.
        self.published = published

    @contextlib.contextmanager
    def part(self, number: int = 0) -> Iterator[PartWriter]:
        """Writes one part. It counts only if the block ends normally; otherwise it can be written again."""
        writer = PartWriter(self._publisher.open_part(self.key, number))
        try:
            yield writer
            writer._open().finish()
        finally:
            writer._part = None

    def commit(self) -> int:
        """Publishes, and returns the version once it is durable. Fails if a part is missing."""
        self.published = self._publisher.commit(self.key)
        return self.published

    def cancel(self) -> None:
        """Discards the draft for good. Raises ConflictError if it was published first."""
        self._publisher.cancel(self.key)

    @contextlib.contextmanager
    def _sole_part(self) -> Iterator[PartWriter]:
        """The only part, whose failure discards the draft instead of leaving it to time out."""
        try:
            with self.part() as writer:
                yield writer
        except BaseException:
            with contextlib.suppress(SheafError):
                self.cancel()
            raise


def publish(
    cluster: Cluster,
    tables: Mapping[str, ArrayLike | tuple[ArrayLike, ArrayLike]] | None = None,
    *,
    delta: bool = False,
    deleted: Mapping[str, ArrayLike] | None = None,
    drop: Iterable[str] = (),
    dtype: ElementType | None = None,
    **options: Unpack[PublishOptions],
) -> int:
    """Publishes whole arrays as one version, and returns its number.

    Each table is a tuple `(ids, vectors)`, or vectors alone if row i has the ID i. It replaces the served
    table or, with `delta`, patches it. `deleted` needs `delta`. Other tables carry over, unless in `drop`.
    """
    if deleted and not delta:
        raise InvalidArgumentError("only a delta can delete rows: pass delta=True")
    sources = {name: _Source(name, table, dtype) for name, table in (tables or {}).items()}
    changes: dict[str, Change] = {name: Patch() for name in deleted or {}}
    for name, source in sources.items():
        changes[name] = Patch(source.rows) if delta else Replace(source.dim, source.dtype, source.rows)
    for name in [drop] if isinstance(drop, str) else drop:
        if name in changes:
            raise InvalidArgumentError(f"table {name!r} is both written and dropped")
        changes[name] = Drop()

    draft = Draft(cluster, changes, **options)
    if draft.published is None:
        with draft._sole_part() as writer:
            for name, source in sources.items():
                for ids, vectors in source.chunks():
                    writer.write(name, ids, vectors, dtype=source.dtype)
            for name, ids in (deleted or {}).items():
                writer.delete(name, ids)
    return draft.commit()


class _Source:
    """One table given to `publish`, checked before anything is sent."""

    def __init__(self, name: str, table: ArrayLike, declared: ElementType | None) -> None:
        ids, vectors = table if isinstance(table, tuple) else (None, table)
        if not getattr(vectors, "shape", ()):
            raise InvalidArgumentError(f"table {name!r}: vectors must be a NumPy array or a PyTorch tensor")
        try:
            self._ids = None if ids is None else as_ids(ids)
            no_rows, self.dim, self.dtype = as_rows(vectors[:0], declared)
        except InvalidArgumentError as error:
            raise InvalidArgumentError(f"table {name!r}: {error}") from None
        self._vectors = vectors
        self._chunk_rows = max(1, _CHUNK_BYTES // max(1, no_rows.shape[1]))
        self.rows = len(vectors)
        if self._ids is not None and len(self._ids) != self.rows:
            raise InvalidArgumentError(f"table {name!r} has {len(self._ids)} IDs but {self.rows} vectors")

    def chunks(self) -> Iterator[tuple[ArrayLike, ArrayLike]]:
        # An empty table still gives one chunk, so that a delta's shape is checked.
        for start in range(0, max(1, self.rows), self._chunk_rows):
            stop = min(start + self._chunk_rows, self.rows)
            yield (
                np.arange(start, stop) if self._ids is None else self._ids[start:stop],
                self._vectors[start:stop],
            )
