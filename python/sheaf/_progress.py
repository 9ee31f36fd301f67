"""Shows how far long work has come, on standard error."""

import sys
import time

_QUIET_START_S = 1
_REDRAW_PERIOD_S = 0.2
_LOG_PERIOD_S = 5


class ProgressMeter:
    """Redraws one line on a terminal, otherwise adds one every few seconds. Quick work shows nothing."""

    def __init__(self, verb: str) -> None:
        self._verb = verb
        self._terminal = sys.stderr is not None and sys.stderr.isatty()
        self._next = time.monotonic() + (_QUIET_START_S if self._terminal else _LOG_PERIOD_S)
        self._shown = False

    def __call__(self, done: int, total: int) -> None:
        now = time.monotonic()
        if now < self._next and not (self._shown and done == total):
            return
        self._next = now + (_REDRAW_PERIOD_S if self._terminal else _LOG_PERIOD_S)
        self._shown = True
        end = "\r" if self._terminal and done < total else "\n"
        print(f"{self._verb} {done:,} of {total:,} rows", end=end, file=sys.stderr, flush=True)
