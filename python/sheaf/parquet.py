"""Publishing Spark's Parquet folders. It needs pyarrow."""

import dataclasses
import os
import re
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Unpack

from sheaf.errors import InvalidArgumentError
from sheaf.writer import Change, Cluster, Draft, Patch, PublishOptions, Replace

if TYPE_CHECKING:
    from sheaf._parquet_files import ParquetFiles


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


def _show_progress(done: int, total: int) -> None:
    if sys.stderr.isatty():
        print(f"\rSent {done:,} of {total:,} rows", end="\n" if done == total else "", file=sys.stderr)


def publish_parquet(
    cluster: Cluster,
    tables: Mapping[str, ParquetTable | str | os.PathLike[str]],
    *,
    delta: bool = False,
    on_progress: Callable[[int, int], None] = _show_progress,
    **options: Unpack[PublishOptions],
) -> int:
    """Streams the tables' files into one version, and returns its number.

    Each replaces the served table or, with `delta`, patches it. Bad input raises InvalidArgumentError,
    naming the file, and publishes nothing. `on_progress` gets the rows sent and the rows in all.
    """
    sources = {
        name: _open(table if isinstance(table, ParquetTable) else ParquetTable(table), delta)
        for name, table in tables.items()
    }
    changes: dict[str, Change] = {
        name: Patch(files.rows) if delta else Replace(files.dim, files.dtype, files.rows)
        for name, files in sources.items()
    }
    draft = Draft(cluster, changes, **options)
    if draft.published is None:
        done, total = 0, sum(files.rows for files in sources.values())
        with draft._sole_part() as writer:
            for name, files in sources.items():
                for ids, vectors in files.chunks():
                    writer.write(name, ids, vectors)
                    done += len(ids)
                    on_progress(done, total)
    try:
        return draft.commit()
    except InvalidArgumentError as error:
        raise _with_duplicate_files(error, sources) from None


def _open(table: ParquetTable, delta: bool) -> "ParquetFiles":
    from sheaf._parquet_files import ParquetFiles

    files = ParquetFiles(Path(table.path), table.id_column, table.vector_column, table.narrow_float64)
    if table.expected_rows not in (None, files.rows):
        raise InvalidArgumentError(
            f"{table.path}: has {files.rows} rows, not the {table.expected_rows} expected"
        )
    if files.rows == 0 and not delta:
        raise InvalidArgumentError(f"{table.path}: has no rows")
    return files


def _with_duplicate_files(
    error: InvalidArgumentError, sources: Mapping[str, "ParquetFiles"]
) -> InvalidArgumentError:
    """The nodes find a conflicting duplicate, but only the publisher can say which files hold it."""
    duplicate = re.search(r"table '(.+)': ID (\d+) ", str(error))
    if duplicate is None or duplicate[1] not in sources:
        return error
    parts = sources[duplicate[1]].parts_with(int(duplicate[2]))
    return InvalidArgumentError(f"{error}; it is in {' and '.join(map(str, parts))}")
