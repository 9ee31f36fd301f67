"""A ranker that calls the routers of a local cluster through gRPC, until its standard input ends.

It writes the same record as reader.cc. Half of its lookups carry no floor, so that a stale router shows.
"""

import argparse
import random
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path
from typing import Any, BinaryIO

import grpc
import numpy as np

from tests.checker import workload
from tests.checker.record import READ, Code, Flag, Style
from tests.checker.service import LocalCluster
from tests.interfaces.grpc_caller import exit_without_clean_up, load_messages

DEADLINE_S = 3
REST_S = 1.0  # of a router that has failed, while there are others
OPTIONS = (
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", -1),
    ("grpc.use_local_subchannel_pool", 1),  # so that a new channel dials at once
)
CODES = {
    "INVALID_ARGUMENT": Code.INVALID_ARGUMENT,
    "NOT_FOUND": Code.UNKNOWN_TABLE,
    "FAILED_PRECONDITION": Code.VERSION_UNAVAILABLE,
    "RESOURCE_EXHAUSTED": Code.OVERLOADED,
    "DEADLINE_EXCEEDED": Code.DEADLINE_EXCEEDED,
    **dict.fromkeys(("UNAVAILABLE", "CANCELLED", "UNKNOWN"), Code.UNAVAILABLE),  # as for a broken connection
}
OTHER_CODE = 0xFFFF


def summarise(request: workload.Request, response: Any) -> bytes:
    """As in read_log.h. An answer of the wrong length ends the process, which the record shows."""
    shapes, rows = [], []
    for (name, places), table in zip(request, response.tables, strict=True):
        assert (table.table, len(table.statuses)) == (name, len(places))
        shapes.append((table.dimension, table.element_type - 1))
        width = workload.row_bytes((table.dimension, workload.ELEMENT_TYPES[table.element_type - 1]))
        rows.append(workload.fingerprints(np.frombuffer(table.rows, np.uint8).reshape(len(places), width)))
    statuses = b"".join(table.statuses for table in response.tables)
    return np.array(shapes, "<u4").tobytes() + np.concatenate(rows).tobytes() + statuses


class Ranker:
    def __init__(self, cluster: LocalCluster, reads: BinaryIO, details: BinaryIO) -> None:
        with tempfile.TemporaryDirectory() as folder:
            self._messages = load_messages(Path(folder))
        config = tomllib.loads((cluster.path / "client.toml").read_text())
        files = (cluster.path / config[key] for key in ("tls_ca", "tls_key", "tls_cert"))
        self._credentials = grpc.ssl_channel_credentials(*(file.read_bytes() for file in files))
        addresses = [
            each["grpc_address"] for each in cluster.processes().values() if each["role"] == "router"
        ]
        self._channels = {address: self._dial(address) for address in addresses}
        self._failed_at = dict.fromkeys(addresses, 0.0)
        self._model = cluster.model
        self._mix = [index for index in range(len(workload.requests())) if workload.kind_of(index) == "mix"]
        self._reads, self._details = reads, details
        self._newest = 0

    def _dial(self, address: str) -> Any:
        return grpc.secure_channel(address, self._credentials, OPTIONS)

    def ask(self) -> bool:
        """Returns whether it was answered."""
        rested = [address for address, at in self._failed_at.items() if time.monotonic() > at + REST_S]
        address, index = random.choice(rested or list(self._channels)), random.choice(self._mix)
        request, floor = workload.requests()[index], random.choice((0, self._newest))
        message = self._messages.LookupRequest(
            tables=[
                {"table": name, "ids": workload.ids_of(name)[places].tolist()} for name, places in request
            ],
            min_version=floor,
            allow_partial=random.random() < 0.25,
            model=self._model,
        )
        lookup = self._channels[address].unary_unary(
            "/sheaf.v1.Sheaf/Lookup",
            type(message).SerializeToString,
            self._messages.LookupResponse.FromString,
        )
        read = {"start_ns": time.time_ns(), "wanted": floor, "request": index, "style": Style.PATIENT}
        read |= {"deadline_us": DEADLINE_S * 10**6, "flags": message.allow_partial * Flag.ALLOWED_PARTIAL}
        try:
            response = lookup(message, timeout=DEADLINE_S)
        except grpc.RpcError as error:
            code = CODES.get(error.code().name, OTHER_CODE)
            self._add(read | {"code": code}, f"{error.code().name}: {error.details()}".encode())
            if code != Code.UNKNOWN_TABLE:
                self._channels[address].close()
                self._channels[address], self._failed_at[address] = self._dial(address), time.monotonic()
            return code == Code.UNKNOWN_TABLE
        self._newest = max(self._newest, response.version)
        read["flags"] |= response.complete * Flag.SAID_COMPLETE | response.in_doubt * Flag.IN_DOUBT
        self._add(read | {"version": response.version}, summarise(request, response))
        return True

    def _add(self, fields: dict[str, int], detail: bytes) -> None:
        read = np.zeros(1, READ)
        for name, value in (fields | {"end_ns": time.time_ns(), "detail": self._details.tell()}).items():
            read[name] = value
        self._details.write(len(detail).to_bytes(4, "little") + detail)
        self._reads.write(read.tobytes())


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.checker.grpc_reader")
    for name, kind in {"cluster": Path, "scoreboard": Path, "log": str, "model": str}.items():
        parser.add_argument(f"--{name}", type=kind, required=True)
    parser.add_argument("--slot", type=int, required=True)
    parser.add_argument("--pause-us", type=int, required=True)
    arguments = parser.parse_args()
    scoreboard = np.memmap(arguments.scoreboard, np.uint64, "r+")
    watcher = threading.Thread(target=sys.stdin.read, daemon=True)
    watcher.start()
    with (
        open(f"{arguments.log}.details", "wb", 0) as details,
        open(f"{arguments.log}.reads", "wb", 0) as reads,
    ):
        ranker = Ranker(LocalCluster(arguments.cluster, arguments.model), reads, details)
        while watcher.is_alive():
            scoreboard[1 + arguments.slot] += ranker.ask()
            time.sleep(random.uniform(0, 2e-6 * arguments.pause_us))


if __name__ == "__main__":
    main()
    exit_without_clean_up()
