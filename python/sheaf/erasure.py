"""Keeping IDs out of every later version."""

import dataclasses
from collections.abc import Mapping
from typing import Literal

from sheaf import _native
from sheaf._arrays import ArrayLike, as_ids
from sheaf.errors import InvalidArgumentError
from sheaf.writer import DEFAULT_MODEL, Cluster, native_target


@dataclasses.dataclass(frozen=True)
class Erased:
    model: str
    version: int  # the first without the IDs; 0 if the model has only held versions
    rows: int  # how many of the IDs had one
    retained: list[int]  # the versions that still have some of the rows, or could not be read
    successors: list["Erased"] = dataclasses.field(default_factory=list)


def erase(
    cluster: Cluster, ids: Mapping[str, ArrayLike], *, model: str = DEFAULT_MODEL, min_copies: int = 0
) -> Erased:
    """Publishes a version without these IDs of each table, in the model and in its successors.

    Every later version lacks them too, whatever it is made from. It needs the admin right, stops no other
    publish, and may be repeated.
    """
    lists = {table: as_ids(own, f"table '{table}'") for table, own in ids.items()}
    first, *others = _native.erase(native_target(cluster, model), lists, False, False, min_copies)
    return Erased(*first, successors=[Erased(*other) for other in others])


def lift_erasure(
    cluster: Cluster, ids: Mapping[str, ArrayLike | Literal["all"]], *, model: str = DEFAULT_MODEL
) -> int:
    """Lets later versions have these IDs again, and returns the version that says so. No row comes back."""
    lists = {}
    for table, own in ids.items():
        is_all = isinstance(own, str) and own == "all"
        lists[table] = as_ids([] if is_all else own, f"table '{table}'")
        if not is_all and len(lists[table]) == 0:
            raise InvalidArgumentError(f"table {table} has no IDs")
    return _native.erase(native_target(cluster, model), lists, True, True, 0)[0][1]
