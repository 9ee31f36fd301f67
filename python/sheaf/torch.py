"""Lookups inside PyTorch models, which can be compiled and exported. It needs PyTorch 2.10 or newer."""

import ctypes
import hashlib
import math
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.fx.experimental import proxy_tensor

from sheaf._tracing import fx_tracer
from sheaf.client import DEFAULT_DEADLINE_MS, POOL_MODES, PoolMode
from sheaf.errors import InvalidArgumentError

if torch.__version__ < (2, 10):
    raise ImportError(f"sheaf.torch needs PyTorch 2.10 or newer, not {torch.__version__}")

# What a program without Python loads, to run an exported model.
LIBRARY = Path(__file__).with_name("libsheaf_torch.so")
# The bare name finds any copy that is loaded already.
_library = ctypes.CDLL(LIBRARY.name if hasattr(torch.ops.sheaf, "lookup") else str(LIBRARY))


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
        self._source = _bind(self._cluster)
        self._model = model
        self._names = list(features)
        self._tables = "/".join(table for table, _ in features.values())
        self._modes = [POOL_MODES.index(mode) for _, mode in features.values()]
        self._dims = [dims[table] for table, _ in features.values() if dims is not None]
        self._deadline_us = math.ceil(deadline_ms * 1000)

    def forward(self, values: Tensor, lengths: Tensor, weights: Tensor | None = None) -> Output:
        """`values` has the IDs by feature and then by sample, and `lengths` counts them in the same order.

        `weights` has one float32 for each ID; unpooled features ignore theirs. A failure raises RuntimeError.
        """
        dims = self._dims
        if not torch.jit.is_scripting():
            dims = self._fixed_dims()
        found = _lookup(
            values,
            lengths,
            weights,
            self._source,
            self._model,
            self._tables,
            self._modes,
            dims,
            self._deadline_us,
        )
        embeddings = {name: found[2 + 2 * i] for i, name in enumerate(self._names)}
        statuses = {name: found[3 + 2 * i] for i, name in enumerate(self._names)}
        return Output(embeddings, statuses, found[0], found[1])

    def _fixed_dims(self) -> list[int]:
        if torch.compiler.is_compiling():
            return self._dims or list(_ask_dims(self._source, self._model, self._tables))
        return self.__prepare_scriptable__()._dims

    def __prepare_scriptable__(self) -> "Embeddings":
        if not self._dims:
            self._dims = list(_ask_dims(self._source, self._model, self._tables))
        return self

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        _bind(self._cluster)


def disconnect() -> None:
    """Closes this process's connections. The next lookup connects again, and may read an older version."""
    _library.sheaf_torch_disconnect()


def _bind(cluster: Path | None) -> str:
    """What stands for the cluster in a graph."""
    if cluster is None:
        return ""
    source = hashlib.sha256(bytes(cluster)).hexdigest()[:32]
    _library.sheaf_torch_bind(source.encode(), bytes(cluster))
    return source


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def _ask_dims(source: str, model: str, tables: str) -> tuple[int, ...]:
    dims = (ctypes.c_int64 * (tables.count("/") + 1))()
    failure = ctypes.create_string_buffer(1024)
    _library.sheaf_torch_dims(source.encode(), model.encode(), tables.encode(), dims, failure, len(failure))
    if failure.value:
        raise RuntimeError(failure.value.decode(errors="replace"))
    return tuple(dims)


def _proxy_of_constant(tensor: Tensor) -> Any:
    """None, unless torch.fx is tracing and would run a lookup of such constants at once, and keep its rows.

    It also traces a graph again when that is unpickled.
    """
    tracer = None if torch.compiler.is_compiling() else fx_tracer()
    # make_fx records every operator, but the subclass of its tracer that unpickles does not.
    if not tracer or type(tracer).__module__ == proxy_tensor.__name__ or not isinstance(tensor, Tensor):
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
    return found


torch.fx.wrap(torch.fx.has_side_effect(_lookup))


def _call_operator(moment: Tensor, *others: Any, **named: Any) -> Any:
    """For exported graphs, which name the operator and not _lookup()."""
    proxy = _proxy_of_constant(moment)
    return _dispatch(moment if proxy is None else proxy, *others, **named)


_operator = torch.fx.has_side_effect(torch.ops.sheaf.lookup.default)
_dispatch, _operator._op = _operator._op, _call_operator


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
    batch = lengths.numel() // len(modes)
    found = [values.new_empty((), dtype=torch.int64), values.new_empty((), dtype=torch.bool)]
    for mode, dim in zip(modes, dims, strict=True):
        ids = torch.library.get_ctx().new_dynamic_size()
        found.append(values.new_empty((batch if POOL_MODES[mode] else ids, dim), dtype=torch.float32))
        found.append(values.new_empty(ids, dtype=torch.uint8))
    return found


torch.library.register_fake("sheaf::lookup", _shapes_of_lookup)
torch.library.register_fake("sheaf::now", lambda moment: None)
