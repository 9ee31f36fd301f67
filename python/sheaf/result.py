"""What a lookup returns."""

import dataclasses
import enum
import threading
from collections.abc import ItemsView, Iterator, Mapping, ValuesView
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from sheaf import _native
from sheaf._arrays import ELEMENT_TYPES, ElementType
from sheaf._forks import NO_FORK
from sheaf._tracing import refuse_tracing

if TYPE_CHECKING:
    import torch


class RowStatus(enum.IntEnum):
    """What a lookup says of one ID."""

    FOUND = 0
    MISSING = 1  # the version has no row for the ID
    UNAVAILABLE = 2  # no replica answered in time; only with allow_partial


@dataclasses.dataclass(frozen=True)
class Timing:
    """Where a lookup's time went. Lookups that share a call share its hedges and its peer."""

    total_ms: float  # from the call until it had its rows
    queued_ms: float  # of that, in this process before its calls left
    server_queued_ms: float  # and in the queues of the servers behind the last reply
    hedges: int  # further peers that its calls went to, because one was late, refused or was lost
    cached_ids: int  # answered by a hot cache
    slowest_peer: str  # that it waited for longest, even if another answered in the end


class LookupResult(_native.RowsByTable, Mapping[str, NDArray[Any]]):
    """The rows of one version, as a mapping from table to `[ids, dim]` array.

    Rows are in request order, and zero unless found. The arrays are views of one buffer, which is the
    caller's to keep or change, or of the lookup's `out`. Wherever a table's name is taken, so is its
    position in the request. The rows of a bfloat16 table need the package ml_dtypes, and those of a row-wise
    type are their bytes.
    """

    __slots__ = ("_by_name", "_by_position", "_positions", "_reply", "_tables", "_thread")

    def __init__(
        self, tables: tuple[str, ...], reply: _native.Reply, out: list[NDArray[Any]] | None = None
    ) -> None:
        self._tables = tables
        self._reply = reply
        self._thread = threading.get_ident()  # It is known not to be traced.
        # In the usual case, all that a ranker takes.
        self._by_name = {} if out else reply.rows_by_name(tables)
        # These are filled when first needed. A name that repeats has the position None.
        self._by_position: dict[int, NDArray[Any]] = dict(enumerate(out)) if out else {}
        self._positions: dict[str, int | None] = {}

    @property
    def version(self) -> int:
        """The one version that every row comes from."""
        return self._reply.version

    @property
    def complete(self) -> bool:
        """False if some ID is UNAVAILABLE."""
        return self._reply.complete

    @property
    def in_doubt(self) -> bool:
        """True unless a server under lease confirmed the version: it may have been replaced or removed."""
        return self._reply.in_doubt

    @property
    def timing(self) -> Timing | None:
        """None unless the lookup asked for it."""
        fields = self._reply.timing()
        return Timing(*fields) if fields else None

    def get(self, table: str | int, default: Any = None) -> Any:
        """`default` only if the request lacks the table. One that it names twice raises KeyError."""
        return self[table] if not isinstance(table, str) or table in self._tables else default

    def values(self) -> ValuesView[NDArray[Any]]:
        refuse_tracing()
        return self._by_name.values() if self._by_name else super().values()

    def items(self) -> ItemsView[str, NDArray[Any]]:
        refuse_tracing()
        return self._by_name.items() if self._by_name else super().items()

    def tensor(self, table: str | int) -> "torch.Tensor":
        """The table's rows as a PyTorch tensor over the same memory."""
        refuse_tracing()
        with NO_FORK:
            import torch

        if table in self._by_name:
            return torch.from_numpy(self._by_name[table])
        tensor = torch.from_numpy(self._bits(table))
        return tensor.view(torch.bfloat16) if self.dtype(table) == "bfloat16" else tensor

    def tensors(self) -> "list[torch.Tensor]":
        """Every table's, in request order. It is quicker than taking each."""
        refuse_tracing()
        with NO_FORK:
            import torch

        if self._by_name:
            return [torch.from_numpy(rows) for rows in self._by_name.values()]
        return [self.tensor(position) for position in range(len(self))]

    def dequantized(self, table: str | int) -> NDArray[np.float32]:
        """A new float32 array of `[ids, dim]`, with the values of rows of any element type."""
        refuse_tracing()
        rows = np.ascontiguousarray(self._bits(table)).view(np.uint8)
        return _native.Reply.dequantized(self._reply, self._position(table), rows)

    def status(self, table: str | int) -> NDArray[np.uint8]:
        """The RowStatus of each of the table's IDs."""
        refuse_tracing()
        return self._reply.statuses(self._position(table))

    def bag_status(self, table: str | int) -> NDArray[np.uint8]:
        """For each pooled bag: UNAVAILABLE if any of its IDs is, and MISSING if none was found."""
        refuse_tracing()
        return self._reply.row_statuses(self._position(table))

    def found(self, table: str | int) -> NDArray[np.bool_]:
        """Which of the table's IDs have a row."""
        found: NDArray[np.bool_] = self.status(table) == RowStatus.FOUND
        return found

    def dtype(self, table: str | int) -> ElementType:
        """The element type of the table's array."""
        return ELEMENT_TYPES[self._reply.element_type(self._position(table))]

    def __iter__(self) -> Iterator[str]:
        return iter(self._tables)

    def __len__(self) -> int:
        return len(self._tables)

    def __contains__(self, table: object) -> bool:
        return table in self._tables

    def __repr__(self) -> str:
        marks = f"complete={self.complete}" + (", in_doubt=True" if self.in_doubt else "")
        return f"LookupResult(version={self.version}, {marks}, tables={list(self._tables)})"

    def _adopt(self) -> None:
        """Before `self[table]` on another thread, for which a pool or an event loop made the lookup."""
        refuse_tracing()
        self._thread = threading.get_ident()

    def _find(self, table: str | int) -> NDArray[Any]:
        """`self[table]`, for a table that is not in `_by_name`."""
        if self.dtype(table) != "bfloat16":
            return self._bits(table)
        with NO_FORK:
            import ml_dtypes

        return self._bits(table).view(ml_dtypes.bfloat16)

    def _bits(self, table: str | int) -> NDArray[Any]:
        """The table's rows, with int16 standing for bfloat16. It may be a copy, so it is kept."""
        position = self._position(table)
        if self._by_name:
            return self._by_name[self._tables[position]]
        if position not in self._by_position:
            self._by_position[position] = self._reply.rows(position)
        return self._by_position[position]

    def _position(self, table: str | int) -> int:
        if not isinstance(table, str):
            return range(len(self._tables))[table]
        if not self._positions:
            positions: dict[str, int | None] = {}
            for at, name in enumerate(self._tables):
                positions[name] = None if name in positions else at
            self._positions = positions
        position = self._positions[table]
        if position is None:
            raise KeyError(f"the request names {table!r} more than once: index the result by position")
        return position
