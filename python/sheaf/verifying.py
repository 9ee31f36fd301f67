"""Comparing a served version with the rows that it was published from."""

from collections.abc import Mapping

import numpy as np

from sheaf._arrays import ElementType, as_ids, as_rows
from sheaf._progress import ProgressMeter
from sheaf._sources import Source
from sheaf.client import Client, Reader, TableInfo
from sheaf.errors import ConflictError
from sheaf.publishing import Table, open_sources
from sheaf.writer import Cluster

_LOOKUP_BYTES = 4 << 20
_LOOKUP_IDS = 100_000
_DEADLINE_MS = 10_000


def verify(
    cluster: Cluster,
    tables: Mapping[str, Table],
    *,
    version: int | None = None,
    delta: bool = False,
    dtype: ElementType | None = None,
) -> int:
    """Looks up every row of `tables`, which are as for `publish`, and returns the version that matches them.

    Raises ConflictError at the first difference. Without `delta`, the served tables must hold no other rows;
    to count them it keeps the IDs of one table in memory. It reads the newest version unless given one.
    """
    sources = open_sources(tables, dtype, delta)
    meter, done, total = ProgressMeter("checked"), 0, sum(source.rows for source in sources.values())
    # Routers' samples steer the planner, and a scan of every row is no ranker's traffic.
    with Client(cluster, direct=True) as client:
        snapshot = client.snapshot(client.describe().version if version is None else version)
        served = snapshot.describe()
        for name, source in sources.items():
            if problem := _difference(snapshot, name, served.tables.get(name), source, delta):
                raise ConflictError(f"version {served.version} differs in table {name!r}: {problem}")
            done += source.rows
            meter(done, total)
    return served.version


def _difference(
    snapshot: Reader, name: str, served: TableInfo | None, source: Source, delta: bool
) -> str | None:
    if served is None:
        return "it has no such table"
    if source.rows and (served.dim, served.dtype) != (source.dim, source.dtype):
        return f"it is served as {served.dim} x {served.dtype}, not {source.dim} x {source.dtype}"
    seen = [as_ids([])]
    for some_ids, vectors in source.chunks():
        ids, (rows, _, _) = as_ids(some_ids), as_rows(vectors, source.dtype)
        step = min(_LOOKUP_IDS, _LOOKUP_BYTES // max(1, rows.shape[1]))
        for start in range(0, len(ids), step):
            result = snapshot.lookup({name: ids[start : start + step]}, deadline_ms=_DEADLINE_MS)
            found = result.found(name)
            same = (result._bits(name).view(np.uint8) == rows[start : start + step]).all(axis=1)
            if (wrong := np.flatnonzero(~(found & same))).size:
                problem = "is served with other bytes" if found[wrong[0]] else "is not served"
                return f"ID {ids[start + wrong[0]]} {problem}"
        if not delta:
            seen.append(ids)
    extra = 0 if delta else served.rows - len(np.unique(np.concatenate(seen)))
    return f"{extra} served rows are not in the input" if extra else None
