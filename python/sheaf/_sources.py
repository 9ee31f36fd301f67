"""Where the rows of one table come from. The C++ library reads a Source as one of its own row sources."""

from collections.abc import Callable, Iterator
from typing import Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from sheaf import _native
from sheaf._arrays import ArrayLike, ElementType, about, as_ids, as_rows, check_matrix
from sheaf._mapped_files import MappedFile, is_read_only_map
from sheaf.errors import InvalidArgumentError

# The file or array that it comes from, its IDs, and the bytes of their rows. Both arrays are contiguous.
Chunk: TypeAlias = tuple[str, NDArray[np.uint64], NDArray[np.uint8]]
# Gives a map's file, which it watches.
FileOf: TypeAlias = Callable[[ArrayLike], MappedFile]

# The most that is converted or copied at a time, whatever the size of a table.
_CHUNK_BYTES = 32 << 20


class Source(Protocol):
    """One table's rows. Its shape is checked when it is made."""

    origin: str  # for messages
    dim: int  # 0 if nothing shows it
    dtype: ElementType
    rows: int
    numbered: bool  # the rows came without IDs
    files: _native.SourceFiles | None

    def chunks(self) -> Iterator[Chunk]:
        """From the start, in the same order every time."""


class NoRows:
    """For a table that a delta only deletes from."""

    origin = "deleted="
    dim = 0
    dtype: ElementType = "float32"
    rows = 0
    numbered = False
    files: _native.SourceFiles | None = None

    def chunks(self) -> Iterator[Chunk]:
        return iter(())


class Arrays:
    """A table in memory: `(ids, vectors)`, or vectors alone if row i has the ID i."""

    files: _native.SourceFiles | None = None

    def __init__(
        self,
        name: str,
        table: ArrayLike,
        declared: ElementType | None,
        file_of: FileOf,
        narrows: bool = False,
    ) -> None:
        """With `narrows`, float64 is read as float32."""
        ids, vectors = _split(table)
        self._narrows = narrows
        self.origin = f"the array of {name!r}"
        with about(f"table {name!r}"):
            check_matrix(vectors)
            self._read_ids, self._read_vectors = reader_of(ids, file_of), reader_of(vectors, file_of)
            if is_read_only_map(ids) and np.ndim(ids) == 1:
                as_ids(self._read_ids(ids[:1]))
                self._ids = ids
            else:
                self._ids = None if ids is None else as_ids(ids)
            no_rows, self.dim, self.dtype = as_rows(vectors[:0], declared, narrows)
            if self.dim == 0:
                raise InvalidArgumentError("the vectors have no columns")
        self._vectors = vectors
        self._chunk_rows = max(1, _CHUNK_BYTES // no_rows.shape[1])
        self.rows = len(vectors)
        self.numbered = ids is None
        if self._ids is not None and len(self._ids) != self.rows:
            raise InvalidArgumentError(f"table {name!r} has {len(self._ids)} IDs but {self.rows} vectors")
        is_frame = hasattr(vectors, "iloc")
        if self.numbered and is_frame and not np.array_equal(vectors.index, np.arange(self.rows)):
            raise InvalidArgumentError(
                f"table {name!r} has an index, which could be its IDs: pass (frame.index, frame)"
            )

    @staticmethod
    def type_name(table: ArrayLike) -> str:
        dtype = getattr(_split(table)[1], "dtype", "")
        return str(getattr(dtype, "name", dtype)).removeprefix("torch.")

    def chunks(self) -> Iterator[Chunk]:
        for start in range(0, self.rows, self._chunk_rows):
            stop = min(start + self._chunk_rows, self.rows)
            with about(self.origin):
                ids = as_ids(
                    np.arange(start, stop) if self._ids is None else self._read_ids(self._ids[start:stop])
                )
                rows, _, _ = as_rows(self._read_vectors(self._vectors[start:stop]), self.dtype, self._narrows)
            yield self.origin, ids, rows


def reader_of(array: ArrayLike, file_of: FileOf) -> Callable[[ArrayLike], ArrayLike]:
    """What gives the values of the array or a slice of it. A read-only map's file is checked first."""
    if not is_read_only_map(array):
        return lambda view: view
    file = file_of(array)
    file.check_written(array)
    return file.read


def _split(table: ArrayLike) -> tuple[ArrayLike, ArrayLike]:
    return table if isinstance(table, tuple) and len(table) == 2 else (None, table)
