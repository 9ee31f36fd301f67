"""Keeps PyTorch from looking up again for a backward pass, which could read another version.

Whatever else it recomputes, the forward pass's answers are kept (journal/never-looking-up-twice.md).
"""

import collections
import contextlib
import ctypes
import functools
import hashlib
import itertools
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import torch
from torch._functorch import partitioners
from torch.utils import checkpoint
from torch.utils._python_dispatch import _disable_current_modes

from sheaf import _backward
from sheaf._torch_library import LOOKUPS, call, library

_AGREE, _DIFFER_MAYBE_HARMLESSLY, _DIFFER = range(3)  # As Repeats, in pytorch/tape.h.


def keep_answers_for_backward_passes() -> None:
    """Call it once."""
    _tape_checkpoints()
    _tape_reentrant_checkpoints()
    _await_other_checkpoints()
    _save_compiled_lookups()
    _size_assertions()


class _Tape:
    """What the first run of a region was answered. The operator gives later runs the same."""

    def __init__(self, is_unharmed: Callable[[], bool] = lambda: False) -> None:
        """`is_unharmed` says whether a later run made no use of the other rows that some thread has got."""
        self._is_unharmed = is_unharmed
        self._handle = ctypes.c_void_p()
        call("sheaf_torch_tape_new", ctypes.byref(self._handle))
        freeing = weakref.finalize(self, library.sheaf_torch_tape_free, self._handle)
        freeing.atexit = False  # type: ignore[misc]  # Other threads may still use it then.
        self._runs = itertools.count()
        # The tapes of the jobs that the first run gave to other threads, in order, by their kind.
        self.jobs: dict[object, list[_Tape]] = collections.defaultdict(list)
        _tape_jobs()

    def begin_run(self, is_first: bool | None = None) -> None:
        run = _Run(self, next(self._runs) == 0 if is_first is None else is_first)
        call("sheaf_torch_begin_run", self._handle, int(run.is_first))
        _of_thread.runs.append(run)

    def end_run(self) -> None:
        if own := [run for run in _of_thread.runs if run.tape is self]:
            _of_thread.runs.remove(own[-1])
        call("sheaf_torch_end_run", self._handle, ctypes.byref(repeats := ctypes.c_int()))
        if repeats.value == _DIFFER or (repeats.value != _AGREE and not self._is_unharmed()):
            raise RuntimeError(
                "sheaf: another thread looked up for a checkpointed region, and got other rows for the "
                "backward pass: hand it over through a ThreadPoolExecutor, or look up on the region's thread "
                "or outside the region. If that thread works for itself, pass use_reentrant=False"
            )

    def has_seen_habit(self) -> bool:
        return bool(library.sheaf_torch_has_seen_habit(self._handle))


class _Run:
    def __init__(self, tape: _Tape, is_first: bool) -> None:
        self.tape = tape
        self.is_first = is_first
        self._jobs_repeated = collections.Counter[object]()

    def tape_for_job(self, kind: object) -> _Tape:
        """If the first run had no such job, an empty one, which fails any lookup."""
        tapes = self.tape.jobs[kind]
        if not self.is_first:
            self._jobs_repeated[kind] += 1
            if self._jobs_repeated[kind] <= len(tapes):
                return tapes[self._jobs_repeated[kind] - 1]
        tape = _Tape(is_unharmed=lambda: True)  # The region itself judges that.
        if self.is_first:
            tapes.append(tape)
        return tape


class _OfThread(threading.local):
    def __init__(self) -> None:
        self.runs: list[_Run] = []  # the innermost last


_of_thread = _OfThread()


@functools.cache
def _tape_jobs() -> None:
    """A job that a region gives to a pool is a region within it. Jobs begin in any order, so each has a tape.

    Likewise, one that a backward pass gives is a part of that. It waits for the first checkpoint, so that a
    ranker's pools are left alone.
    """
    submit: Any = ThreadPoolExecutor.submit

    @functools.wraps(submit)
    def submit_taped(pool: ThreadPoolExecutor, job: Callable[..., Any], /, *inputs: Any, **named: Any) -> Any:
        # Jobs that only one run has, such as a compiler's, must not take the places of the others.
        kind = getattr(job, "__code__", type(job))
        tapes: list[tuple[_Tape, bool]] = []
        for run in reversed(_of_thread.runs):
            tapes.insert(0, (run.tape_for_job(kind), run.is_first))
            if not run.is_first:
                break

        is_backward = _backward.is_in_backward_pass()

        def taped_job() -> Any:
            with contextlib.ExitStack() as stack:
                _mark_job(is_backward)
                stack.callback(_mark_job, False)
                for tape, is_first in tapes:
                    tape.begin_run(is_first)
                    stack.callback(tape.end_run)
                return job(*inputs, **named)

        return submit(pool, taped_job) if tapes or is_backward else submit(pool, job, *inputs, **named)

    ThreadPoolExecutor.submit = submit_taped  # type: ignore[method-assign, assignment]


def _mark_job(is_backward: bool) -> None:
    _backward.of_thread.runs_its_job = is_backward
    library.sheaf_torch_mark_backward_job(int(is_backward))


def _await_other_checkpoints() -> None:
    """Another library's is a Function, and shows only once its backward pass begins."""
    functions: Any = torch.autograd.function.BackwardCFunction
    apply = functions.apply

    @functools.wraps(apply)
    def apply_watching_jobs(*inputs: Any) -> Any:
        _tape_jobs()
        return apply(*inputs)

    functions.apply = apply_watching_jobs


def _tape_checkpoints() -> None:
    """A region's first run is all that happens under this hook. Its frame has the function for later ones."""

    class TapingHook(checkpoint._checkpoint_hook):  # type: ignore[misc]
        def __init__(self, frame: Any, *others: Any, **named: Any) -> None:
            super().__init__(frame, *others, **named)
            digests: dict[int, object] = {}
            tape = self._tape = _Tape(functools.partial(_were_saved_alike, weakref.ref(frame), digests))
            frame.recompute_fn = _taped(frame.recompute_fn, tape)
            pack = self.pack_hook  # type: ignore[has-type]

            def pack_watched(saved: torch.Tensor) -> Any:
                if tape.has_seen_habit():
                    digests[len(frame.weak_holders)] = _digest(saved)
                return pack(saved)

            self.pack_hook = pack_watched

        def __enter__(self) -> None:
            super().__enter__()
            self._tape.begin_run()

        def __exit__(self, *failure: object) -> None:
            self._tape.end_run()
            super().__exit__(*failure)

    checkpoint._checkpoint_hook = TapingHook


def _were_saved_alike(frame_ref: Callable[[], Any], digests: dict[int, object]) -> bool:
    """The backward pass keeps the first run's graph, and takes only these tensors from a later one."""
    frame = frame_ref()
    holders = ((frame.weak_holders[position](), digest) for position, digest in digests.items())
    return all(
        _digest(frame.recomputed[task][handle]) == digest
        for holder, digest in holders
        for task, handle in (holder.handles.items() if holder else ())
        if handle
    )


def _digest(tensor: torch.Tensor) -> object:
    """That of a tensor whose bytes cannot be read equals no other."""
    with contextlib.suppress(RuntimeError, TypeError), _disable_current_modes():
        flat = tensor.detach().to_dense().resolve_conj().resolve_neg().cpu().flatten()
        return hashlib.sha256(
            flat.clone(memory_format=torch.contiguous_format).view(torch.uint8).numpy()
        ).digest()
    return object()


def _tape_reentrant_checkpoints() -> None:
    forward = checkpoint.CheckpointFunction.forward

    @functools.wraps(forward)
    def taping(context: Any, region: Callable[..., Any], *others: Any) -> Any:
        return forward(context, _taped(region, _Tape()), *others)

    checkpoint.CheckpointFunction.forward = staticmethod(taping)


def _taped(region: Callable[..., Any], tape: _Tape) -> Callable[..., Any]:
    def run(*inputs: Any, **named: Any) -> Any:
        tape.begin_run()
        try:
            return region(*inputs, **named)
        finally:
            tape.end_run()

    return run


def _save_compiled_lookups() -> None:
    """Each partitioner ends in this function, which drops the saved values that the backward pass can spare.

    A tag would not do, since a memory budget of 0 ignores those.
    """
    split = partitioners._extract_fwd_bwd_modules

    @functools.wraps(split)
    def split_after_lookups(joint: Any, saved_values: list[Any], *others: Any, **named: Any) -> Any:
        lookups = (node for node in joint.graph.nodes if node.target in LOOKUPS)
        results = (each for node in lookups for each in node.users if each not in saved_values)
        saved_values.extend([each for each in results if isinstance(each.meta.get("val"), torch.Tensor)])
        return split(joint, saved_values, *others, **named)

    partitioners._extract_fwd_bwd_modules = split_after_lookups


def _size_assertions() -> None:
    """Within a memory budget the partitioner sizes each node, and fails at the assertion after a lookup."""
    size_of = partitioners._size_of
    partitioners._size_of = lambda node: (
        0 if node.target is torch.ops.aten._assert_async.msg else size_of(node)
    )
