"""Lookups."""

import dataclasses
import logging
import os
from collections.abc import Mapping, Sequence
from typing import Literal, TypeAlias, TypedDict, get_args

import numpy as np
from numpy.typing import NDArray

from sheaf import _native
from sheaf._arrays import ELEMENT_TYPES, ArrayLike, ElementType, about, as_weights
from sheaf._backward import refuse_backward_pass
from sheaf._inbox import current_inbox
from sheaf._tracing import refuse_tracing
from sheaf.errors import InvalidArgumentError
from sheaf.metrics import PEER_STATES, ClientMetrics, Peer
from sheaf.result import LookupResult

# In the order of the C++ LookupPath.
LookupPath: TypeAlias = Literal["auto", "routers", "direct"]
_PATHS: tuple[LookupPath, ...] = get_args(LookupPath)

# Likewise of PoolMode.
PoolMode: TypeAlias = Literal["sum", "mean"] | None
POOL_MODES: tuple[PoolMode, ...] = ("sum", "mean", None)

DEFAULT_DEADLINE_MS = 100.0

# Without a handler, `logging` would write warnings to standard error.
logging.getLogger("sheaf.client").addHandler(logging.NullHandler())


@dataclasses.dataclass(frozen=True)
class Jagged:
    """A request as TorchRec's KeyedJaggedTensor has it.

    `tables` names each feature's table, and may repeat. `values` holds all IDs, by feature and then by
    sample. `lengths` counts them, in the same order: one entry a feature, or one a feature and sample.
    Features have equally many entries, unless `batch_sizes` gives each one's number.
    """

    tables: Sequence[str]
    values: ArrayLike
    lengths: ArrayLike
    batch_sizes: ArrayLike | None = dataclasses.field(default=None, kw_only=True)

    def __post_init__(self) -> None:
        if isinstance(self.tables, str):
            raise TypeError(f"tables is a list of names, such as [{self.tables!r}]")


@dataclasses.dataclass(frozen=True)
class Pooled(Jagged):
    """A request for one float32 vector for each entry of `lengths`, as torch.nn.EmbeddingBag gives.

    `mode` is for all features, or a list with one for each. `weights` has one number for each of `values`.
    Missing IDs are left out, and a mean divides by the number found. A feature whose mode is None keeps
    its rows, as in a Jagged, and ignores its weights.
    """

    mode: PoolMode | Sequence[PoolMode] = "sum"
    weights: ArrayLike | None = None

    def _pooling(self) -> tuple[bytes, NDArray[np.float32] | None]:
        """The modes' numbers and the weights, for the native parser."""
        try:
            if self.mode is None or isinstance(self.mode, str):
                modes = bytes([POOL_MODES.index(self.mode)]) * len(self.tables)
            else:
                modes = bytes(map(POOL_MODES.index, self.mode))
        except ValueError:
            raise InvalidArgumentError(f"a mode must be one of {POOL_MODES}, not {self.mode!r}") from None
        with about("weights"):
            return modes, None if self.weights is None else as_weights(self.weights)


@dataclasses.dataclass(frozen=True)
class TableInfo:
    dim: int
    dtype: ElementType
    rows: int


@dataclasses.dataclass(frozen=True)
class VersionInfo:
    version: int
    tables: dict[str, TableInfo]
    meta: dict[str, str] = dataclasses.field(default_factory=dict)
    in_doubt: bool = False  # as in LookupResult


Request: TypeAlias = Mapping[str, ArrayLike] | Jagged
# Matrices of the shape [ids, dim]: one for each table or feature, or one for all IDs.
Out: TypeAlias = Mapping[str, ArrayLike] | Sequence[ArrayLike] | ArrayLike


class LookupOptions(TypedDict, total=False):
    """The keywords of a lookup, for typing a function that passes them on."""

    deadline_ms: float
    min_version: int
    allow_partial: bool
    out: Out | None
    timing: bool


class Reader:
    """Something to look rows up in: a Client, or one of its snapshots. Threads may share one."""

    def __init__(self, connection: _native.Connection, version: int | None) -> None:
        self._connection = connection
        self._version = version

    def lookup(
        self,
        request: Request,
        *,
        deadline_ms: float = DEFAULT_DEADLINE_MS,
        min_version: int = 0,
        allow_partial: bool = False,
        out: Out | None = None,
        timing: bool = False,
    ) -> LookupResult:
        """Fetches the rows of each table's IDs, all from one version. Other threads run meanwhile.

        That version is `min_version` or a newer one. A lookup that cannot be answered in full by its deadline
        raises a SheafError, or with `allow_partial` marks the late IDs UNAVAILABLE. With `out`, the rows are
        written straight into those arrays or tensors, only on success, and never after the call has ended.
        With `timing`, the result says where the time went.
        """
        refuse_tracing()
        if self._version is None:
            refuse_backward_pass()
        # torch.compile of PyTorch 2.14 loses the object of a bound native method.
        tables, reply, arrays = _native.Connection.lookup(
            self._connection, request, deadline_ms, min_version, allow_partial, timing, out, self._version
        )
        return LookupResult(tables, reply, arrays)

    async def lookup_async(
        self,
        request: Request,
        *,
        deadline_ms: float = DEFAULT_DEADLINE_MS,
        min_version: int = 0,
        allow_partial: bool = False,
        out: Out | None = None,
        timing: bool = False,
    ) -> LookupResult:
        """As `lookup`, for asyncio. It takes no thread, so many can be in flight, and it can be cancelled."""
        flight = None
        # torch.compile cannot resume a coroutine, but leaves it alone if its first graph break is in a `try`.
        try:
            refuse_tracing()
            if self._version is None:
                refuse_backward_pass()
            inbox = current_inbox()
            ticket = inbox.new_ticket()
            tables, flight = self._connection.submit(
                request,
                deadline_ms,
                min_version,
                allow_partial,
                timing,
                out,
                self._version,
                inbox.mailbox,
                ticket,
            )
            while True:
                reply = await inbox.expect(ticket)
                if self._connection.accept(flight, reply):
                    return LookupResult(tables, reply, flight.arrays)
        finally:
            if flight is not None:
                flight.abandon()

    def describe(self) -> VersionInfo:
        """The version that a lookup would read now, its tables and its metadata."""
        version, tables, meta, in_doubt = self._connection.describe(self._version)
        return VersionInfo(
            version,
            {name: TableInfo(dim, ELEMENT_TYPES[kind], rows) for name, dim, kind, rows in tables},
            meta,
            in_doubt,
        )


class Client(Reader):
    """Reads one model's newest version, and never goes back to an older one.

    `cluster` is a client configuration file, or the folder of a local cluster. `path` and `cache_bytes`
    override the file's, and `direct` is short for `path="direct"`. `min_version` is the first floor, and
    `min_source` one that holds in every region.
    A client does not survive fork(): make one in each process.
    """

    def __init__(
        self,
        cluster: str | os.PathLike[str],
        *,
        model: str = "default",
        path: LookupPath | None = None,
        cache_bytes: int | None = None,
        direct: bool = False,
        threads: int = 1,
        min_version: int = 0,
        min_source: str | None = None,
        connect_timeout_ms: float = 10_000,
    ) -> None:
        if path not in (None, *_PATHS):
            raise InvalidArgumentError(f"path must be one of {_PATHS}, not {path!r}")
        if cache_bytes is not None and not 0 <= cache_bytes < 2**64:
            raise InvalidArgumentError(f"cache_bytes must be a size in bytes, not {cache_bytes}")
        way = None if path is None else _PATHS.index(path)
        connection = _native.Connection(
            os.fspath(cluster), direct, threads, min_version, connect_timeout_ms, way, cache_bytes, model
        )
        super().__init__(connection, None)
        if min_source is not None:
            self.require_source(min_source)

    @property
    def floor(self) -> int:
        """The newest version returned or described so far. Pass it to another client as `min_version`."""
        return self._connection.floor()

    @property
    def source_floor(self) -> str:
        """The floor as "CLUSTER:N", which on a mirror's copy names the source's version."""
        return self._connection.source_floor()

    def require_source(self, floor: str) -> None:
        """To fail over: later lookups get that version's content or a newer one, or else fail."""
        self._connection.require_source(floor)

    def metrics(self) -> ClientMetrics:
        """Totals since the client connected, and the state of each server that it calls."""
        totals, peers, in_doubt = self._connection.metrics()
        return ClientMetrics(
            *totals,
            [
                Peer(name, address, router, PEER_STATES[state], why)
                for name, address, router, state, why in peers
            ],
            in_doubt,
        )

    def snapshot(self, version: int) -> Reader:
        """Reads exactly `version`, which may be held, while it is retained, and leaves the floor alone."""
        return Reader(self._connection, version)

    def close(self) -> None:
        """Closes the connections, for the snapshots too. Lookups in flight fail."""
        self._connection.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
