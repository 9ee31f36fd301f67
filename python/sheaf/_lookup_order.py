"""Makes each lookup in a graph need a result of the one before, so that no compiler can run it first.

At a cut-over, versions would go back otherwise (journal/bugs/compiler-swaps-lookups.md).
"""

import functools
from typing import Any

import torch
from torch.fx import GraphModule, Node
from torch.fx.experimental import proxy_tensor

from sheaf._torch_library import LOOKUPS

# What says where in the model a node is from.
_ORIGINS = ("nn_module_stack", "stack_trace", "torch_fn", "partitioner_tag")
# The types that `where` lacks.
_SIGNED = {torch.uint16: torch.int16, torch.uint32: torch.int32, torch.uint64: torch.int64}


def keep_lookups_in_order() -> None:
    """Call it once, after any other change to fx's tracer."""
    for lookup in LOOKUPS:
        torch.library.register_torch_dispatch(lookup, proxy_tensor.ProxyTorchDispatchMode, _trace_lookup)
    trace = proxy_tensor.PythonKeyTracer.trace

    @functools.wraps(trace)
    def trace_in_order(self: Any, *others: Any, **named: Any) -> Any:
        graph = trace(self, *others, **named)
        _chain_subgraphs(graph, self.root)
        return graph

    proxy_tensor.PythonKeyTracer.trace = trace_in_order


def _trace_lookup(mode: Any, operator: Any, types: Any, inputs: Any, named: Any) -> Any:
    moment, *others = inputs
    if (last := getattr(mode.tracer, "sheaf_last_version", None)) is not None:
        with mode:
            moment = moment + last
    found = mode.__torch_dispatch__(operator, types, (moment, *others), named)
    mode.tracer.sheaf_last_version = found[0]
    return found


def _chain_subgraphs(graph: Any, root: Any) -> None:
    """A branch or a loop is a graph of its own, which shows that it has lookups only once it is traced."""
    earlier = None
    for later in [node for node in graph.nodes if _looks_up(node, root)]:
        if earlier is not None and not (_is_lookup(earlier) and _is_lookup(later)):
            _make_wait(later, earlier)
        results = _on_cpu([later, *later.users])
        if not results or not all(map(_is_empty, results)):  # An empty batch shows no version.
            earlier = later


def _is_lookup(node: Node) -> bool:
    return node.target in LOOKUPS


def _looks_up(node: Node, root: Any) -> bool:
    if not isinstance(node.target, torch._ops.HigherOrderOperator):
        return _is_lookup(node)
    named = (getattr(root, each.target, None) for each in node.all_input_nodes if each.op == "get_attr")
    inner = (each for each in named if isinstance(each, GraphModule))
    return any(_looks_up(step, module) for module in inner for step in module.graph.nodes)


def _on_cpu(nodes: Any) -> list[Node]:
    values = ((node, node.meta.get("val")) for node in nodes)
    return [node for node, value in values if isinstance(value, torch.Tensor) and value.is_cpu]


def _is_empty(node: Node) -> bool:
    """As text, so that a size which is a symbol gains no guard."""
    return str(node.meta["val"].numel()) == "0"


def _first_with_data(nodes: Any) -> Node:
    if tensors := _on_cpu(nodes):
        return min(tensors, key=_is_empty)
    raise RuntimeError(
        "sheaf: a branch or loop with a lookup must take and return a tensor on the CPU, or it cannot be "
        "kept in order with the model's other lookups"
    )


def _make_wait(later: Node, earlier: Node) -> None:
    """Passes an input of `later` through a choice that needs a result of `earlier`, and changes nothing."""
    result, needed = _first_with_data([earlier, *earlier.users]), _first_with_data(later.all_input_nodes)
    aten, value = torch.ops.aten, result.meta["val"]

    def add(operator: Any, *inputs: Any, like: Any) -> Node:
        node = later.graph.call_function(operator, inputs)
        node.meta.update({key: each for key, each in later.meta.items() if key in _ORIGINS}, val=like)
        return node

    with later.graph.inserting_before(later), proxy_tensor.disable_proxy_modes_tracing():
        is_set = add(aten.ne.Scalar, result, 0, like=value != 0)
        count = add(aten.sum.default, is_set, like=value.new_empty((), dtype=torch.int64))
        never = add(aten.lt.Scalar, count, 0, like=value.new_empty((), dtype=torch.bool))
        same, given = needed, needed.meta["val"]
        if signed := _SIGNED.get(given.dtype):
            same = add(aten.view.dtype, same, signed, like=given.view(signed))
        same = add(aten.where.self, never, never, same, like=same.meta["val"].clone())
        if signed:
            same = add(aten.view.dtype, same, given.dtype, like=same.meta["val"].view(given.dtype))
    later.replace_input_with(needed, same)
