"""Keeps a ranker that PyTorch traces from having its rows frozen in (journal/bugs/trace-freezes-rows.md).

A tracer records only PyTorch's own operations, so it takes a lookup's rows for constants. The IDs cannot show
that, since they may have been through `.numpy()` or `.tolist()`: only the tracers' own state does.
"""

import sys
import traceback
from typing import Any

from sheaf.errors import InvalidArgumentError

_FX = "torch.fx._symbolic_trace"
_CAUSE = (
    "tracing cannot record a Sheaf lookup, and the traced model would keep these rows whatever its IDs. "
    "Use sheaf.torch.Embeddings, or look the rows up outside the model and pass them in as inputs"
)


def refuse_tracing() -> None:
    """Raises if this thread is being traced. Other threads go on serving."""
    torch: Any = sys.modules.get("torch")
    if torch is None:
        return
    try:
        compiling = torch.compiler.is_dynamo_compiling()
    except AttributeError:
        compiling = False  # PyTorch is older than that function.
    try:
        tracing = not compiling and torch.jit.is_tracing()
    except AttributeError:
        return  # Another thread is still importing it.
    if compiling:
        # torch.compile then runs the lookup between two graphs. If it must make one, it fails with this.
        torch._dynamo.graph_break(msg=_CAUSE)
    elif tracing:
        raise InvalidArgumentError(f"called under torch.jit.trace or ONNX export: {_CAUSE}")
    elif fx_tracer():
        raise InvalidArgumentError(f"called under torch.export, make_fx or torch.fx: {_CAUSE}")


def fx_tracer() -> Any:
    """The one that is tracing this thread, or None."""
    fx: Any = sys.modules.get(_FX)
    # The stack decides. This private name only saves the walk while no thread traces.
    if fx and getattr(fx, "CURRENT_PATCHER", True):
        for frame, _ in traceback.walk_stack(sys._getframe()):
            if frame.f_globals.get("__name__") == _FX and isinstance(frame.f_locals.get("self"), fx.Tracer):
                return frame.f_locals["self"]
    return None
