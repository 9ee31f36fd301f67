"""Publishing a whole version in one call: from arrays, from a trainer's files, or from Parquet."""

import itertools
import os
import re
from collections.abc import Callable, Iterable, Mapping
from typing import TypeAlias, TypeVar, Unpack

from sheaf import _native
from sheaf._arrays import ArrayLike, ElementType, as_ids, element_type_number
from sheaf._progress import ProgressMeter
from sheaf._sources import Arrays, Source
from sheaf.errors import InvalidArgumentError
from sheaf.parquet import ParquetTable
from sheaf.writer import (
    Change,
    Cluster,
    Draft,
    Drop,
    Patch,
    PublishOptions,
    Replace,
    native_options,
    native_table,
)

Table: TypeAlias = ArrayLike | tuple[ArrayLike, ArrayLike] | ParquetTable
T = TypeVar("T")

_MOST_PLACES_NAMED = 5


class WholePublishOptions(PublishOptions, total=False):
    """The keywords of a publish that is one call."""

    delta: bool  # patch the tables instead of replacing them
    drop: Iterable[str]  # tables to remove
    dry_run: bool  # check all but the rows, print what would change, and return 0
    on_progress: Callable[[int, int], None]  # gets the rows sent and in all; by default shown on stderr


def publish(
    cluster: Cluster,
    tables: Mapping[str, Table] | None = None,
    *,
    deleted: Mapping[str, ArrayLike] | None = None,
    dtype: ElementType | None = None,
    **options: Unpack[WholePublishOptions],
) -> int:
    """Publishes whole tables as one version, and returns its number.

    Each table is a tuple `(ids, vectors)`, vectors alone if row i has the ID i, or a ParquetTable. It
    replaces the served table or, with `delta`, patches it. `deleted` needs `delta`. Other tables carry over.
    """
    call = _Call(cluster, options)
    if deleted and not call.delta:
        raise InvalidArgumentError("only a delta can delete rows: pass delta=True")
    sources = open_sources({} if tables is None else tables, dtype, call.delta)
    deletes = {name: as_ids(ids, name) for name, ids in (deleted or {}).items()}
    changes: dict[str, Change] = {name: Patch() for name in deletes}
    for name, source in sources.items():
        changes[name] = Patch(source.rows) if call.delta else Replace(source.dim, source.dtype, source.rows)
    for name in call.drop:
        if name in changes:
            raise InvalidArgumentError(f"table {name!r} is both written and dropped")
        changes[name] = Drop()

    if call.dry_run:
        specs = [native_table(*change) for change in changes.items()]
        counts = {name: len(ids) for name, ids in deletes.items()}
        return _show(_native.dry_run(call.cluster, call.patience_ms, specs, counts, call.fields))
    draft = Draft(cluster, changes, **call.draft_options)
    if draft.published is None:
        _write(draft, sources, deletes, call.on_progress)
    try:
        return draft.commit()
    except InvalidArgumentError as error:
        raise _with_places_of_duplicate(error, sources) from None


def publish_parquet(
    cluster: Cluster,
    tables: Mapping[str, ParquetTable | str | os.PathLike[str]],
    **options: Unpack[WholePublishOptions],
) -> int:
    """As `publish`, where a path stands for a ParquetTable. Bad input is refused, naming the file."""
    _check_mapping(tables)
    sources = {
        name: each if isinstance(each, ParquetTable) else ParquetTable(each) for name, each in tables.items()
    }
    return publish(cluster, sources, **options)


def publish_files(
    cluster: Cluster,
    path: str | os.PathLike[str],
    *,
    tables: Iterable[str] = (),
    dtype: ElementType | Mapping[str, ElementType] | None = None,
    dim: int | Mapping[str, int] | None = None,
    **options: Unpack[WholePublishOptions],
) -> int:
    """Publishes .npy, safetensors or HugeCTR files as `sheaf publish` does, and returns the version.

    `tables` chooses some, each as "NAME" or "NAME=SOURCE". `dtype` and `dim` declare what files without a
    type or a header hold, for all tables or by name.
    """
    call = _Call(cluster, options)
    types = {name: element_type_number(each) for name, each in _by_table(dtype).items()}
    files = _native.Files(os.fspath(path), call.delta, types, _by_table(dim), set(_names(tables)), call.drop)
    if call.dry_run:
        return _show(files.dry_run(call.cluster, call.patience_ms, call.fields))
    return files.publish(call.cluster, call.patience_ms, call.fields, call.on_progress)


def open_sources(tables: Mapping[str, Table], dtype: ElementType | None, delta: bool) -> dict[str, Source]:
    _check_mapping(tables)
    return {
        name: table._open(delta) if isinstance(table, ParquetTable) else Arrays(name, table, dtype)
        for name, table in tables.items()
    }


class _Call:
    """The WholePublishOptions of one call, with their defaults."""

    def __init__(self, cluster: Cluster, options: WholePublishOptions) -> None:
        self.cluster = os.fspath(cluster)
        self.delta = options.pop("delta", False)
        self.drop = _names(options.pop("drop", ()))
        self.dry_run = options.pop("dry_run", False)
        self.on_progress = options.pop("on_progress", ProgressMeter("sent"))
        self.draft_options: PublishOptions = options
        self.patience_ms, self.fields = native_options(options)


def _check_mapping(tables: object) -> None:
    if not isinstance(tables, Mapping):
        raise TypeError(
            f"tables is a mapping from each table's name to its rows, not {type(tables).__name__}; "
            "publish_files takes the path of a version folder"
        )


def _names(names: Iterable[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def _by_table(setting: T | Mapping[str, T] | None) -> dict[str, T]:
    if setting is None:
        return {}
    return dict(setting) if isinstance(setting, Mapping) else {"": setting}


def _show(changes: Iterable["_native.ChangeFields"]) -> int:
    for table, action, shape, rows_now, writes, deletes in changes:
        print(f"{table}: {action}, {shape}, {rows_now:,} rows now, {writes:,} writes, {deletes:,} deletes")
    print("Other tables carry over. This was a dry run: nothing changed.")
    return 0


def _write(
    draft: Draft,
    sources: Mapping[str, Source],
    deletes: Mapping[str, ArrayLike],
    on_progress: Callable[[int, int], None],
) -> None:
    done, total = 0, sum(source.rows for source in sources.values())
    with draft._sole_part() as writer:
        for name, source in sources.items():
            for ids, vectors in source.chunks():
                writer.write(name, ids, vectors, dtype=source.dtype)
                done += len(ids)
                on_progress(done, total)
        for name, ids in deletes.items():
            writer.delete(name, ids)


def _with_places_of_duplicate(
    error: InvalidArgumentError, sources: Mapping[str, Source]
) -> InvalidArgumentError:
    """The nodes find a conflicting duplicate, but only the publisher can say which rows or files hold it."""
    duplicate = re.search(r"table '(.+)': ID (\d+) (.*), from writers", str(error))
    if duplicate is None or duplicate[1] not in sources:
        return error
    places = itertools.islice(sources[duplicate[1]].places_of(int(duplicate[2])), _MOST_PLACES_NAMED)
    problem = duplicate[0].removesuffix(", from writers")
    return InvalidArgumentError(f"{problem}; it is in {' and '.join(map(str, places))}")
