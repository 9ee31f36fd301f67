"""Parquet files and folders, as tables to publish. Reading them needs pyarrow."""

import dataclasses
import fnmatch
import os
from collections.abc import Sequence
from typing import TYPE_CHECKING

from sheaf import _native
from sheaf._forks import NO_FORK

if TYPE_CHECKING:
    from sheaf._parquet_files import ParquetFiles


@dataclasses.dataclass(frozen=True)
class ParquetTable:
    """Where one table's rows are: a finished folder of parts, or a single Parquet file."""

    path: str | os.PathLike[str]
    id_column: str = "id"
    vector_column: str = "vector"
    # Shows that no part is missing, as a seal does. A folder then needs no `_SUCCESS`.
    expected_rows: int | None = None
    # Round float64 vectors to float32, instead of refusing them.
    narrow_float64: bool = False
    # Shell patterns for the names of the files, folders and columns that are not to be read.
    skip: Sequence[str] = ()
    # You vouch that rows whose pandas index is stored only as a range have not moved since pandas saved them.
    trust_range_index: bool = False

    def _open(self, name: str, opened: _native.Input, narrows: bool) -> "ParquetFiles":
        try:
            with NO_FORK:
                from sheaf._parquet_files import ParquetFiles
        except ModuleNotFoundError as error:
            raise ModuleNotFoundError(
                "Parquet needs pyarrow: install sheaf[parquet]", name=error.name
            ) from error
        return ParquetFiles(name, dataclasses.replace(self, narrow_float64=True) if narrows else self, opened)

    def _patterns(self) -> list[str]:
        return [self.skip] if isinstance(self.skip, str) else list(self.skip)

    def _skips(self, name: str) -> bool:
        return any(fnmatch.fnmatchcase(name, pattern) for pattern in self._patterns())
