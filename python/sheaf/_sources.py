"""Where the rows of one table come from."""

from collections.abc import Iterator
from typing import Protocol

import numpy as np

from sheaf._arrays import ArrayLike, ElementType, about, as_ids, as_rows, check_matrix
from sheaf.errors import InvalidArgumentError

# The most that is converted or copied at a time, whatever the size of a table.
_CHUNK_BYTES = 32 << 20


class Source(Protocol):
    """One table's rows. Its shape is checked when it is made."""

    dim: int
    dtype: ElementType
    rows: int

    def chunks(self) -> Iterator[tuple[ArrayLike, ArrayLike]]:
        """IDs and their vectors."""

    def places_of(self, wanted_id: int) -> Iterator[object]:
        """For messages: the rows or files that hold the ID."""


class Arrays:
    """A table in memory: `(ids, vectors)`, or vectors alone if row i has the ID i."""

    def __init__(self, name: str, table: ArrayLike, declared: ElementType | None) -> None:
        ids, vectors = table if isinstance(table, tuple) and len(table) == 2 else (None, table)
        with about(f"table {name!r}"):
            check_matrix(vectors)
            self._ids = None if ids is None else as_ids(ids)
            no_rows, self.dim, self.dtype = as_rows(vectors[:0], declared)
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

    def places_of(self, wanted_id: int) -> Iterator[object]:
        rows = [wanted_id] if self._ids is None else np.flatnonzero(self._ids == np.uint64(wanted_id))
        return (f"row {row}" for row in rows)
