"""Comparing a served version with the rows that it was published from."""

import os
from collections.abc import Mapping

from sheaf._arrays import ArrayLike, ElementType
from sheaf._progress import ProgressMeter
from sheaf.publishing import Table, open_input
from sheaf.writer import DEFAULT_MODEL, Cluster


def verify(
    cluster: Cluster,
    tables: Mapping[str, Table],
    *,
    model: str = DEFAULT_MODEL,
    version: int | None = None,
    delta: bool = False,
    deleted: Mapping[str, ArrayLike] | None = None,
    dtype: ElementType | Mapping[str, ElementType] | None = None,
) -> int:
    """Looks up every row of `tables`, which are as for `publish`, and returns the version that matches them.

    Raises ConflictError with the first difference. The `deleted` IDs must be missing and, without `delta`,
    the served tables must hold no other rows. It reads the newest version unless given one.
    """
    opened = open_input(tables, deleted, dtype, delta, drop=[])
    return opened.verify(os.fspath(cluster), model, version, ProgressMeter("checked"))
