"""A client is cut off from its only router for a while, in a network of its own."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import sheaf
from tests.interfaces.cuts import cut, output_in_own_network
from tests.interfaces.support import DEADLINE_MS, running_cluster


def read_across_a_cut(folder: Path) -> list[int]:
    """The cut lasts until the client has given up its connection, or else until the lookup fails."""
    with running_cluster(folder / "cluster", "--shards", 1, "--routers", 1) as cluster:
        sheaf.publish(cluster, {"t": np.full((2, 1), 7, np.uint8)})
        client = sheaf.Client(cluster, cache_bytes=0, path="routers")
        client.lookup({"t": [1]}, deadline_ms=DEADLINE_MS)
        routers = {router["pid"] for router in cluster.processes("router")}
        with ThreadPoolExecutor() as pool:
            with cut({os.getpid()}, routers):
                patient = pool.submit(client.lookup, {"t": [1]}, deadline_ms=40_000)
                while not patient.done() and client.metrics().peers[0].state != "unreachable":
                    time.sleep(0.05)
            return [int(byte) for byte in patient.result()["t"][0]]


def test_a_patient_lookup_gets_a_new_connection_in_place_of_one_that_loses_packets(tmp_path: Path) -> None:
    assert output_in_own_network("tests.scenarios.test_healed_cut", tmp_path) == b"[7]\n"


if __name__ == "__main__":
    print(read_across_a_cut(Path(sys.argv[1])))
