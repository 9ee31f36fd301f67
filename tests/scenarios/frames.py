"""A reader that writes the frames of src/net/README.md by hand."""

import contextlib
import ctypes
import socket
import ssl
import struct
from collections.abc import Callable, Iterator

from tests.checker.service import PATIENCE_S
from tests.scenarios.support import Cluster

METRICS, LOOKUP_REPORT, ROWS, HELLO = 1, 3, 10, 0xFFFF

_xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
_xxh3.restype, _xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]

Dial = Callable[[], ssl.SSLSocket]


def record(body: bytes = b"") -> bytes:
    return struct.pack("<I", len(body)) + body


def frame(kind: int, payload: bytes) -> bytes:
    head = b"SHF\x01" + struct.pack("<HHQQI", kind, 0, 1, _xxh3(payload, len(payload)), len(payload))
    return head + struct.pack("<I", _xxh3(head, len(head)) & 0xFFFFFFFF) + payload + bytes(-len(payload) % 8)


def hello(size: int = 64) -> bytes:
    fields = record() + struct.pack("<IIB", 4, 5, 1)
    return frame(HELLO, record(fields.ljust(size - 4, b"\0")))


def exchange(link: ssl.SSLSocket, request: bytes) -> bytes | None:
    """The reply's payload, or None if the server hangs up."""
    with contextlib.suppress(ConnectionError, ssl.SSLError), link.makefile("rb") as replies:
        link.sendall(request)
        if head := replies.read(32):
            size = int.from_bytes(head[24:28], "little")
            return bytes(replies.read(size + -size % 8)[:size])
    return None


def greeted(dial: Dial) -> ssl.SSLSocket:
    link = dial()
    assert exchange(link, hello()) is not None
    return link


@contextlib.contextmanager
def dialling(cluster: Cluster, process: str, which: str = "address") -> Iterator[Dial]:
    """Each call of the result is a new connection, which stays open to the end."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname = False
    tls.set_alpn_protocols(["h2"] if which == "grpc_address" else [])
    tls.load_verify_locations(cluster.path / "certs/ca.pem")
    tls.load_cert_chain(cluster.path / "certs/reader.pem", cluster.path / "certs/reader.key")
    host, port = cluster.processes()[process][which].split(":")

    def dial() -> ssl.SSLSocket:
        link = socket.create_connection((host, port), PATIENCE_S)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return links.enter_context(tls.wrap_socket(link))

    with contextlib.ExitStack() as links:
        yield dial
