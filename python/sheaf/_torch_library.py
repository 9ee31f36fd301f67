"""The operator's library, and what steers it while models run. sheaf/torch.h has the same for C++."""

import contextlib
import ctypes
import logging
import math
import operator
import os
import socket
import threading
from collections.abc import Iterator
from ctypes import POINTER, c_bool, c_char, c_char_p, c_int, c_size_t, c_uint64, c_void_p
from pathlib import Path

import torch

from sheaf._tracing import fx_tracer
from sheaf.errors import InvalidArgumentError, error_for
from sheaf.metrics import PEER_STATES, ClientMetrics, Peer

if torch.__version__ < (2, 10):
    raise ImportError(f"sheaf.torch needs PyTorch 2.10 or newer, not {torch.__version__}")

# What a program without Python loads, to run an exported model.
LIBRARY = Path(__file__).with_name("libsheaf_torch.so")
# The bare name finds any copy that is loaded already.
library = ctypes.CDLL(LIBRARY.name if hasattr(torch.ops.sheaf, "lookup") else str(LIBRARY))
# The two that a model may name: that of release 0.2.0, and today's.
LOOKUPS = torch.ops.sheaf.lookup.default, torch.ops.sheaf.lookup.v2


class _Error(ctypes.Structure):
    _fields_ = (("code", c_int), ("message", c_char * 512))


class _Options(ctypes.Structure):
    _fields_ = (
        ("model", c_char_p),
        *((name, c_uint64) for name in ("deadline_us", "min_version", "version")),
    )


class _Bucket(ctypes.Structure):
    _fields_ = (("bound_us", c_uint64), ("count", c_uint64))


class _Peer(ctypes.Structure):
    _fields_ = (
        *((name, c_char_p) for name in ("name", "address", "detail")),
        ("state", c_int),
        ("is_router", c_bool),
    )


_TOTALS = "ids", "cached_ids", "calls", "hedges", "refused", "cache_fetched_bytes"


class _Metrics(ctypes.Structure):
    _fields_ = (
        ("outcomes", c_uint64 * 64),
        ("partial", c_uint64),
        ("bucket_count", c_size_t),
        ("latency", POINTER(_Bucket)),
        ("total_latency_us", c_uint64),
        *((name, c_uint64) for name in _TOTALS),
        ("peer_count", c_size_t),
        ("peers", POINTER(_Peer)),
        ("in_doubt", c_uint64),
    )


def _text(raw: bytes) -> str:
    return raw.decode(errors="replace")


def _code_name(code: int) -> str:
    name = ctypes.create_string_buffer(64)
    library.sheaf_torch_code_name(code, name, len(name))
    return _text(name.value)


def call(function: str, *arguments: object) -> None:
    """For those whose last argument is a sheaf_error."""
    error = _Error()
    if getattr(library, function)(*arguments, ctypes.byref(error)):
        raise error_for(_code_name(error.code), _text(error.message))


def deadline_us(deadline_ms: float) -> int:
    if not 0 < deadline_ms <= 3_600_000:
        raise InvalidArgumentError(f"deadline_ms must be positive and at most an hour, not {deadline_ms}")
    return math.ceil(deadline_ms * 1000)


def is_tracing() -> bool:
    return bool(torch.compiler.is_compiling() or torch.jit.is_tracing() or fx_tracer())


class _OfThread(threading.local):
    def __init__(self) -> None:
        self.options: list[_Options] = []  # the innermost last


_of_thread = _OfThread()


def _set_options() -> None:
    given = _of_thread.options
    call("sheaf_torch_set_options", (_Options * len(given))(*given), c_size_t(len(given)))


def _version_number(name: str, number: int, least: int) -> int:
    if not least <= (number := operator.index(number)) < 2**63:
        raise InvalidArgumentError(f"{name} cannot be {number}")
    return number


@contextlib.contextmanager
def options(
    *,
    deadline_ms: float | None = None,
    min_version: int = 0,
    version: int | None = None,
    model: str | None = None,
) -> Iterator[None]:
    """Within it, each lookup of this thread has that deadline and floor, or reads exactly that version.

    It steers any model, however and whenever that was exported, so put it around the model's call.
    With `model`, it steers only lookups in that one. Blocks may nest. Do not `await` within one.
    """
    if torch.compiler.is_dynamo_compiling():
        torch._dynamo.graph_break(msg="sheaf.torch.options belongs around the call of a compiled model")
    elif torch.jit.is_tracing() or fx_tracer():
        raise InvalidArgumentError(
            "a trace cannot record sheaf.torch.options: put it around the model's call"
        )
    own = _Options(
        None if model is None else model.encode(),
        0 if deadline_ms is None else deadline_us(deadline_ms),
        _version_number("min_version", min_version, 0),
        0 if version is None else _version_number("version", version, 1),
    )
    given = _of_thread.options
    given.append(own)
    try:
        _set_options()
        yield
    finally:
        given.remove(own)
        _set_options()


def metrics(cluster: str | os.PathLike[str] | None = None, *, model: str = "default") -> ClientMetrics:
    """Those of the client that serves this process's lookups in a model. None means $SHEAF_CLUSTER.

    It raises UnavailableError until that has connected.
    """
    pointer = POINTER(_Metrics)()
    path = None if cluster is None else bytes(Path(cluster).absolute())
    call("sheaf_torch_read_metrics", path, model.encode(), ctypes.byref(pointer))
    try:
        found = pointer.contents
        return ClientMetrics(
            outcomes={_code_name(code): count for code, count in enumerate(found.outcomes) if count},
            partial=found.partial,
            latency={
                math.inf if each.bound_us == 2**64 - 1 else each.bound_us / 1e6: each.count
                for each in found.latency[: found.bucket_count]
            },
            total_latency_s=found.total_latency_us / 1e6,
            peers=[
                Peer(_text(it.name), _text(it.address), it.is_router, PEER_STATES[it.state], _text(it.detail))
                for it in found.peers[: found.peer_count]
            ],
            in_doubt=found.in_doubt,
            **{name: getattr(found, name) for name in _TOTALS},
        )
    finally:
        library.sheaf_torch_metrics_free(pointer)


def disconnect() -> None:
    """Closes this process's connections. The next lookup connects again, and may read an older version."""
    library.sheaf_torch_disconnect()


def _deliver_log(lines: int) -> None:
    logger = logging.getLogger("sheaf.client")
    while line := os.read(lines, 1 << 16):
        logger.log(logging.WARNING if line[0] else logging.INFO, "%s", _text(line[1:]))


def _start_log() -> None:
    """An exported model runs none of our Python, and the clients' threads must not wait for the GIL."""
    lines, sink = (end.detach() for end in socket.socketpair(type=socket.SOCK_SEQPACKET))
    os.set_blocking(lines, True)  # whatever socket.setdefaulttimeout() said
    library.sheaf_torch_set_log(library.sheaf_torch_log_to_socket, c_void_p(sink))
    threading.Thread(target=_deliver_log, args=(lines,), name="sheaf-torch-log", daemon=True).start()


_start_log()
os.register_at_fork(after_in_child=_start_log)
