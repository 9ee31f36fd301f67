"""Lookups inside PyTorch models, which can be compiled and exported. It needs PyTorch 2.10 or newer."""

import contextlib
import ctypes
import functools
import hashlib
import math
import os
import uuid
import weakref
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.fx.experimental import proxy_tensor

from sheaf._lookup_order import keep_lookups_in_order
from sheaf._tracing import fx_tracer
from sheaf.client import DEFAULT_DEADLINE_MS, POOL_MODES, PoolMode
from sheaf.errors import InvalidArgumentError

if torch.__version__ < (2, 10):
    raise ImportError(f"sheaf.torch needs PyTorch 2.10 or newer, not {torch.__version__}")

# What a program without Python loads, to run an exported model.
LIBRARY = Path(__file__).with_name("libsheaf_torch.so")
# The bare name finds any copy that is loaded already.
_library = ctypes.CDLL(LIBRARY.name if hasattr(torch.ops.sheaf, "lookup") else str(LIBRARY))
# In the sources that a model may be saved with, so that no other process's modules bind them.
_THIS_PROCESS = uuid.uuid4().bytes
# What each module was first told, by its `_identity`. Compilers would lose a change to the module itself.
_first_dims: dict[str, tuple[int, ...]] = {}
# A graph of a module with no dimensions serves only that one, and PyTorch allows few. So once a source,
# model and tables have been compiled for, other modules of those are given their dimensions at once.
_compiled_for: set[tuple[str, str, str]] = set()
_modules = weakref.WeakValueDictionary[str, "Embeddings"]()


class Output(NamedTuple):
    """What Embeddings gives, all from one version."""

    embeddings: dict[str, Tensor]  # float32: [batch, dim] if the feature is pooled, or else [its IDs, dim]
    statuses: dict[str, Tensor]  # uint8: the RowStatus of each of the feature's IDs
    version: Tensor  # one int64
    in_doubt: Tensor  # one bool, as in LookupResult


# So that torch.export can save a model that returns one.
torch.utils._pytree._register_namedtuple(Output, serialized_type_name="sheaf.torch.Output")


class Embeddings(torch.nn.Module):  # type: ignore[misc]
    """Stands in for a model's EmbeddingBags and Embeddings, with one lookup for all of them.

    `features` gives each feature's table, and "sum", "mean" or None for no pooling. `cluster` is as for a
    Client; None means $SHEAF_CLUSTER, which exported models use too. Each process connects at first use.
    The tables' dimensions are fixed then, unless `dims` gives them by table.
    `padding_idx` gives, by table, the ID that pooled features leave out, as an EmbeddingBag's does.
    """

    _dims: list[int]

    def __init__(
        self,
        cluster: str | os.PathLike[str] | None,
        features: Mapping[str, tuple[str, PoolMode]],
        *,
        model: str = "default",
        deadline_ms: float = DEFAULT_DEADLINE_MS,
        dims: Mapping[str, int] | None = None,
        padding_idx: Mapping[str, int] | None = None,
    ) -> None:
        super().__init__()
        if not features:
            raise InvalidArgumentError("there are no features")
        for name, feature in features.items():
            if isinstance(feature, str) or len(feature) != 2 or feature[1] not in POOL_MODES:
                raise InvalidArgumentError(f"{name!r} needs a table and one of {POOL_MODES}, not {feature!r}")
            if {"/", "\0"} & {*feature[0], *model}:
                raise InvalidArgumentError(f"no model {model!r} can have a table {feature[0]!r}")
            if dims is not None and feature[0] not in dims:
                raise InvalidArgumentError(f"dims lacks the table {feature[0]!r}")
        if not 0 < deadline_ms <= 3_600_000:
            raise InvalidArgumentError(f"deadline_ms must be positive and at most an hour, not {deadline_ms}")
        # Not a str, which TorchScript would save.
        self._cluster = None if cluster is None else Path(cluster).absolute()
        self._model = model
        self._names = list(features)
        self._tables = "/".join(table for table, _ in features.values())
        self._modes = [POOL_MODES.index(mode) for _, mode in features.values()]
        self._modes += _padding(features, padding_idx or {})
        self._dims = [dims[table] for table, _ in features.values() if dims is not None]
        self._deadline_us = math.ceil(deadline_ms * 1000)
        self._enrol()

    def forward(self, values: Tensor, lengths: Tensor, weights: Tensor | None = None) -> Output:
        """`values` has the IDs by feature and then by sample, and `lengths` counts them in the same order.

        `weights` has one float32 for each ID; unpooled features ignore theirs. A failure raises RuntimeError.
        """
        source, dims = self._source, self._dims
        if not torch.jit.is_scripting():
            source, dims = self._source_for_graph(), self._fixed_dims()
        found = _lookup(
            values,
            lengths,
            weights,
            source,
            self._model,
            self._tables,
            self._modes,
            dims,
            self._deadline_us,
        )
        embeddings = {name: found[2 + 2 * i] for i, name in enumerate(self._names)}
        statuses = {name: found[3 + 2 * i] for i, name in enumerate(self._names)}
        return Output(embeddings, statuses, found[0], found[1])

    def _enrol(self) -> None:
        self._source = _bind(self._cluster, _THIS_PROCESS)
        self._steady_source = _bind(self._cluster, b"compiled")
        self._identity = uuid.uuid4().hex
        weakref.finalize(self, _first_dims.pop, self._identity, None)
        _modules[self._identity] = self
        if self._kind() in _compiled_for:
            with contextlib.suppress(RuntimeError):  # Its first call asks again.
                self._fixed_dims()

    def _kind(self) -> tuple[str, str, str]:
        return self._steady_source, self._model, self._tables

    def _source_for_graph(self) -> str:
        """torch.compile's graph stays in this process, and its cache needs a source that never changes."""
        return self._steady_source if torch.compiler.is_compiling() and not _is_exporting() else self._source

    def _fixed_dims(self) -> list[int]:
        if self._dims:
            return self._dims
        if torch.compiler.is_compiling() and not _is_exporting():
            return list(_share_dims(self._identity, *self._kind()))
        dims = list(_ask_dims(self._identity, *self._kind()))
        if not torch.compiler.is_compiling():
            self._dims = dims  # So that equal modules can share a compiled graph.
        return dims

    def __prepare_scriptable__(self) -> "Embeddings":
        self._dims = self._fixed_dims()
        return self

    def __getstate__(self) -> dict[str, Any]:
        return {**super().__getstate__(), "_dims": self._dims or list(_first_dims.get(self._identity, ()))}

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        self._enrol()


def disconnect() -> None:
    """Closes this process's connections. The next lookup connects again, and may read an older version."""
    _library.sheaf_torch_disconnect()


def _padding(features: Mapping[str, tuple[str, PoolMode]], ids: Mapping[str, int]) -> list[int]:
    """The position and the ID of each feature that has padding."""
    for table, padding in ids.items():
        if all(table != used for used, _ in features.values()):
            raise InvalidArgumentError(f"padding_idx names {table!r}, which is no feature's table")
        # PyTorch counts a negative one from the table's end, where Sheaf would see an ID.
        if not 0 <= padding < 2**63:
            raise InvalidArgumentError(
                f"padding_idx must count from 0, as a module's attribute does, not be {padding}"
            )
    pairs = [(i, int(ids[table])) for i, (table, _) in enumerate(features.values()) if table in ids]
    return [number for pair in pairs for number in pair]


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def _is_exporting() -> bool:
    """Dynamo would answer yes in any case."""
    return bool(torch.compiler.is_exporting())


def _bind(cluster: Path | None, salt: bytes) -> str:
    """What stands for the cluster in a graph."""
    if cluster is None:
        return ""
    source = hashlib.sha256(salt + bytes(cluster)).hexdigest()[:32]
    _library.sheaf_torch_bind(source.encode(), bytes(cluster))
    return source


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def _ask_dims(identity: str, source: str, model: str, tables: str) -> tuple[int, ...]:
    if identity in _first_dims:
        return _first_dims[identity]
    dims = (ctypes.c_int64 * (tables.count("/") + 1))()
    failure = ctypes.create_string_buffer(1024)
    _library.sheaf_torch_dims(source.encode(), model.encode(), tables.encode(), dims, failure, len(failure))
    if failure.value:
        raise RuntimeError(failure.value.decode(errors="replace"))
    return _first_dims.setdefault(identity, tuple(dims))


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def _share_dims(identity: str, source: str, model: str, tables: str) -> tuple[int, ...]:
    is_first_time = identity not in _first_dims
    dims: tuple[int, ...] = _ask_dims(identity, source, model, tables)
    _compiled_for.add(kind := (source, model, tables))
    for reference in _modules.valuerefs() if is_first_time else ():
        other = reference()
        if other is not None and other._kind() == kind and other._identity not in _first_dims:
            other._dims = other._dims or list(dims)
    return dims


def _keeps_constants(tracer: Any) -> bool:
    """make_fx records every operator, but the subclass of its tracer that unpickles does not."""
    return bool(type(tracer).__module__ != proxy_tensor.__name__)


def _proxy_of_constant(tensor: Tensor) -> Any:
    """None, unless torch.fx is tracing and would run a lookup of such constants at once, and keep its rows.

    It also traces a graph again when that is unpickled.
    """
    tracer = None if torch.compiler.is_compiling() else fx_tracer()
    if not tracer or not _keeps_constants(tracer) or not isinstance(tensor, Tensor):
        return None
    return tracer.proxy(tracer.create_arg(tensor))


def _lookup(
    values: Tensor,
    lengths: Tensor,
    weights: Tensor | None,
    source: str,
    model: str,
    tables: str,
    modes: list[int],
    dims: list[int],
    deadline_us: int,
) -> list[Tensor]:
    if not torch.jit.is_scripting():
        proxy = _proxy_of_constant(values)
        if proxy is not None:
            return _lookup(proxy, lengths, weights, source, model, tables, modes, dims, deadline_us)
    # A compiler may fold or merge a function of its inputs, but not a write.
    moment = torch.empty(1, dtype=torch.float32, device="cpu")
    torch.ops.sheaf.now(moment)
    found: list[Tensor] = torch.ops.sheaf.lookup(
        moment, values, lengths, weights, source, model, tables, modes, dims, deadline_us
    )
    # Before PyTorch 2.13, AOTInductor goes on after an operator has failed, until it needs a result's data.
    torch._assert_async(found[0] > 0, "sheaf: the lookup failed")
    return found


torch.fx.wrap(torch.fx.has_side_effect(_lookup))


def _call_operator(moment: Tensor, *others: Any, **named: Any) -> Any:
    """For exported graphs, which name the operator and not _lookup()."""
    proxy = _proxy_of_constant(moment)
    return _dispatch(moment if proxy is None else proxy, *others, **named)


_operator = torch.fx.has_side_effect(torch.ops.sheaf.lookup.default)
_dispatch, _operator._op = _operator._op, _call_operator


def _refusing_lookups(method: Any, would_freeze: Callable[[Any], bool]) -> Any:
    @functools.wraps(method)
    def wrapped(self: Any, *others: Any, **named: Any) -> Any:
        before = _library.sheaf_torch_set_freezing(would_freeze(self))
        try:
            return method(self, *others, **named)
        finally:
            _library.sheaf_torch_set_freezing(before)

    return wrapped


# TorchScript and a pass that folds constants get past the functions above, so the operator itself must know.
torch.fx.Tracer.trace = _refusing_lookups(torch.fx.Tracer.trace, _keeps_constants)
torch.fx.Interpreter.run = _refusing_lookups(
    torch.fx.Interpreter.run, lambda interpreter: type(interpreter).__name__ == "ConstantFolder"
)


def _shapes_of_lookup(
    moment: Tensor,
    values: Tensor,
    lengths: Tensor,
    weights: Tensor | None,
    source: str,
    model: str,
    tables: str,
    modes: list[int],
    dims: list[int],
    deadline_us: int,
) -> list[Tensor]:
    batch = lengths.numel() // len(dims)
    found = [values.new_empty((), dtype=torch.int64), values.new_empty((), dtype=torch.bool)]
    for mode, dim in zip(modes[: len(dims)], dims, strict=True):
        ids = torch.library.get_ctx().new_dynamic_size()
        found.append(values.new_empty((batch if POOL_MODES[mode] else ids, dim), dtype=torch.float32))
        found.append(values.new_empty(ids, dtype=torch.uint8))
    return found


keep_lookups_in_order()
torch.library.register_fake("sheaf::lookup", _shapes_of_lookup)
torch.library.register_fake("sheaf::now", lambda moment: None)
