"""A ranker in the background."""

import contextlib
import os
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import sheaf
from tests.interfaces.support import DEADLINE_MS


@dataclass
class Outcomes:
    answered: int = 0
    errors: set[str] = field(default_factory=set)


@contextlib.contextmanager
def reading(cluster: os.PathLike[str], request: dict[str, Any]) -> Iterator[Outcomes]:
    """Repeats the lookup, on one client, until the block ends."""
    outcomes, stop = Outcomes(), threading.Event()
    ids = {table: list(wanted) for table, wanted in request.items()}

    def read() -> None:
        while not stop.wait(0.002):
            try:
                client.lookup(ids, deadline_ms=DEADLINE_MS)
                outcomes.answered += 1
            except sheaf.SheafError as error:
                outcomes.errors |= {str(error)}

    with sheaf.Client(cluster) as client:
        thread = threading.Thread(target=read)
        thread.start()
        try:
            yield outcomes
        finally:
            stop.set()
            thread.join()
