"""Reads and checks one table's Parquet files."""

import contextlib
import threading
from collections.abc import Generator, Iterator
from concurrent.futures import Future, wait
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from sheaf import _native
from sheaf._arrays import ElementType, as_float32, as_ids
from sheaf._parquet_columns import OtherColumns
from sheaf._parquet_folder import ParquetFolder, skip_option
from sheaf._parquet_footer import RowGroups, row_groups_of
from sheaf._parquet_records import check_complete, check_is_of_all_ranks, check_lists
from sheaf._sources import Chunk
from sheaf.errors import InvalidArgumentError

if TYPE_CHECKING:
    from sheaf.parquet import ParquetTable

# pyarrow imports more of itself, and pandas, at their first use. Here no fork() can come between.
pa.array([[0.0]]).value_lengths().to_numpy()

_BATCH_BYTES = 8 << 20
_QUANTISED = ("int8", "uint8")
_ELEMENT_TYPES: dict[Any, ElementType] = {
    pa.float32(): "float32",
    pa.float16(): "float16",
    pa.int8(): "int8",
    pa.uint8(): "uint8",
}


class ParquetFiles:
    """Checks the folder and every part's footer when made, and every row while it is read."""

    numbered = False
    files: _native.SourceFiles | None

    def __init__(self, name: str, table: "ParquetTable", opened: _native.Input) -> None:
        self._delta = opened.delta
        self._id_column = table.id_column
        self._vector_column = table.vector_column
        self._narrow_float64 = table.narrow_float64
        self._trusts_range_index = table.trust_range_index
        self._folder = ParquetFolder(Path(table.path), table._skips, table._patterns(), opened)
        self._others = OtherColumns((table.id_column, table.vector_column), table._skips)
        self.origin = str(table.path)
        self.parts: list[Path] = []  # those with rows
        self.rows = 0
        self.dim = 0
        self.dtype: ElementType = "float32"
        row_groups: dict[Path, RowGroups] = {}
        has_summary = any(record.name == "_metadata" for record in self._folder.records)
        for part in self._folder.parts:
            with _opened(part) as file:
                if has_summary:
                    row_groups[part] = row_groups_of(part)
                if file.metadata.num_rows > 0:
                    self._add(part, file)
                elif rows := sum(file.metadata.row_group(n).num_rows for n in range(file.num_row_groups)):
                    raise _miscounted(file, rows)
                elif self._delta:
                    self._others.check_notes(file)
        if table.expected_rows not in (None, self.rows):
            raise InvalidArgumentError(
                f"{table.path}: has {self.rows} rows, not the {table.expected_rows} expected"
            )
        skip = set(table._patterns())
        used = self._check_records(name, row_groups, table.expected_rows is not None, skip, opened)
        # An old table has its own `_metadata`, but hardly the rows that the caller expects.
        self.dated = self._folder.parts, skip if self.rows and table.expected_rows is None else {"*:time"}
        unused = [entry for entry in self._folder.not_data if _native.normal_path(entry) not in used]
        opened.pass_over(unused + self._folder.by_products, "not data")
        opened.pass_over(sorted(self._others.names), f"other columns of table {name!r}")

    def chunks(self) -> Iterator[Chunk]:
        """Each is decoded while the caller sends the one before."""
        with contextlib.closing(self._decode()) as decoded:
            ahead = _read_ahead(decoded)
            try:
                while (chunk := ahead.result()) is not None:
                    ahead = _read_ahead(decoded)
                    yield chunk
            finally:
                wait([ahead])

    def _check_records(
        self,
        name: str,
        row_groups: dict[Path, RowGroups],
        counted: bool,
        skip: set[str],
        opened: _native.Input,
    ) -> set[Path]:
        """Holds the parts to all that their writer left, and gives the files of checksums that it used."""
        folder = self._folder
        summaries = check_lists(folder, row_groups)
        files = folder.parts + summaries
        deciding = [each for each in folder.records if _native.chooses_parts(each)]
        sums = _native.check_sums(folder.parts + deciding, folder.folders, skip)
        self.seals = sums.seals(name, folder.path, folder.parts)
        has_total = check_complete(
            folder, counted=counted, listed=bool(summaries), sealed=bool(self.seals), delta=self._delta
        )
        self._check_by_products()
        if not (self._delta or counted):
            check_is_of_all_ranks(folder, skip)
        is_exact = counted or bool(summaries)
        opened.check_markers(folder.path, files, folder.folders, sums, skip, self._delta and not is_exact)
        self.files = sums.survey(name, folder.path, folder.parts, is_exact or has_total, skip, self._delta)
        return sums.records

    def _check_by_products(self) -> None:
        may_lack = self._delta or self.dtype in _QUANTISED
        if may_lack and (entries := self._folder.by_products + self._folder.neighbours()):
            what = "deletes: pass them as deleted=" if self._delta else "the scales of the rows"
            raise InvalidArgumentError(
                f"{entries[0]} may hold {what}. "
                f"To publish without it, pass {skip_option(sorted({entry.name for entry in entries}))}"
            )

    def _decode(self) -> Generator[Chunk, None, None]:
        batch_rows = max(1, _BATCH_BYTES // max(1, self.dim * np.dtype(self.dtype).itemsize))
        for part in self.parts:
            with _opened(part) as file:
                index = self._range_index(file)
                columns = [self._id_column] * (index is None) + [self._vector_column]
                first_row = 0
                for batch in file.iter_batches(batch_rows, columns=columns):
                    if index is None:
                        ids = _ids(batch[self._id_column], first_row)
                    else:
                        some = index[first_row : first_row + len(batch)]
                        ids = as_ids(some.start + some.step * np.arange(len(some)))
                    vectors = self._vectors(_lists(batch[self._vector_column]), first_row)
                    yield str(part), ids, vectors.view(np.uint8)
                    first_row += len(batch)
                if first_row != file.metadata.num_rows:
                    raise _miscounted(file, first_row)

    def _range_index(self, file: Any) -> range | None:
        """The IDs, if they are an index that pandas has stored as a range and not as a column."""
        if self._id_column in file.schema_arrow.names:
            return None
        try:
            indexes = (file.schema_arrow.pandas_metadata or {}).get("index_columns", [])
            ranges = {
                index["name"]: range(index["start"], index["stop"], index["step"])
                for index in indexes
                if isinstance(index, dict) and index["kind"] == "range"
            }
        except (AttributeError, KeyError, TypeError, ValueError):
            raise InvalidArgumentError("its pandas metadata is damaged") from None
        ids = ranges.get(self._id_column)
        # The range survives when pyarrow filters or partitions the rows.
        if ids is not None and len(ids) != file.metadata.num_rows:
            raise InvalidArgumentError(
                f"the index {self._id_column!r} is stored as a range of {len(ids)} IDs, for "
                f"{file.metadata.num_rows} rows: save it as a column, with index=True"
            )
        # It also survives when the threads of write_dataset put the batches into another order.
        # And pandas sorts nothing as it saves, so a recorded order is somebody else's work.
        footer = file.metadata
        if ids is not None and (footer.num_row_groups > 1 or footer.row_group(0).sorting_columns):
            raise InvalidArgumentError(
                f"the index {self._id_column!r} is stored only as a range, and nothing shows that the "
                "rows are still in its order: save it as a column, with index=True"
            )
        # Sorted by pyarrow, a file has the same bytes as one whose rows were saved in that order.
        if ids is not None and not self._trusts_range_index:
            raise InvalidArgumentError(
                f"the index {self._id_column!r} is stored only as a range, so rows that were sorted since "
                "would get other IDs: save it as a column, with index=True. If pandas itself wrote this "
                "file, pass ParquetTable(path, trust_range_index=True)"
            )
        return ids

    def _add(self, part: Path, file: Any) -> None:
        schema = file.schema_arrow
        if self._range_index(file) is None:
            _check_id_type(_type_of(schema, self._id_column, "id_column"))
        dtype = self._element_type(_type_of(schema, self._vector_column, "vector_column"))
        if not self.parts:
            if (batch := next(file.iter_batches(1, columns=[self._vector_column]), None)) is None:
                raise _miscounted(file, 0)
            first = _lists(batch[0])
            _refuse_nulls(first, "vector", 0)
            self.origin, self.dim, self.dtype = str(part), len(first[0]), dtype
            if self.dim == 0:
                raise InvalidArgumentError("the vector in row 0 is empty")
        if dtype != self.dtype:
            raise InvalidArgumentError(
                f"the vectors are {dtype}, but those of {self.parts[0]} are {self.dtype}"
            )
        self._others.check(file, self._folder.partition_of(part), may_lack=self._delta or dtype in _QUANTISED)
        self.parts.append(part)
        self.rows += file.metadata.num_rows

    def _element_type(self, column: Any) -> ElementType:
        if isinstance(column, pa.FixedShapeTensorType) and len(column.shape) == 1:
            column = column.storage_type
        if not isinstance(column, pa.ListType | pa.LargeListType | pa.FixedSizeListType):
            hint = ": convert Spark ML vectors with vector_to_array" if pa.types.is_struct(column) else ""
            raise InvalidArgumentError(
                f"column {self._vector_column!r} is {column}, not a list of numbers{hint}"
            )
        if column.value_type == pa.float64():
            if self._narrow_float64:
                return "float32"
            raise InvalidArgumentError(
                "the vectors are float64: pass narrow_float64=True to round them to float32"
            )
        if column.value_type not in _ELEMENT_TYPES:
            raise InvalidArgumentError(
                f"the vectors hold {column.value_type}, not {', '.join(_ELEMENT_TYPES.values())}"
            )
        return _ELEMENT_TYPES[column.value_type]

    def _vectors(self, column: Any, first_row: int) -> NDArray[Any]:
        _refuse_nulls(column, "vector", first_row)
        lengths = column.value_lengths().to_numpy()
        if (ragged := np.flatnonzero(lengths != self.dim)).size:
            raise InvalidArgumentError(
                f"the vector in row {first_row + ragged[0]} has {lengths[ragged[0]]} values, "
                f"but the first of {self.parts[0]} has {self.dim}"
            )
        values = column.flatten()
        _refuse_nulls(values, "value of the vector", first_row, self.dim)
        vectors: NDArray[Any] = values.to_numpy()
        if vectors.dtype == np.float64:
            vectors = as_float32(vectors)
        return vectors.reshape(len(column), self.dim)


def _read_ahead(chunks: Iterator[Chunk]) -> Future[Chunk | None]:
    """Not with an executor, which takes no work once the main thread has returned."""
    ahead: Future[Chunk | None] = Future()

    def read() -> None:
        try:
            ahead.set_result(next(chunks, None))
        except BaseException as error:
            ahead.set_exception(error)

    try:
        threading.Thread(target=read).start()
    except RuntimeError:  # Some releases of Python start no thread by then either.
        read()
    return ahead


@contextlib.contextmanager
def _opened(part: Path) -> Iterator[Any]:
    """The open file. Whatever is wrong with it is reported under its name."""
    try:
        with pq.ParquetFile(
            part, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
        ) as file:
            yield file
    except (InvalidArgumentError, pa.ArrowException, OSError, UnicodeDecodeError) as error:
        raise InvalidArgumentError(f"{part}: {error}") from None


def _miscounted(file: Any, rows: int) -> InvalidArgumentError:
    return InvalidArgumentError(f"it is damaged: its footer counts {file.metadata.num_rows} rows, not {rows}")


def _type_of(schema: Any, column: str, keyword: str) -> Any:
    if (count := schema.names.count(column)) == 1:
        return schema.field(column).type
    if count:
        raise InvalidArgumentError(f"{count} columns are named {column!r}")
    raise InvalidArgumentError(
        f"there is no column {column!r}, only {schema.names}: pass ParquetTable(path, {keyword}=...)"
    )


def _lists(column: Any) -> Any:
    return column.storage if isinstance(column, pa.ExtensionArray) else column


def _check_id_type(column: Any) -> None:
    # Spark has no unsigned type, and holds unsigned 64-bit integers as decimal(20, 0).
    if not (pa.types.is_integer(column) or (pa.types.is_decimal(column) and column.scale == 0)):
        raise InvalidArgumentError(f"IDs must be integers, not {column}")


def _ids(column: Any, first_row: int) -> NDArray[np.uint64]:
    _refuse_nulls(column, "ID", first_row)
    if not pa.types.is_decimal(column.type):
        return as_ids(column.to_numpy())
    try:
        return as_ids(column.cast(pa.uint64()).to_numpy())
    except pa.ArrowInvalid:
        return as_ids([int(value) for value in column.to_pylist()])  # Some are negative or too large.


def _refuse_nulls(column: Any, what: str, first_row: int, per_row: int = 1) -> None:
    if column.null_count:
        row = first_row + column.is_null().index(True).as_py() // per_row
        raise InvalidArgumentError(f"row {row} has a null {what}")
