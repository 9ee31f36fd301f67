"""Decides about the columns that the caller did not choose: they are passed over, or they stop the publish.

A title or a timestamp changes nothing about a row. A column that says that a row is gone does, and so does
one without which the vector's numbers mean something else.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import pyarrow as pa

from sheaf import _native
from sheaf.errors import InvalidArgumentError

# A feed's words, as Delta Lake, Iceberg, Debezium, Flink, Snowflake and DMS write them, in lower case.
_WRITES = {
    "c",
    "r",
    "i",
    "u",
    "+",
    "+i",
    "+u",
    "add",
    "added",
    "put",
    "create",
    "created",
    "read",
    "snapshot",
}
_WRITES |= {"insert", "inserted", "update", "updated", "upsert", "update_postimage", "update_after"}
_WRITES |= {"modify", "modified", "replace", "new", "set", "write"}
_REMOVALS = {"delete", "deleted", "del", "remove", "removed", "tombstone", "evict", "evicted", "truncate"}
_REMOVALS |= {"update_preimage", "update_before", "retract", "-d", "-u"}
_SHORT_REMOVALS = {
    "d",
    "-",
    "drop",
}  # These could be grades or sizes, unless the other values are a feed's too.
_NO = {"", "0", "0.0", "false", "f", "n", "no", "[]"}

# Words in names.
_OPERATION = {"op", "operation", "optype", "opcode", "rowkind", "changetype", "cdc"}
_FILLER = {"type", "code", "kind", "row", "hoodie", "flag", "is"}
_GONE = {"delete", "deleted", "isdeleted", "deletion", "remove", "removed", "tombstone", "tombstoned"}
_GONE |= {"evict", "evicted", "expired"}
_STILL_THERE = {"current", "valid", "alive", "exist"}
_DECODES = {"bia", "biase", "offset", "zero", "min", "max", "shift", "exponent", "codebook", "quantization"}

# Text with more different values than this in its first rows is no column of states, and is not read further.
_SAMPLE_ROWS = 1024
_MOST_STATES = 16


class OtherColumns:
    def __init__(self, chosen: tuple[str, ...], skips: Callable[[str], bool]) -> None:
        self._chosen = chosen
        self._skips = skips
        self.names: set[str] = set()  # of those that were passed over

    def check(self, file: Any, partition: Mapping[str, str], quantised: bool) -> None:
        """Looks at one part's columns, and at those that its folders' names give it."""
        for field in file.schema_arrow:
            if field.name not in self._chosen:
                for name, kind in _leaves(field.name, field.type):
                    self._check(name, kind, _batches(file, name), quantised)
        for name, text in partition.items():
            values = [] if text == "__HIVE_DEFAULT_PARTITION__" else [pa.array([text])]
            kind = pa.bool_() if text.lower() in ("true", "false") else pa.string()
            self._check(name, kind, iter(values), quantised)
        keys = [*(file.metadata.metadata or ())]
        keys += (key for field in file.schema_arrow for key in field.metadata or ())
        for key in (key.decode(errors="replace") for key in keys):
            if quantised and _native.speaks_of_scales(key) and not self._skips(key):
                raise _refusal(f"the metadata {key!r} could be the scale of these quantised vectors", key)

    def _check(self, name: str, kind: Any, batches: Iterator[Any], quantised: bool) -> None:
        self.names.add(name)
        if self._skips(name) or self._skips(name.partition(".")[0]):
            return
        if _could_decode(name, kind, quantised):
            problem = (
                "could hold the scales or offsets of the vectors. Apply them, or pack them into the rows"
            )
            raise _refusal(f"column {name!r} {problem}", name)
        if (value := _removal(name, kind, batches)) is not None:
            problem = "so some rows may be deleted or outdated. Export only the live rows, and pass deleted="
            raise _refusal(f"column {name!r} has the value {value!r}, {problem}", name)


def speaks_of_removal(name: str) -> bool:
    words = _native.words_of(name)
    return bool(words & _GONE) or words - _FILLER == {"del"}


def _refusal(problem: str, name: str) -> InvalidArgumentError:
    return InvalidArgumentError(f"{problem}. To publish without it, pass ParquetTable(path, skip=[{name!r}])")


def _leaves(name: str, kind: Any) -> Iterator[tuple[str, Any]]:
    if not pa.types.is_struct(kind):
        yield name, kind.value_type if pa.types.is_dictionary(kind) else kind
        return
    for field in kind:
        yield from _leaves(f"{name}.{field.name}", field.type)


def _batches(file: Any, name: str) -> Iterator[Any]:
    """A column's values, of which nothing is read until they are asked for. The first batch is small."""
    sample = itertools.islice(file.iter_batches(_SAMPLE_ROWS, columns=[name]), 1)
    for batch in itertools.chain(sample, file.iter_batches(columns=[name])):
        columns = batch.columns
        while columns:
            if pa.types.is_struct((column := columns.pop()).type):
                columns += column.flatten()
            else:
                yield column


def _could_decode(name: str, kind: Any, quantised: bool) -> bool:
    while hasattr(kind, "value_type"):
        kind = kind.value_type
    if _is_text(kind) or pa.types.is_boolean(kind) or pa.types.is_temporal(kind):
        return quantised and _native.speaks_of_scales(name)
    if _native.speaks_of_scales(name):
        return True
    # Codes need a fraction to become values, and it can have any name.
    is_fraction = pa.types.is_floating(kind) or (pa.types.is_decimal(kind) and kind.scale > 0)
    return quantised and (is_fraction or bool(_native.words_of(name) & _DECODES))


def _removal(name: str, kind: Any, batches: Iterator[Any]) -> str | None:
    """A value of the column that could mean that its row is not to be served."""
    words = _native.words_of(name.rpartition(".")[2])
    telling = words - _FILLER
    if (telling and telling <= _OPERATION) or words in ({"change", "type"}, {"change"}, {"row", "kind"}):
        return next((value for value in _values(batches) if value not in _WRITES), None)
    if speaks_of_removal(name):
        return next((value for value in _values(batches) if value not in _NO), None)
    if pa.types.is_boolean(kind) and telling and telling <= _STILL_THERE:
        return next((value for value in _values(batches) if value in _NO), None)
    if not _is_text(kind):
        return None
    states: set[str] = set()
    for batch in batches:
        states.update(_values([batch]))
        if len(states) > _MOST_STATES:
            return None
    is_feed = states <= _WRITES | _REMOVALS | _SHORT_REMOVALS and not states.isdisjoint(_WRITES | _REMOVALS)
    return min(states & (_REMOVALS | _SHORT_REMOVALS if is_feed else _REMOVALS), default=None)


def _is_text(kind: Any) -> bool:
    return kind in (pa.string(), pa.large_string()) or str(kind) == "string_view"


def _values(batches: Iterable[Any]) -> Iterator[str]:
    """Those that are not null, as text in lower case, and mostly without repeats."""
    for batch in batches:
        distinct = batch if pa.types.is_nested(batch.type) or pa.types.is_null(batch.type) else batch.unique()
        for value in distinct.to_pylist():
            if value is not None:
                yield (
                    (value.decode(errors="replace") if isinstance(value, bytes) else str(value))
                    .strip()
                    .lower()
                )
