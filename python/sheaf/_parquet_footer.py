"""Reads the row groups in a Parquet footer. Asked about a damaged column, pyarrow aborts the process."""

import io
import os
from operator import index
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

from sheaf.errors import InvalidArgumentError

# The types of Thrift's compact protocol.
_TRUE, _FALSE, _BYTE, _I16, _I32, _I64, _DOUBLE, _BINARY, _LIST, _SET, _MAP, _STRUCT = range(1, 13)

# Field numbers in parquet.thrift.
_FILE_ROW_GROUPS = 4
_GROUP_COLUMNS, _GROUP_BYTES, _GROUP_ROWS = 1, 2, 3
_CHUNK_PATH, _CHUNK_COLUMN = 1, 3
_COLUMN_PACKED_BYTES, _COLUMN_STATISTICS = 7, 12
_LEAST_AND_GREATEST = ((6, 5), (2, 1))  # Older writers have only the second pair.

_TAIL_BYTES = 8  # the footer's length, and "PAR1"

_Struct: TypeAlias = dict[int, Any]


class RowGroup(NamedTuple):
    """What a footer says of a row group that has rows."""

    rows: int
    bytes: int
    packed_bytes: tuple[int, ...]  # of each column
    ranges: tuple[str, ...]  # the least and greatest value of each column, or "" if they are not recorded
    path: str  # of its part, if a `_metadata` gives that


RowGroups: TypeAlias = list[RowGroup]


def row_groups_of(path: Path) -> RowGroups:
    """For a file that pyarrow can open. Errors do not name it."""
    with path.open("rb") as file:
        end = file.seek(-_TAIL_BYTES, os.SEEK_END)
        length = int.from_bytes(file.read(4), "little")
        file.seek(end - length)
        footer = _Thrift(file.read(length))
    try:
        return [_row_group(group) for group in footer.struct()[_FILE_ROW_GROUPS] if group[_GROUP_ROWS]]
    except (AttributeError, LookupError, RecursionError, TypeError, ValueError):
        raise InvalidArgumentError("its footer is damaged") from None


def _row_group(group: _Struct) -> RowGroup:
    chunks = group[_GROUP_COLUMNS]
    columns = [chunk.get(_CHUNK_COLUMN, {}) for chunk in chunks]
    return RowGroup(
        index(group[_GROUP_ROWS]),
        index(group[_GROUP_BYTES]),
        tuple(index(column.get(_COLUMN_PACKED_BYTES, 0)) for column in columns),
        tuple(_range(column.get(_COLUMN_STATISTICS, {})) for column in columns),
        chunks[0].get(_CHUNK_PATH, b"").decode(),
    )


def _range(statistics: _Struct) -> str:
    for least, greatest in _LEAST_AND_GREATEST:
        if least in statistics and greatest in statistics:
            return repr((statistics[least], statistics[greatest]))
    return ""


class _Thrift:
    """Decodes the compact protocol, or raises ValueError."""

    def __init__(self, data: bytes) -> None:
        self._size = len(data)
        self._data = io.BytesIO(data)

    def struct(self) -> _Struct:
        fields: _Struct = {}
        number = 0
        while header := self._take(1)[0]:
            step, kind = divmod(header, 16)
            number = number + step if step else self._value(_I16)
            fields[number] = kind == _TRUE if kind in (_TRUE, _FALSE) else self._value(kind)
        return fields

    def _value(self, kind: int) -> Any:
        if kind in (_I16, _I32, _I64):
            zigzag = self._varint()
            return (zigzag >> 1) ^ -(zigzag & 1)
        if kind == _STRUCT:
            return self.struct()
        if kind == _BINARY:
            return self._take(self._varint())
        if kind in (_LIST, _SET):
            count, element = divmod(self._take(1)[0], 16)
            return [self._value(element) for _ in range(self._varint() if count == 15 else count)]
        if kind == _MAP:
            count = self._varint()
            kinds = divmod(self._take(1)[0], 16) if count else ()
            return [[*map(self._value, kinds)] for _ in range(count)]
        if kind in (_TRUE, _FALSE, _BYTE, _DOUBLE):
            return self._take(8 if kind == _DOUBLE else 1)
        raise ValueError("an unknown type")

    def _varint(self) -> int:
        value = 0
        for shift in range(0, 64, 7):
            more, bits = divmod(self._take(1)[0], 128)
            value |= bits << shift
            if not more:
                return value
        raise ValueError("too long a number")

    def _take(self, count: int) -> bytes:
        if count > self._size - self._data.tell():
            raise ValueError("truncated")
        return self._data.read(count)
