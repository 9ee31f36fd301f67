"""Whether a thread works for one of PyTorch's backward passes (journal/never-looking-up-twice.md)."""

import sys
import threading

from sheaf.errors import InvalidArgumentError


class _OfThread(threading.local):
    runs_its_job = False  # A backward pass gave it to a pool.


of_thread = _OfThread()


def is_in_backward_pass() -> bool:
    task_id = getattr(sys.modules.get("torch._C"), "_current_graph_task_id", None)
    return task_id is not None and (task_id() != -1 or of_thread.runs_its_job)


def refuse_backward_pass() -> None:
    if is_in_backward_pass():
        raise InvalidArgumentError(
            "a lookup in a backward pass could read another version than its forward pass did: use "
            "sheaf.torch.Embeddings, look up outside the checkpointed region, or read a snapshot"
        )
