from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeAlias, overload

import numpy as np
from numpy.typing import NDArray

__version__: str

# Name, mode, dimension, element type, expected rows, and whether those are an estimate.
TableFields: TypeAlias = tuple[str, int, int, int, int, bool]
# Key, label, base; whether to allow shrinking, reshaping, numbering and similar names; hold and metadata.
OptionFields: TypeAlias = tuple[str, str, int | None, bool, bool, bool, bool, bool, dict[str, str]]
# The cluster, the model, and the patience in milliseconds.
Target: TypeAlias = tuple[str, str, float]
# Table, action, shape, rows now, writes and deletes.
ChangeFields: TypeAlias = tuple[str, str, str, int, int, int]
# Those of ClientMetrics, but for the peers.
MetricFields: TypeAlias = tuple[dict[str, int], int, dict[float, int], float, int, int, int, int, int, int]

class Reply:
    @property
    def version(self) -> int: ...
    @property
    def complete(self) -> bool: ...
    def element_type(self, feature: int, /) -> int: ...
    # Views of the reply. The rows of a bfloat16 table are given as int16.
    def rows(self, feature: int, /) -> NDArray[Any]: ...
    def statuses(self, feature: int, /) -> NDArray[np.uint8]: ...
    def row_statuses(self, feature: int, /) -> NDArray[np.uint8]: ...
    # Empty if a name repeats or a table is bfloat16.
    def rows_by_name(self, names: tuple[str, ...], /) -> dict[Any, NDArray[Any]]: ...

class RowsByTable:
    # Gives self._by_name[table], or else self._find(table).
    def __getitem__(self, table: str | int, /) -> NDArray[Any]: ...

class Mailbox:
    def fileno(self) -> int: ...
    def drain(self) -> list[tuple[int, Reply | Exception]]: ...

class Flight:
    @property
    def arrays(self) -> list[NDArray[Any]] | None: ...
    # Cancels the lookup, unless it has ended. Nothing is written afterwards.
    def abandon(self) -> None: ...

class Connection:
    # In memory.
    @overload
    def __init__(self) -> None: ...
    @overload
    def __init__(
        self,
        cluster: str,
        direct: bool,
        threads: int,
        min_version: int,
        connect_timeout_ms: float,
        path: int | None,
        cache_bytes: int | None,
        model: str,
        /,
    ) -> None: ...
    def publish(
        self, tables: Sequence[tuple[str, NDArray[np.uint64], NDArray[np.uint8], int, int]], /
    ) -> int: ...
    def set_unavailable(self, table: str, unavailable: bool, /) -> None: ...
    def close(self) -> None: ...
    def floor(self) -> int: ...
    def metrics(self) -> tuple[MetricFields, list[tuple[str, str, bool, int, str]]]: ...
    def describe(
        self, version: int | None
    ) -> tuple[int, list[tuple[str, int, int, int]], dict[str, str]]: ...
    # Both return the names of the request's tables.
    def lookup(
        self,
        request: object,
        deadline_ms: float,
        min_version: int,
        allow_partial: bool,
        out: object,
        version: int | None,
        /,
    ) -> tuple[tuple[str, ...], Reply, list[NDArray[Any]] | None]: ...
    def submit(
        self,
        request: object,
        deadline_ms: float,
        min_version: int,
        allow_partial: bool,
        out: object,
        version: int | None,
        mailbox: Mailbox,
        ticket: int,
        /,
    ) -> tuple[tuple[str, ...], Flight]: ...

class Part:
    def write(
        self, table: str, ids: NDArray[np.uint64], rows: NDArray[np.uint8], dim: int, element_type: int, /
    ) -> None: ...
    def delete(self, table: str, ids: NDArray[np.uint64], /) -> None: ...
    def finish(self) -> None: ...

class Publisher:
    def __init__(self, target: Target, /) -> None: ...
    def begin(
        self, tables: Sequence[TableFields], parts: int, options: OptionFields, /
    ) -> tuple[str, int | None, str]: ...
    def open_part(self, key: str, part: int, /) -> Part: ...
    def commit(self, key: str, /) -> int: ...
    def discard(self, key: str, draft_id: str, /) -> None: ...

class Input:
    def __init__(self, delta: bool, drop: Sequence[str], /) -> None: ...
    # Reads a version folder's headers, in place of any tables added so far. In `types` and `dims`, the
    # name "" stands for all tables.
    def scan(
        self, path: str, types: Mapping[str, int], dims: Mapping[str, int], only: set[str], skip: set[str], /
    ) -> None: ...
    # The source has `chunks()`, which yields a place's name, IDs and the rows' bytes.
    def add_table(
        self,
        name: str,
        origin: str,
        dim: int,
        element_type: int,
        rows: int,
        numbered: bool,
        source: object,
        deleted: NDArray[np.uint64],
        /,
    ) -> None: ...
    @property
    def delta(self) -> bool: ...
    # Files, folders, what cannot be data, and by-products. The folder must then stay as it is, as must a
    # watched file.
    def list_folder(self, folder: Path, /) -> tuple[list[Path], list[Path], list[Path], list[Path]]: ...
    def share_events_of(self, other: Input, /) -> None: ...
    def watch(self, file: Path, /) -> None: ...
    def watch_mapped(self, file: Path, name: Path, /) -> None: ...
    # Raises if a watched file has changed, or has a writer. `quickly` reads no process's maps.
    def check_files(self, quickly: bool = False) -> None: ...
    # Gives the files of checksums that it used.
    def check_records(
        self,
        path: Path,
        files: Sequence[Path],
        folders: Sequence[Path],
        skip: set[str],
        may_have_leftovers: bool,
        /,
    ) -> set[Path]: ...
    def pass_over(self, entries: Sequence[Path | str], reason: str, /) -> None: ...
    def dry_run(self, target: Target, options: OptionFields, /) -> list[ChangeFields]: ...
    def publish(
        self,
        target: Target,
        options: OptionFields,
        diff: bool,
        on_progress: Callable[[int, int], None],
        /,
    ) -> int: ...
    def verify(
        self, cluster: str, model: str, version: int | None, on_progress: Callable[[int, int], None], /
    ) -> int: ...

# Each part's number, and the count of parts that its name gives.
def check_all_parts_present(folder: Path, numbers: Sequence[tuple[int, int]], /) -> None: ...

# Each table's files, and its patterns to skip.
def check_delta_has_no_old_table(tables: Sequence[tuple[Sequence[Path], set[str]]], /) -> None: ...
def files_beside(file: Path, /) -> list[Path]: ...
def has_hole(file: Path, start: int, stop: int, /) -> bool: ...
def names_record(skip: Sequence[str], name: str, /) -> bool: ...
def words_of(name: str, /) -> set[str]: ...
def restore(target: Target, promote: bool, to: int, base: int | None, key: str, /) -> int: ...
def change_version(target: Target, version: int, action: int, /) -> None: ...
def drop_model(target: Target, force: bool, /) -> None: ...
def list_models(target: Target, /) -> list[tuple[str, int, dict[str, str]]]: ...
