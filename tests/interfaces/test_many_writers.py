"""Several writers send deltas to one table."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import sheaf
from tests.interfaces.support import Cluster

WRITERS, DELTAS = 8, 4
SHARED_ID = 1000


def test_all_deltas_apply_in_the_order_of_their_versions(cluster: Cluster) -> None:
    sheaf.publish(cluster, {"t": np.zeros((SHARED_ID + 1, 1), np.float32)}, model="many")

    def write(writer: int) -> dict[int, int]:
        ids = range(writer * DELTAS + 1, (writer + 1) * DELTAS + 1)
        deltas = {id_: {"t": ([id_, SHARED_ID], np.full((2, 1), id_, np.float32))} for id_ in ids}
        return {sheaf.publish(cluster, delta, delta=True, model="many"): id_ for id_, delta in deltas.items()}

    with ThreadPoolExecutor(WRITERS) as pool:
        written = {version: id_ for some in pool.map(write, range(WRITERS)) for version, id_ in some.items()}
    assert len(written) == WRITERS * DELTAS
    expected = np.zeros((SHARED_ID + 1, 1), np.float32)
    for _, id_ in sorted(written.items()):
        expected[[id_, SHARED_ID]] = id_
    assert sheaf.verify(cluster, {"t": expected}, model="many") == max(written)


def test_one_writers_base_does_not_speak_for_another(cluster: Cluster) -> None:
    def send(writer: str, base: int | None = None) -> int:
        delta = {"t": ([1], np.random.default_rng().random((1, 2), np.float32))}
        return sheaf.publish(cluster, delta, delta=True, model="two", writer=writer, base=base)

    sheaf.publish(cluster, {"t": np.zeros((4, 2), np.float32)}, model="two")
    good = send("ann")
    send("bob")
    newest = send("ann", base=sheaf.rollback(cluster, good, model="two"))
    with pytest.raises(sheaf.ConflictError, match=f"this writer has named no base.* {newest} once"):
        send("bob")
    send("bob", base=newest)
    send("bob")
