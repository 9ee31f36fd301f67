"""Comparing a served version with the rows that it was published from."""

import os
from collections.abc import Iterable, Mapping
from typing import Unpack

from sheaf._arrays import ArrayLike, ElementType
from sheaf._progress import ProgressMeter
from sheaf.publishing import InputOptions, Reading, Table, open_files, open_input
from sheaf.writer import DEFAULT_MODEL, Cluster


def verify(
    cluster: Cluster,
    tables: Mapping[str, Table],
    *,
    model: str = DEFAULT_MODEL,
    version: int | None = None,
    deleted: Mapping[str, ArrayLike] | None = None,
    dtype: ElementType | Mapping[str, ElementType] | None = None,
    **options: Unpack[InputOptions],
) -> int:
    """Looks up every row of `tables`, which are as for `publish`, and returns the version that matches them.

    Raises ConflictError with the first difference. The `deleted` IDs must be missing and, without `delta`,
    the served tables must hold no other rows. It reads the newest version unless given one.
    """
    opened = open_input(tables, deleted, dtype, _reading(options))
    return opened.verify(os.fspath(cluster), model, version, ProgressMeter("checked"))


def verify_files(
    cluster: Cluster,
    path: str | os.PathLike[str],
    *,
    model: str = DEFAULT_MODEL,
    version: int | None = None,
    tables: Iterable[str] = (),
    skip: Iterable[str] = (),
    numbered: bool = False,
    dtype: ElementType | Mapping[str, ElementType] | None = None,
    dim: int | Mapping[str, int] | None = None,
    **options: Unpack[InputOptions],
) -> int:
    """As `verify`, for a trainer's files, which are read as by `publish_files`."""
    opened = open_files(path, tables, skip, numbered, dtype, dim, _reading(options))
    return opened.verify(os.fspath(cluster), model, version, ProgressMeter("checked"))


def _reading(options: InputOptions) -> Reading:
    reading = Reading(options)
    if options:
        raise TypeError(f"unexpected keyword argument {min(options)!r}")
    return reading
