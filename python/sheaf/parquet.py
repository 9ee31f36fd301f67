"""Spark's Parquet folders, as tables to publish. Reading them needs pyarrow."""

import dataclasses
import os
from pathlib import Path

from sheaf._sources import Source
from sheaf.errors import InvalidArgumentError


@dataclasses.dataclass(frozen=True)
class ParquetTable:
    """Where one table's rows are: a folder with a `_SUCCESS` file, or a single Parquet file."""

    path: str | os.PathLike[str]
    id_column: str = "id"
    vector_column: str = "vector"
    # Spark lists its parts nowhere, so only a count shows that one was lost after the job ended.
    expected_rows: int | None = None
    # Round float64 vectors to float32, instead of refusing them.
    narrow_float64: bool = False

    def _open(self, delta: bool) -> Source:
        try:
            from sheaf._parquet_files import ParquetFiles
        except ModuleNotFoundError as error:
            raise ModuleNotFoundError(
                "Parquet needs pyarrow: install sheaf[parquet]", name=error.name
            ) from error

        files = ParquetFiles(Path(self.path), self.id_column, self.vector_column, self.narrow_float64)
        if self.expected_rows not in (None, files.rows):
            raise InvalidArgumentError(
                f"{self.path}: has {files.rows} rows, not the {self.expected_rows} expected"
            )
        if files.rows == 0 and not delta:
            raise InvalidArgumentError(f"{self.path}: has no rows")
        return files
