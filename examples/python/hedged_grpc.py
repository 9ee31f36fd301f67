"""Hedges gRPC lookups over several routers, which grpcio cannot do by itself."""

import contextlib
import queue
import time
from collections.abc import Sequence
from typing import Any


def hedged(methods: Sequence[Any], request: Any, deadline_s: float, hedge_after_s: float) -> Any:
    """The first answer from any of `methods`, each the `Lookup` of one router's own channel.

    The next is called when a call fails, or after `hedge_after_s`. Shuffle them, to spread the load.
    """
    end = time.monotonic() + deadline_s
    finished: queue.SimpleQueue[Any] = queue.SimpleQueue()
    calls: list[Any] = []
    failures = 0
    try:
        while True:
            if len(calls) < len(methods):
                calls.append(methods[len(calls)].future(request, timeout=end - time.monotonic()))
                calls[-1].add_done_callback(finished.put)
            with contextlib.suppress(queue.Empty):
                call = finished.get(timeout=hedge_after_s if len(calls) < len(methods) else None)
                failures += call.exception() is not None
                if call.exception() is None or failures == len(methods):
                    return call.result()
    finally:
        for call in calls:
            call.cancel()
