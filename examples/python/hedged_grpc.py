"""Hedges gRPC lookups over several routers, which grpcio cannot do by itself."""

import contextlib
import queue
import time
from collections.abc import Sequence
from typing import Any

import grpc


def hedged(methods: Sequence[Any], request: Any, deadline_s: float, hedge_after_s: float) -> Any:
    """The first answer from any of `methods`, each the `Lookup` of one router's own channel.

    The next is called when a call fails or is in doubt, or after `hedge_after_s`. Shuffle them, to spread the
    load. An answer in doubt is given, with its mark, only if no router has a better one.
    """
    end = time.monotonic() + deadline_s
    finished: queue.SimpleQueue[Any] = queue.SimpleQueue()
    calls: list[Any] = []
    answers: list[Any] = []
    ended = 0
    try:
        while ended < len(methods) and all(answer.in_doubt for answer in answers):
            if len(calls) < len(methods):
                calls.append(methods[len(calls)].future(request, timeout=end - time.monotonic()))
                calls[-1].add_done_callback(finished.put)
            with contextlib.suppress(queue.Empty):
                call = finished.get(timeout=hedge_after_s if len(calls) < len(methods) else None)
                ended += 1
                if call.exception() is None:
                    answers.append(call.result())
                elif request.exact_version and call.code() == grpc.StatusCode.FAILED_PRECONDITION:
                    raise call.exception()  # The version is gone, whoever still has it.
        if not answers:
            raise call.exception()
        return max(answers, key=lambda answer: (answer.version, not answer.in_doubt))
    finally:
        for call in calls:
            call.cancel()
