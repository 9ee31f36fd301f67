"""Decides about the columns that the caller did not choose: they are passed over, or they stop the publish.

A title or a timestamp changes nothing about a row. A column that says that a row is gone does, and so does
one without which the vector's numbers mean something else.
"""

import collections
import functools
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
_GONE |= {"evict", "evicted", "expired", "gone", "dead"}
_STILL_THERE = {"current", "valid", "alive", "exist", "live", "active", "keep"}
_DECODES = {"bia", "biase", "offset", "zero", "min", "max", "shift", "exponent", "codebook", "quantization"}

# A column that divides the rows in two may be a flag of deletes, unless it is named for a place.
_FLAG_VALUES = {"true", "false", "t", "f", "yes", "no", "y", "n"}
_FLAG_NUMBERS = {"0", "1", "-1", "0.0", "1.0", "-1.0"}
_PLACES = {"day", "hour", "part", "partition", "shard", "rank", "bucket", "batch", "split", "fold", "index"}
_PLACES |= {"id", "group", "cluster", "category", "class", "label", "count", "version", "epoch"}
_NULL = "null"

# Text with more different values than this in its first rows is no column of states, and is not read further.
_SAMPLE_ROWS = 1024
_MOST_STATES = 16


class OtherColumns:
    def __init__(self, chosen: tuple[str, ...], skips: Callable[[str], bool]) -> None:
        self._chosen = chosen
        self._skips = skips
        self.names: set[str] = set()  # of those that were passed over
        self._states: dict[str, set[str]] = collections.defaultdict(set)  # of each column, in all parts

    def check(self, file: Any, partition: Mapping[str, str], quantised: bool) -> None:
        """Looks at one part's columns, and at those that its folders' names give it."""
        for field in file.schema_arrow:
            if field.name not in self._chosen:
                for name, kind in _leaves(field.name, field.type):
                    self._check(name, kind, functools.partial(_batches, file, name), quantised)
        for name, text in partition.items():
            values = [pa.array([None if text == "__HIVE_DEFAULT_PARTITION__" else text], pa.string())]
            kind = pa.bool_() if text.lower() in ("true", "false") else pa.string()
            self._check(name, kind, values.__iter__, quantised)
        keys = [*(file.metadata.metadata or ())]
        keys += (key for field in file.schema_arrow for key in field.metadata or ())
        for key in (key.decode(errors="replace") for key in keys):
            if quantised and _native.speaks_of_scales(key) and not self._skips(key):
                raise _refusal(f"the metadata {key!r} could be the scale of these quantised vectors", key)

    def check_flags(self) -> None:
        """Once every part has been checked. No name says which side of a flag is to be served."""
        for name, states in sorted(self._states.items()):
            if len(states) > 1 and _could_be_flag(name, states):
                problem = f"has only the values {', '.join(sorted(states))}, so it could mark deleted rows"
                raise _refusal(f"column {name!r} {problem}. Export only the live rows", name)

    def _add_states(self, name: str, batches: Iterator[Any]) -> None:
        """Reads no further than it takes to see that the column is no flag."""
        states = self._states[name]
        while _could_be_flag(name, states) and (batch := next(batches, None)) is not None:
            states.update(
                itertools.islice(_values([batch]), _MOST_STATES + 1), [_NULL] * (batch.null_count > 0)
            )

    def _check(self, name: str, kind: Any, batches: Callable[[], Iterator[Any]], quantised: bool) -> None:
        self.names.add(name)
        if self._skips(name) or self._skips(name.partition(".")[0]):
            return
        if _could_decode(name, kind, quantised):
            problem = (
                "could hold the scales or offsets of the vectors. Apply them, or pack them into the rows"
            )
            raise _refusal(f"column {name!r} {problem}", name)
        if (value := _removal(name, kind, batches())) is not None:
            problem = "so some rows may be deleted or outdated. Export only the live rows, and pass deleted="
            raise _refusal(f"column {name!r} has the value {value!r}, {problem}", name)
        if not pa.types.is_nested(kind) and not _is_understood(name, kind):
            self._add_states(name, batches())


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


def _could_be_flag(name: str, states: set[str]) -> bool:
    words = _native.words_of(name.rpartition(".")[2])
    if words & _native.words_of("status"):
        return len(states) <= _MOST_STATES
    return states - {_NULL} <= (_FLAG_VALUES if words & _PLACES else _FLAG_VALUES | _FLAG_NUMBERS)


def _is_understood(name: str, kind: Any) -> bool:
    """Whether its name says which of its values mean that a row is there."""
    return _names_operation(name) or speaks_of_removal(name) or _names_presence(name, kind)


def _names_operation(name: str) -> bool:
    words = _native.words_of(name.rpartition(".")[2])
    telling = words - _FILLER
    return bool(telling and telling <= _OPERATION) or words in (
        {"change", "type"},
        {"change"},
        {"row", "kind"},
    )


def _names_presence(name: str, kind: Any) -> bool:
    telling = _native.words_of(name.rpartition(".")[2]) - _FILLER
    return bool(pa.types.is_boolean(kind) and telling and telling <= _STILL_THERE)


def _removal(name: str, kind: Any, batches: Iterator[Any]) -> str | None:
    """A value of the column that could mean that its row is not to be served."""
    if _names_operation(name):
        return next((value for value in _values(batches) if value not in _WRITES), None)
    if speaks_of_removal(name):
        return next((value for value in _values(batches) if value not in _NO), None)
    if _names_presence(name, kind):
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
