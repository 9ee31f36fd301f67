"""Reads and checks one table's Parquet files. The only module that needs pyarrow."""

import contextlib
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from sheaf._arrays import ElementType, as_ids
from sheaf.errors import InvalidArgumentError

Chunk: TypeAlias = tuple[NDArray[np.uint64], NDArray[Any]]

_BATCH_BYTES = 8 << 20
_ELEMENT_TYPES: dict[Any, ElementType] = {
    pa.float32(): "float32",
    pa.float16(): "float16",
    pa.int8(): "int8",
    pa.uint8(): "uint8",
}


def list_parts(path: Path) -> list[Path]:
    """One file, or the parts of a folder that Spark has finished writing."""
    if path.is_file():
        return [path]
    if not path.is_dir():
        raise InvalidArgumentError(f"{path}: no such file or folder")
    if not (path / "_SUCCESS").exists():
        raise InvalidArgumentError(
            f"{path}: there is no _SUCCESS file, so the job that writes it has not finished"
        )
    return list(_visible_files(path))


def _visible_files(folder: Path) -> Iterator[Path]:
    for entry in sorted(folder.iterdir()):
        # As in Spark, `_day=1` is a partition although `_temporary` is hidden.
        if entry.name.startswith(".") or (entry.name.startswith("_") and "=" not in entry.name):
            continue
        if entry.is_dir():
            yield from _visible_files(entry)
        else:
            yield entry


class ParquetFiles:
    """Checks every part's footer when made, and every row while it is read."""

    def __init__(self, path: Path, id_column: str, vector_column: str, narrow_float64: bool) -> None:
        self._id_column = id_column
        self._vector_column = vector_column
        self._narrow_float64 = narrow_float64
        self.parts: list[Path] = []  # those with rows
        self.rows = 0
        self.dim = 0
        self.dtype: ElementType = "float32"
        for part in list_parts(path):
            with _opened(part) as file:
                if file.metadata.num_rows > 0:
                    self._add(part, file)

    def chunks(self) -> Iterator[Chunk]:
        """Each is decoded while the caller sends the one before."""
        with contextlib.closing(self._decode()) as decoded, ThreadPoolExecutor(1) as reader:
            ahead = reader.submit(lambda: next(decoded, None))
            while (chunk := ahead.result()) is not None:
                ahead = reader.submit(lambda: next(decoded, None))
                yield chunk

    def _decode(self) -> Generator[Chunk, None, None]:
        batch_rows = max(1, _BATCH_BYTES // max(1, self.dim * np.dtype(self.dtype).itemsize))
        for part in self.parts:
            with _opened(part) as file:
                first_row = 0
                for batch in file.iter_batches(batch_rows, columns=[self._id_column, self._vector_column]):
                    yield (
                        _ids(batch[self._id_column], first_row),
                        self._vectors(_lists(batch[self._vector_column]), first_row),
                    )
                    first_row += len(batch)

    def places_of(self, wanted_id: int) -> Iterator[Path]:
        for part in self.parts:
            with _opened(part) as file:
                batches = file.iter_batches(columns=[self._id_column])
                if any((_ids(batch[0], 0) == np.uint64(wanted_id)).any() for batch in batches):
                    yield part

    def _add(self, part: Path, file: Any) -> None:
        schema = file.schema_arrow
        for keyword, column in (("id_column", self._id_column), ("vector_column", self._vector_column)):
            if column not in schema.names:
                raise InvalidArgumentError(
                    f"there is no column {column!r}, only {schema.names}: "
                    f"pass ParquetTable(path, {keyword}=...)"
                )
        _check_id_type(schema.field(self._id_column).type)
        dtype = self._element_type(schema.field(self._vector_column).type)
        if not self.parts:
            first = _lists(next(file.iter_batches(1, columns=[self._vector_column]))[0])
            _refuse_nulls(first, "vector", 0)
            self.dim, self.dtype = len(first[0]), dtype
        if dtype != self.dtype:
            raise InvalidArgumentError(
                f"the vectors are {dtype}, but those of {self.parts[0]} are {self.dtype}"
            )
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
        vectors: NDArray[Any] = values.to_numpy().astype(self.dtype, copy=False)
        return vectors.reshape(len(column), self.dim)


@contextlib.contextmanager
def _opened(part: Path) -> Iterator[Any]:
    """The open file. Whatever is wrong with it is reported under its name."""
    try:
        with pq.ParquetFile(
            part, buffer_size=1 << 20, pre_buffer=False, page_checksum_verification=True
        ) as file:
            yield file
    except (InvalidArgumentError, pa.ArrowException, OSError) as error:
        raise InvalidArgumentError(f"{part}: {error}") from None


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
