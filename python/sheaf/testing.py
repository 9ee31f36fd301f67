"""A client for unit tests, which needs no cluster."""

from collections.abc import Mapping

import numpy as np

from sheaf import _native
from sheaf._arrays import ArrayLike, ElementType, about, as_ids, as_rows, check_matrix, element_type_number
from sheaf.client import Client, Reader
from sheaf.publishing import declared_types


class InMemoryClient(Client):
    """Answers from tables in this process, with a Client's results, limits and errors."""

    def __init__(
        self,
        tables: Mapping[str, ArrayLike] | None = None,
        *,
        dtype: ElementType | Mapping[str, ElementType] | None = None,
    ) -> None:
        """With `tables`, it starts at version 1."""
        Reader.__init__(self, _native.Connection(), None)
        if tables is not None:
            self.publish(tables, dtype=dtype)

    def publish(
        self, tables: Mapping[str, ArrayLike], *, dtype: ElementType | Mapping[str, ElementType] | None = None
    ) -> int:
        """Makes a version, and returns its number. Tables that are not named carry over.

        Each table is `(ids, vectors)`, or vectors alone if row i has ID i. They are copied. `dtype` is as
        for `sheaf.publish`.
        """
        types = declared_types(tables, dtype)
        fields = []
        for name, table in tables.items():
            with about(repr(name)):
                ids, vectors = table if isinstance(table, tuple) else (None, table)
                check_matrix(vectors)
                rows, dim, found = as_rows(vectors, types.get(name))
                plain_ids = as_ids(np.arange(len(rows)) if ids is None else ids)
            fields.append((name, plain_ids, rows, dim, element_type_number(found)))
        return self._connection.publish(fields)

    def set_unavailable(self, table: str, unavailable: bool = True) -> None:
        """Makes lookups of the table's IDs raise UnavailableError, or with `allow_partial` be UNAVAILABLE."""
        self._connection.set_unavailable(table, unavailable)

    def set_in_doubt(self, in_doubt: bool = True) -> None:
        """Marks every result and description from now on, also those of snapshots."""
        self._connection.set_in_doubt(in_doubt)
