"""What a lookup returns."""

import enum
import itertools
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any, cast

import numpy as np
from numpy.typing import NDArray

from sheaf import _native
from sheaf._arrays import ELEMENT_TYPES, ElementType

if TYPE_CHECKING:
    import torch

# NumPy has no bfloat16 of its own, so those rows start as raw bits.
_BFLOAT16_BITS = np.dtype("int16")
_STORED_AS = tuple(_BFLOAT16_BITS if name == "bfloat16" else np.dtype(name) for name in ELEMENT_TYPES)


class RowStatus(enum.IntEnum):
    """What a lookup says of one ID."""

    FOUND = 0
    MISSING = 1  # the version has no row for the ID
    UNAVAILABLE = 2  # no replica answered in time; only with allow_partial


class LookupResult(Mapping[str, NDArray[Any]]):
    """The rows of one version, as a mapping from table to `[ids, dim]` array.

    Rows are in request order, and zero unless found. The arrays are views of one buffer, which is the
    caller's to keep or change. Wherever a table's name is taken, so is its position in the request.
    """

    __slots__ = ("_arrays", "_buffer", "_positions", "_reply", "_tables")

    def __init__(self, tables: Sequence[str], reply: _native.Reply) -> None:
        self._tables = tables
        self._reply = reply
        self._buffer = cast(memoryview, reply)  # Before Python 3.12, types cannot say that it is a buffer.
        self._positions: dict[str | int, int] = dict(zip(tables, range(len(tables)), strict=True))
        if len(self._positions) < len(tables):
            counts = Counter(tables)
            self._positions = {name: at for at, name in enumerate(tables) if counts[name] == 1}
        self._arrays: list[NDArray[Any]] = []
        for offset, dim, element_type, ends in reply.blocks():
            dtype = _STORED_AS[element_type]
            block: NDArray[Any] = np.ndarray((ends[-1], dim), dtype, self._buffer, offset)
            if offset % dtype.itemsize:  # It follows an odd number of narrower elements.
                block = block.copy()
            self._arrays += [block[start:end] for start, end in itertools.pairwise([0, *ends])]

    @property
    def version(self) -> int:
        """The one version that every row comes from."""
        return self._reply.version

    @property
    def complete(self) -> bool:
        """False if some ID is UNAVAILABLE."""
        return self._reply.complete

    def __getitem__(self, table: str | int) -> NDArray[Any]:
        """The table's rows. Those of a bfloat16 table need the package ml_dtypes."""
        rows = self._arrays[self._position(table)]
        if rows.dtype is _BFLOAT16_BITS:
            import ml_dtypes

            return rows.view(ml_dtypes.bfloat16)
        return rows

    def tensor(self, table: str | int) -> "torch.Tensor":
        """The table's rows as a PyTorch tensor over the same memory."""
        import torch

        rows = self._arrays[self._position(table)]
        tensor = torch.from_numpy(rows)
        return tensor.view(torch.bfloat16) if rows.dtype is _BFLOAT16_BITS else tensor

    def status(self, table: str | int) -> NDArray[np.uint8]:
        """The RowStatus of each of the table's IDs."""
        ids, _, statuses_at = self._reply.feature(self._position(table))
        return np.ndarray(ids, np.uint8, self._buffer, statuses_at)

    def found(self, table: str | int) -> NDArray[np.bool_]:
        """Which of the table's IDs have a row."""
        found: NDArray[np.bool_] = self.status(table) == RowStatus.FOUND
        return found

    def dtype(self, table: str | int) -> ElementType:
        """The table's element type."""
        return ELEMENT_TYPES[self._reply.feature(self._position(table))[1]]

    def __iter__(self) -> Iterator[str]:
        return iter(self._tables)

    def __len__(self) -> int:
        return len(self._tables)

    def __contains__(self, table: object) -> bool:
        return table in self._tables

    def __repr__(self) -> str:
        return f"LookupResult(version={self.version}, complete={self.complete}, tables={list(self._tables)})"

    def _position(self, table: str | int) -> int:
        try:
            return self._positions[table]
        except KeyError:
            if not isinstance(table, str):
                return range(len(self._tables))[table]
            if table in self._tables:
                raise KeyError(
                    f"the request names {table!r} more than once: index the result by position"
                ) from None
            raise
